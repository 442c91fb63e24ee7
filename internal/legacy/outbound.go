package legacy

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"maps"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// idleTimeout ends the binding of a connection without packets. Its next packet starts another.
	idleTimeout = time.Minute
	// provenIdleTimeout replaces it while the site must keep the proof of a TCP connection. Hosts send keepalives after two hours by default.
	provenIdleTimeout = 130 * time.Minute
	// maxConnectionBindings limits those at one site to what a hub of release 0.3 can forward. The replies to others take the path of a packet.
	maxConnectionBindings = 1 << 18
)

// ownedGroup holds the bindings of one of the table's groups.
type ownedGroup struct {
	state    wire.GroupState // that the bindings have
	bindings map[uint64]*binding
}

type outboundState struct {
	outbound     map[uint64]*binding // by ID
	connections  map[mesh.ConnectionKey]*binding
	groups       map[mesh.GroupLabel]*ownedGroup
	repeatNumber uint64 // the last change before repeatBindings

	// The site returns the bindings of an earlier local process.
	adoptedLabels     map[wire.GroupState]mesh.GroupLabel
	isRestoreComplete bool
	orphanEnd         mesh.Time // the expiry of the last one
}

func newOutboundState() outboundState {
	return outboundState{
		outbound: make(map[uint64]*binding), connections: make(map[mesh.ConnectionKey]*binding),
		groups: make(map[mesh.GroupLabel]*ownedGroup), adoptedLabels: make(map[wire.GroupState]mesh.GroupLabel),
	}
}

// sortBindings orders bindings by ID, which keeps their encoding short and a simulation repeatable.
func sortBindings[Key comparable](bindings map[Key]*binding) []*binding {
	return slices.SortedFunc(maps.Values(bindings), func(a, b *binding) int { return cmp.Compare(a.record.ID, b.record.ID) })
}

// translateUpdate takes the records of one of the table's updates, as the site would see them. It must not modify the table.
// A repeated record changes nothing.
func (p *peer) translateUpdate(now mesh.Time, sequence uint64, records []wire.GroupRecord) {
	received := request{sequence: sequence, time: now}
	for index := range records {
		switch record := &records[index]; record.Kind {
		case wire.RecordGroup:
			p.updateGroup(record.Label)
		case wire.RecordClose:
			if group := p.groups[record.Label]; group != nil {
				for _, b := range sortBindings(group.bindings) {
					p.closeBinding(b)
				}
			}
		case wire.RecordJoin:
			p.translateJoin(record)
		case wire.RecordLeave:
			if b := p.outbound[record.MemberID]; b != nil {
				p.closeBinding(b)
			}
		case wire.RecordDeny:
			p.denyBinding(record.MemberID)
		case wire.RecordQuery:
			received.queries = append(received.queries, p.startQuery(now, uint16(index), record.Key.Reverse()))
		default: // A restarted site gets its bindings from returnBindings.
		}
	}
	if len(received.queries) == 0 || !p.isRestoreComplete {
		p.sendKeepalive() // The table refreshes each group every minute, which keeps the bindings from expiring.
	}
	received.number = p.lastNumber
	p.requests = append(p.requests, received)
}

// findGroup returns the route of the owned group with label, or nil if that has ended or has left the site.
func (p *peer) findGroup(label mesh.GroupLabel) *pathgroup.Route {
	if group := p.table.FindOwnedGroup(label); group != nil && group.Site() == p.site && group.Segment == mesh.DefaultSegment {
		return group.Route
	}
	return nil
}

func (p *peer) updateGroup(label mesh.GroupLabel) {
	group, route := p.groups[label], p.findGroup(label)
	if group == nil || route == nil || group.state == route.GroupState {
		return
	}
	group.state, p.attempt = route.GroupState, 0
	for _, b := range sortBindings(group.bindings) {
		p.updateBinding(b, b.record.Rate)
	}
}

// updateBinding gives b the state of its group, and rate.
func (p *peer) updateBinding(b *binding, rate uint64) {
	state, record := &p.groups[b.label].state, b.record
	record.Decision, record.Policy, record.Service, record.Rate = encodeDecision(&state.GroupDecision), state.Policy, state.Service, rate
	record.Decision.Version = max(state.Version, b.placementVersion)
	if state.Service != 0 {
		record.Decision.SiteEpoch = uint8(state.Epoch)
	}
	// Only an owner that goes back to release 0.3 reads the dwell state. It then starts a full dwell time.
	record.Dwell = wire.FlowDwell{IsUnconfirmed: true, IsSuspended: state.IsSuspended}
	if record != b.record {
		b.record = record
		p.markChanged(b)
	}
}

// setGroup puts the owned binding b into the group with route, and gives it rate.
func (p *peer) setGroup(b *binding, route *pathgroup.Route, rate uint64) {
	if b.label != route.Label {
		p.leaveGroup(b)
		if b.label = route.Label; p.groups[b.label] == nil {
			p.groups[b.label] = &ownedGroup{state: route.GroupState, bindings: make(map[uint64]*binding)}
		}
		p.groups[b.label].bindings[b.record.ID], p.outbound[b.record.ID] = b, b
	}
	p.updateGroup(b.label)
	p.updateBinding(b, rate)
}

func (p *peer) leaveGroup(b *binding) {
	if group := p.groups[b.label]; group != nil {
		if delete(group.bindings, b.record.ID); len(group.bindings) == 0 {
			delete(p.groups, b.label)
		}
	}
}

func (p *peer) closeBinding(b *binding) {
	p.leaveGroup(b)
	if delete(p.outbound, b.record.ID); p.connections[b.key] == b {
		delete(p.connections, b.key)
	}
	b.record.Kind = wire.FlowClose
	p.markChanged(b)
}

func (p *peer) translateJoin(record *wire.GroupRecord) {
	route, key := p.findGroup(record.Label), record.Key.Reverse()
	b, connection := p.outbound[record.MemberID], p.connections[key]
	switch {
	case route == nil:
		return
	case record.Member.IsForwarded:
		if connection != nil {
			p.setGroup(connection, route, uint64(record.Member.Rate))
		}
		return
	case connection != nil:
		p.closeBinding(connection)
	}
	if b == nil || !b.isMember {
		b = &binding{record: wire.FlowRecord{ID: record.MemberID, Tuple: encodeTuple(key)}, key: key, isMember: true}
	}
	b.placementVersion = record.Member.Version
	p.setGroup(b, route, uint64(record.Member.Rate))
}

// repeatBindings sends every owned binding again, with its tuple.
func (p *peer) repeatBindings() {
	p.repeatNumber = p.lastNumber
	for _, b := range sortBindings(p.outbound) {
		b.hasSentTuple = false
		p.markChanged(b)
	}
}

// encodeBindings yields updates with the owned bindings, those on path first. No acknowledgement is awaited.
func (p *peer) encodeBindings(path mesh.Path) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		all := sortBindings(p.outbound)
		isOnPath := func(b *binding) bool { return b.record.Decision.Path == path }
		bindings := slices.DeleteFunc(slices.Clone(all), func(b *binding) bool { return !isOnPath(b) })
		if !path.IsRelayed() {
			bindings = append(bindings, slices.DeleteFunc(all, isOnPath)...)
		}
		for len(bindings) > 0 {
			for p.startUpdate(mesh.Routine, 1); len(bindings) > 0 && !p.isUpdateFull(); bindings = bindings[1:] {
				p.flowWriter.AppendRecord(&bindings[0].record)
			}
			if !yield(p.flowWriter.Bytes()) {
				return
			}
		}
	}
}

// bindConnection takes a connection that has sent a packet in the owned group with route.
func (p *peer) bindConnection(key mesh.ConnectionKey, route *pathgroup.Route) {
	b := p.connections[key]
	if member := p.table.FindMemberByTuple(key); member != nil && member.Group().IsOwned || route.Segment != mesh.DefaultSegment {
		return
	}
	if b != nil {
		p.setGroup(b, route, b.record.Rate)
	} else if len(p.connections) < maxConnectionBindings {
		record := wire.FlowRecord{ID: uint64(p.table.AllocateMemberID()), Tuple: encodeTuple(key)}
		if p.packets.describeConnection(key).Initiator == mesh.InitiatorLocal { // The site returns the proof after a local reboot.
			record.TupleProof = p.packets.computeCookie(key)
		}
		b = &binding{record: record, key: key, placementVersion: p.table.ActiveConfig().Version}
		p.connections[key], p.path, p.urgency = b, route.Paths.Primary, mesh.Urgent
		p.setGroup(b, route, 0)
	}
	p.resolveOwnership(key)
}

// resolveOwnership moves the connection with key to the mirror of its inbound binding, if it has one.
// If both ends have bound the tuple, that of the lower site ID stays.
func (p *peer) resolveOwnership(key mesh.ConnectionKey) {
	inbound, owned := p.inboundByKey[key], p.connections[key]
	if inbound == nil || owned != nil && p.options.Site < p.site {
		return
	}
	if owned != nil {
		p.closeBinding(owned)
	}
	if member := p.table.FindMemberByTuple(key); member != nil && !member.Group().IsOwned {
		p.packets.moveConnection(key, p.table.FindMirrorRoute(p.site, inbound.label))
	}
}

// applyDenial ends the owned binding with id, which the site denies or has no room for. The site drops the packets of a connection by itself.
func (p *peer) applyDenial(now mesh.Time, id uint64, isTableFull bool) {
	switch b := p.outbound[id]; {
	case b == nil:
	case b.isMember:
		p.applyRecord(now, wire.GroupRecord{Kind: wire.RecordDeny, MemberID: id, IsTableFull: isTableFull})
	default: // The denial may apply only to connections that the local host opens.
		p.closeBinding(b)
		p.resolveOwnership(b.key)
	}
}

// restoreBinding takes a flow of an earlier local process, which may have been one of release 0.3. Unless the table has that flow,
// it adopts a group with its paths, where a query finds it. It ignores an offer: the site has not got that move.
func (p *peer) restoreBinding(now mesh.Time, record *wire.FlowRecord) {
	if member := p.table.FindMember(pathgroup.MemberID(record.ID)); p.outbound[record.ID] != nil || member != nil && member.Group().Site() == p.site {
		return
	}
	key := decodeTuple(record.Tuple).Reverse()
	route := p.packets.describeConnection(key).Route
	mayAdopt := route == nil || !route.HasRecord() || route.Label == computeServiceLabel(key)
	if mayAdopt && !key.IsZero() && !p.isRestoreComplete && p.table.FindMemberByTuple(key) == nil {
		route = p.adoptGroup(now, key, record)
	}
	if route == nil || !route.IsOwned || route.Site() != p.site || p.connections[key] != nil || len(p.connections) >= maxConnectionBindings {
		p.sendNotice(wire.FlowClose, record.ID)
		return
	}
	b := &binding{
		record: wire.FlowRecord{ID: record.ID, Tuple: encodeTuple(key), TupleProof: record.TupleProof},
		key:    key, placementVersion: record.Decision.Version, expiryTime: now.Add(pathgroup.OrphanTimeout),
	}
	p.connections[key], p.orphanEnd = b, b.expiryTime
	p.setGroup(b, route, record.Rate)
	p.packets.importProvenConnection(now, p.site, key, record.TupleProof)
	p.packets.moveConnection(key, route)
}

// adoptGroup returns the group for the restore record of the flow with key, or nil if the table refuses it.
func (p *peer) adoptGroup(now mesh.Time, key mesh.ConnectionKey, record *wire.FlowRecord) *pathgroup.Route {
	state := decodeState(record, p.site)
	label := p.adoptedLabels[state]
	switch {
	case state.Service != 0: // A site that the flow has left may return it too. The table keeps the later epoch of a label.
		label, state.Epoch = computeServiceLabel(key), mesh.GroupEpoch(record.Decision.SiteEpoch)
	case p.findGroup(label) == nil:
		label = p.allocateLabel()
		p.adoptedLabels[state] = label
	}
	p.applyRecord(now, wire.GroupRecord{Kind: wire.RecordReturn, Label: label, State: state})
	return p.findGroup(label)
}

// computeServiceLabel returns the label of the group that is adopted for the flow with key, if that leads to a service.
func computeServiceLabel(key mesh.ConnectionKey) mesh.GroupLabel {
	data, _ := binary.Append(nil, binary.BigEndian, key) // fails only for a type without a fixed size
	digest := sha256.Sum256(data)
	return max(mesh.GroupLabel(binary.BigEndian.Uint32(digest[:])), 1)
}

// reviewConnections makes the bindings of connections follow their groups and rates, and ends those without packets.
func (p *peer) reviewConnections(now mesh.Time) {
	if p.isRestoreComplete {
		clear(p.adoptedLabels)
	}
	for _, b := range p.connections {
		connection := p.packets.describeConnection(b.key)
		idleTime := now.Sub(connection.ActivityTime)
		holdsProof := idleTime >= idleTimeout/2 && idleTime < provenIdleTimeout && b.record.TupleProof != 0 && p.packets.needsProof(p.site, b.key)
		switch route := connection.Route; {
		case route != nil && route.IsOwned && p.findGroup(route.Label) != nil && (idleTime < idleTimeout || holdsProof):
			if b.expiryTime = 0; holdsProof {
				route.CountSent(1) // The group must last as long as the binding.
			}
			p.setGroup(b, p.findGroup(route.Label), p.estimateRate(b, route.Label))
		case now >= b.expiryTime:
			p.closeBinding(b)
		}
	}
}

// estimateRate divides the rate of the group with label evenly, because the site uses only sums. It ignores a change of under a quarter.
func (p *peer) estimateRate(b *binding, label mesh.GroupLabel) uint64 {
	rate, previous := uint64(p.table.FindOwnedGroup(label).Rate()), b.record.Rate
	if group := p.groups[label]; group != nil {
		rate /= uint64(len(group.bindings))
	}
	if max(rate, previous)-min(rate, previous) < previous/4 {
		return previous
	}
	return rate
}
