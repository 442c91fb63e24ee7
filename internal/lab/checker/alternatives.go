package checker

import (
	"iter"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/lab/groundtruth"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

// deliversInTime reports whether a path completes at least half of its round trips, within maxDetectionTime.
func deliversInTime(quality underlay.Quality) bool {
	return groundtruth.Delivers(quality) && quality.RoundTripDelivery() >= groundtruth.MinDelivery &&
		quality.Latency() <= maxDetectionTime
}

// listDeliveringPaths yields the permitted paths of flow to site, once for each maximal part of interval in which they deliver.
func (c *checker) listDeliveringPaths(
	flow *history.FlowLog, site mesh.SiteID, interval history.Interval,
) iter.Seq2[mesh.Path, history.Interval] {
	return func(yield func(mesh.Path, history.Interval) bool) {
		for _, path := range c.listPermittedPaths(flow, site, interval) {
			route := groundtruth.NewSymmetricRoute(flow.Source, path)
			for _, span := range groundtruth.Trace(c.model, route, interval, deliversInTime) {
				if !span.Class || !c.isOpen(flow.Source, path, span.Start) {
					continue
				}
				span.Start = c.findServiceStart(route, span.Start)
				if !span.IsEmpty() && !yield(path, span.Interval) {
					return
				}
			}
		}
	}
}

// listPermittedPaths returns the paths of flow to site that exist at some time in interval. The source
// may run any version so far, so a path counts only if every version of the flow's policy permits it.
func (c *checker) listPermittedPaths(flow *history.FlowLog, site mesh.SiteID, interval history.Interval) []mesh.Path {
	versions := c.listPolicyVersions(flow, interval.End)
	var paths []mesh.Path
	visited := map[mesh.Path]bool{}
	for part := range c.model.SplitByEpoch(interval) {
		for path := range c.model.GetUnloadedSnapshot(part.Start).Paths(flow.Source, site, versions[0]) {
			isForbidden := func(version *policy.Policy) bool { return !c.isPermitted(flow.Source, path, version) }
			if !visited[path] && !slices.ContainsFunc(versions, isForbidden) {
				paths = append(paths, path)
			}
			visited[path] = true
		}
	}
	return paths
}

// listPolicyVersions returns the versions of the flow's policy that its source may have applied by endTime.
func (c *checker) listPolicyVersions(flow *history.FlowLog, endTime time.Duration) []*policy.Policy {
	var versions []*policy.Policy
	// A gateway can apply an edit before its reply, from which the ground truth counts it.
	for instant := -scenario.Forever; instant < endTime+maxEditTime; {
		version, end := c.model.GetPolicy(flow.Policy, instant)
		versions, instant = append(versions, version), end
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
// The ground truth does not model mappings, so a tunnel into a NAT counts only while the history shows its deliveries.
func (c *checker) findOpenTime(source mesh.SiteID, path mesh.Path, instant time.Duration) time.Duration {
	openTime := instant
	tunnels, tunnelCount := underlay.SplitPath(source, path)
	for _, tunnel := range tunnels[:tunnelCount] {
		if !c.model.Topology.Uplink(tunnel.To).NAT {
			continue
		}
		if _, arrivalTime := c.model.FindLastDelivery(tunnel, instant); instant-arrivalTime > mesh.MaxMeasurementAge {
			openTime = max(openTime, c.model.FindNextDelivery(tunnel, instant))
		}
	}
	return openTime
}
