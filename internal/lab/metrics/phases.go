package metrics

import (
	"cmp"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/parallel"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// PhaseUnit is what the distribution of a Phase counts.
type PhaseUnit string

// The units of phases.
const (
	UnitGateways PhaseUnit = "gateways"
	UnitRequests PhaseUnit = "requests"
)

// Phase tells when the gateways finished one step of their reaction to an event, or how long single requests took.
// Its times count from the event's onset, or from the request.
type Phase struct {
	Name  string    `json:"name"`
	Event *int      `json:"event,omitempty"` // the index in Metrics.Events of the fault
	Unit  PhaseUnit `json:"unit"`
	Count int       `json:"count"`
	// LimitMs is the least time in which the links' delays and the promises would have let the last one finish.
	LimitMs float64 `json:"limit_ms"`
	P50Ms   float64 `json:"p50_ms"`
	P90Ms   float64 `json:"p90_ms"`
	P99Ms   float64 `json:"p99_ms"`
	LastMs  float64 `json:"last_ms"`
	// UnmovedFlowCount flows are left out, because they or the fault ended before they moved.
	UnmovedFlowCount int `json:"unmoved_flow_count,omitempty"`
	// Split covers each gateway until it finished or until P90Ms. It is nil for requests, and without real processes.
	Split *TimeSplit `json:"split,omitempty"`
	Tail  Tail       `json:"tail"`
}

// Tail describes the gateways from the 90th percentile on, or the requests from the 99th.
type Tail struct {
	Count    int    `json:"count"`
	LastSite string `json:"last_site"`
	// Traits lists what is markedly more common in the tail than overall, the most distinctive first.
	Traits []TraitShare `json:"traits"`
	// MedianFlowCount is the work of a gateway of the tail, and OverallMedianFlowCount that of any.
	MedianFlowCount        int        `json:"median_flow_count,omitempty"`
	OverallMedianFlowCount int        `json:"overall_median_flow_count,omitempty"`
	Split                  *TimeSplit `json:"split,omitempty"` // until each finished
}

// TraitShare is how common a trait is among the completions that ended a phase.
type TraitShare struct {
	Trait          Trait   `json:"trait"`
	Region         string  `json:"region,omitempty"` // of TraitRegion
	TailPercent    float64 `json:"tail_percent"`
	OverallPercent float64 `json:"overall_percent"`
}

// Trait is a circumstance that can make a completion late.
type Trait string

// The traits.
const (
	TraitDwellTime     Trait = "in_dwell_time"
	TraitSecondPath    Trait = "had_second_path"
	TraitLatePlacement Trait = "placed_after_onset"
	TraitRelay         Trait = "moved_to_relay"
	TraitMetered       Trait = "moved_to_metered"
	TraitOtherSite     Trait = "moved_to_other_site"
	TraitSlowBinding   Trait = "slow_binding"
	TraitUnmeasured    Trait = "unmeasured_path"
	TraitFault         Trait = "during_fault"
	TraitLateHost      Trait = "late_host"
	TraitRegion        Trait = "region"
)

// completion is one flow's move, one gateway's application of a version or one request.
type completion struct {
	history.Interval
	site   mesh.SiteID
	limit  time.Duration
	traits []Trait
}

func compareCompletions(a, b completion) int {
	return cmp.Or(cmp.Compare(a.Length(), b.Length()), cmp.Compare(a.site, b.site))
}

// addTrait adds trait if isPresent is true. It does not change the traits of a copy of c.
func (c *completion) addTrait(trait Trait, isPresent bool) {
	if isPresent {
		c.traits = append(slices.Clip(c.traits), trait)
	}
}

func (a *analysis) computePhases() []Phase {
	faultPhases := parallel.Map(a.History.Scenario.Events, func(event scenario.Event) []Phase { return a.computeFaultPhases(event.Index) })
	phases := slices.Concat(slices.Concat(faultPhases...), a.computeEditPhases(), []Phase{a.computeOpenPhase()})
	return slices.DeleteFunc(phases, func(phase Phase) bool { return phase.Count == 0 })
}

// summarizeGatewayPhase ends the phase at each gateway with its first completion if endsWithFirst is true, and otherwise with its last.
func (a *analysis) summarizeGatewayPhase(name string, completions []completion, endsWithFirst bool) Phase {
	bySite := map[mesh.SiteID][]completion{}
	for _, next := range completions {
		bySite[next.site] = append(bySite[next.site], next)
	}
	selectEnd := slices.MaxFunc[[]completion]
	if endsWithFirst {
		selectEnd = slices.MinFunc[[]completion]
	}
	var ends []completion
	for _, own := range bySite {
		end := selectEnd(own, compareCompletions)
		end.limit = selectEnd(own, func(a, b completion) int { return cmp.Compare(a.limit, b.limit) }).limit
		ends = append(ends, end)
	}
	phase, tail := a.summarizeEnds(name, UnitGateways, ends)
	if len(tail) == 0 {
		return phase
	}
	phase.Split, phase.Tail.Split = a.splitTime(ends, tail[0].Length()), a.splitTime(tail, scenario.Forever)
	findMedianCount := func(group []completion) int {
		counts := make([]float64, len(group))
		for index, end := range group {
			counts[index] = float64(len(bySite[end.site]))
		}
		return int(NewDistribution(counts).P50)
	}
	if len(completions) > len(ends) {
		phase.Tail.MedianFlowCount, phase.Tail.OverallMedianFlowCount = findMedianCount(tail), findMedianCount(ends)
	}
	return phase
}

// summarizeEnds sorts ends, each of which counts once, and also returns their tail.
func (a *analysis) summarizeEnds(name string, unit PhaseUnit, ends []completion) (phase Phase, tail []completion) {
	phase = Phase{Name: name, Unit: unit, Count: len(ends)}
	if len(ends) == 0 {
		return phase, nil
	}
	slices.SortStableFunc(ends, compareCompletions)
	for index := range ends {
		end := &ends[index]
		end.addTrait(TraitLateHost, a.wasHostLate(end.site, end.Interval))
		phase.LimitMs = max(phase.LimitMs, convertToMilliseconds(end.limit))
	}
	getTime := func(percent int) float64 { return convertToMilliseconds(GetPercentile(ends, percent).Length()) }
	phase.P50Ms, phase.P90Ms, phase.P99Ms, phase.LastMs = getTime(50), getTime(90), getTime(99), getTime(100)
	tailPercent := 90
	if unit == UnitRequests {
		tailPercent = 99
	}
	tail = ends[getPercentileIndex(len(ends), tailPercent):]
	phase.Tail = Tail{Count: len(tail), LastSite: a.Topology.Site(ends[len(ends)-1].site).Name, Traits: a.listDistinctiveTraits(tail, ends)}
	return phase, tail
}

func convertToMilliseconds(duration time.Duration) float64 {
	return roundToThousandths(units.ToMilliseconds(duration))
}

// listDistinctiveTraits returns the traits that a quarter of tail has, and at least one and a half times as often as all has them.
func (a *analysis) listDistinctiveTraits(tail, all []completion) []TraitShare {
	// Any one or two gateways are in some region, so a region needs minRegionCount.
	const minTailPercent, minRatio, minRegionCount = 25, 1.5, 3
	countTraits := func(completions []completion) map[TraitShare]int {
		counts := map[TraitShare]int{}
		for _, next := range completions {
			counts[TraitShare{Trait: TraitRegion, Region: a.Topology.Regions[a.Topology.Site(next.site).Region].Name}]++
			for _, trait := range next.traits {
				counts[TraitShare{Trait: trait}]++
			}
		}
		return counts
	}
	shares, tailCounts, overallCounts := []TraitShare{}, countTraits(tail), countTraits(all)
	for key := range tailCounts {
		share := key
		share.TailPercent = roundToThousandths(computePercent(tailCounts[key], len(tail)))
		share.OverallPercent = roundToThousandths(computePercent(overallCounts[key], len(all)))
		if share.TailPercent >= max(minTailPercent, minRatio*share.OverallPercent) && (key.Trait != TraitRegion || tailCounts[key] >= minRegionCount) {
			shares = append(shares, share)
		}
	}
	slices.SortFunc(shares, func(a, b TraitShare) int {
		return cmp.Or(cmp.Compare(b.TailPercent-b.OverallPercent, a.TailPercent-a.OverallPercent),
			cmp.Compare(a.Trait, b.Trait), cmp.Compare(a.Region, b.Region))
	})
	return shares
}

// wasHostLate reports whether the lab recorded a disturbance of site during interval.
func (a *analysis) wasHostLate(site mesh.SiteID, interval history.Interval) bool {
	periods := a.disturbedPeriods[site]
	index, _ := slices.BinarySearchFunc(periods, interval.Start, func(period history.Interval, start time.Duration) int {
		return cmp.Compare(period.End-1, start)
	})
	return index < len(periods) && periods[index].Overlaps(interval)
}

// mergeDisturbances returns the disjoint periods, in ascending order, in which each site was disturbed.
func mergeDisturbances(disturbances []history.Disturbance) map[mesh.SiteID][]history.Interval {
	bySite := map[mesh.SiteID][]history.Interval{}
	for _, disturbance := range disturbances {
		periods, added := bySite[disturbance.Site], history.NewClosedInterval(disturbance.Start, disturbance.End)
		if lastIndex := len(periods) - 1; lastIndex >= 0 && added.Start <= periods[lastIndex].End {
			periods[lastIndex].End = max(periods[lastIndex].End, added.End)
		} else {
			bySite[disturbance.Site] = append(periods, added)
		}
	}
	return bySite
}
