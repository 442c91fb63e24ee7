package breakoutcontrol

import (
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/daemon/kernelfilter"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/breakout"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/sys/clock"
	"pathmesh.example/pathmesh/internal/sys/nfqueue"
)

func newKey(segment mesh.SegmentID, tuple policy.FiveTuple) mesh.ConnectionKey {
	return mesh.NewConnectionKey(segment, uint8(tuple.Protocol), tuple.Source, tuple.Destination)
}

// runDecisions gives the first packet of each connection to the Internet its uplink. It returns once queue is closed.
func (c *Controller) runDecisions(queue *nfqueue.Queue) {
	verdicts := queue.NewVerdicts()
	var header ippacket.Header
	decidePacket := func(packet *nfqueue.Packet) {
		status := c.refreshStatus()
		segment, isFromLAN := status.SegmentByLink[packet.InputLink]
		if !isFromLAN || !header.Parse(packet.Data) {
			verdicts.DropPacket(packet.ID)
			return
		}
		var decision mesh.Decision
		if !hasOrdinaryRoute(status.Config, segment, &header) {
			decision = c.decideConnection(status, newKey(segment, header.Tuple), header.DSCP)
		}
		switch {
		case decision.Path.Site == mesh.InternetSite:
			verdicts.AcceptMarkedPacket(packet.ID, kernelfilter.SetUplinkMark(packet.Mark, decision.Path.Local))
		case decision.Reason == mesh.ReasonPending:
			verdicts.AcceptMarkedPacket(packet.ID, packet.Mark&^kernelfilter.SegmentMarkMask)
		default:
			verdicts.DropPacket(packet.ID)
		}
		verdicts.Flush() // A decision takes effect while its evidence is fresh.
	}
	for queue.Read(time.Time{}, decidePacket) {
	}
}

// hasOrdinaryRoute reports whether header continues a TCP connection that the kernel has forgotten, and that may work without breakout:
// through a hub, or from a public address. Any other would stall, whereas after breaking out it continues or gets the server's reset.
func hasOrdinaryRoute(active *config.Config, segment mesh.SegmentID, header *ippacket.Header) bool {
	if header.Tuple.Protocol != policy.ProtocolTCP || header.IsOpening {
		return false
	}
	_, hasMeshRoute := active.SegmentRoutes(segment).Lookup(header.Tuple.Destination.Addr())
	return hasMeshRoute || segment == mesh.DefaultSegment && policy.IsPublicAddress(header.Tuple.Source.Addr())
}

// classifyConnection sets the policy of connection under active, and returns it.
func (c *Controller) classifyConnection(active *config.Config, connection *breakout.Connection) *policy.Policy {
	tuple := flow.TupleKey(connection.Key).FiveTuple()
	selected := active.ClassifyByNames(connection.Key.Segment, c.options.Site, tuple, connection.DSCP, c.options.Names)
	connection.Policy, connection.Priority, connection.PolicyVersion = selected.ID, uint8(selected.Priority), active.Version
	connection.IsDenied = selected.Denies
	return selected
}

// decideConnection returns ReasonPending for a connection that follows the ordinary routes, to a hub or by the host's own.
func (c *Controller) decideConnection(status *Status, key mesh.ConnectionKey, dscp policy.DSCP) mesh.Decision {
	now, connection := clock.Read(), breakout.Connection{Key: key, DSCP: dscp}
	selected := c.classifyConnection(status.Config, &connection)
	decision := status.Selection.Decide(selected, breakout.GetFamily(key.RemoteEndpoint().Addr()))
	if decision.MeasurementAge != 0 {
		decision.MeasurementAge += now.Sub(status.time)
	}
	connection.Decision = flow.Decision{Decision: decision, Version: status.Config.Version, Provisional: c.isProvisional.Load(), Time: now}
	event := flow.Event{Kind: flow.EventOpened, Time: now, Info: connection.Describe(now)}

	c.connectionMutex.Lock()
	defer c.connectionMutex.Unlock()
	if previous := c.connections.Find(key); previous != nil && previous.Decision.Path != decision.Path {
		if status.hasLeftUplink(previous) { // The cleaner has made the kernel forget it.
			event.Kind, event.PreviousPath, event.Decision.Reason = flow.EventMoved, previous.Decision.Path, mesh.ReasonPathFailed
			connection.Decision = event.Decision
		}
		c.connections.Remove(key)
	}
	if decision.Path.Site != 0 {
		c.connections.Add(now, &connection)
	}
	if event.Decision.Reason != mesh.ReasonPending {
		c.queueEvent(event)
	}
	return decision
}

// hasLeftUplink reports whether connection is on a failed uplink.
func (s *Status) hasLeftUplink(connection *breakout.Connection) bool {
	return s.Selection.States[connection.Decision.Path.Local][breakout.GetFamily(connection.Key.RemoteEndpoint().Addr())] == breakout.LinkFailed
}

// queueEvent drops what does not fit, as under a flood of denied packets.
func (c *Controller) queueEvent(event flow.Event) {
	select {
	case c.events <- event:
	default:
	}
}
