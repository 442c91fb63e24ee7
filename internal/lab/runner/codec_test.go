package runner

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/shaping"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/lab/underlay/underlaytest"
	"pathmesh.example/pathmesh/internal/mesh"
)

var sampleUpdate = loadUpdate{
	flowLoads:    []shaping.FlowLoad{{Source: 1, Path: mesh.Path{Site: 2, Relay: 3, Remote: 1, RelayOut: 1}, Rate: -64000, Elastic: true}},
	limitChanges: []shaping.LimitChange{{Source: 1, Path: mesh.Path{Site: 2}, Limits: mesh.RateLimits{7: 32000}, Sequence: 5}},
	controlBytes: []underlay.LinkBytes{{Link: 7, ByteCount: 1500}},
}

func TestFramesRoundTrip(t *testing.T) {
	network := underlay.NewNetwork(underlaytest.NewScenario(t, 1).Topology)
	if decoded, err := decodeLoadUpdate(sampleUpdate.encode(), network); err != nil || !reflect.DeepEqual(decoded, sampleUpdate) {
		t.Errorf("load %+v (error %v), expected %+v", decoded, err, sampleUpdate)
	}
	states := []underlay.LinkState{{Link: 3, Load: 1e9, QueueDelay: time.Millisecond, OverflowLoss: 0.25, Overloaded: true}}
	update := stateUpdate{stateHeader: stateHeader{PreviousTime: 1, Time: time.Second, IsReply: true}, states: states}
	if decoded, err := decodeStateUpdate(update.encode(), network); err != nil || !reflect.DeepEqual(decoded, update) {
		t.Errorf("states %+v (error %v), expected %+v", decoded, err, update)
	}
	states[0].Link = underlay.LinkID(network.LinkCount())
	if _, err := decodeStateUpdate(update.encode(), network); err == nil {
		t.Error("no error for a link outside the topology")
	}
}

// FuzzDecodeLoadUpdate checks that no accepted frame makes the link model panic.
func FuzzDecodeLoadUpdate(f *testing.F) {
	network := underlay.NewNetwork(underlaytest.NewScenario(f, 1).Topology)
	f.Add(sampleUpdate.encode())
	f.Add(loadUpdate{flowLoads: []shaping.FlowLoad{{Source: 99}}}.encode())
	f.Add([]byte{255, 255, 255, 255})
	f.Fuzz(func(_ *testing.T, payload []byte) {
		update, err := decodeLoadUpdate(payload, network)
		if err != nil {
			return
		}
		dynamics := underlay.NewDynamics(network, nil)
		shaping.NewShaper(dynamics).Apply(time.Second, update.flowLoads, update.limitChanges, nil)
		dynamics.AddControlBytes(update.controlBytes)
		dynamics.Step(time.Second)
	})
}

func FuzzDecodeStateUpdate(f *testing.F) {
	network := underlay.NewNetwork(underlaytest.NewScenario(f, 1).Topology)
	f.Add(stateUpdate{stateHeader: stateHeader{Time: time.Second}, states: []underlay.LinkState{{Link: 1}}}.encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		update, err := decodeStateUpdate(payload, network)
		if err == nil && (len(update.encode()) > len(payload) ||
			slices.ContainsFunc(update.states, func(state underlay.LinkState) bool { return !hasLink(network, state.Link) })) {
			t.Errorf("payload %x was decoded as %+v, expected an error", payload, update)
		}
	})
}
