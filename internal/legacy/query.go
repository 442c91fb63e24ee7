package legacy

import (
	"maps"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
	"pathmesh.example/pathmesh/internal/wire"
)

// originQueryInterval is the least time between two origin queries for one tuple. The table's retransmissions cause them.
const originQueryInterval = 100 * time.Millisecond

// request is an update of the table. It is acknowledged once the site has the changes that it caused, so that a dwell time starts only then.
type request struct {
	sequence uint64
	number   uint64 // of the last change
	time     mesh.Time
	queries  []queryRecord
}

type queryRecord struct {
	*query
	index uint16 // in its update
}

// query asks for the group and the initiator of a connection. The bindings show the group, and an origin query the initiator.
type query struct {
	key          mesh.ConnectionKey
	sendTime     mesh.Time // of the last origin query
	awaitsOrigin bool
	initiator    mesh.Initiator
}

type queryState struct {
	requests      []request
	originQueries map[mesh.ConnectionKey]*query
}

func newQueryState() queryState {
	return queryState{originQueries: make(map[mesh.ConnectionKey]*query)}
}

func (p *peer) startQuery(now mesh.Time, index uint16, key mesh.ConnectionKey) queryRecord {
	q := p.originQueries[key]
	if q == nil {
		connection := p.packets.describeConnection(key)
		if q = (&query{key: key, awaitsOrigin: connection.Exists && connection.Initiator == mesh.InitiatorUnknown}); q.awaitsOrigin {
			p.originQueries[key] = q
		}
	}
	if p.awaitsOrigin(q) && now.Sub(q.sendTime) >= originQueryInterval {
		q.sendTime = now
		p.packets.sendOriginQuery(p.path, key)
	}
	return queryRecord{q, index}
}

// awaitsOrigin takes the owner of an inbound flow for its initiator, except for TCP, whose server may resume it after hours.
func (p *peer) awaitsOrigin(q *query) bool {
	return q.awaitsOrigin && (p.inboundByKey[q.key] == nil || policy.Protocol(q.key.Protocol) == policy.ProtocolTCP)
}

func (p *peer) applyOrigin(key mesh.ConnectionKey, initiator mesh.Initiator) {
	if q := p.originQueries[key]; q != nil {
		q.awaitsOrigin, q.initiator = false, initiator
		delete(p.originQueries, key)
	}
}

// expireRequests forgets what the table has given up, or will repeat.
func (p *peer) expireRequests(now mesh.Time) {
	maps.DeleteFunc(p.originQueries, func(_ mesh.ConnectionKey, q *query) bool { return now.Sub(q.sendTime) >= maxAckDelay })
	p.requests = slices.DeleteFunc(p.requests, func(r request) bool { return now.Sub(r.time) >= maxAckDelay })
	if now.Sub(p.ackTime) >= maxAckDelay && len(p.changes) > 2*(len(p.outbound)+len(p.inbound)+1) { // A partition must build no backlog.
		p.changes, p.requests = slices.DeleteFunc(p.changes, func(c change) bool { return c.number != c.changeNumber }), nil
	}
}

func (p *peer) isReady(r request) bool {
	return p.hasDelivered(r.number) && !slices.ContainsFunc(r.queries, func(q queryRecord) bool {
		return p.awaitsOrigin(q.query) || !p.isRestoreComplete && p.connections[q.key] == nil && p.inboundByKey[q.key] == nil
	})
}

func (p *peer) acknowledgeRequests(now mesh.Time) {
	requests := p.requests
	p.requests = nil
	for _, r := range requests {
		if !p.isReady(r) {
			p.requests = append(p.requests, r)
			continue
		}
		p.groupWriter.Reset(wire.GroupMessage{Type: wire.MessageGroupAck, Sequence: r.sequence})
		for _, q := range r.queries {
			p.appendAnswer(now, q)
		}
		p.table.HandleMessage(now, p.path, p.groupWriter.Bytes())
	}
}

// appendAnswer adds the records with which a site with wire.GroupVersion would answer q.
func (p *peer) appendAnswer(now mesh.Time, q queryRecord) {
	var route *pathgroup.Route
	initiator, cookie := q.initiator, uint64(0)
	if b := p.connections[q.key]; b != nil {
		if route, cookie = p.findGroup(b.label), b.record.TupleProof; initiator == mesh.InitiatorUnknown && cookie != 0 {
			initiator = mesh.InitiatorLocal
		}
		p.packets.moveConnection(q.key, route) // An answer would not take it out of the mirror of its first packet.
	} else if b := p.inboundByKey[q.key]; b != nil {
		if route = p.table.FindMirrorRoute(p.site, b.label); initiator == mesh.InitiatorUnknown {
			initiator = mesh.InitiatorRemote
		}
	}
	// Without a proof, release 0.3 believes that the local host opened a connection only if that host has sent first.
	if initiator != mesh.InitiatorLocal {
		cookie = 0
	} else if p.packets.describeConnection(q.key).IsLocalFirst {
		cookie = p.packets.computeCookie(q.key)
	}
	answer := wire.GroupRecord{Kind: wire.RecordAnswer, Answer: wire.TupleAnswer{
		QueryIndex: q.index, IsKnown: route != nil || initiator != mesh.InitiatorUnknown, Initiator: initiator.Reverse(), Cookie: cookie,
		HasNoOrphans: p.isRestoreComplete && now >= p.orphanEnd,
	}}
	if route != nil {
		group := wire.GroupRecord{Kind: wire.RecordGroup, Label: route.Label, State: route.GroupState}
		if group.State.Paths = route.Paths.Reverse(p.options.Site); route.IsOwned {
			group.Kind = wire.RecordReturn
		}
		p.groupWriter.AppendRecord(&group)
		answer.Label, answer.Answer.IsOwned = route.Label, !route.IsOwned
	}
	p.groupWriter.AppendRecord(&answer)
}
