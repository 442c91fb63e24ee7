package checker

import (
	"iter"
	"math"
	"slices"
	"sort"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/lab/groundtruth"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

// maxDeliveryRoundTrip is the longest round trip of a path that delivers.
const maxDeliveryRoundTrip = 2500 * time.Millisecond

// deliversInTime reports whether a path completes at least half of its round trips, within maxDeliveryRoundTrip.
func deliversInTime(quality underlay.Quality) bool {
	return groundtruth.Delivers(quality) && quality.RoundTripDelivery() >= groundtruth.MinDelivery &&
		quality.Latency() <= maxDeliveryRoundTrip
}

// listDeliveringPaths yields the permitted paths of flow to site, once for each maximal part of interval in which they deliver.
// A tunnel with a NAT at both ends must be open already. The gateway behind any other NAT can open it with one packet.
func (c *checker) listDeliveringPaths(flow *flowLog, site mesh.SiteID, interval history.Interval) iter.Seq2[mesh.Path, history.Interval] {
	return c.listLastingPaths(flow, site, interval, func(history.Interval) bool { return true })
}

// listDeliveringPeriods returns the maximal parts of interval in which source's path delivers.
func (c *checker) listDeliveringPeriods(source mesh.SiteID, path mesh.Path, interval history.Interval) (periods []history.Interval) {
	for _, span := range groundtruth.Trace(c.model, newAlternativeRoute(source, path), interval, deliversInTime) {
		if span.Class {
			if span.Start = c.findDeliveryStart(source, path, span.Start); !span.IsEmpty() {
				periods = append(periods, span.Interval)
			}
		}
	}
	return periods
}

// listLastingPaths is listDeliveringPaths without some of the periods for which isLongEnough is false. That must also
// be false for every part of such a period. A late host's losses then spare the traces of most paths through it.
func (c *checker) listLastingPaths(
	flow *flowLog, site mesh.SiteID, interval history.Interval, isLongEnough func(history.Interval) bool,
) iter.Seq2[mesh.Path, history.Interval] {
	return func(yield func(mesh.Path, history.Interval) bool) {
		partsByRelay := map[mesh.SiteID][]history.Interval{}
		for path := range c.listPermittedPaths(flow, site, interval) {
			parts, isKnown := partsByRelay[path.Relay]
			if !isKnown {
				parts = c.model.ListUnblockedPeriods(flow.Source, site, path.Relay, interval)
				parts = slices.DeleteFunc(parts, func(part history.Interval) bool { return !isLongEnough(part) })
				partsByRelay[path.Relay] = parts
			}
			for _, part := range parts {
				for _, period := range c.listDeliveringPeriods(flow.Source, path, part) {
					if !yield(path, period) {
						return
					}
				}
			}
		}
	}
}

// listPathsToSite is listDeliveringPaths for all gateways of the site that has the one with id.
func (c *checker) listPathsToSite(flow *flowLog, id mesh.SiteID, interval history.Interval) iter.Seq2[mesh.Path, history.Interval] {
	return func(yield func(mesh.Path, history.Interval) bool) {
		for _, member := range c.model.Topology.ListGateways(id) {
			for path, period := range c.listDeliveringPaths(flow, member, interval) {
				if !yield(path, period) {
					return
				}
			}
		}
	}
}

func newAlternativeRoute(source mesh.SiteID, path mesh.Path) groundtruth.Route {
	return groundtruth.Route{Source: source, Forward: path, Return: path, OpensNAT: true}
}

// findDeliveryStart returns the first time, from instant on, at which each gateway on source's
// path has opened its sockets, and each tunnel with a NAT at both ends is open.
func (c *checker) findDeliveryStart(source mesh.SiteID, path mesh.Path, instant time.Duration) time.Duration {
	startup, _ := c.model.FindStartup(source, instant)
	start := max(instant, startup.End)
	tunnels, tunnelCount := underlay.SplitPath(source, path)
	for _, tunnel := range tunnels[:tunnelCount] {
		startup, _ = c.model.FindStartup(tunnel.To.Site, instant)
		start = max(start, startup.End, c.findDoubleNATOpenTime(tunnel, instant))
	}
	return start
}

// findDoubleNATOpenTime is findTunnelOpenTime for a tunnel with a NAT at both ends. Any other delivers without being open.
func (c *checker) findDoubleNATOpenTime(tunnel underlay.Tunnel, instant time.Duration) time.Duration {
	if !c.model.Topology.Uplink(tunnel.From).NAT {
		return instant
	}
	return c.findTunnelOpenTime(tunnel, instant)
}

// isOpenBetweenNATs reports whether each tunnel of source's path that has a NAT at both ends is open at instant.
func (c *checker) isOpenBetweenNATs(source mesh.SiteID, path mesh.Path, instant time.Duration) bool {
	tunnels, tunnelCount := underlay.SplitPath(source, path)
	return !slices.ContainsFunc(tunnels[:tunnelCount], func(tunnel underlay.Tunnel) bool {
		return c.findDoubleNATOpenTime(tunnel, instant) != instant
	})
}

// listPermittedPaths yields the paths of flow to site that exist at some time in interval,
// and that the flow's policy permits in every version that the source may have run then.
func (c *checker) listPermittedPaths(flow *flowLog, site mesh.SiteID, interval history.Interval) iter.Seq[mesh.Path] {
	return func(yield func(mesh.Path) bool) {
		versions := c.listAppliedPolicies(flow, interval)
		visited := map[mesh.Path]bool{}
		for part := range c.model.SplitByEpoch(interval) {
			for path := range c.model.GetUnloadedSnapshot(part.Start).Paths(flow.Source, site, versions[0]) {
				isForbidden := func(version *policy.Policy) bool { return !c.isPermitted(flow.Source, path, version) }
				if !visited[path] && !slices.ContainsFunc(versions, isForbidden) && !yield(path) {
					return
				}
				visited[path] = true
			}
		}
	}
}

// listAppliedPolicies returns the contents of the flow's policy in the versions that its source may have run during interval.
func (c *checker) listAppliedPolicies(flow *flowLog, interval history.Interval) []*policy.Policy {
	return c.model.ListPolicyRevisions(flow.Policy, c.findVersionRange(flow.Source, interval), interval.End+c.getTolerance())
}

// findVersionRange bounds the versions that site ran during interval. It reports none while its version is provisional.
func (c *checker) findVersionRange(site mesh.SiteID, interval history.Interval) groundtruth.VersionRange {
	versions, reports := groundtruth.VersionRange{Last: math.MaxUint64}, c.model.History.Site(site).Versions
	if count := sort.Search(len(reports), func(index int) bool { return reports[index].Time >= interval.Start }); count > 0 {
		versions.First = reports[count-1].Version
	}
	count := sort.Search(len(reports), func(index int) bool { return c.getEarliestTime(site, reports[index].Time) >= interval.End })
	if count > 0 && !c.model.WasStopped(site, history.Interval{Start: reports[count-1].Time, End: interval.End}) {
		versions.Last = max(versions.First, reports[count-1].Version)
	}
	return versions
}

func (c *checker) isPermitted(source mesh.SiteID, path mesh.Path, flowPolicy *policy.Policy) bool {
	tunnels, tunnelCount := underlay.SplitPath(source, path)
	for _, tunnel := range tunnels[:tunnelCount] {
		for _, uplink := range [...]scenario.UplinkID{tunnel.From, tunnel.To} {
			if !flowPolicy.Transports.Contains(c.model.Topology.GetCarrier(uplink).Transport) {
				return false
			}
		}
	}
	return flowPolicy.AllowRelay || !path.IsRelayed()
}

// isOpen reports whether no NAT keeps source's first packet on path from its destination at instant.
func (c *checker) isOpen(source mesh.SiteID, path mesh.Path, instant time.Duration) bool {
	return c.findOpenTime(source, path, instant) == instant
}

// findOpenTime returns the first time, from instant on, at which source's path has passed each NAT on it.
func (c *checker) findOpenTime(source mesh.SiteID, path mesh.Path, instant time.Duration) time.Duration {
	tunnels, tunnelCount := underlay.SplitPath(source, path)
	return max(c.findTunnelOpenTime(tunnels[0], instant), c.findTunnelOpenTime(tunnels[tunnelCount-1], instant))
}

// findTunnelOpenTime returns the first time, from instant on, at which the receiver's NAT, if any, passes the packets of tunnel.
// The ground truth does not model mappings, so a tunnel into a NAT counts only while the history shows its deliveries.
// A sender that has restarted since then has forgotten the endpoint, and the mapping of a receiver that was down may be about to expire.
func (c *checker) findTunnelOpenTime(tunnel underlay.Tunnel, instant time.Duration) time.Duration {
	if !c.model.Topology.Uplink(tunnel.To).NAT {
		return instant
	}
	window := history.NewClosedInterval(instant-mesh.MaxMeasurementAge, instant)
	sendTime, arrivalTime := c.model.FindLastDelivery(tunnel, instant)
	if arrivalTime < instant { // A rise in delay makes sendTime later than the truth, and it may then pass the sender's restart.
		sendTime = min(sendTime, c.model.FindLastDeliveryStart(tunnel, instant))
	}
	_, refreshTime := c.model.FindLastDelivery(underlay.Tunnel{From: tunnel.To, To: tunnel.From}, instant)
	if !window.Contains(arrivalTime) || c.model.WasStopped(tunnel.From.Site, history.Interval{Start: sendTime, End: instant}) ||
		!window.Contains(refreshTime) && c.model.WasStopped(tunnel.To.Site, window) {
		return c.model.FindNextDelivery(tunnel, instant)
	}
	return instant
}
