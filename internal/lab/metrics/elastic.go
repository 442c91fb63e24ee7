package metrics

import (
	"cmp"
	"math"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/groundtruth"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/parallel"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

const (
	// elasticSampleCount evenly spaced instants estimate the fair rates.
	elasticSampleCount = 50
	// placementRoundCount lets each transfer choose again after it has seen the choices of all others.
	placementRoundCount = 2
)

// transfer is an elastic flow at one instant of the reference allocation.
type transfer struct {
	flow       *evaluatedFlow
	candidates []transferPath
	selected   *transferPath // nil before the first round
}

type transferPath struct {
	path    mesh.Path
	quality underlay.Quality
	links   []underlay.LinkID // of both directions
}

// computeElasticGoodputRatio returns what the transfers received over what a reference allocation gives them, or nil if that is nothing.
// deliveredShares has the delivered share of the offered bytes of each of a.flows.
func (a *analysis) computeElasticGoodputRatio(deliveredShares []float64) *float64 {
	if !slices.ContainsFunc(a.flowsByClass.All, (*evaluatedFlow).isTransfer) {
		return nil
	}
	instants := make([]time.Duration, elasticSampleCount)
	for index := range instants {
		instants[index] = a.window.Start + a.window.Length()*time.Duration(2*index+1)/(2*elasticSampleCount)
	}
	var receivedRate, fairRate float64
	for index, rate := range parallel.Map(instants, a.computeFairRate) {
		fairRate += rate
		for flowIndex := range a.flows {
			if flow := &a.flows[flowIndex]; flow.isTransfer() && flow.counted.Contains(instants[index]) {
				receivedRate += 2 * float64(flow.Rate) * deliveredShares[flowIndex]
			}
		}
	}
	if fairRate == 0 {
		return nil
	}
	return new(roundToThousandths(receivedRate / fairRate))
}

func (f *evaluatedFlow) isTransfer() bool { return f.Elastic && !f.pattern.IsTransaction }

// computeFairRate returns the summed rate, of both directions, that the reference allocation delivers at instant. It leaves the other
// flows on their first paths, and has no copies, control traffic or rate limits. Each transfer takes the path with the most room
// for it, and the link model then divides each bottleneck.
func (a *analysis) computeFairRate(instant time.Duration) (rate float64) {
	snapshot := a.GetUnloadedSnapshot(instant)
	network := snapshot.Network()
	dynamics := underlay.NewDynamics(network, a.History.Scenario.NewRandom("fair rates", int(instant.Milliseconds())))
	addLoad := func(flow *evaluatedFlow, path mesh.Path) {
		dynamics.AddFlowLoad(flow.Source, path, flow.Rate, flow.isTransfer())
		dynamics.AddFlowLoad(path.Site, path.Reverse(flow.Source), flow.Rate, flow.isTransfer())
	}
	var transfers []transfer
	for _, flow := range a.flowsByClass.All {
		if !flow.counted.Contains(instant) || !a.IsRunning(flow.Source, instant) {
			continue
		}
		if state := flow.GetState(instant); flow.isTransfer() {
			transfers = append(transfers, transfer{flow: flow, candidates: a.listTransferPaths(snapshot, flow, state, instant)})
		} else if state.Phase == history.PhaseRouted {
			addLoad(flow, state.Owner.Path)
		}
	}
	transfers = slices.DeleteFunc(transfers, func(next transfer) bool { return len(next.candidates) == 0 })
	placeTransfers(transfers, dynamics, network.LinkCount())
	for _, next := range transfers {
		addLoad(next.flow, next.selected.path)
	}
	backoffs := make([]float64, network.LinkCount())
	for _, state := range dynamics.Step(underlay.SampleInterval) {
		backoffs[state.Link] = state.ElasticBackoff
	}
	getShare := func(source mesh.SiteID, path mesh.Path) float64 {
		share := 1.0
		for _, link := range network.AppendPathLinks(nil, source, path) {
			share = min(share, 1-backoffs[link])
		}
		return share
	}
	for _, next := range transfers {
		source, path, quality := next.flow.Source, next.selected.path, next.selected.quality
		rate += float64(next.flow.Rate) *
			(getShare(source, path)*quality.Forward.MeanDelivery + getShare(path.Site, path.Reverse(source))*quality.Reverse.MeanDelivery)
	}
	return rate
}

// listTransferPaths returns the permitted paths that deliver, to the site of flow if it has one. Of those it keeps the ones
// that meet the SLA if any does, then those with the fewest metered uplinks, and then the direct ones.
func (a *analysis) listTransferPaths(
	snapshot groundtruth.Snapshot, flow *evaluatedFlow, state history.FlowState, instant time.Duration,
) (candidates []transferPath) {
	flowPolicy, _ := a.GetPolicy(flow.Policy, instant)
	sites := a.ListDestinationSites(flow.Destination)
	if state.Phase == history.PhaseRouted {
		sites = []mesh.SiteID{state.Owner.Path.Site}
	}
	const relayRank, meteredRank, breachRank = 1, 2, 16
	bestRank := math.MaxInt
	for _, site := range sites {
		for path, quality := range snapshot.Paths(flow.Source, site, flowPolicy) {
			if path.IsRelayed() && bestRank < relayRank {
				break
			}
			rank := meteredRank * a.countMeteredUplinks(flow.Source, path)
			if path.IsRelayed() {
				rank += relayRank
			}
			if classifyQuality(flowPolicy.SLA, quality) != causeNone {
				rank += breachRank
			}
			if rank > bestRank || !groundtruth.Delivers(quality) {
				continue
			}
			if rank < bestRank {
				bestRank, candidates = rank, nil
			}
			links := snapshot.Network().AppendPathLinks(nil, flow.Source, path)
			candidates = append(candidates, transferPath{path, quality, snapshot.Network().AppendPathLinks(links, site, path.Reverse(flow.Source))})
		}
	}
	return candidates
}

// placeTransfers gives each transfer, the fastest first, the path on which the spare capacity covers most of the transfers' demand.
func placeTransfers(transfers []transfer, dynamics *underlay.Dynamics, linkCount int) {
	demands := make([]units.Rate, linkCount)
	slices.SortStableFunc(transfers, func(a, b transfer) int { return cmp.Compare(b.flow.Rate, a.flow.Rate) })
	addDemand := func(candidate *transferPath, rate units.Rate) {
		for _, link := range candidate.links {
			demands[link] += rate
		}
	}
	for range placementRoundCount {
		for index := range transfers {
			next, bestShare := &transfers[index], -1.0
			if next.selected != nil {
				addDemand(next.selected, -next.flow.Rate)
			}
			for candidateIndex, candidate := range next.candidates {
				share := math.Inf(1)
				for _, link := range candidate.links {
					share = min(share, float64(dynamics.GetSpareCapacity(link))/float64(max(demands[link]+next.flow.Rate, 1)))
				}
				if share > bestShare {
					next.selected, bestShare = &next.candidates[candidateIndex], share
				}
			}
			addDemand(next.selected, next.flow.Rate)
		}
	}
}
