package gateway

import (
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/query"
	"pathmesh.example/pathmesh/internal/query/fleet"
	"pathmesh.example/pathmesh/internal/replication"
	"pathmesh.example/pathmesh/internal/routing/probe"
)

// maxObservedPeerCount bounds the peers whose tunnels a report evaluates, so that a hub's takes no longer than a busy branch's.
const maxObservedPeerCount = 256

// Queries returns the component that asks other gateways.
func (g *Gateway) Queries() *query.Service { return g.queries }

// querySource implements query.Gateway, without adding methods to the Gateway's API. It changes no routing state.
type querySource struct {
	*Gateway
	release      string
	listProblems func() []string
}

func (s querySource) IsCatchingUp() bool { return s.plane.State() == replication.StateCatchingUp }

func (s querySource) SendReliable(now mesh.Time, site mesh.SiteID, message []byte) {
	s.transport.SendReliable(now, site, message)
}

func (s querySource) ListHeardSites(now mesh.Time) (heard []query.HeardSite) {
	s.shards.Lock()
	defer s.shards.Unlock()
	for _, site := range s.transport.ListHeardSites(now) {
		state := query.SiteState{MaxFeatureLevel: s.transport.GetMaxFeatureLevel(site)}
		if peer := s.prober.FindPeer(site); peer != nil {
			state.Version = peer.Version
		}
		heard = append(heard, query.HeardSite{Site: site, SiteState: state})
	}
	return heard
}

func (g *Gateway) recordServiceState(service mesh.ServiceID, state mesh.ServiceState) {
	g.withdrawnServices = slices.DeleteFunc(g.withdrawnServices, func(id mesh.ServiceID) bool { return id == service })
	if state != mesh.ServiceAvailable {
		g.withdrawnServices = append(g.withdrawnServices, service)
	}
}

// Problem is a reason why the gateway is not ready.
type Problem struct {
	Cause, Message string
}

// ListCoreProblems returns the readiness causes that the core itself knows of. status must be current.
func (g *Gateway) ListCoreProblems(now mesh.Time, status *Status) (problems []Problem) {
	if g.Config().Site(g.site) == nil {
		return []Problem{{"revoked", "the site has been revoked"}}
	}
	if err := g.plane.CheckDisk(); err != nil {
		problems = append(problems, Problem{"disk", err.Error()})
	}
	if g.plane.State() == replication.StateCatchingUp {
		problems = append(problems, Problem{"catching_up", g.plane.DescribeWait()})
	}
	if status.PeerCount > 0 && status.ReachablePeerCount == 0 {
		message := "no peer is reachable"
		if mismatch := g.transport.DescribeVersionMismatch(now); mismatch != "" {
			message += ": " + mismatch
		}
		problems = append(problems, Problem{"no_peer", message})
	}
	return problems
}

func (s querySource) BuildReport(now mesh.Time) fleet.Report {
	status := s.GetStatus(now)
	report := fleet.Report{
		Software: fleet.Software{Release: s.release}, Flows: s.countOwnedFlows(now), WithdrawnServices: slices.Clone(s.withdrawnServices),
		Peers: fleet.PeerCounts{Total: uint64(status.PeerCount), Reachable: uint64(status.ReachablePeerCount)},
	}
	if s.listProblems != nil {
		report.Problems = s.listProblems()
	}
	for _, problem := range s.ListCoreProblems(now, &status) {
		report.Problems = append(report.Problems, problem.Cause)
	}
	if !s.IsCatchingUp() {
		report.Software.Version = s.Config().Version
	}
	observer := s.observeTunnels(now, status.Site)
	for index := range mesh.UplinkIndex(len(status.Uplinks)) {
		if status.Site.Uplink(index) == nil {
			continue
		}
		uplink := status.Uplinks[index]
		entry := fleet.UplinkReport{
			Index: index, IsDrained: uplink.IsDrained, FlowCount: uint64(s.flows.UplinkFlowCount(index)), Rate: uint64(uplink.Rate),
		}
		entry.Observations, entry.Symptom = observer.Observe(index)
		// Tunnels that all lead to dead peers are no evidence against their uplink.
		entry.IsUnknown = uplink.IsUnusable() && len(entry.Observations) == 0
		entry.IsDown = !entry.IsUnknown && (uplink.IsUnusable() || uplink.LivePathCount == 0 && entry.Symptom == fleet.SymptomDown)
		report.Uplinks = append(report.Uplinks, entry)
	}
	return report
}

func (s querySource) observeTunnels(now mesh.Time, local *config.Site) *fleet.Observer {
	s.shards.Lock()
	defer s.shards.Unlock()
	observer, peers := fleet.NewObserver(local, s.Config().Policies), s.prober.Peers()
	for index := 0; index < len(peers); index += 1 + len(peers)/maxObservedPeerCount {
		observer.AddPeer(peers[index].Site, listTunnels(now, peers[index]))
	}
	return observer
}

// listTunnels returns the direct paths to peer that are measured or down.
func listTunnels(now mesh.Time, peer *probe.Peer) (tunnels []fleet.Tunnel) {
	for _, monitor := range peer.Monitors() {
		estimate, isDown := monitor.Estimate(now), monitor.State() >= probe.StateDown
		isMeasured := monitor.State() == probe.StateAlive && estimate.SampleCount > 0
		if monitor.Path.IsRelayed() || !isDown && !isMeasured {
			continue
		}
		tunnel := fleet.Tunnel{
			Local: monitor.Path.Local, Remote: monitor.Path.Remote, IsDown: isDown, RoundTripTime: monitor.LastRoundTripTime(),
			LatencyMs: estimate.Mean.LatencyMs, JitterMs: estimate.Mean.JitterMs,
		}
		tunnel.PacketCount, tunnel.LostCount = monitor.Samples().CountOwnPackets(now)
		tunnels = append(tunnels, tunnel)
	}
	return tunnels
}

func (s querySource) countOwnedFlows(now mesh.Time) map[policy.ID]fleet.FlowCounts {
	counts := map[policy.ID]fleet.FlowCounts{}
	for flowPolicy, count := range s.CountFlowsBySLA(now) {
		added := fleet.FlowCounts{Total: uint64(count.FlowCount), OutOfSLA: uint64(count.OutOfSLACount)}
		counts[flowPolicy.ID] = counts[flowPolicy.ID].Add(added)
	}
	return counts
}
