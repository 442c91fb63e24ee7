package forwarder

import (
	"hash/maphash"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/conntrack"
	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/dataplane/scheduler"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// numberedHeaderSize is that of a wire.FlowHeader with a sequence number. Only the first packets of a flow or an epoch have a longer one.
	numberedHeaderSize = wire.FlowHeaderSize + 5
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
// or on a standby. It does not retain packet.
func (r *packetRun) sendFlowPacket(state *flowState, packet []byte) {
	f, paths := r.output.forwarder, &state.route.Paths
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
	r.addPacket(route, state, packet)
	if hasCopy {
		route.Path, route.IsCopy, route.Priority = paths.Second.Path, true, max(route.Priority, datapath.CriticalCopyPriority)
		state.header.Role = wire.RoleSecondCopy
		r.addPacket(route, state, packet)
	}
}

// addPacket adds a copy of packet behind state.header, whose role and sequence number must be set.
func (r *packetRun) addPacket(route datapath.Route, state *flowState, packet []byte) {
	if r.selectRoute(&route); len(r.buffer) >= maxRunSize {
		r.schedulePayloads()
	}
	start := len(r.buffer)
	state.route.FillHeader(&state.header)
	r.buffer = r.output.forwarder.appendHeader(r.buffer, route.Path.Site, &state.key, state.route, &state.header)
	label := scheduler.Label{
		Route: route, HostID: state.hostID, FlowID: state.flowID,
		TrafficClass: ippacket.ReadTrafficClass(packet), HeaderSize: uint8(len(r.buffer) - start),
	}
	r.buffer = append(r.buffer, packet...)
	r.packets = append(r.packets, labeledPayload{label, r.buffer[start:]})
}
