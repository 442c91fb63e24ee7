package simulator_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/groundtruth"
	"pathmesh.example/pathmesh/internal/lab/simulator"
	"pathmesh.example/pathmesh/internal/lab/underlay/underlaytest"
	"pathmesh.example/pathmesh/internal/mesh"
)

func TestRampIsOneActivationWithGrowingEffect(t *testing.T) {
	s := underlaytest.NewExtendedScenario(t, `queue_delay: 0ms
events: [{at: 100ms, for: 800ms, action: degrade, trunk: {region: east, carrier: mpls}, direction: out, delay: 64ms, ramp: 310ms}]`)
	record, err := simulator.Run(t.Context(), s, simulator.Options{WorkerCount: 1})
	if err != nil {
		t.Fatal(err)
	}
	model, err := groundtruth.NewModel(record)
	if err != nil {
		t.Fatal(err)
	}
	if len(model.Activations) != 1 {
		t.Errorf("%d activations, expected 1", len(model.Activations))
	}
	route := groundtruth.NewSymmetricRoute(underlaytest.East, mesh.Path{Site: underlaytest.West})
	for instantMs, expectedMs := range map[time.Duration]time.Duration{99: 22, 100: 24, 250: 54, 410: 86, 899: 86, 900: 22} {
		if delay := model.MeasureRoute(route, instantMs*time.Millisecond).Forward.Delay; delay != expectedMs*time.Millisecond {
			t.Errorf("delay at %d ms is %v, expected %d ms", instantMs, delay, expectedMs)
		}
	}
}
