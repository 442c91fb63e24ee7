package groundtruth

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

// pairSegment is the routeSegment of a route's first paths and, if it has copies, that of its second paths.
type pairSegment struct {
	route         Route
	first, second routeSegment
	// The links that both copies of a packet cross.
	forwardLinks, returnLinks []underlay.LinkID
	end                       time.Duration
}

func (m *Model) findPairSegment(route Route, instant time.Duration) pairSegment {
	segment := pairSegment{route: route, first: m.findSegment(route.WithoutCopies(), instant)}
	segment.end = segment.first.end
	if !route.HasCopies() {
		return segment
	}
	second, source := route.GetSecondRoute(), route.Source
	segment.second = m.findSegment(second, instant)
	segment.end = min(segment.end, segment.second.end)
	if route.HasIndependentCopies {
		return segment
	}
	segment.forwardLinks = m.listSharedLinks(source, route.Forward, second.Forward)
	segment.returnLinks = m.listSharedLinks(route.Return.Site, route.Return.Reverse(source), second.Return.Reverse(source))
	return segment
}

// listSharedLinks returns each link as many times as both of sender's paths cross it.
func (m *Model) listSharedLinks(sender mesh.SiteID, first, second mesh.Path) []underlay.LinkID {
	var shared []underlay.LinkID
	secondLinks := m.HealthyNetwork.AppendPathLinks(make([]underlay.LinkID, 0, 16), sender, second)
	for _, link := range m.HealthyNetwork.AppendPathLinks(make([]underlay.LinkID, 0, 16), sender, first) {
		if index := slices.Index(secondLinks, link); index >= 0 {
			shared, secondLinks = append(shared, link), slices.Delete(secondLinks, index, index+1)
		}
	}
	return shared
}

// computeBounds is routeSegment.computeBounds for the first copy to arrive.
func (s *pairSegment) computeBounds(interval history.Interval) (best, worst underlay.Quality, splitTime time.Duration) {
	best, worst, split := s.first.computeBounds(interval)
	if !s.route.HasCopies() {
		return best, worst, split.time
	}
	secondBest, secondWorst, secondSplit := s.second.computeBounds(interval)
	if secondSplit.changeCount > split.changeCount {
		split = secondSplit
	}
	if s.route.ForwardCopy != (mesh.Path{}) {
		sharedBest, sharedWorst := s.boundLinks(s.forwardLinks, interval)
		best.Forward, worst.Forward = underlay.BoundFirstCopy(
			underlay.PathPair{First: best.Forward, Second: secondBest.Forward, Shared: sharedBest},
			underlay.PathPair{First: worst.Forward, Second: secondWorst.Forward, Shared: sharedWorst})
	}
	if s.route.ReturnCopy != (mesh.Path{}) {
		sharedBest, sharedWorst := s.boundLinks(s.returnLinks, interval)
		best.Reverse, worst.Reverse = underlay.BoundFirstCopy(
			underlay.PathPair{First: best.Reverse, Second: secondBest.Reverse, Shared: sharedBest},
			underlay.PathPair{First: worst.Reverse, Second: secondWorst.Reverse, Shared: sharedWorst})
	}
	return best, worst, split.time
}

// boundLinks returns bounds on the quality of crossing links during interval.
func (s *pairSegment) boundLinks(links []underlay.LinkID, interval history.Interval) (best, worst underlay.OneWayQuality) {
	best = linkEffect{}.getQuality()
	worst = best
	for _, id := range links {
		link, unloaded := s.first.links.getLink(id, s.route.IsExpedited), s.first.network.MeasureLink(id, underlay.EmptyQueues)
		bounds := link.computeRange(link.findIndexes(interval))
		best, worst = best.Append(unloaded).Append(bounds.best.getQuality()), worst.Append(unloaded).Append(bounds.worst.getQuality())
	}
	return best, worst
}
