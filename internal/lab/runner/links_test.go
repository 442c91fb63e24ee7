package runner

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"pathmesh.example/pathmesh/internal/lab/emulator"
	"pathmesh.example/pathmesh/internal/lab/hosts"
	"pathmesh.example/pathmesh/internal/lab/shaping"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/lab/underlay/underlaytest"
	"pathmesh.example/pathmesh/internal/mesh"
)

func TestFlowLoadReachesTheEmulatorAndTheStatus(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := underlaytest.NewScenario(t, 1)
		group, err := hosts.NewGroup(t.Context(), hosts.Options{})
		if err != nil {
			t.Fatal(err)
		}
		c := &Cluster{scenario: s, group: group, hostIndexes: hosts.AssignSites(s.Topology, nil), sites: map[mesh.SiteID]*site{}}
		if err := c.createNetwork(); err != nil {
			t.Fatal(err)
		}
		defer c.network.Close()
		c.links.addFlowLoad(shaping.FlowLoad{Source: underlaytest.East, Path: mesh.Path{Site: underlaytest.West}, Rate: 200e6})
		time.Sleep(time.Second)
		c.links.stepDynamics(c.links.drainLoad())

		expected := TrunkStatus{Carrier: "mpls", CapacityMbit: 100, LoadMbit: 200, DelayMs: 110, LossPercent: 50}
		if status := c.links.readTrunkStatus(0); status != expected {
			t.Errorf("trunk status %+v, expected %+v", status, expected)
		}
		c.emulator.UpdateNetwork(func(network *underlay.Network) {
			if delivery := network.MeasureLink(0, underlay.CurrentQueues).Delivery; delivery != 0.5 {
				t.Errorf("the emulator's trunk delivers %v, expected 0.5", delivery)
			}
		})
	})
}

func TestLinkStatesSurviveReorderingAndGaps(t *testing.T) {
	s := underlaytest.NewScenario(t, 1)
	group, err := hosts.NewGroup(t.Context(), hosts.Options{Hosts: make([]hosts.Host, 2), Index: 1})
	if err != nil {
		t.Fatal(err)
	}
	c := &Cluster{scenario: s, group: group}
	sockets, err := emulator.Listen(emulator.Ports{}, emulator.Sharding{ShardCount: 1})
	if err != nil {
		t.Fatal(err)
	}
	defer sockets.Close()
	c.emulator = emulator.New(emulator.Options{Topology: s.Topology, Sockets: sockets, NewRandom: func(int) *rand.Rand { return nil }})
	links := newLinkFeedback(c)
	for _, step := range []struct {
		header       stateHeader
		expectedLoss float64
		hasGap       bool
	}{
		{stateHeader{PreviousTime: 0, Time: 1}, 0.1, false},
		{stateHeader{PreviousTime: 3, Time: 4}, 0.4, true},
		{stateHeader{PreviousTime: 1, Time: 2}, 0.4, true},
		{stateHeader{PreviousTime: 1, Time: 5, IsReply: true}, 0.5, false},
		{stateHeader{PreviousTime: 4, Time: 5}, 0.5, false},
	} {
		update := stateUpdate{step.header, []underlay.LinkState{{OverflowLoss: float64(step.header.Time) / 10}}}
		if err := links.handleStateFrame(update.encode()); err != nil {
			t.Fatal(err)
		}
		c.emulator.UpdateNetwork(func(network *underlay.Network) {
			if delivery := network.MeasureLink(0, underlay.CurrentQueues).Delivery; delivery != 1-step.expectedLoss || (links.gap != nil) != step.hasGap {
				t.Errorf("after %+v: delivery %v and gap %v, expected %v and %t", step.header, delivery, links.gap, 1-step.expectedLoss, step.hasGap)
			}
		})
	}
}
