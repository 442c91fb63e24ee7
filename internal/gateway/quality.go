package gateway

import (
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/probe"
)

// PathQuality is what a flow on a path experiences. A path that is neither down nor measured has no known quality.
type PathQuality struct {
	Path               mesh.Path
	IsDown, IsMeasured bool // at most one is set
	// The metrics are 0 unless IsMeasured is set. They are the estimates that routing uses, in which one lost probe is no loss rate.
	LatencyMs, JitterMs, LossPercent float64
	// PacketCount and LostCount cover both directions of the path itself, in the window. Only ScanPaths sets them.
	PacketCount, LostCount float64
}

// Breaches is a set of the ways in which a path breaks an SLA.
type Breaches uint8

// The members of Breaches.
const (
	BreachDown Breaches = 1 << iota
	BreachLatency
	BreachJitter
	BreachLoss
	// BreachSuspended is that of a flow whose packets are dropped because its policy forbids the path, whatever its quality.
	BreachSuspended
)

// ListNames returns the members as the API names them.
func (b Breaches) ListNames() (names []string) {
	for index, name := range [...]string{"down", "latency", "jitter", "loss", "suspended"} {
		if b&(1<<index) != 0 {
			names = append(names, name)
		}
	}
	return names
}

// FindBreaches returns the limits of sla that the path breaks. A path that is down breaks every SLA, even one without limits.
func (q *PathQuality) FindBreaches(sla policy.SLA) (breaches Breaches) {
	if q.IsDown {
		return BreachDown
	}
	if !sla.IsMetBy(&policy.Metrics{LatencyMs: q.LatencyMs}) {
		breaches |= BreachLatency
	}
	if !sla.IsMetBy(&policy.Metrics{JitterMs: q.JitterMs}) {
		breaches |= BreachJitter
	}
	if !sla.IsMetBy(&policy.Metrics{LossPercent: q.LossPercent}) {
		breaches |= BreachLoss
	}
	return breaches
}

// AddCopies returns what a flow on q experiences if it also sends each packet on second.
func (q *PathQuality) AddCopies(second *PathQuality) PathQuality {
	if !second.IsMeasured || !q.IsMeasured && !q.IsDown {
		return *q
	}
	fast, slow := *q, *second
	if q.IsDown || second.LatencyMs < q.LatencyMs {
		fast, slow = slow, fast
	}
	fast.Path = q.Path
	if q.IsDown {
		return fast
	}
	lossPercent := fast.LossPercent * slow.LossPercent / 100
	if q.Path.Local == second.Path.Local || q.Path.Remote == second.Path.Remote {
		lossPercent = min(fast.LossPercent, slow.LossPercent) // Loss on a shared uplink may take both copies.
	}
	fast.LatencyMs += (slow.LatencyMs - fast.LatencyMs) * (fast.LossPercent - lossPercent) / 100
	fast.LossPercent = lossPercent
	return fast
}

// Affects reports whether a flow with activity experiences q. Only an outage can be the cause of a flow's silence.
func (q *PathQuality) Affects(activity flow.Activity) bool {
	return activity == flow.ActivitySending || activity == flow.ActivitySilent && q.IsDown
}

func newPathQuality(path mesh.Path, state probe.State, sampleCount int, metrics *policy.Metrics) PathQuality {
	quality := PathQuality{Path: path, IsDown: state >= probe.StateDown, IsMeasured: state == probe.StateAlive && sampleCount > 0}
	if quality.IsMeasured {
		quality.LatencyMs, quality.JitterMs, quality.LossPercent = metrics.LatencyMs, metrics.JitterMs, metrics.LossPercent
	}
	return quality
}

func getMonitorQuality(now mesh.Time, monitor *probe.Monitor) PathQuality {
	estimate := monitor.Estimate(now)
	return newPathQuality(monitor.Path, monitor.GetReportedState(now), estimate.SampleCount, &estimate.Mean)
}

// GetPathQuality returns the quality of path. It starts no measurement.
func (g *Gateway) GetPathQuality(now mesh.Time, path mesh.Path) PathQuality {
	g.shards.Lock()
	defer g.shards.Unlock()
	for _, monitor := range g.prober.FindPeer(path.Site).Monitors() {
		if monitor.Path == path {
			return getMonitorQuality(now, monitor)
		}
	}
	return PathQuality{Path: path}
}

// ScanPaths visits the monitored paths of successive peers until it has visited pathCount. A scan starts at cursor 0
// and is complete when the returned cursor is 0. If peers come or go between calls, it may miss or repeat a peer.
func (g *Gateway) ScanPaths(now mesh.Time, cursor, pathCount int, visit func(PathQuality)) int {
	g.shards.Lock()
	defer g.shards.Unlock()
	peers := g.prober.Peers()
	for ; cursor < len(peers) && pathCount > 0; cursor++ {
		for _, monitor := range peers[cursor].Monitors() {
			quality := getMonitorQuality(now, monitor)
			quality.PacketCount, quality.LostCount = monitor.Samples().CountOwnPackets(now)
			visit(quality)
			pathCount--
		}
	}
	if cursor >= len(peers) {
		return 0
	}
	return cursor
}

// SLACounts counts the owned flows of one policy that have packets. Each flow has one owner, so the counts of several sites add up.
type SLACounts struct {
	FlowCount, OutOfSLACount int
}

// CountFlowsBySLA returns the counts of each policy that has an owned flow. Its cost follows the groups.
func (g *Gateway) CountFlowsBySLA(now mesh.Time) map[*policy.Policy]SLACounts {
	g.shards.Lock()
	defer g.shards.Unlock()
	countsByPolicy := make(map[*policy.Policy]SLACounts)
	downGroups := make(map[*flow.Group]bool)
	for group := range g.flows.Groups() {
		counts, quality := countsByPolicy[group.Policy], g.GetPathQuality(now, group.Path)
		if group.Second.IsActive() {
			quality = quality.AddCopies(new(g.GetPathQuality(now, group.Second.Path)))
		}
		counts.FlowCount += group.FlowCount()
		if group.IsSuspended || quality.FindBreaches(group.Policy.SLA) != 0 {
			counts.OutOfSLACount += group.FlowCount()
		}
		if countsByPolicy[group.Policy] = counts; quality.Affects(flow.ActivitySilent) {
			downGroups[group] = true
		}
	}
	if len(downGroups) > 0 { // The outage may be what has stalled a flow.
		g.flows.VisitSilentFlows(func(group *flow.Group) {
			if counts := countsByPolicy[group.Policy]; downGroups[group] {
				countsByPolicy[group.Policy] = SLACounts{counts.FlowCount + 1, counts.OutOfSLACount + 1}
			}
		})
	}
	return countsByPolicy
}

// Alternative is a monitored path that a flow does not use.
type Alternative struct {
	PathQuality
	IsPermitted bool // by the flow's policy, and not drained
}

// ListAlternatives returns the other monitored paths to the remote site of path.
func (g *Gateway) ListAlternatives(now mesh.Time, path mesh.Path, flowPolicy *policy.Policy) (alternatives []Alternative) {
	for _, candidate := range g.ExplainFlow(now, mesh.Destination{Site: path.Site}, flowPolicy) {
		if candidate.Path != path {
			quality := newPathQuality(candidate.Path, candidate.State, candidate.SampleCount, &candidate.Metrics)
			alternatives = append(alternatives, Alternative{quality, candidate.IsPermitted && !candidate.IsDrained})
		}
	}
	return alternatives
}

// IsUnusable reports whether the uplink is down, or no path on it answers.
func (u *UplinkStatus) IsUnusable() bool {
	return u.IsDown || u.PathCount > 0 && (u.IsIsolated || u.FailedPathCount == u.PathCount)
}
