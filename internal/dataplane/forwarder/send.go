package forwarder

import (
	"hash/maphash"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/conntrack"
	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// numberedHeaderSize is that of a wire.FlowHeader with a sequence number. Only the first packets of a flow or an epoch have a longer one.
	numberedHeaderSize = wire.FlowHeaderSize + 5
	// segmentHeadroom has room for such a header, so that the segments of a transfer need not be copied behind theirs.
	segmentHeadroom = 16
	// maxRunSize is the size of the payloads from which a packetRun schedules them, so that they stay in the processor's cache.
	maxRunSize = 64 << 10
)

// hashSeed keeps a sender from choosing addresses or ports that share another's queue.
var hashSeed = maphash.MakeSeed()

func hashKey(key *mesh.ConnectionKey) uint64 { return maphash.Comparable(hashSeed, *key) }

func hashHost(segment mesh.SegmentID, address [16]byte) uint64 {
	return maphash.Comparable(hashSeed, address) + uint64(segment)
}

// getPriority returns that of the default policy if the one with id has been deleted.
func getPriority(routes *rib.Table, id policy.ID) uint8 {
	if found := routes.Policies.ByID(id); found != nil {
		return uint8(found.Priority)
	}
	return uint8(routes.Policies.Default().Priority)
}

// flowState determines how a packet from the LAN is sent.
type flowState struct {
	key    mesh.ConnectionKey
	route  *pathgroup.Route
	header wire.FlowHeader // has the fields of the connection
	// hostID and flowID identify the units of fairness.
	hostID, flowID uint64
	priority       uint8
	policy         policy.ID
	time           mesh.Time // when the packet was tracked
}

// trackOutbound judges a packet from the LAN, and does all that its result asks for but hold or send it. It sets state with VerdictForward.
func (f *Forwarder) trackOutbound(packet *conntrack.Packet, state *flowState) conntrack.Result {
	result := f.Connections().TrackOutbound(packet, &state.header)
	if result.Verdict != conntrack.VerdictForward || result.Request != conntrack.RequestNone {
		f.handleExceptions(packet, &result, 0)
	}
	if result.IsPlaced {
		f.events.countPlacement(result.Route.Reason)
	}
	state.key, state.route, state.priority = result.Key, result.Route, getPriority(packet.Routes, result.Policy)
	state.hostID, state.flowID = hashHost(packet.Segment, result.Key.LocalAddress), hashKey(&result.Key)
	state.policy, state.time = result.Policy, packet.Time
	return result
}

// sendFlowPacket schedules a complete IP packet on the primary path of its group, and a copy on the second if its rate allows one,
// or on a standby.
// The packet follows headroom bytes in buffer. If there are any, it may retain buffer until the next schedulePayloads.
func (r *packetRun) sendFlowPacket(state *flowState, buffer []byte, headroom int) {
	f, paths, packet := r.output.forwarder, &state.route.Paths, buffer[headroom:]
	route := datapath.Route{Path: paths.Primary, Priority: state.priority}
	state.header.HasSequence, state.header.Role = false, wire.RoleOriginal
	hasCopy := paths.Second.IsActive() && f.reserveCopy(f.readTime(), state, len(packet))
	if hasCopy {
		// A peer that restarts while one of the two is queued has forgotten that it delivered the other.
		sequence, peerBootNonce := f.options.Codec.TakeSequence(paths.Primary.Site)
		state.header.HasSequence, state.header.Sequence, route.PeerBootNonce = true, uint32(sequence), peerBootNonce
	} else if !paths.Second.IsActive() && f.standbys.isEnabled.Load() {
		route.PeerBootNonce = r.protectPacket(state, packet)
	}
	r.addPacket(route, state, buffer, headroom)
	if hasCopy {
		route.Path, route.IsCopy, route.Priority = paths.Second.Path, true, max(route.Priority, datapath.CriticalCopyPriority)
		state.header.Role = wire.RoleSecondCopy
		r.addPacket(route, state, packet, 0)
	}
}

// addPacket adds the packet that follows headroom bytes in buffer behind state.header, whose role and sequence number must be set.
// It copies the packet unless the header fits there.
func (r *packetRun) addPacket(route datapath.Route, state *flowState, buffer []byte, headroom int) {
	if r.selectRoute(&route); len(r.buffer) >= maxRunSize {
		r.schedulePayloads()
	}
	start, packet := len(r.buffer), buffer[headroom:]
	state.route.FillHeader(&state.header)
	r.buffer = r.output.forwarder.appendHeader(r.buffer, route.Path.Site, &state.key, state.route, &state.header)
	header := r.buffer[start:]
	r.packets = append(r.packets, labeledPayload{})
	added := &r.packets[len(r.packets)-1]
	added.label.Route, added.label.HostID, added.label.FlowID = route, state.hostID, state.flowID
	added.label.TrafficClass, added.label.HeaderSize = ippacket.ReadTrafficClass(packet), uint8(len(header))
	isAdapted := !wire.HasFlowHeader(header)
	if !isAdapted && !route.IsCopy {
		added.label.RepairPolicyID, added.label.HasCopies = uint32(state.policy), state.route.Paths.Second.IsActive()
	}
	if len(header) <= headroom && !isAdapted {
		added.payload = buffer[headroom-len(header):]
		copy(added.payload, header)
		return
	}
	r.buffer = append(r.buffer, packet...)
	if added.payload = r.buffer[start:]; isAdapted { // Such a site knows no omitted checksum.
		ippacket.CompleteOmittedChecksum(added.payload[len(header):])
	}
}
