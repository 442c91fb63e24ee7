// Package suite simulates many scenarios over many seeds and reduces them to one
// table, with confidence intervals and a paired comparison. docs/lab/suite.md gives the method.
package suite

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/suite/family"
)

// MaxSeedCount is the limit on Plan.SeedCount.
const MaxSeedCount = 10_000

// SeedSet separates the seeds on which an algorithm is tuned from those on which it is reported.
type SeedSet string

// The seed sets.
const (
	TuningSeeds    SeedSet = "tuning"    // 2, 4, 6 and so on
	ReportingSeeds SeedSet = "reporting" // 1, 3, 5 and so on
)

// Plan lists the runs of a suite: each of Families with each of SeedCount seeds.
type Plan struct {
	// Builtin means that Families holds names of built-in scenarios, and that GatewayCount is their maximum size.
	Builtin      bool     `json:"builtin"`
	Families     []string `json:"families"`
	SeedSet      SeedSet  `json:"seed_set"`
	SeedCount    int      `json:"seed_count"`
	GatewayCount int      `json:"gateway_count"`
}

// RunID identifies a run within a plan.
type RunID struct {
	Family string `json:"family"`
	Seed   uint64 `json:"seed"`
}

func (id RunID) String() string { return fmt.Sprintf("%s seed %d", id.Family, id.Seed) }

// ListAvailableNames returns every name that p.Families may hold.
func (p Plan) ListAvailableNames() []string {
	if !p.Builtin {
		return family.ListNames()
	}
	// The random scenario searches for violations. It often has no critical flow to score.
	return slices.DeleteFunc(scenario.ListBuiltinNames(), func(name string) bool {
		return name == scenario.RandomName || name == scenario.RandomClustersName
	})
}

// Validate checks the names and the counts of p.
func (p Plan) Validate() error {
	availableNames := p.ListAvailableNames()
	for index, name := range p.Families {
		if !slices.Contains(availableNames, name) {
			return fmt.Errorf("unknown family %q, expected one of %s", name, strings.Join(availableNames, ", "))
		}
		if slices.Contains(p.Families[:index], name) {
			return fmt.Errorf("family %q is listed twice", name)
		}
	}
	if p.SeedSet != TuningSeeds && p.SeedSet != ReportingSeeds {
		return fmt.Errorf("unknown seed set %q, expected %s or %s", p.SeedSet, TuningSeeds, ReportingSeeds)
	}
	if p.SeedCount < 1 || p.SeedCount > MaxSeedCount {
		return fmt.Errorf("seed count %d is out of range, expected 1 to %d", p.SeedCount, MaxSeedCount)
	}
	return family.CheckGatewayCount(p.GatewayCount)
}

// listRuns returns the runs of one shard, seed by seed, so that an interrupted suite has covered the families evenly.
func (p Plan) listRuns(shard Shard) []RunID {
	seed := uint64(1)
	if p.SeedSet == TuningSeeds {
		seed = 2
	}
	var ids []RunID
	for seedIndex := range p.SeedCount {
		for familyIndex, name := range p.Families {
			// Numbering family by family gives every shard a share of the slow families.
			if (familyIndex*p.SeedCount+seedIndex)%shard.Count == shard.Index {
				ids = append(ids, RunID{Family: name, Seed: seed})
			}
		}
		seed += 2
	}
	return ids
}

// LoadScenario returns the scenario of a run.
func (p Plan) LoadScenario(id RunID) (*scenario.Scenario, error) {
	if !p.Builtin {
		generator, err := family.Find(id.Family)
		if err != nil {
			return nil, err
		}
		return generator.Generate(id.Seed, p.GatewayCount)
	}
	fullSize, err := scenario.LoadBuiltin(id.Family, scenario.Options{Seed: &id.Seed})
	if err != nil || len(fullSize.Topology.Sites) <= p.GatewayCount {
		return fullSize, err
	}
	scale := float64(p.GatewayCount) / float64(len(fullSize.Topology.Sites))
	return scenario.LoadBuiltin(id.Family, scenario.Options{Seed: &id.Seed, Scale: scale})
}

// Shard is one of Count disjoint parts of a plan. Index counts from 0.
type Shard struct {
	Index, Count int
}

// WholePlan is the shard that holds every run.
var WholePlan = Shard{Count: 1}

// MarshalText implements encoding.TextMarshaler.
func (s Shard) MarshalText() ([]byte, error) { return fmt.Appendf(nil, "%d/%d", s.Index, s.Count), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Shard) UnmarshalText(text []byte) error {
	indexText, countText, _ := strings.Cut(string(text), "/")
	index, indexError := strconv.Atoi(strings.TrimSpace(indexText))
	count, countError := strconv.Atoi(strings.TrimSpace(countText))
	if indexError != nil || countError != nil || index < 0 || index >= count {
		return fmt.Errorf("invalid shard %q, expected INDEX/COUNT with INDEX from 0 to COUNT-1, such as 0/4", text)
	}
	*s = Shard{Index: index, Count: count}
	return nil
}
