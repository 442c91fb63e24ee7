package conntrack

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
	"pathmesh.example/pathmesh/internal/routing/rib"
)

// Package legacy uses these methods to infer what the flow headers of a site without wire.GroupVersion would state.

// Description is what a Table holds for a tuple. Only MemberRoute is set unless the connection Exists.
type Description struct {
	Exists       bool
	IsLocalFirst bool // its first packet came from the LAN
	Initiator    mesh.Initiator
	Route        *pathgroup.Route // nil without a group
	MemberRoute  *pathgroup.Route // that of the pathgroup.Member with the tuple, or nil
	ActivityTime mesh.Time        // the start of the second of its last packet
}

// DescribeConnection returns the state of the tuple with key.
func (t *Table) DescribeConnection(key mesh.ConnectionKey) (d Description) {
	t.visitConnection(&key, func(_ *shard, c *connection) {
		d = Description{
			Exists: true, IsLocalFirst: c.isLocalFirst, Initiator: c.initiator,
			Route: t.options.Groups.FindRoute(c.group), ActivityTime: mesh.Time(time.Duration(c.lastSecond) * time.Second),
		}
	})
	d.MemberRoute = t.options.Groups.FindRoute(t.members.findGroup(&key))
	return d
}

// MayLackConnection reports whether the local host of key may have opened a flow that the table has no record of.
func (t *Table) MayLackConnection(now mesh.Time, routes *rib.Table, key mesh.ConnectionKey) bool {
	return t.hasLostState(now) || isMultiSiteAddress(routes, key.LocalEndpoint().Addr())
}

// ComputeCookie returns the cookie that proves that the local host has opened the connection with key.
func (t *Table) ComputeCookie(key mesh.ConnectionKey) uint64 {
	s, _ := t.lockShard(&key)
	defer s.mutex.Unlock()
	return s.computeCookie(&key)
}

// MoveConnection puts the connection with key into the group with route, unless it has one that leads to another site.
func (t *Table) MoveConnection(key mesh.ConnectionKey, route *pathgroup.Route) {
	t.visitConnection(&key, func(_ *shard, c *connection) {
		site := c.remoteSite
		if current := t.options.Groups.FindRoute(c.group); current != nil {
			site = current.Site()
		}
		if site == route.Site() {
			c.group = route.Handle
		}
	})
}
