package main

import (
	"net/netip"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
)

// A tuple only identifies a flow: the request names the policy and the destination. The client's address
// holds its site index, and the two ports hold the flow's number.

var serverAddress = netip.MustParseAddr("203.0.113.1")

func encodeTuple(siteIndex int, number uint64) *pathmeshv1.FiveTuple {
	clientAddress := netip.AddrFrom4([4]byte{198, 18, byte(siteIndex >> 8), byte(siteIndex)})
	return &pathmeshv1.FiveTuple{
		Protocol:    "udp",
		Source:      netip.AddrPortFrom(clientAddress, uint16(number>>16)).String(),
		Destination: netip.AddrPortFrom(serverAddress, uint16(number)).String(),
	}
}

// decodeTuple returns the number in a result of encodeTuple or in its reverse, or 0 for nil.
func decodeTuple(tuple *pathmeshv1.FiveTuple) uint64 {
	source, _ := netip.ParseAddrPort(tuple.GetSource())
	destination, _ := netip.ParseAddrPort(tuple.GetDestination())
	if source.Addr() == serverAddress {
		source, destination = destination, source
	}
	return uint64(source.Port())<<16 | uint64(destination.Port())
}
