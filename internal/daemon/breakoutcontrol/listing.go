package breakoutcontrol

import (
	"net/netip"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/conntrack"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/breakout"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/sys/clock"
)

// In this file, visit must not call the Controller, or retain its argument.

func (c *Controller) scanConnections(cursor int, visit func(mesh.Time, *breakout.Connection) bool) (nextCursor int) {
	c.connectionMutex.Lock()
	defer c.connectionMutex.Unlock()
	now := clock.Read()
	return c.connections.Scan(cursor, func(connection *breakout.Connection) bool { return visit(now, connection) })
}

// ScanFlows visits a batch of the connections from cursor on, until visit returns false. The first and the last cursor are 0.
func (c *Controller) ScanFlows(cursor int, visit func(*flow.Info) bool) (nextCursor int) {
	var info flow.Info
	return c.scanConnections(cursor, func(now mesh.Time, connection *breakout.Connection) bool {
		info = connection.Describe(now)
		return visit(&info)
	})
}

// ScanActiveFlows implements history.Breakout.
func (c *Controller) ScanActiveFlows(cursor int, visit func(*flow.Info)) (nextCursor int) {
	var info flow.Info
	return c.scanConnections(cursor, func(now mesh.Time, connection *breakout.Connection) bool {
		if connection.IsActive(now) {
			info = connection.Describe(now)
			visit(&info)
		}
		return true
	})
}

// VisitFlows visits all connections. c may be nil.
func (c *Controller) VisitFlows(visit func(*flow.Info)) {
	for cursor := 0; c != nil; {
		if cursor = c.ScanFlows(cursor, func(info *flow.Info) bool { visit(info); return true }); cursor == 0 {
			return
		}
	}
}

// FindFlow returns the connection with key, or nil.
func (c *Controller) FindFlow(key flow.TupleKey) *flow.Info {
	c.connectionMutex.Lock()
	defer c.connectionMutex.Unlock()
	if found := c.connections.Find(mesh.ConnectionKey(key)); found != nil {
		return new(found.Describe(clock.Read()))
	}
	return nil
}

// TakeUsages returns what the connections have carried, as the forwarder reports it for its own.
func (c *Controller) TakeUsages() (records []conntrack.Usage) {
	c.connectionMutex.Lock()
	usages := c.connections.TakeUsages()
	c.connectionMutex.Unlock()
	for _, usage := range usages {
		records = append(records, conntrack.Usage{
			Key: usage.Key, Uplink: usage.Uplink, Policy: usage.Policy,
			FirstSecond: uint32(usage.FirstTime.Sub(0) / time.Second), LastSecond: uint32(usage.LastTime.Sub(0) / time.Second),
			Sent:     conntrack.Counts{Bytes: usage.SentBytes, Packets: usage.SentPackets},
			Received: conntrack.Counts{Bytes: usage.ReceivedBytes, Packets: usage.ReceivedPackets},
		})
	}
	return records
}

// ListCandidates is breakout.Selector.ListCandidates.
func (c *Controller) ListCandidates(entry *policy.Policy, family breakout.Family) []breakout.Candidate {
	c.selectorMutex.Lock()
	defer c.selectorMutex.Unlock()
	return c.selector.ListCandidates(clock.Read(), entry, family)
}

// ListPathQualities implements history.Breakout.
func (c *Controller) ListPathQualities() (qualities []gateway.PathQuality) {
	c.selectorMutex.Lock()
	defer c.selectorMutex.Unlock()
	for index := range mesh.UplinkIndex(mesh.MaxUplinks) {
		if measured, isDown := c.selector.MeasureUplink(clock.Read(), index); isDown || measured.SampleCount > 0 {
			qualities = append(qualities, gateway.PathQuality{
				Path: mesh.NewBreakoutPath(index), IsDown: isDown, IsMeasured: !isDown,
				LatencyMs: measured.LatencyMs, JitterMs: measured.JitterMs, LossPercent: measured.LossPercent,
			})
		}
	}
	return qualities
}

// MayBreakOut reports whether the Controller decides the connections from segment to destination.
func (s *Status) MayBreakOut(segment mesh.SegmentID, destination netip.Addr) bool {
	hasDestination := func(prefix netip.Prefix) bool { return prefix.Contains(destination) }
	return slices.Contains(s.Segments, segment) && destination.IsValid() &&
		!slices.ContainsFunc(policy.NonPublicPrefixes, hasDestination) && !slices.ContainsFunc(s.Excluded, hasDestination)
}
