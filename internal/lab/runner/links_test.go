package runner

import (
	"testing"
	"testing/synctest"
	"time"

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
