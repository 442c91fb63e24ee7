package groundtruth

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	fixture "pathmesh.example/pathmesh/internal/lab/history/historytest"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

func buildModel(t *testing.T, builder *fixture.Builder) *Model {
	t.Helper()
	model, err := NewModel(builder.Build())
	if err != nil {
		t.Fatal(err)
	}
	return model
}

// TestTraceAgreesWithReplay compares the bisection with the underlay's own model, at every change and just before it.
func TestTraceAgreesWithReplay(t *testing.T) {
	classify := func(quality underlay.Quality) [3]bool {
		return [3]bool{quality.Latency() > 90*time.Millisecond, quality.Loss() > 0.05, quality.RoundTripDelivery() == 0}
	}
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		builder := fixture.NewBuilder(t,
			"{at: 10s, for: 30s, action: degrade, trunk: {region: east, carrier: mpls}, jitter: 15ms, loss: 2%}",
			"{at: 30s, for: 30s, action: fail, trunk: {region: west, carrier: isp}, flap: {down: 1s, up: 4s}}")
		route := Route{Source: fixture.EastBranch, Forward: fixture.RelayedPath, Return: fixture.ISPPath}
		returnPath, network := route.Return.Reverse(route.Source), underlay.NewNetwork(builder.Scenario.Topology)
		links := network.AppendPathLinks(network.AppendPathLinks(nil, route.Source, route.Forward), fixture.DCWest, returnPath)
		for range 2000 {
			state := underlay.LinkState{Link: links[random.IntN(len(links))], QueueDelay: time.Duration(random.IntN(1e6))}
			if random.IntN(30) == 0 {
				state.QueueDelay, state.OverflowLoss, state.Outage = 80*state.QueueDelay, random.Float64()/10, random.IntN(4) == 0
			}
			builder.SetLinkState(float64(random.IntN(10_000))/100, state)
		}
		model := buildModel(t, builder)
		spans := Trace(model, route, history.Interval{End: builder.Scenario.EndTime()}, classify)
		if len(spans) < 20 {
			t.Fatalf("seed %d: %d spans, expected at least 20", seed, len(spans))
		}
		getLoss, wholeRun := underlay.Quality.Loss, history.Interval{End: builder.Scenario.EndTime()}
		if !slices.Equal(TraceDelivery(model, route, wholeRun, getLoss), Trace(model, route, wholeRun, getLoss)) {
			t.Errorf("seed %d: TraceDelivery differs from Trace", seed)
		}
		tracer := NewDeliveryTracer(model, getLoss)
		for _, interval := range []history.Interval{wholeRun, {Start: fixture.At(20), End: fixture.At(20.5 + float64(seed))}} {
			if !slices.Equal(tracer.Trace(route, interval), Trace(model, route, interval, getLoss)) || len(tracer.spans) != 1 {
				t.Errorf("seed %d: the tracer differs from Trace in %v, or has cached %d routes, expected 1", seed, interval, len(tracer.spans))
			}
		}
		replay := model.NewReplay()
		for changeTime := fixture.At(0); changeTime < builder.Scenario.EndTime(); changeTime += 10 * time.Millisecond {
			for _, instant := range []time.Duration{changeTime - 1, changeTime} {
				network := replay.Advance(instant).network
				expected := classify(underlay.Quality{
					Forward: network.MeasureOneWay(route.Source, route.Forward, underlay.CurrentQueues),
					Reverse: network.MeasureOneWay(fixture.DCWest, returnPath, underlay.CurrentQueues),
				})
				for !spans[0].Contains(instant) {
					spans = spans[1:]
				}
				if spans[0].Class != expected {
					t.Fatalf("seed %d: class at %v is %v, expected %v", seed, instant, spans[0].Class, expected)
				}
			}
		}
	}
}

func TestPathsListsPermittedLivePaths(t *testing.T) {
	model := buildModel(t, fixture.NewBuilder(t,
		"{at: 10s, for: 10s, action: kill, sites: {name: dc-north}}",
		"{at: 30s, action: fail, uplinks: {name: east-1, carrier: mpls}, direction: in}"))
	for name, testCase := range map[string]struct {
		policyName    string
		instant       float64
		expectedCount int
	}{
		"3 direct and 3 times 2 relayed": {"payment", 0, 9},
		"stopped relay":                  {"payment", 10, 3},
		"one-way failure":                {"payment", 30, 6},
		"private and direct only":        {"backup", 0, 1},
	} {
		flowPolicy, _ := model.GetPolicy(testCase.policyName, 0)
		instant, count := fixture.At(testCase.instant), 0
		for path, quality := range model.GetUnloadedSnapshot(instant).Paths(fixture.EastBranch, fixture.DCWest, flowPolicy) {
			count++
			if expected := model.MeasureRoute(NewSymmetricRoute(fixture.EastBranch, path), instant); quality != expected {
				t.Errorf("%s: quality of %+v is %+v, expected %+v", name, path, quality, expected)
			}
		}
		if count != testCase.expectedCount {
			t.Errorf("%s: %d paths, expected %d", name, count, testCase.expectedCount)
		}
	}
}

func TestFaultOnLeaderAffectsOnlyTheRecordedLeader(t *testing.T) {
	builder := fixture.NewBuilder(t, "{at: 10s, action: partition, side: {role: leader}}")
	builder.Faults[0].Leader = fixture.DCSouth
	snapshot := buildModel(t, builder).GetUnloadedSnapshot(fixture.At(10))
	unreachable := slices.DeleteFunc(slices.Clone(builder.Scenario.Topology.Replicas),
		func(replica mesh.SiteID) bool { return snapshot.CanReach(fixture.EastBranch, replica) })
	if !slices.Equal(unreachable, []mesh.SiteID{fixture.DCSouth}) {
		t.Errorf("unreachable replicas %v, expected only %d", unreachable, fixture.DCSouth)
	}
}
