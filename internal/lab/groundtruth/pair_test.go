package groundtruth

import (
	"math/rand/v2"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	fixture "pathmesh.example/pathmesh/internal/lab/history/historytest"
	"pathmesh.example/pathmesh/internal/lab/underlay"
)

// TestTraceOfPairMissesNoSpan compares the bisection, which relies on bounds, with the exact quality at every change.
func TestTraceOfPairMissesNoSpan(t *testing.T) {
	classifiers := []func(underlay.Quality) bool{
		func(quality underlay.Quality) bool { return quality.Latency() > 90*time.Millisecond },
		func(quality underlay.Quality) bool { return quality.Loss() > 0.01 },
		func(quality underlay.Quality) bool { return quality.Jitter() > 5*time.Millisecond },
	}
	route := NewSymmetricRoute(fixture.EastBranch, fixture.ISPPath)
	route.ForwardCopy, route.ReturnCopy = fixture.LTEPath, fixture.MPLSPath
	for seed := range 9 {
		random, classify := rand.New(rand.NewPCG(uint64(seed), 0)), classifiers[seed%len(classifiers)]
		builder := fixture.NewBuilder(t, "{at: 10s, for: 30s, action: degrade, trunk: {region: east, carrier: isp}, jitter: 3ms, loss: 5%}")
		network := underlay.NewNetwork(builder.Scenario.Topology)
		links := network.AppendPathLinks(network.AppendPathLinks(nil, route.Source, route.Forward), route.Source, route.ForwardCopy)
		for range 2000 {
			state := underlay.LinkState{Link: links[random.IntN(len(links))]}
			if random.IntN(10) == 0 {
				state.QueueDelay, state.OverflowLoss = time.Duration(random.IntN(80e6)), random.Float64()/2
			}
			builder.SetLinkState(float64(random.IntN(10_000))/100, state)
		}
		model := buildModel(t, builder)
		spans := Trace(model, route, history.Interval{Start: fixture.At(0), End: builder.Scenario.EndTime()}, classify)
		if len(spans) < 20 {
			t.Fatalf("seed %d: %d spans, expected at least 20", seed, len(spans))
		}
		for _, span := range spans {
			for instant := span.Start; instant < span.End; instant += 10 * time.Millisecond {
				if expected := classify(model.MeasureRoute(route, instant)); span.Class != expected {
					t.Fatalf("seed %d: class at %v is %v, expected %v", seed, instant, span.Class, expected)
				}
			}
		}
	}
}
