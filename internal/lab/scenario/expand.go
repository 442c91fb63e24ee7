package scenario

import (
	"cmp"
	"math"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
	"pathmesh.example/pathmesh/internal/units"
)

const (
	defaultQueueDelay = units.Duration(time.Millisecond)
	replicaCount      = 5
	// maxClockDriftPPM is the fastest that NTP slews a clock.
	maxClockDriftPPM = 500
)

// expandFile validates and expands file. Its errors are of type *yamlfile.FieldError.
func expandFile(file *fileSpec, scale float64) (*Scenario, error) {
	s := &Scenario{
		Name:     file.Name,
		Seed:     file.Seed,
		Scale:    scale,
		Warmup:   file.Warmup.Duration(),
		Duration: file.Duration.Duration(),
		Topology: &Topology{QueueDelay: yamlfile.GetOrDefault(file.QueueDelay, defaultQueueDelay).Duration()},
		file:     file,
		names: nameIndexes{
			regions: newNameIndex("region"), networks: newNameIndex("network"), carriers: newNameIndex("carrier"),
			profiles: newNameIndex("profile"), sites: newNameIndex("site"), services: newNameIndex("service"),
			conduits: newNameIndex("conduit"),
		},
	}
	// Each step uses only the results of the steps before it.
	for _, step := range []func() error{
		s.checkLimits,
		func() error { return addEach("regions", file.Regions, s.addRegion) },
		func() error { return addEach("carriers", file.Carriers, s.addCarrier) },
		s.addTrunks,
		func() error { return addEach("peerings", file.Peerings, s.addPeering) },
		s.addSites,
		s.drawClockDrifts,
		s.addReplicas,
		func() error { return addEach("services", file.Services, s.addService) },
		s.addClusterServices,
		s.addPolicies,
		func() error { return addEach("traffic", file.Traffic, s.addTrafficClass) },
		s.checkFlowCount,
		func() error { return addEach("events", file.Events, s.addEvent) },
		s.indexRouteEvents,
	} {
		if err := step(); err != nil {
			return nil, err
		}
	}
	return s, nil
}

// addEach calls add for each element of the list at path, and prefixes an error with the element's path.
func addEach[Spec any](path string, specs []Spec, add func(*Spec) error) error {
	for index := range specs {
		if err := add(&specs[index]); err != nil {
			return yamlfile.PrefixPath(yamlfile.IndexPath(path, index), err)
		}
	}
	return nil
}

func (s *Scenario) checkLimits() error {
	file := s.file
	return cmp.Or(
		checkRange("warmup", file.Warmup, 0, maxDuration),
		checkRange("duration", file.Duration, minDuration, maxDuration),
		checkRange("queue_delay", s.Topology.QueueDelay, 0, time.Minute),
		checkLength("regions", len(file.Regions), 1, maxRegionCount),
		checkLength("carriers", len(file.Carriers), 1, maxTrunkCount/max(len(file.Regions), 1)),
		checkLength("peerings", len(file.Peerings), 0, maxPeeringCount),
		checkLength("sites", len(file.Sites), 0, MaxSiteCount),
		checkRange("filler_policy_count", file.FillerPolicyCount, 0, policy.MaxPolicyCount),
		checkRange("peers.zipf", file.Peers.Zipf, 0, maxZipfExponent),
		checkLength("traffic", len(file.Traffic), 0, maxTrafficClassCount),
		checkLength("events", len(file.Events), 0, maxEventCount),
	)
}

func (s *Scenario) drawClockDrifts() error {
	random := s.NewRandom("clock drift", 0)
	for index := range s.Topology.Sites {
		s.Topology.Sites[index].ClockDrift = (2*random.Float64() - 1) * s.file.ClockDriftPPM / 1e6
	}
	return checkRange("clock_drift_ppm", s.file.ClockDriftPPM, 0, maxClockDriftPPM)
}

func (s *Scenario) addRegion(spec *regionSpec) error {
	if err := cmp.Or(
		s.names.regions.addName("name", spec.Name),
		checkLength("location", len(spec.Location), 2, 2),
		checkRange("branch_count", spec.BranchCount, 0, math.MaxInt32),
	); err != nil {
		return err
	}
	s.Topology.Regions = append(s.Topology.Regions, Region{Name: spec.Name, Location: [2]float64(spec.Location)})
	return cmp.Or(
		checkRange("location[0]", spec.Location[0], -maxCoordinate, maxCoordinate),
		checkRange("location[1]", spec.Location[1], -maxCoordinate, maxCoordinate),
	)
}

func (s *Scenario) addCarrier(spec *carrierSpec) error {
	if s.names.networks.getIndex(spec.Network) < 0 {
		if err := s.names.networks.addName("network", spec.Network); err != nil {
			return err
		}
		s.Topology.Networks = append(s.Topology.Networks, spec.Network)
	}
	carrier := Carrier{
		Name:      spec.Name,
		Network:   s.names.networks.getIndex(spec.Network),
		Transport: spec.Transport,
		Stretch:   yamlfile.GetOrDefault(spec.Stretch, 1),
	}
	s.Topology.Carriers = append(s.Topology.Carriers, carrier)
	return cmp.Or(
		s.names.carriers.addName("name", spec.Name),
		checkPresent("transport", spec.Transport.IsValid()),
		checkRange("stretch", carrier.Stretch, 0, maxStretch),
		checkCapacity("trunk_capacity", spec.TrunkCapacity),
	)
}

func checkCapacity(path string, capacity units.Rate) error {
	return checkRange(path, capacity, units.Bit, 100*units.Tbit)
}

// scaleCapacity returns a capacity that the scale applies to. The result is positive.
func (s *Scenario) scaleCapacity(capacity units.Rate) units.Rate {
	return max(units.Rate(math.Round(float64(capacity)*s.Scale)), units.Bit)
}

func (s *Scenario) addTrunks() error {
	for region := range s.file.Regions {
		for carrier, spec := range s.file.Carriers {
			trunk := Trunk{Region: region, Carrier: carrier, Capacity: s.scaleCapacity(spec.TrunkCapacity), Queue: Queue{Buffer: DefaultBuffer}}
			s.Topology.Trunks = append(s.Topology.Trunks, trunk)
		}
	}
	isOverridden := map[TrunkTarget]bool{}
	return addEach("trunks", s.file.Trunks, func(spec *trunkSpec) error {
		target, err := s.selectTrunk(&spec.trunkSelector)
		if err != nil {
			return err
		}
		if isOverridden[*target] {
			return yamlfile.Errorf("", "the trunk of carrier %q in region %q is already overridden", spec.Carrier, spec.Region)
		}
		isOverridden[*target] = true
		trunk := &s.Topology.Trunks[s.Topology.TrunkIndex(target.Region, target.Carrier)]
		trunk.Capacity = s.scaleCapacity(spec.Capacity)
		trunk.Queue, err = spec.resolveQueue()
		return cmp.Or(checkCapacity("capacity", spec.Capacity), err)
	})
}

func (s *Scenario) addReplicas() error {
	replicas, err := s.findSites("replicas", s.file.Replicas)
	if err != nil {
		return err
	}
	replicaByRegion := map[int]string{}
	for index, id := range replicas {
		site := s.Topology.Site(id)
		if other, exists := replicaByRegion[site.Region]; exists {
			return yamlfile.Errorf(yamlfile.IndexPath("replicas", index), "sites %q and %q are both in region %q, expected %d different regions",
				other, site.Name, s.Topology.Regions[site.Region].Name, replicaCount)
		}
		replicaByRegion[site.Region] = site.Name
	}
	s.Topology.Replicas = replicas
	return checkLength("replicas", len(replicas), replicaCount, replicaCount)
}
