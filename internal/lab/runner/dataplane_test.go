package runner

import (
	"maps"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/datamodel"
	"pathmesh.example/pathmesh/internal/lab/underlay/underlaytest"
	"pathmesh.example/pathmesh/internal/mesh"
)

func TestScheduleOfAnotherHostBecomesReceivedPackets(t *testing.T) {
	const east, west = underlaytest.East, underlaytest.West
	receiver := &site{}
	dataPlane := newModelledDataPlane(&Cluster{scenario: underlaytest.NewScenario(t, 1), sites: map[mesh.SiteID]*site{west: receiver}})
	for path, isValid := range map[mesh.Path]bool{
		{Site: west}: true, {Site: underlaytest.North}: false, {Site: west, Relay: 99}: false, {Site: west, Remote: 3}: false,
	} {
		frame := appendRecords(nil, []datamodel.Schedule{{Sender: east, Path: path, PacketRate: 50}})
		if err := dataPlane.handleScheduleFrame(frame); (err == nil) != isValid {
			t.Errorf("path %+v: error %v, expected valid %t", path, err, isValid)
		}
	}
	for now := time.Duration(0); now < time.Second; now += dataStepInterval {
		receiver.dataPlane.Step(now)
	}
	if counters := maps.Collect(receiver.dataPlane.ReadChangedCounters(2 * time.Second))[mesh.Path{Site: east}]; counters.Received != 50 {
		t.Errorf("counters %+v, expected 50 received packets", counters)
	}
}

func TestUpdatesDoNotWaitForAStepAndKeepTheirOrder(t *testing.T) {
	s := &site{}
	dataPlane := newModelledDataPlane(&Cluster{scenario: underlaytest.NewScenario(t, 1), sites: map[mesh.SiteID]*site{underlaytest.West: s}})
	var order []int
	dataPlane.usePlane(s, func(*datamodel.Plane) {
		dataPlane.updatePlane(s, func(*datamodel.Plane) { order = append(order, 2) })
		order = append(order, 1)
	})
	dataPlane.updatePlane(s, func(*datamodel.Plane) { order = append(order, 3) })
	if !slices.Equal(order, []int{1, 2, 3}) {
		t.Errorf("calls in the order %v, expected 1, 2, 3", order)
	}
}
