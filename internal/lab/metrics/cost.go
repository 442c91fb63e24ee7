package metrics

import (
	"cmp"
	"math"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/lab/groundtruth"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/parallel"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// The cost of a flow's best path depends on several hundred paths and changes with
// every queue on them, so the cost ratio is sampled instead of integrated.
const (
	// The budget follows the size of the run, so that sampling stays a small part of its cost.
	costSamplesPerSite  = 32
	minCostSampleBudget = 10_000
	maxCostSampleBudget = 100_000
	minCostSampleCount  = 8 // of one population
	costSamplesPerTask  = 2048

	// latencyMaxDeviations is the expected maximum of ten normal samples, one window of probes, in standard deviations.
	latencyMaxDeviations = 1.54
)

// population is the flow time over which one cost ratio is averaged.
type population struct {
	flows    []*evaluatedFlow
	window   history.Interval
	flowTime time.Duration // the sum of the flows' lifetimes within window
}

func newPopulation(flows []*evaluatedFlow, window history.Interval) population {
	result := population{flows: flows, window: window}
	for _, flow := range flows {
		result.flowTime += flow.counted.Intersect(window).Length()
	}
	return result
}

// costEstimate is a weighted sum of cost ratios.
type costEstimate struct {
	weightedSum, weight float64
}

func (e *costEstimate) add(other costEstimate) {
	e.weightedSum += other.weightedSum
	e.weight += other.weight
}

// getMean returns the mean ratio, or 0 if there was no sample.
func (e *costEstimate) getMean() float64 {
	if e.weight == 0 {
		return 0
	}
	return roundToThousandths(e.weightedSum / e.weight)
}

type costSample struct {
	flow            *evaluatedFlow
	instant         time.Duration
	populationIndex int
	weight          float64 // the flow-seconds that the sample represents
}

// estimateCostRatios samples each population evenly, with a share of the budget that follows the square root of its flow time.
func (a *analysis) estimateCostRatios(populations []population) []costEstimate {
	shareSum := 0.0
	for _, population := range populations {
		shareSum += math.Sqrt(population.flowTime.Seconds())
	}
	budget := float64(min(max(costSamplesPerSite*len(a.Topology.Sites), minCostSampleBudget), maxCostSampleBudget))
	var samples []costSample
	for index, population := range populations {
		if seconds := population.flowTime.Seconds(); seconds > 0 {
			sampleCount := max(min(budget*math.Sqrt(seconds)/shareSum, seconds), minCostSampleCount)
			samples = population.appendSamples(samples, index, int(sampleCount))
		}
	}
	slices.SortFunc(samples, func(a, b costSample) int { return cmp.Compare(a.instant, b.instant) })
	results := slices.Concat(parallel.MapChunks(samples, costSamplesPerTask, func(chunk []costSample) []costEstimate {
		replay, results := a.NewReplay(), make([]costEstimate, len(chunk))
		for index, sample := range chunk {
			if ratio, isDefined := a.measureCostRatio(replay.Advance(sample.instant), sample); isDefined {
				results[index] = costEstimate{weightedSum: ratio * sample.weight, weight: sample.weight}
			}
		}
		return results
	})...)
	estimates := make([]costEstimate, len(populations))
	for index, sample := range samples {
		estimates[sample.populationIndex].add(results[index])
	}
	return estimates
}

// appendSamples places sampleCount samples at equal distances along the concatenated lifetimes of the flows.
func (p population) appendSamples(samples []costSample, populationIndex, sampleCount int) []costSample {
	stride := max(p.flowTime/time.Duration(sampleCount), 1)
	offset := stride / 2
	for _, flow := range p.flows {
		lifetime := flow.counted.Intersect(p.window)
		for ; offset < lifetime.Length(); offset += stride {
			samples = append(samples, costSample{
				flow: flow, instant: lifetime.Start + offset, populationIndex: populationIndex, weight: stride.Seconds(),
			})
		}
		offset -= lifetime.Length()
	}
	return samples
}

// measureCostRatio returns the true cost of the flow's paths over that of its best permitted path. The ratio
// is undefined if the flow has no path, its source is not running, no path delivers or the best cost is not positive.
func (a *analysis) measureCostRatio(snapshot groundtruth.Snapshot, sample costSample) (ratio float64, isDefined bool) {
	flow := sample.flow
	state := flow.GetState(sample.instant)
	if state.Phase != history.PhaseRouted || !a.IsRunning(flow.Source, sample.instant) {
		return 0, false
	}
	flowPolicy, _ := a.GetPolicy(flow.Policy, sample.instant)
	best := a.findBestPath(snapshot, flow.Source, flowPolicy, a.Topology.ListGateways(state.Owner.Path.Site)...)
	if flow.Destination.Service != 0 {
		otherSites := a.ListDestinationSites(flow.Destination)
		if best.exists() {
			bestAtPlacement := a.findBestPath(a.GetUnloadedSnapshot(state.SiteChoiceTime), flow.Source, flowPolicy, otherSites...)
			otherSites = nil
			if bestAtPlacement.exists() && bestAtPlacement.Site != best.Site {
				otherSites = []mesh.SiteID{bestAtPlacement.Site}
			}
		}
		if other := a.findBestPath(snapshot, flow.Source, flowPolicy, otherSites...); other.cost < best.cost {
			best = other
		}
	}
	if !best.exists() || best.cost <= 0 {
		return 0, false
	}
	return a.measureRouteCost(flow.getRoute(state), flowPolicy, sample.instant) / best.cost, true
}

// measureRouteCost returns the true cost of route at instant. Of two paths that carry packets, the cheaper
// counts: the cost of the first copy can be below that of the best path, which would hide other flows' excess in a mean.
func (a *analysis) measureRouteCost(route groundtruth.Route, flowPolicy *policy.Policy, instant time.Duration) float64 {
	if route.HasCopies() {
		first := a.measureRouteCost(route.WithoutCopies(), flowPolicy, instant)
		return min(first, a.measureRouteCost(route.GetSecondRoute(), flowPolicy, instant))
	}
	variables := a.getCostVariables(route.Source, route.Forward, a.MeasureRoute(route, instant))
	return flowPolicy.Cost(&variables)
}

// costedPath is a path and its true cost, or the zero path with an infinite cost.
type costedPath struct {
	mesh.Path
	cost float64
}

func (p costedPath) exists() bool { return p.Site != 0 }

// findBestPath returns the permitted path with the lowest true cost, among those that deliver to any of sites.
func (a *analysis) findBestPath(
	snapshot groundtruth.Snapshot, source mesh.SiteID, flowPolicy *policy.Policy, sites ...mesh.SiteID,
) costedPath {
	best := costedPath{cost: math.Inf(1)}
	var variables policy.Metrics // declared outside the loops because it escapes to the heap
	for _, site := range sites {
		for path, quality := range snapshot.Paths(source, site, flowPolicy) {
			variables = a.getCostVariables(source, path, quality)
			if cost := flowPolicy.Cost(&variables); cost < best.cost && groundtruth.Delivers(quality) {
				best = costedPath{Path: path, cost: cost}
			}
		}
	}
	return best
}

// getCostVariables returns the true values of a cost expression's variables. The true loss rate does not fluctuate.
func (a *analysis) getCostVariables(source mesh.SiteID, path mesh.Path, quality underlay.Quality) policy.Metrics {
	variables := policy.Metrics{
		LatencyMs:       units.ToMilliseconds(quality.Latency()),
		LatencyStddevMs: units.ToMilliseconds(quality.LatencyStddev()),
		JitterMs:        units.ToMilliseconds(quality.Jitter()),
		LossPercent:     100 * quality.Loss(),
		MeteredCount:    float64(a.countMeteredUplinks(source, path)),
	}
	variables.LatencyMaxMs = variables.LatencyMs + latencyMaxDeviations*variables.LatencyStddevMs
	if path.IsRelayed() {
		variables.RelayCount = 1
	}
	return variables
}

func (a *analysis) countMeteredUplinks(source mesh.SiteID, path mesh.Path) int {
	return len(a.appendMeteredUplinks(make([]scenario.UplinkID, 0, 4), source, path))
}

func (a *analysis) appendMeteredUplinks(uplinks []scenario.UplinkID, source mesh.SiteID, path mesh.Path) []scenario.UplinkID {
	tunnels, tunnelCount := underlay.SplitPath(source, path)
	for _, tunnel := range tunnels[:tunnelCount] {
		for _, uplink := range [...]scenario.UplinkID{tunnel.From, tunnel.To} {
			if a.Topology.Uplink(uplink).Metered {
				uplinks = append(uplinks, uplink)
			}
		}
	}
	return uplinks
}
