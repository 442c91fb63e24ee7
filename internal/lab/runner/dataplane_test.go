package runner

import (
	"maps"
	"slices"
	"testing"
	"testing/synctest"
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
	dataPlane.usePlane(s, func(*datamodel.Plane) {})
	if !slices.Equal(order, []int{1, 2, 3}) {
		t.Errorf("calls in the order %v, expected 1, 2, 3", order)
	}
}

// The updates of a hub's failover once kept its counters unreported for six seconds.
func TestStepDoesNotWaitForABacklogOfUpdates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const responseCount, updateDuration = 100, 100 * time.Microsecond
		s := &site{}
		dataPlane := newModelledDataPlane(&Cluster{scenario: underlaytest.NewScenario(t, 1), sites: map[mesh.SiteID]*site{underlaytest.West: s}})
		updates := slices.Repeat([]planeUpdate{func(*datamodel.Plane) { time.Sleep(updateDuration) }}, 100)
		for range responseCount {
			dataPlane.updatePlane(s, updates...)
		}
		startTime := time.Now()
		dataPlane.stepPlane(s, 0, false)
		if duration, backlog := time.Since(startTime), s.planeAccess.measureBacklog(); duration != maxCatchUpDuration || backlog != duration {
			t.Errorf("the step took %v and left a backlog of %v, expected %v for both", duration, backlog, maxCatchUpDuration)
		}
	})
}
