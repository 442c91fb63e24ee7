package metrics

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/units"
)

// peerActiveTime is how long a peer stays active after its last flow.
const peerActiveTime = 5 * time.Minute

// computeMeanPeerCount returns the mean number of sites with which a site had a flow, in either direction, in the
// run's last peerActiveTime.
func (a *analysis) computeMeanPeerCount() float64 {
	var pairs []sitePair
	for index := range a.Flows {
		flow := &a.Flows[index]
		for _, event := range flow.Events {
			if event.Site == flow.Source && event.HasPath() && flow.Lifetime.End+peerActiveTime >= a.window.End {
				pairs = append(pairs, newSitePair(flow.Source, event.Path.Site))
			}
		}
	}
	slices.Sort(pairs)
	return roundToThousandths(2 * float64(len(slices.Compact(pairs))) / float64(len(a.Topology.Sites)))
}

// computeAllRoutingTime returns the milliseconds from the launch of the first gateway until every
// gateway with traffic had placed a flow, or until the end of the run if one never did.
func (a *analysis) computeAllRoutingTime() float64 {
	var latest time.Duration
	for _, site := range a.History.Sites {
		firstPlacement := scenario.Forever
		if index := slices.IndexFunc(site.FlowEvents, func(event history.FlowEvent) bool {
			return event.Kind == history.FlowPlaced
		}); index >= 0 {
			firstPlacement = site.FlowEvents[index].Time
		}
		if len(site.Flows) > 0 {
			latest = max(latest, min(firstPlacement, a.window.End))
		}
	}
	return roundToThousandths(units.ToMilliseconds(a.History.Run.StartupTime + latest))
}
