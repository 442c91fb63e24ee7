package scenario

import (
	"cmp"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
	"pathmesh.example/pathmesh/internal/units"
)

// Peering is the one interconnection that all packets between two carriers cross, whatever their regions.
type Peering struct {
	Carriers [2]int
	Capacity units.Rate
	Delay    time.Duration // one-way
	Queue    Queue
}

// PeeringTarget identifies a peering by its carrier indexes. An event's direction is seen from the first.
type PeeringTarget struct {
	Carriers [2]int
}

type peeringSelector struct {
	Between []string `json:"between"`
}

type peeringSpec struct {
	peeringSelector
	Capacity units.Rate     `json:"capacity"`
	Delay    units.Duration `json:"delay,omitzero"`
	queueSpec
}

// FindPeering returns the index in Peerings of the peering between two carriers, or -1 if they have none.
func (t *Topology) FindPeering(carrier, otherCarrier int) int {
	return slices.IndexFunc(t.Peerings, func(peering Peering) bool {
		return peering.Carriers == [2]int{carrier, otherCarrier} || peering.Carriers == [2]int{otherCarrier, carrier}
	})
}

func (s *Scenario) addPeering(spec *peeringSpec) error {
	carriers, err := s.findCarrierPair(&spec.peeringSelector)
	if err != nil {
		return err
	}
	first, second := s.Topology.Carriers[carriers[0]], s.Topology.Carriers[carriers[1]]
	if carriers[0] == carriers[1] || first.Network != second.Network {
		return yamlfile.Errorf("between", "carriers are %q and %q, expected two different carriers of one network", first.Name, second.Name)
	}
	if s.Topology.FindPeering(carriers[0], carriers[1]) >= 0 {
		return yamlfile.Errorf("between", "carriers %q and %q already have a peering", first.Name, second.Name)
	}
	queue, err := spec.resolveQueue()
	peering := Peering{Carriers: carriers, Capacity: s.scaleCapacity(spec.Capacity), Delay: spec.Delay.Duration(), Queue: queue}
	s.Topology.Peerings = append(s.Topology.Peerings, peering)
	return cmp.Or(err, checkCapacity("capacity", spec.Capacity), checkRange("delay", spec.Delay, 0, maxDuration))
}

func (s *Scenario) selectPeering(selector *peeringSelector) (*PeeringTarget, error) {
	carriers, err := s.findCarrierPair(selector)
	if err == nil && s.Topology.FindPeering(carriers[0], carriers[1]) < 0 {
		err = yamlfile.Errorf("between", "the top-level peerings list has no peering between %q and %q", selector.Between[0], selector.Between[1])
	}
	return &PeeringTarget{Carriers: carriers}, err
}

func (s *Scenario) findCarrierPair(selector *peeringSelector) ([2]int, error) {
	carriers, err := s.names.carriers.findIndexes("between", selector.Between)
	if err := cmp.Or(err, checkLength("between", len(carriers), 2, 2)); err != nil {
		return [2]int{}, err
	}
	return [2]int(carriers), nil
}
