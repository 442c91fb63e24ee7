// Package shaping applies the gateways' rate limits to the load of the lab's modelled flows.
package shaping

import (
	"cmp"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// withheldSteps is the number of withheld fractions that a history distinguishes.
const withheldSteps = 1000

// Demand is the rate of the flows with one priority in one direction of a path.
type Demand struct {
	Inelastic, Elastic units.Rate
}

// Add adds rate, which may be negative.
func (d *Demand) Add(rate units.Rate, elastic bool) {
	if elastic {
		d.Elastic += rate
	} else {
		d.Inelastic += rate
	}
}

// Admit returns the part of d that limit lets through. Elastic flows back off, so they get what the others leave.
func (d Demand) Admit(limit units.Rate) Demand {
	if limit == 0 {
		return d
	}
	inelastic := min(d.Inelastic, limit)
	return Demand{Inelastic: inelastic, Elastic: min(d.Elastic, limit-inelastic)}
}

// FlowLoad is a change of the demand in one direction of a path.
type FlowLoad struct {
	Source   mesh.SiteID
	Path     mesh.Path
	Rate     units.Rate // negative when load is removed
	Elastic  bool
	Priority uint8
	// IsExpedited selects the links' priority queues. Such flows are critical and inelastic, so no limit applies to them.
	IsExpedited bool
}

// LimitChange replaces the limits of one direction of a path.
type LimitChange struct {
	Source mesh.SiteID
	Path   mesh.Path
	Limits mesh.RateLimits
	// Sequence orders the changes of one source.
	Sequence uint64
}

// Links receives the load that the limits admit. *underlay.Dynamics implements it.
type Links interface {
	AddFlowLoad(source mesh.SiteID, path mesh.Path, rate units.Rate, elastic bool)
	AddExpeditedLoad(source mesh.SiteID, path mesh.Path, rate units.Rate)
}

// class is the flows that share one limit.
type class struct {
	demand, admitted Demand
	limit            units.Rate
	withheld         history.Withheld // as last recorded
	isChanged        bool             // listed in Shaper.changedKeys
}

// Shaper holds the demand and the limits of all sites. It is not safe for concurrent use.
type Shaper struct {
	links       Links
	classes     map[history.TrafficClass]class // without those that have neither demand nor a limit
	changedKeys []history.TrafficClass
}

// NewShaper returns a Shaper with no demand and no limits.
func NewShaper(links Links) *Shaper {
	return &Shaper{links: links, classes: map[history.TrafficClass]class{}}
}

// Apply passes the resulting changes of load to the links, and appends to throttles those of the withheld
// fractions, with time now. The result does not depend on the order of loads or of changes, which it sorts.
func (s *Shaper) Apply(now time.Duration, loads []FlowLoad, changes []LimitChange, throttles []history.Throttle) []history.Throttle {
	for _, load := range loads {
		if load.IsExpedited {
			s.links.AddExpeditedLoad(load.Source, load.Path, load.Rate)
			continue
		}
		key := history.TrafficClass{Source: load.Source, Path: load.Path, Priority: load.Priority}
		changed := s.classes[key]
		changed.demand.Add(load.Rate, load.Elastic)
		s.storeChange(key, changed)
	}
	slices.SortStableFunc(changes, func(a, b LimitChange) int { return cmp.Compare(a.Sequence, b.Sequence) })
	for _, change := range changes {
		for priority, limit := range change.Limits {
			key := history.TrafficClass{Source: change.Source, Path: change.Path, Priority: uint8(priority)}
			if changed := s.classes[key]; changed.limit != limit {
				changed.limit = limit
				s.storeChange(key, changed)
			}
		}
	}
	firstIndex := len(throttles)
	for _, key := range s.changedKeys {
		if withheld, isNew := s.admitClass(key); isNew {
			throttles = append(throttles, history.Throttle{Time: now, TrafficClass: key, Withheld: withheld})
		}
	}
	s.changedKeys = s.changedKeys[:0]
	slices.SortFunc(throttles[firstIndex:], func(a, b history.Throttle) int {
		aKey, bKey := getSortKey(a.TrafficClass), getSortKey(b.TrafficClass)
		return slices.Compare(aKey[:], bKey[:])
	})
	return throttles
}

func (s *Shaper) storeChange(key history.TrafficClass, changed class) {
	if !changed.isChanged {
		changed.isChanged = true
		s.changedKeys = append(s.changedKeys, key)
	}
	s.classes[key] = changed
}

// admitClass updates the load of one class. isNew is true if withheld differs from the last record.
func (s *Shaper) admitClass(key history.TrafficClass) (withheld history.Withheld, isNew bool) {
	previous := s.classes[key]
	admitted := previous.demand.Admit(previous.limit)
	if change := admitted.Inelastic - previous.admitted.Inelastic; change != 0 {
		s.links.AddFlowLoad(key.Source, key.Path, change, false)
	}
	if change := admitted.Elastic - previous.admitted.Elastic; change != 0 {
		s.links.AddFlowLoad(key.Source, key.Path, change, true)
	}
	withheld = history.Withheld{
		Inelastic: computeWithheld(previous.demand.Inelastic, admitted.Inelastic),
		Elastic:   computeWithheld(previous.demand.Elastic, admitted.Elastic),
	}
	if previous.demand == (Demand{}) && previous.limit == 0 {
		delete(s.classes, key)
	} else {
		s.classes[key] = class{demand: previous.demand, admitted: admitted, limit: previous.limit, withheld: withheld}
	}
	return withheld, withheld != previous.withheld
}

// computeWithheld returns the fraction of demand that is not admitted, rounded up.
func computeWithheld(demand, admitted units.Rate) float64 {
	if admitted >= demand {
		return 0
	}
	return float64(withheldSteps-admitted*withheldSteps/demand) / withheldSteps
}

func getSortKey(key history.TrafficClass) [8]uint32 {
	path := key.Path
	return [...]uint32{
		uint32(key.Source), uint32(path.Site), uint32(path.Relay),
		uint32(path.Local), uint32(path.Remote), uint32(path.RelayIn), uint32(path.RelayOut), uint32(key.Priority),
	}
}
