package runner

import (
	"errors"
	"net/netip"
	"time"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/lab/emulator"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/packets"
	"pathmesh.example/pathmesh/internal/lab/player"
	"pathmesh.example/pathmesh/internal/mesh"
)

// packetNetwork is the network of history.DataPlanePackets, and the applications that load it.
type packetNetwork struct {
	*packets.Network
	endpoints    *packets.Endpoints
	cluster      *Cluster
	drainTime    time.Duration // of the previous DrainStatistics
	disturbances history.DisturbanceLog
}

func (c *Cluster) createPacketNetwork(recordDelivery func(mesh.SiteID, history.Delivery)) error {
	if c.group.HostCount() > 1 || c.options.Interactive {
		return errors.New("--data-plane packets plays a scenario on one machine, so it excludes --hosts and the command 'up'")
	}
	network, err := packets.NewNetwork(packets.NetworkOptions{Scenario: c.scenario, Now: c.group.Now, RecordDelivery: recordDelivery})
	if err != nil {
		return err
	}
	endpoints, err := packets.NewEndpoints(network, c.Now)
	if err != nil {
		return errors.Join(err, network.Close())
	}
	c.packets = &packetNetwork{Network: network, endpoints: endpoints, cluster: c}
	c.network, c.gatewayPort = c.packets, packets.GatewayPort
	c.options.Gateways.Forwarder = true
	return nil
}

func (n *packetNetwork) DrainStatistics() (emulator.Statistics, error) {
	total, networkErr := n.Network.DrainStatistics()
	sent, endpointErr := n.endpoints.DrainStatistics()
	total.Add(emulator.Statistics{DropCount: sent.DropCount, MaxLag: sent.MaxLag}) // The network counts the same packets.
	n.recordDisturbances(total)
	return total, errors.Join(networkErr, endpointErr)
}

// recordDisturbances names all sites, because they share the threads that carry their packets.
func (n *packetNetwork) recordDisturbances(statistics emulator.Statistics) {
	now := n.cluster.group.Now()
	for site := range n.cluster.sites {
		if statistics.DropCount > 0 {
			n.disturbances.Add(history.Disturbance{Start: n.drainTime, End: now, Kind: history.DisturbanceLoss, Site: site})
		}
		if statistics.LateCount > 0 {
			n.disturbances.Add(history.Disturbance{Start: n.drainTime, End: now, Kind: history.DisturbanceDelay, Site: site, Delay: statistics.MaxLag})
		}
	}
	n.drainTime = now
}

func (n *packetNetwork) DrainDisturbances() []history.Disturbance { return n.disturbances.Drain() }

// A site's own kernel discards what arrives while no process has bound the port.
func (n *packetNetwork) MarkSiteStopped(mesh.SiteID)  {}
func (n *packetNetwork) MarkSiteStarting(mesh.SiteID) {}

func (n *packetNetwork) Close() error {
	n.endpoints.Close()
	return n.Network.Close()
}

// addPacketFlow prepares the traffic of a flow, and returns the tuple of its packets.
func (s *site) addPacketFlow(request player.OpenRequest) policy.FiveTuple {
	spec := packets.FlowSpec{
		ID:          history.FlowID{Source: s.spec.ID, Number: request.Number},
		Destination: request.Destination, Rate: request.Rate, Elastic: player.IsElastic(request.Tuple),
		Pattern: s.cluster.scenario.GetPattern(player.DecodePattern(request.Tuple)),
	}
	s.cluster.packets.endpoints.AddFlow(spec)
	return spec.Tuple()
}

// setPacketFlowPath makes a flow send while it has a path. The player calls it with s.mutex held.
func (s *site) setPacketFlowPath(number uint32, path mesh.Path) {
	endpoints, id := s.cluster.packets.endpoints, history.FlowID{Source: s.spec.ID, Number: number}
	endpoints.SetFlowSite(id, path.Site)
	// Only a flow that loses its path with the gateway's process can get one again.
	if path == (mesh.Path{}) && s.state != history.ProcessStopped {
		endpoints.EndFlow(id)
	}
}

// decodePacketFlowID rejects the flows that a forwarder opens by itself with the tuple of a lab flow: the server's
// when it has lost the binding and the server sends, and the client's for a packet that follows the flow's end.
func (s *site) decodePacketFlowID(source, destination netip.AddrPort, event *pathmeshv1.FlowEvent) (history.FlowID, bool) {
	id, isClient := packets.DecodeClient(source)
	if !isClient {
		id, isClient = packets.DecodeClient(destination)
	}
	if id.Source == s.spec.ID {
		return id, isClient && !event.Flow.Inbound // The player ignores the flows that it has ended.
	}
	isBinding := event.Kind != pathmeshv1.FlowEventKind_FLOW_EVENT_KIND_UNBOUND
	return id, isClient && event.Flow.Inbound && (!isBinding || !s.cluster.packets.endpoints.HasEnded(id))
}
