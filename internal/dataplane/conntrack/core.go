package conntrack

import (
	"math"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/wire"
)

// The routing core calls the methods of this file, to answer a Request or to pass on an event of the pathgroup.Table.

// visitConnection calls visit under the lock of the connection with key, and reports whether there is one.
func (t *Table) visitConnection(key *mesh.ConnectionKey, visit func(*shard, *connection)) bool {
	s, hash := t.lockShard(key)
	defer s.mutex.Unlock()
	c, _ := s.findConnection(key, hash)
	if c != nil {
		visit(s, c)
	}
	return c != nil
}

// AssignGroup puts a connection that has waited for a placement into the group with route, unless it has found another meanwhile.
func (t *Table) AssignGroup(key mesh.ConnectionKey, route *pathgroup.Route) {
	t.visitConnection(&key, func(_ *shard, c *connection) { t.assignGroup(c, route) })
}

func (t *Table) assignGroup(c *connection, route *pathgroup.Route) {
	if t.options.Groups.FindRoute(c.group) == nil {
		c.group, c.remoteSite = route.Handle, route.Site()
	}
}

// ApplySplit takes a pathgroup.EventSplit, at either end. It ignores a connection in another group than the parent, which is a later
// one with that tuple. A gateway that has just rebooted creates the connection now: a packet or an answer that names
// the parent may still be in flight, and if the owner's host then stayed silent, nothing would correct that.
func (t *Table) ApplySplit(routes *rib.Table, event *pathgroup.Event) {
	key, site := event.Member.Key, event.Group.Site()
	if !routes.OwnsAddress(site, key.RemoteEndpoint().Addr()) {
		return
	}
	s, hash := t.lockShard(&key)
	defer s.mutex.Unlock()
	c, _ := s.findConnection(&key, hash)
	if c == nil && !event.Group.IsOwned {
		c = s.addSilentConnection(event.Time, hash, &connection{identity: identity{key: key, originSite: site, isQuerying: true}})
	}
	if c != nil && (c.group == event.Previous.Handle || t.options.Groups.FindRoute(c.group) == nil) {
		c.previousGroup, c.previousEndSecond, c.group, c.remoteSite = event.Previous.Handle, neverSecond, event.Group.Handle, site
	}
}

// addSilentConnection adds a connection that has had no packet here. It returns nil if there is no room.
func (s *shard) addSilentConnection(now mesh.Time, hash uint32, added *connection) (c *connection) {
	if added.lastSecond = toSecond(now) - 1; s.makeRoom(added, false) {
		c, _ = s.addConnection(added, hash)
	}
	return c
}

// ListQuerySites returns the sites to ask about the connection with key: the one that has sent a packet, or else all that could hold it.
// isQuerying is false if the connection has ended or has its answer.
func (t *Table) ListQuerySites(routes *rib.Table, key mesh.ConnectionKey) (sites []mesh.SiteID, isQuerying bool) {
	t.visitConnection(&key, func(_ *shard, c *connection) {
		isQuerying = c.isQuerying
		if sites = []mesh.SiteID{c.remoteSite}; c.remoteSite == 0 {
			sites = listSites(routes, key.RemoteEndpoint().Addr())
		}
	})
	return sites, isQuerying
}

// ApplyAnswer takes a pathgroup.EventAnswered. It returns false if the connection's only site was silent.
// The held packets are then refused as unreachable, and a later packet asks again.
func (t *Table) ApplyAnswer(routes *rib.Table, event *pathgroup.Event) (isDecided bool) {
	answer := event.Answer
	if answer.IsIncomplete && answer.Site == 0 && !isMultiSiteAddress(routes, answer.Key.RemoteEndpoint().Addr()) {
		return false
	}
	t.visitConnection(&answer.Key, func(s *shard, c *connection) {
		if !c.isQuerying {
			return
		}
		if c.initiator == mesh.InitiatorUnknown {
			c.initiator, c.cookie = s.decideInitiator(routes, c, answer)
			c.setFlag(flagClaimedLocal, c.initiator == mesh.InitiatorUnknown && answer.Initiator == mesh.InitiatorLocal &&
				isMultiSiteAddress(routes, c.key.LocalEndpoint().Addr()))
		}
		c.isQuerying, c.version = false, 0
		c.commitIdentity()
		if answer.Site != 0 {
			c.remoteSite = answer.Site
		}
		if event.Group != nil {
			t.assignGroup(c, event.Group.Route)
		}
	})
	return true
}

func (s *shard) decideInitiator(routes *rib.Table, c *connection, answer *pathgroup.Answer) (_ mesh.Initiator, cookie uint64) {
	cookie = s.computeCookie(&c.key)
	// The other sites of a service have other keys. A false answer admits no SYN, and no other flow unless the local host has sent a packet.
	isShared := isMultiSiteAddress(routes, c.key.LocalEndpoint().Addr())
	mayHaveOpenedElsewhere := isShared && (c.isTCP() || c.isLocalFirst || c.hasFlags(flagLocalHasSent))
	// A gateway that shares its LAN may have missed the flow, just as one that has lost its state.
	mayBeForgotten := answer.HasLostState && (isShared || c.hasFlags(flagInDoubt))
	isNewFlow := answer.Site == 0 && !c.isTCP() && c.isLocalFirst && !answer.IsIncomplete && !mayBeForgotten
	switch {
	case answer.Initiator == mesh.InitiatorRemote:
		return mesh.InitiatorRemote, answer.Cookie
	case answer.Initiator == mesh.InitiatorLocal && (answer.Cookie == cookie || mayHaveOpenedElsewhere), isNewFlow:
		return mesh.InitiatorLocal, cookie
	}
	return mesh.InitiatorUnknown, 0
}

// AnswerQuery is the pathgroup.Options.FindConnection of the table. It reveals a connection only to a site that has its remote address.
func (t *Table) AnswerQuery(now mesh.Time, routes *rib.Table, site mesh.SiteID, key mesh.ConnectionKey) (wire.TupleAnswer, pathgroup.Handle) {
	answer, group := wire.TupleAnswer{HasLostState: t.hasLostState(now)}, pathgroup.Handle(0)
	if routes.OwnsAddress(site, key.RemoteEndpoint().Addr()) {
		t.visitConnection(&key, func(_ *shard, c *connection) {
			answer.IsKnown, answer.Initiator, answer.Cookie, group = !c.isQuerying || c.initiator != mesh.InitiatorUnknown, c.initiator, c.cookie, c.group
			answer.HasLostState = answer.HasLostState || c.hasFlags(flagInDoubt)
			answer.IdleSeconds = uint8(min(max(toSecond(now), c.lastSecond)-c.lastSecond, math.MaxUint8))
		})
	}
	return answer, group
}

// ImportConnection adds a connection from the files of an earlier release, or from a peer without wire.GroupVersion, and reports
// whether there was room. It keeps an existing one. remoteSite may be 0. The connection gets its group with its next packet.
func (t *Table) ImportConnection(now mesh.Time, key mesh.ConnectionKey, initiator mesh.Initiator, remoteSite mesh.SiteID) bool {
	s, hash := t.lockShard(&key)
	defer s.mutex.Unlock()
	if c, _ := s.findConnection(&key, hash); c != nil {
		return true
	}
	imported := connection{remoteSite: remoteSite, flags: flagsAnswered, dnsQueryCount: 1}
	imported.identity = identity{key: key, originSite: remoteSite, initiator: initiator}
	if initiator == mesh.InitiatorLocal {
		imported.originSite, imported.isLocalFirst, imported.cookie = t.options.Site, true, s.computeCookie(&key)
	}
	imported.isQuerying = initiator != mesh.InitiatorUnknown // The query finds the group, and must not replace a lasting doubt.
	return s.addSilentConnection(now, hash, &imported) != nil
}
