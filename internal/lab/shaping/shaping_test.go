package shaping

import (
	"slices"
	"testing"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// linkLoad sums the load of all paths.
type linkLoad struct{ Demand }

func (l *linkLoad) AddFlowLoad(_ mesh.SiteID, _ mesh.Path, rate units.Rate, elastic bool) {
	l.Add(rate, elastic)
}

func (l *linkLoad) AddExpeditedLoad(_ mesh.SiteID, _ mesh.Path, rate units.Rate) { l.Add(rate, false) }

func TestLimitAppliesToItsClassOnly(t *testing.T) {
	links, path := &linkLoad{}, mesh.Path{Site: 2}
	shaper := NewShaper(links)
	loads := []FlowLoad{
		{Source: 1, Path: path, Rate: 400, Priority: 7},
		{Source: 1, Path: path, Rate: 1000, Priority: 7, Elastic: true},
		{Source: 1, Path: path, Rate: 10, Priority: 6},
		{Source: 2, Path: path.Reverse(1), Rate: 20, Priority: 7},
	}
	newChange := func(sequence uint64, limit units.Rate) LimitChange {
		return LimitChange{Source: 1, Path: path, Limits: mesh.RateLimits{7: limit}, Sequence: sequence}
	}
	if throttles := shaper.Apply(0, loads, nil, nil); len(throttles) != 0 || links.Demand != (Demand{430, 1000}) {
		t.Fatalf("load %+v and throttles %+v without a limit, expected the whole demand and none", links.Demand, throttles)
	}
	for _, step := range []struct {
		name             string
		changes          []LimitChange
		expectedLoad     Demand
		expectedWithheld history.Withheld
	}{
		{"elastic flows yield first", []LimitChange{newChange(1, 650)}, Demand{430, 250}, history.Withheld{Elastic: 0.75}},
		{
			"changes out of order", []LimitChange{newChange(3, 100), newChange(2, 0)},
			Demand{130, 0}, history.Withheld{Inelastic: 0.75, Elastic: 1},
		},
		{"limit ends", []LimitChange{newChange(4, 0)}, Demand{430, 1000}, history.Withheld{}},
	} {
		class := history.TrafficClass{Source: 1, Path: path, Priority: 7}
		expected := []history.Throttle{{Time: 1, TrafficClass: class, Withheld: step.expectedWithheld}}
		if throttles := shaper.Apply(1, nil, step.changes, nil); !slices.Equal(throttles, expected) || links.Demand != step.expectedLoad {
			t.Errorf("%s: load %+v and throttles %+v, expected %+v and %+v", step.name, links.Demand, throttles, step.expectedLoad, expected)
		}
	}
	for index := range loads {
		loads[index].Rate *= -1
	}
	shaper.Apply(2, loads, nil, nil)
	if links.Demand != (Demand{}) || len(shaper.classes) != 0 {
		t.Errorf("load %+v and %d classes after the last flow, expected none", links.Demand, len(shaper.classes))
	}
}
