package player

import (
	"net/netip"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
)

// A lab flow's tuple only identifies it: the request names the policy and the destination.
// The source address is 10.0.0.0 plus the source's site ID, and the two ports hold the flow's number.
// The destination address is 192.0.2.1 plus the index of the flow's pattern.
const sourceNetwork = 10

// ElasticProtocol is the protocol in the tuple of an elastic flow. The other flows have UDP.
const ElasticProtocol = policy.ProtocolTCP

var destinationPrefix = netip.MustParsePrefix("192.0.2.0/24")

func encodeTuple(id history.FlowID, elastic bool, pattern scenario.PatternIndex) policy.FiveTuple {
	protocol := policy.ProtocolUDP
	if elastic {
		protocol = ElasticProtocol
	}
	sourceAddress := netip.AddrFrom4([4]byte{sourceNetwork, byte(id.Source >> 16), byte(id.Source >> 8), byte(id.Source)})
	return policy.FiveTuple{
		Protocol:    protocol,
		Source:      netip.AddrPortFrom(sourceAddress, uint16(id.Number>>16)),
		Destination: netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, 1 + byte(pattern)}), uint16(id.Number)),
	}
}

// IsElastic reports whether tuple, or its reverse, is that of an elastic flow.
func IsElastic(tuple policy.FiveTuple) bool { return tuple.Protocol == ElasticProtocol }

// DecodePattern returns the pattern of a flow whose tuple DecodeTuple accepts.
func DecodePattern(tuple policy.FiveTuple) scenario.PatternIndex {
	if destinationPrefix.Contains(tuple.Source.Addr()) {
		tuple = tuple.Reverse()
	}
	return scenario.PatternIndex(tuple.Destination.Addr().As4()[3] - 1)
}

// DecodeTuple returns the flow whose OpenRequest.Tuple is tuple or its reverse.
// It returns false for the tuple of a flow that no Site opened.
func DecodeTuple(tuple policy.FiveTuple) (history.FlowID, bool) {
	if destinationPrefix.Contains(tuple.Source.Addr()) {
		tuple = tuple.Reverse()
	}
	if !destinationPrefix.Contains(tuple.Destination.Addr()) || !tuple.Source.Addr().Is4() {
		return history.FlowID{}, false
	}
	octets := tuple.Source.Addr().As4()
	return history.FlowID{
		Source: mesh.SiteID(octets[1])<<16 | mesh.SiteID(octets[2])<<8 | mesh.SiteID(octets[3]),
		Number: uint32(tuple.Source.Port())<<16 | uint32(tuple.Destination.Port()),
	}, octets[0] == sourceNetwork
}
