package gateway

import (
	"cmp"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/routing/selector"
	"pathmesh.example/pathmesh/internal/routing/steering"
	"pathmesh.example/pathmesh/internal/units"
)

// relayIdleTimeout spans several probes of a path in use. A relay sees those, but not the flows.
const relayIdleTimeout = 3 * time.Second

// firstAnswerTimeout spans a handshake and a probe on the slowest path that can carry flows.
const firstAnswerTimeout = 4 * time.Second

// Status summarizes a gateway.
type Status struct {
	Site     *config.Site
	Strategy selector.Strategy
	Uptime   time.Duration
	Uplinks  []UplinkStatus // indexed like Site.Uplinks
	PathCounts
	PeerCount, ReachablePeerCount int
}

// UplinkStatus summarizes a local uplink.
type UplinkStatus struct {
	IsDown, IsDrained bool
	IsIsolated        bool       // no peer answers on any uplink. Paths to a peer without a session stay in probe.StateUnknown
	IsRelaying        bool       // other sites have used a path through it within relayIdleTimeout
	Rate              units.Rate // of the owned and the inbound flows
	PathCounts
}

// PathCounts counts monitored paths by state. A path in probe.StateUnknown is in PathCount only.
type PathCounts struct {
	PathCount, LivePathCount, FailedPathCount int
}

func (c *PathCounts) addPath(state probe.State) {
	c.PathCount++
	if state == probe.StateAlive {
		c.LivePathCount++
	} else if state >= probe.StateDown {
		c.FailedPathCount++
	}
}

// Peer summarizes a remote site.
type Peer struct {
	Site    mesh.SiteID
	Version uint64
	PathCounts
}

// GetStatus returns the gateway's summary.
func (g *Gateway) GetStatus(now mesh.Time) Status {
	relayTimes := g.transport.Counters().RelayTimes
	g.shards.Lock()
	defer g.shards.Unlock()
	status := Status{Site: g.prober.Site(), Strategy: g.strategy, Uptime: now.Sub(g.startTime)}
	uplinks := g.prober.UplinkStatus()
	for index := range mesh.UplinkIndex(len(status.Site.Uplinks)) {
		status.Uplinks = append(status.Uplinks, UplinkStatus{
			IsDown: uplinks.Down.Contains(index), IsDrained: uplinks.Drained.Contains(index),
			Rate: g.flows.UplinkRate(index), IsRelaying: relayTimes[index] != 0 && now.Sub(relayTimes[index]) < relayIdleTimeout,
		})
	}
	for monitor := range g.prober.Monitors {
		status.addPath(monitor.State())
		status.Uplinks[monitor.Path.Local].addPath(monitor.State())
	}
	for _, peer := range g.prober.Peers() {
		if peer.IsReachable() {
			status.ReachablePeerCount++
		}
		if peer.IsReachable() || peer.IsProbedRegularly(now) {
			status.PeerCount++
		}
	}
	for index := range status.Uplinks {
		status.Uplinks[index].IsIsolated = status.ReachablePeerCount == 0 && status.Uptime >= firstAnswerTimeout
	}
	return status
}

// ListPeers returns the peers in the order of their site IDs. The silence of a site that was only tested says nothing about it, so that is omitted.
func (g *Gateway) ListPeers(now mesh.Time) []Peer {
	g.shards.Lock()
	defer g.shards.Unlock()
	peers := make([]Peer, 0, len(g.prober.Peers()))
	for _, probed := range g.prober.Peers() {
		peer := Peer{Site: probed.Site.ID, Version: probed.Version}
		for _, monitor := range probed.Monitors() {
			peer.addPath(monitor.GetReportedState(now))
		}
		if peer.LivePathCount > 0 || probed.IsProbedRegularly(now) {
			peers = append(peers, peer)
		}
	}
	slices.SortFunc(peers, func(a, b Peer) int { return cmp.Compare(a.Site, b.Site) })
	return peers
}

// ListPaths returns the monitored paths to site, or to all peers if site is 0.
func (g *Gateway) ListPaths(now mesh.Time, site mesh.SiteID) []steering.PathStatus {
	g.shards.Lock()
	defer g.shards.Unlock()
	monitors := g.prober.FindPeer(site).Monitors()
	if site == 0 {
		monitors = slices.Collect(g.prober.Monitors)
	}
	paths := make([]steering.PathStatus, len(monitors))
	for index, monitor := range monitors {
		paths[index] = g.steering.DescribePath(now, monitor)
	}
	return paths
}

// GetPathStatus describes path, which need not be monitored. It starts no measurement.
func (g *Gateway) GetPathStatus(now mesh.Time, path mesh.Path) steering.PathStatus {
	g.shards.Lock()
	defer g.shards.Unlock()
	for _, monitor := range g.prober.FindPeer(path.Site).Monitors() {
		if monitor.Path == path {
			return g.steering.DescribePath(now, monitor)
		}
	}
	return steering.PathStatus{Path: path}
}

// ExplainFlow evaluates the paths to destination under flowPolicy, without side effects.
func (g *Gateway) ExplainFlow(now mesh.Time, destination mesh.Destination, flowPolicy *policy.Policy) []steering.Candidate {
	g.shards.Lock()
	defer g.shards.Unlock()
	return g.steering.Explain(now, destination, flowPolicy)
}

// HasDownUplink reports whether the active version has path, and an uplink on it is known to be down. It starts no measurement.
func (g *Gateway) HasDownUplink(now mesh.Time, path mesh.Path) bool {
	g.shards.Lock()
	defer g.shards.Unlock()
	return g.Config().HasPath(g.site, path) && g.prober.HasDownUplink(now, path)
}

// PredictedMove is the effect of a configuration on the owned flows with one policy and path.
type PredictedMove struct {
	Policy    string
	Path      mesh.Path
	FlowCount int
	// Decision has the reason mesh.ReasonUnreachable if the flows would lose every permitted path.
	Decision mesh.Decision
}

// PreviewConfig returns the owned flows that the policies of next would move, by the current measurements.
func (g *Gateway) PreviewConfig(now mesh.Time, next *config.Config) []PredictedMove {
	g.shards.Lock()
	defer g.shards.Unlock()
	var moves []PredictedMove
	for group := range g.flows.Groups() {
		if group.FlowCount() == 0 {
			continue
		}
		nextPolicy := next.ResolvePolicy(g.site, group.Policy.ID)
		decision, wouldMove := g.steering.PreviewMove(now, group, nextPolicy)
		if _, movesWithoutEdit := g.steering.PreviewMove(now, group, group.Policy); wouldMove && !movesWithoutEdit {
			moves = append(moves, PredictedMove{Policy: group.Policy.Name, Path: group.Path, FlowCount: group.FlowCount(), Decision: decision})
		}
	}
	return moves
}
