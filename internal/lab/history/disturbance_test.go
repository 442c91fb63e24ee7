package history

import (
	"slices"
	"testing"
)

func TestDisturbanceLogMergesOnlyOverlapsOfOnePair(t *testing.T) {
	separate := []Disturbance{
		{Start: 31, End: 40, Kind: DisturbanceDelay, Site: 1, Peer: 2}, {Start: 10, End: 20, Kind: DisturbanceDelay, Site: 2, Peer: 1},
	}
	var log DisturbanceLog
	for _, added := range append([]Disturbance{
		{Start: 10, End: 20, Kind: DisturbanceDelay, Site: 1, Peer: 2, Delay: 7}, {Start: 0, End: 10, Kind: DisturbancePause, Site: 1, Delay: 6},
		{Start: 5, End: 30, Kind: DisturbanceDelay, Site: 1, Peer: 2, Delay: 3}, {Start: 10, End: 20, Kind: DisturbancePause, Site: 1, Delay: 5},
	}, separate...) {
		log.Add(added)
	}
	expected := append([]Disturbance{
		{Start: 5, End: 30, Kind: DisturbanceDelay, Site: 1, Peer: 2, Delay: 7}, {Start: 0, End: 10, Kind: DisturbancePause, Site: 1, Delay: 6},
		{Start: 10, End: 20, Kind: DisturbancePause, Site: 1, Delay: 5},
	}, separate...)
	if records := log.Drain(); !slices.Equal(records, expected) || len(log.Drain()) != 0 {
		t.Errorf("records %+v, expected %+v once", records, expected)
	}
}
