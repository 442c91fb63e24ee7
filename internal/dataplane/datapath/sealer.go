package datapath

import (
	"encoding/binary"
	"math"
	"net/netip"

	"pathmesh.example/pathmesh/internal/dataplane/pmtu"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// Route is where a payload goes. It is comparable.
type Route struct {
	Path mesh.Path
	// InboundLeg is set only for a packet that the local site relays. Path is then the outbound leg.
	InboundLeg mesh.Path
	// IsProbe marks a packet of path MTU discovery. Those are numbered apart, so that losing one is no loss sample.
	IsProbe bool
	// Priority is sent to a relay, which schedules the packet by it. Open returns it only for a transit packet.
	Priority uint8
	// IsCopy marks a packet on its flow's second path, and is sent to a relay likewise. Priority must not be critical.
	IsCopy bool
	// PeerBootNonce, unless it is 0, makes the route usable only while the remote site runs the process with that nonce.
	PeerBootNonce uint64
}

// IsTransit reports whether the local site relays the payload for two other sites.
func (r Route) IsTransit() bool { return r.InboundLeg.Site != 0 }

// Hop describes the datagrams of a Route.
type Hop struct {
	Uplink   mesh.UplinkIndex
	Endpoint netip.AddrPort
	Overhead int        // bytes that Seal adds to a payload
	MTU      *pmtu.Path // nil for a transit route
}

// GetOverhead returns the bytes that encapsulation adds to a payload on path.
func GetOverhead(path mesh.Path) int {
	if path.IsRelayed() {
		return directOverhead + legOverhead
	}
	return directOverhead
}

// Sealer encapsulates payloads for one route at a time. It is not safe for concurrent use.
type Sealer struct {
	codec    *Codec
	endToEnd *stream // nil for a transit route
	leg      *stream // nil for a direct path
	otherLeg mesh.Path
	legClass uint8 // see encodeLegClass
	sendTime timestamp
	nonce    wire.Nonce
}

// NewSealer returns a Sealer with no route.
func (c *Codec) NewSealer() *Sealer { return &Sealer{codec: c} }

// SetRoute looks up the current sessions and endpoint of route, and reports whether they all exist.
// Call it again for each batch of packets, so that key rotations and rebinds take effect. now is the batch's send time.
func (s *Sealer) SetRoute(now mesh.Time, route Route) (Hop, bool) {
	s.sendTime, s.legClass = newTimestamp(now), encodeLegClass(route)
	tunnel := route.Path.FirstLeg()
	state := s.codec.getPeerState(tunnel.Site)
	if state == nil {
		return Hop{}, false
	}
	hop := Hop{Uplink: tunnel.Local, Endpoint: state.Endpoints[tunnel.Local][tunnel.Remote]}
	packetType := wire.PacketData
	if route.IsProbe {
		packetType = wire.PacketPathProbe
	}
	var ok bool
	switch {
	case route.IsTransit():
		s.endToEnd, s.leg, s.otherLeg = nil, s.codec.getSendStream(tunnel, wire.PacketDataFromRelay), route.InboundLeg
		hop.Overhead, ok = legOverhead, s.leg != nil
	case route.Path.IsRelayed():
		s.endToEnd = s.codec.getSendStream(route.Path, packetType)
		s.leg, s.otherLeg = s.codec.getSendStream(tunnel, wire.PacketDataToRelay), route.Path.SecondLeg()
		hop.Overhead, ok = GetOverhead(route.Path), s.endToEnd != nil && s.leg != nil
	default:
		s.endToEnd, s.leg = s.codec.getSendStream(tunnel, packetType), nil
		hop.Overhead, ok = GetOverhead(route.Path), s.endToEnd != nil
	}
	if s.endToEnd != nil {
		hop.MTU = s.endToEnd.mtu
		ok = ok && (route.PeerBootNonce == 0 || route.PeerBootNonce == s.endToEnd.keys.PeerBootNonce)
	}
	return hop, ok && hop.Endpoint.IsValid()
}

// encodeLegClass returns the four bits that tell a relay how to schedule a packet of route.
func encodeLegClass(route Route) uint8 {
	if route.IsCopy {
		return route.Priority + legCopyOffset
	}
	return route.Priority + 1
}

// Seal appends the datagram for payload to buffer, which must not overlap it. The last SetRoute must have succeeded.
// It appends nothing if the session has no unused counter.
func (s *Sealer) Seal(buffer, payload []byte) []byte {
	if s.leg == nil {
		return s.appendEncrypted(buffer, payload)
	}
	packet, counter, ok := s.appendHeader(buffer, s.leg)
	if !ok {
		return buffer
	}
	packet = wire.AppendRelayLeg(packet, s.otherLeg)
	headerEnd := len(packet)
	packet[headerEnd-1] |= s.legClass << legPriorityShift
	if s.endToEnd == nil {
		packet = append(packet, payload...)
	} else {
		packet = s.appendEncrypted(packet, payload)
		if len(packet) == headerEnd {
			return buffer
		}
	}
	s.nonce = wire.NewNonce(s.leg.packetType, s.leg.path, counter)
	return s.leg.keys.SendCipher.Seal(packet, s.nonce[:], nil, packet[len(buffer):])
}

func (s *Sealer) appendEncrypted(buffer, payload []byte) []byte {
	packet, counter, ok := s.appendHeader(buffer, s.endToEnd)
	if !ok {
		return buffer
	}
	s.endToEnd.counters.raiseSent(counter + 1)
	packet = binary.BigEndian.AppendUint32(packet, uint32(s.sendTime))
	s.nonce = wire.NewNonce(s.endToEnd.packetType, s.endToEnd.path, counter)
	return s.endToEnd.keys.SendCipher.Seal(packet, s.nonce[:], payload, packet[len(buffer):])
}

func (s *Sealer) appendHeader(buffer []byte, stream *stream) (packet []byte, counter uint32, ok bool) {
	next := stream.sendCounter.Add(1) - 1
	if next > math.MaxUint32 {
		return nil, 0, false
	}
	if next == rekeyCounter {
		s.codec.requestRekey(stream.path.Site)
	}
	return wire.AppendSessionHeader(buffer, wire.SessionHeader{
		PacketHeader: wire.NewPacketHeader(stream.packetType, s.codec.site, stream.path, mesh.Routine),
		KeyID:        stream.keys.SendKeyID,
		Counter:      uint32(next),
	}), uint32(next), true
}
