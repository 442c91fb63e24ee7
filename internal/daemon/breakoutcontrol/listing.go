package breakoutcontrol

import (
	"net/netip"
	"slices"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/breakout"
	"pathmesh.example/pathmesh/internal/sys/clock"
)

// ScanConnections is breakout.Connections.Scan. visit must not call the Controller, or retain its argument.
func (c *Controller) ScanConnections(cursor int, visit func(*breakout.Connection) bool) (nextCursor int) {
	c.connectionMutex.Lock()
	defer c.connectionMutex.Unlock()
	return c.connections.Scan(cursor, visit)
}

// FindConnection returns a copy of the connection with key.
func (c *Controller) FindConnection(key mesh.ConnectionKey) (_ breakout.Connection, exists bool) {
	c.connectionMutex.Lock()
	defer c.connectionMutex.Unlock()
	if found := c.connections.Find(key); found != nil {
		return *found, true
	}
	return breakout.Connection{}, false
}

// ListCandidates is breakout.Selector.ListCandidates.
func (c *Controller) ListCandidates(entry *policy.Policy, family breakout.Family) []breakout.Candidate {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.selector.ListCandidates(clock.Read(), entry, family)
}

// MayBreakOut reports whether the Controller decides the connections from segment to destination.
func (s *Status) MayBreakOut(segment mesh.SegmentID, destination netip.Addr) bool {
	hasDestination := func(prefix netip.Prefix) bool { return prefix.Contains(destination) }
	return slices.Contains(s.Segments, segment) && destination.IsValid() &&
		!slices.ContainsFunc(policy.NonPublicPrefixes, hasDestination) && !slices.ContainsFunc(s.Excluded, hasDestination)
}
