package groundtruth

import (
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

// appendTunnelLinks appends the links that a packet crosses in tunnel.
func (m *Model) appendTunnelLinks(links []underlay.LinkID, tunnel underlay.Tunnel) []underlay.LinkID {
	path := mesh.Path{Site: tunnel.To.Site, Local: tunnel.From.Index, Remote: tunnel.To.Index}
	return m.HealthyNetwork.AppendPathLinks(links, tunnel.From.Site, path)
}

// ListTunnelLinks returns the links that the tunnels from sender to receiver cross, some of them repeatedly.
func (m *Model) ListTunnelLinks(sender, receiver mesh.SiteID) (links []underlay.LinkID) {
	for from := range mesh.UplinkIndex(len(m.Topology.Site(sender).Uplinks)) {
		for to := range mesh.UplinkIndex(len(m.Topology.Site(receiver).Uplinks)) {
			tunnel := underlay.Tunnel{From: scenario.UplinkID{Site: sender, Index: from}, To: scenario.UplinkID{Site: receiver, Index: to}}
			if sender != receiver && m.Topology.GetCarrier(tunnel.From).Network == m.Topology.GetCarrier(tunnel.To).Network {
				links = m.appendTunnelLinks(links, tunnel)
			}
		}
	}
	return links
}

// Span is a maximal interval in which a route's quality has one class.
type Span[Class comparable] struct {
	history.Interval
	Class Class
}

// Trace divides interval, exactly, into the spans in which classify returns one
// class for the route's true quality. A route delivers nothing while its
// destination or a relay is not running, or while a NAT rebind blocks it. The
// state of the source gateway is disregarded. A route with copies has the quality of the first copy to arrive.
//
// classify must be monotonic: if it gives two qualities the same class, it must give
// that class to every quality between them. Trace then bisects only where the best and
// the worst quality of an interval differ in class, so its cost follows the number of
// spans and not the number of link states.
func Trace[Class comparable](m *Model, route Route, interval history.Interval, classify func(underlay.Quality) Class) []Span[Class] {
	return traceLinks(m, &m.linkTimelines, route, interval, classify)
}

// TraceDelivery is Trace for a classify that reads no delay or jitter. It is several times faster, because few links ever lose packets to load.
func TraceDelivery[Class comparable](m *Model, route Route, interval history.Interval, classify func(underlay.Quality) Class) []Span[Class] {
	return traceLinks(m, &m.lossTimelines, route, interval, classify)
}

func traceLinks[Class comparable](
	m *Model, links *linkTimelines, route Route, interval history.Interval, classify func(underlay.Quality) Class,
) (spans []Span[Class]) {
	for !interval.IsEmpty() {
		segment := m.findPairSegment(route, interval.Start)
		segment.first.links, segment.second.links = links, links
		spans = appendSpans(spans, &segment, history.Interval{Start: interval.Start, End: min(interval.End, segment.end)}, classify)
		interval.Start = segment.end
	}
	return spans
}

func appendSpans[Class comparable](
	spans []Span[Class], segment *pairSegment, interval history.Interval, classify func(underlay.Quality) Class,
) []Span[Class] {
	best, worst, splitTime := segment.computeBounds(interval)
	class := classify(worst)
	if splitTime != interval.Start && classify(best) != class {
		spans = appendSpans(spans, segment, history.Interval{Start: interval.Start, End: splitTime}, classify)
		return appendSpans(spans, segment, history.Interval{Start: splitTime, End: interval.End}, classify)
	}
	if last := len(spans) - 1; last >= 0 && spans[last].Class == class {
		spans[last].End = interval.End
		return spans
	}
	return append(spans, Span[Class]{Interval: interval, Class: class})
}

// MeasureRoute returns the true quality of route at instant, by the rules of Trace.
func (m *Model) MeasureRoute(route Route, instant time.Duration) underlay.Quality {
	segment := m.findPairSegment(route, instant)
	quality, _, _ := segment.computeBounds(history.NewClosedInterval(instant, instant))
	return quality
}

// FindMaxLatency returns an upper bound on the true round-trip time of route during interval.
func (m *Model) FindMaxLatency(route Route, interval history.Interval) (latency time.Duration) {
	for !interval.IsEmpty() {
		segment := m.findPairSegment(route, interval.Start)
		_, worst, _ := segment.computeBounds(history.Interval{Start: interval.Start, End: min(interval.End, segment.end)})
		latency, interval.Start = max(latency, worst.Latency()), segment.end
	}
	return latency
}

// routeSegment is a route without copies during a period in which only its links' queues and loss bursts change.
type routeSegment struct {
	model       *Model
	links       *linkTimelines
	network     *underlay.Network
	route       Route
	isBlocked   bool // by a gateway that is not running, or by a NAT
	end         time.Duration
	addedDelays [4]time.Duration // by late hosts, for each tunnel of the route
}

func (m *Model) findSegment(route Route, instant time.Duration) routeSegment {
	network, period := m.networks.get(instant)
	segment := routeSegment{model: m, links: &m.linkTimelines, network: network, route: route, end: period.End}
	addCondition := func(isBlocked bool, period history.Interval) {
		segment.isBlocked, segment.end = segment.isBlocked || isBlocked, min(segment.end, period.End)
	}
	tunnels, _ := route.AppendTunnels(make([]underlay.Tunnel, 0, 4))
	for index, tunnel := range tunnels {
		if m.undisturbed != nil {
			segment.addDisturbances(index, tunnel, instant)
		}
		if route.isBlockedByRebind(m, tunnel) {
			addCondition(m.getNATState(tunnel, instant))
		}
		for _, site := range [...]mesh.SiteID{tunnel.From.Site, tunnel.To.Site} {
			if state, period := m.GetProcessState(site, instant); site != route.Source {
				addCondition(state != history.ProcessRunning, period)
			}
		}
	}
	return segment
}

// intervalSplit is the median change of the link that changes most often in an interval, or the interval's start if none changes.
type intervalSplit struct {
	time        time.Duration
	changeCount int
}

// computeBounds returns bounds on the route's quality during interval.
func (s *routeSegment) computeBounds(interval history.Interval) (best, worst underlay.Quality, split intervalSplit) {
	initial := linkEffect{}.getQuality()
	if !s.isBlocked {
		best = underlay.Quality{Forward: initial, Reverse: initial}
	}
	worst, split.time = best, interval.Start
	tunnels, forwardCount := s.route.AppendTunnels(make([]underlay.Tunnel, 0, 4))
	for index, tunnel := range tunnels {
		initial.Delay = s.addedDelays[index]
		bestLoad, worstLoad := initial, initial
		for _, id := range s.model.appendTunnelLinks(make([]underlay.LinkID, 0, 8), tunnel) {
			link := s.links.getLink(id, s.route.IsExpedited)
			if len(link.values) == 1 { // The link never has an effect.
				continue
			}
			first, last := link.findIndexes(interval)
			if last-first > split.changeCount {
				split = intervalSplit{time: link.starts[(first+last+1)/2], changeCount: last - first}
			}
			bounds := link.computeRange(first, last)
			bestLoad, worstLoad = bestLoad.Append(bounds.best.getQuality()), worstLoad.Append(bounds.worst.getQuality())
		}
		bestDirection, worstDirection := &best.Forward, &worst.Forward
		if index >= forwardCount {
			bestDirection, worstDirection = &best.Reverse, &worst.Reverse
		}
		quality := s.network.MeasureLoadedTunnel(tunnel, bestLoad)
		*bestDirection = bestDirection.Append(quality)
		if worstLoad != bestLoad {
			quality = s.network.MeasureLoadedTunnel(tunnel, worstLoad)
		}
		*worstDirection = worstDirection.Append(quality)
	}
	return best, worst, split
}
