package metrics

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/groundtruth"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/parallel"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// propagation is the time that one version took to reach one gateway.
type propagation struct {
	site      mesh.SiteID
	version   uint64
	delay     time.Duration
	isCatchUp bool
}

// versionSource is a gateway from which others can fetch a version.
type versionSource struct {
	site          mesh.SiteID
	availableTime time.Duration // scenario.Forever if the gateway never has the version
}

// measurePropagations returns one sample for each edit and each gateway that could reach its version before the
// end of the run. A gateway that never applied the version counts with the time until the end of the run.
func (a *analysis) measurePropagations(edits []history.SiteEdit) []propagation {
	sourcesByEdit := parallel.Map(edits, a.listVersionSources)
	return slices.Concat(parallel.Map(a.History.ListSiteIDs(), func(site mesh.SiteID) (samples []propagation) {
		meter := propagationMeter{analysis: a, site: site, isReachable: map[reachabilityKey]bool{}}
		for index, edit := range edits {
			if sample, exists := meter.measurePropagation(edit, sourcesByEdit[index]); exists {
				samples = append(samples, sample)
			}
		}
		return samples
	})...)
}

// listVersionSources returns the gateway of edit, the replicas and the relays.
func (a *analysis) listVersionSources(edit history.SiteEdit) []versionSource {
	sources := []versionSource{{site: edit.Site, availableTime: edit.ReplyTime}}
	for _, site := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(a.Topology.Replicas, a.Relays)))) {
		sources = append(sources, versionSource{site: site, availableTime: a.findApplyTime(site, edit.Version)})
	}
	return sources
}

// findApplyTime returns when site first applied version or a later one, or scenario.Forever.
func (a *analysis) findApplyTime(site mesh.SiteID, version uint64) time.Duration {
	for _, applied := range a.History.Site(site).Versions {
		if applied.Version >= version {
			return applied.Time
		}
	}
	return scenario.Forever
}

type reachabilityKey struct {
	source    mesh.SiteID
	pathEpoch groundtruth.Epoch
}

// propagationMeter measures the propagation of versions to one site. It is not safe for concurrent use.
type propagationMeter struct {
	*analysis
	site        mesh.SiteID
	isReachable map[reachabilityKey]bool // cached, because an unreachable source takes a search of every relayed path
}

func (m propagationMeter) measurePropagation(edit history.SiteEdit, sources []versionSource) (sample propagation, exists bool) {
	endTime := max(min(m.findApplyTime(m.site, edit.Version), m.window.End), edit.ReplyTime)
	for part := range m.SplitByEpoch(history.NewClosedInterval(edit.ReplyTime, endTime)) {
		canFetch := func(source versionSource) bool {
			return source.availableTime <= part.Start && m.canReachSource(source.site, part.Start)
		}
		if m.IsRunning(m.site, part.Start) && slices.ContainsFunc(sources, canFetch) {
			return propagation{site: m.site, version: edit.Version, delay: endTime - part.Start, isCatchUp: part.Start > edit.ReplyTime}, true
		}
	}
	return propagation{}, false
}

func (m propagationMeter) canReachSource(source mesh.SiteID, instant time.Duration) bool {
	if !m.IsRunning(source, instant) {
		return false
	}
	key := reachabilityKey{source: source, pathEpoch: m.GetPathEpoch(instant)}
	isReachable, isCached := m.isReachable[key]
	if !isCached {
		isReachable = source == m.site || m.GetUnloadedSnapshot(instant).CanReach(m.site, source)
		m.isReachable[key] = isReachable
	}
	return isReachable
}

func (a *analysis) addPropagations(result *Edits, propagations []propagation) {
	var delays, catchUpDelays []float64
	var maxDelay time.Duration
	for _, next := range propagations {
		delays = append(delays, units.ToMilliseconds(next.delay))
		if next.isCatchUp {
			catchUpDelays = append(catchUpDelays, units.ToMilliseconds(next.delay))
		}
		if next.delay > maxDelay {
			maxDelay, result.SlowestSite, result.SlowestVersion = next.delay, a.Topology.Site(next.site).Name, next.version
		}
	}
	result.PropagationMs, result.CatchUpMs = NewDistribution(delays), NewDistribution(catchUpDelays)
}
