package groundtruth

import (
	"slices"
	"sort"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/underlay"
)

// minCachedSpanCount spans in one trace show that a route crosses an overloaded link, whose loss changes every few milliseconds.
const minCachedSpanCount = 16

// DeliveryTracer is TraceDelivery with one classify. It traces a costly route once
// for the whole run, because a site's flows share few routes. It is not safe for concurrent use.
type DeliveryTracer[Class comparable] struct {
	model    *Model
	classify func(underlay.Quality) Class
	spans    map[Route][]Span[Class]
}

// NewDeliveryTracer returns a tracer that has cached nothing.
func NewDeliveryTracer[Class comparable](m *Model, classify func(underlay.Quality) Class) *DeliveryTracer[Class] {
	return &DeliveryTracer[Class]{model: m, classify: classify, spans: map[Route][]Span[Class]{}}
}

// Trace returns the same spans as TraceDelivery.
func (t *DeliveryTracer[Class]) Trace(route Route, interval history.Interval) []Span[Class] {
	wholeRun := history.Interval{End: t.model.History.Scenario.EndTime()}
	cached, isCached := t.spans[route]
	if !isCached || interval.IsEmpty() || interval.Intersect(wholeRun) != interval {
		spans := TraceDelivery(t.model, route, interval, t.classify)
		if !isCached && len(spans) >= minCachedSpanCount {
			t.spans[route] = TraceDelivery(t.model, route, wholeRun, t.classify)
		}
		return spans
	}
	first := sort.Search(len(cached), func(index int) bool { return cached[index].End > interval.Start })
	end := sort.Search(len(cached), func(index int) bool { return cached[index].Start >= interval.End })
	spans := slices.Clone(cached[first:end])
	spans[0].Start, spans[len(spans)-1].End = interval.Start, interval.End
	return spans
}
