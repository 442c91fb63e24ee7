package datapath

import (
	"cmp"
	"encoding/binary"
	"net/netip"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/marking"
	"pathmesh.example/pathmesh/internal/dataplane/pmtu"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/transport"
	"pathmesh.example/pathmesh/internal/wire"
)

// CriticalCopyPriority is the priority of a critical flow's copies, which wait behind all critical originals.
const CriticalCopyPriority = policy.LowestCriticalPriority + 1

// Route is where a payload goes. It is comparable.
type Route struct {
	Path mesh.Path
	// InboundLeg is set only for a packet that the local site relays. Path is then the outbound leg.
	InboundLeg mesh.Path
	// IsProbe marks a packet of the data plane's own protocols. Those are numbered apart, so that losing one is no loss sample.
	IsProbe bool
	// IsTransitProbe marks such a packet of two other sites.
	IsTransitProbe bool
	// Priority is sent to a relay, which schedules the packet by it. Open returns it only for a transit packet.
	Priority uint8
	// IsCopy marks a packet on its flow's second path, and is sent to a relay likewise. Priority must not be critical.
	IsCopy bool
	// PeerBootNonce, unless it is 0, makes the route usable only while the remote site runs the process with that nonce.
	PeerBootNonce uint64
}

// IsTransit reports whether the local site relays the payload for two other sites.
func (r Route) IsTransit() bool { return r.InboundLeg.Site != 0 }

// IsCritical reports whether the payload is the original or the copy of a critical flow's packet.
func (r Route) IsCritical() bool {
	return r.Priority <= policy.LowestCriticalPriority || r.IsCopy && r.Priority == CriticalCopyPriority
}

// Hop describes the datagrams of a Route.
type Hop struct {
	Uplink   mesh.UplinkIndex
	Endpoint netip.AddrPort
	Urgency  mesh.Urgency
	Overhead int                // bytes that Seal adds to a payload
	MTU      *pmtu.Path         // nil for a transit route
	Marks    *marking.Validator // that of the outbound leg for a transit route
	// PeerBootNonce identifies the remote site's process. It is 0 for a transit route.
	PeerBootNonce uint64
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
	dscp     policy.DSCP
	sendTime timestamp
	scratch  transport.CipherScratch
}

// NewSealer returns a Sealer with no route.
func (c *Codec) NewSealer() *Sealer { return &Sealer{codec: c} }

// SetRoute looks up the current sessions and endpoint of route, and reports whether they all exist.
// Call it again for each batch of packets, so that key rotations and rebinds take effect. now is the batch's send time.
func (s *Sealer) SetRoute(now mesh.Time, route Route) (Hop, bool) {
	s.sendTime, s.legClass, s.dscp = newTimestamp(now), encodeLegClass(route), 0
	tunnel := route.Path.FirstLeg()
	state := s.codec.getPeerState(tunnel.Site)
	if state == nil {
		return Hop{}, false
	}
	hop := Hop{Uplink: tunnel.Local, Endpoint: state.Endpoints[tunnel.Local][tunnel.Remote]}
	packetType, urgency := wire.PacketData, mesh.Routine
	if route.IsProbe {
		packetType = wire.PacketPathProbe
	} else if route.IsCritical() {
		urgency = mesh.Urgent
	}
	var ok bool
	switch {
	case route.IsTransit():
		s.endToEnd, s.leg, s.otherLeg = nil, s.codec.getSendStream(tunnel, wire.PacketDataFromRelay, urgency), route.InboundLeg
		hop.Overhead, ok = legOverhead, s.leg != nil
		if ok {
			hop.Marks = &s.leg.state.marks
		}
	case route.Path.IsRelayed():
		s.endToEnd = s.codec.getSendStream(route.Path, packetType, urgency)
		s.leg, s.otherLeg = s.codec.getSendStream(tunnel, wire.PacketDataToRelay, urgency), route.Path.SecondLeg()
		hop.Overhead, ok = GetOverhead(route.Path), s.endToEnd != nil && s.leg != nil
	default:
		s.endToEnd, s.leg = s.codec.getSendStream(tunnel, packetType, urgency), nil
		hop.Overhead, ok = GetOverhead(route.Path), s.endToEnd != nil
	}
	if s.endToEnd != nil {
		keys := s.endToEnd.session.keys
		hop.MTU, hop.Marks, hop.PeerBootNonce = &s.endToEnd.state.mtu, &s.endToEnd.state.marks, keys.PeerBootNonce
		ok = ok && (route.PeerBootNonce == 0 || route.PeerBootNonce == keys.PeerBootNonce)
	}
	if ok {
		hop.Urgency = cmp.Or(s.leg, s.endToEnd).urgency
	}
	return hop, ok && hop.Endpoint.IsValid()
}

// SetDSCP numbers the following payloads as packets with the outer dscp. SetRoute resets it to 0, and must have succeeded.
func (s *Sealer) SetDSCP(dscp policy.DSCP) {
	if dscp != s.dscp {
		s.dscp, s.endToEnd, s.leg = dscp, s.findClassStream(s.endToEnd, dscp), s.findClassStream(s.leg, dscp)
	}
}

// findClassStream returns the stream for dscp in the session of current, which may be nil.
func (s *Sealer) findClassStream(current *stream, dscp policy.DSCP) *stream {
	if current == nil {
		return nil
	}
	return s.codec.ensureStream(current.session, streamKey{path: current.path, packetType: current.packetType, dscp: dscp})
}

// encodeLegClass returns the four bits that tell a relay how to schedule a packet of route.
func encodeLegClass(route Route) uint8 {
	if route.IsCopy {
		return route.Priority + legCopyOffset
	}
	return route.Priority + 1
}

// Seal appends the datagram for payload to buffer, which must not overlap it. The last SetRoute must have succeeded.
// It appends nothing if the session's key or counters are used up.
func (s *Sealer) Seal(buffer, payload []byte) []byte {
	if s.leg == nil {
		return s.appendEncrypted(buffer, payload)
	}
	packet, nonce, ok := s.appendHeader(buffer, s.leg, len(payload)+directOverhead+legOverhead)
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
	return s.leg.session.keys.SendCipher.Seal(&s.scratch, packet, nonce, nil, packet[len(buffer):])
}

func (s *Sealer) appendEncrypted(buffer, payload []byte) []byte {
	packet, nonce, ok := s.appendHeader(buffer, s.endToEnd, len(payload)+directOverhead)
	if !ok {
		return buffer
	}
	packet = binary.BigEndian.AppendUint32(packet, uint32(s.sendTime))
	return s.endToEnd.session.keys.SendCipher.Seal(&s.scratch, packet, nonce, payload, packet[len(buffer):])
}

func (s *Sealer) appendHeader(buffer []byte, stream *stream, packetSize int) (packet []byte, nonce wire.Nonce, ok bool) {
	counter, needsRekey, ok := stream.takeCounter(packetSize)
	if isRequested := &stream.session.isRekeyRequested; needsRekey && !isRequested.Load() && !isRequested.Swap(true) {
		s.codec.requestRekey(stream.path.Site)
	}
	if !ok {
		return nil, nonce, false
	}
	header := wire.SessionHeader{
		PacketHeader: wire.NewPacketHeader(stream.packetType, s.codec.site, stream.path, stream.urgency),
		KeyID:        stream.session.keys.SendKeyID,
		Counter:      counter,
	}
	return wire.AppendSessionHeader(buffer, header), newNonce(header, stream.path), true
}
