package family

import (
	"bytes"
	"slices"
	"testing"

	"pathmesh.example/pathmesh/internal/lab/scenario"
)

func mustGenerate(t testing.TB, f Family, seed uint64, gatewayCount int) *scenario.Scenario {
	t.Helper()
	s, err := f.Generate(seed, gatewayCount)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// hasStimulus reports whether some event of s has a target, or some traffic class starts after warmup.
func hasStimulus(s *scenario.Scenario) bool {
	return slices.ContainsFunc(s.Events, func(event scenario.Event) bool {
		return len(event.Sites) > 0 || len(event.Uplinks) > 0 || event.Trunk != nil || event.Core != nil || event.Peering != nil
	}) || slices.ContainsFunc(s.Traffic, func(class scenario.TrafficClass) bool { return class.Start > 0 && len(class.Sources) > 0 })
}

func TestEverySeedGivesAValidScenarioWithAFault(t *testing.T) {
	for _, f := range List() {
		t.Run(f.Name, func(t *testing.T) {
			t.Parallel()
			// Seed 80 of slow-drift draws foreign load for the core, and must draw again.
			for _, seed := range []uint64{1, 2, 3, 4, 5, 6, 7, 80} {
				s := mustGenerate(t, f, seed, MinGatewayCount)
				if len(s.Topology.Sites) != MinGatewayCount || !hasStimulus(s) {
					t.Errorf("seed %d: %d sites, fault %t; expected %d and true", seed, len(s.Topology.Sites), hasStimulus(s), MinGatewayCount)
				}
				for _, event := range s.Events {
					if event.Start < s.Warmup || event.Start >= s.EndTime() {
						t.Errorf("seed %d: event %d starts at %v, expected %v to %v", seed, event.Index, event.Start, s.Warmup, s.EndTime())
					}
				}
			}
		})
	}
}

func TestSeedDeterminesTheFileAtEverySize(t *testing.T) {
	f, err := Find("Hard-Failure")
	if err != nil {
		t.Fatal(err)
	}
	small, large := mustGenerate(t, f, 2, 50), mustGenerate(t, f, 2, 3000)
	reparsed, err := scenario.Parse("printed.yaml", small.Source(), scenario.Options{})
	if err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(reparsed.Source(), mustGenerate(t, f, 2, 50).Source()) {
		t.Error("the printed file of seed 2 differs from a second generation")
	}
	if bytes.Equal(small.Source(), mustGenerate(t, f, 4, 50).Source()) {
		t.Error("seeds 2 and 4 gave the same file")
	}
	hasSameTiming := func(a, b scenario.Event) bool { return a.Start == b.Start && a.End == b.End }
	if !slices.Equal(small.Topology.Regions, large.Topology.Regions) || !slices.EqualFunc(small.Events, large.Events, hasSameTiming) {
		t.Error("regions or events differ between 50 and 3000 gateways")
	}
}

func TestSeedsCoverDifferentNetworks(t *testing.T) {
	counts := map[string]int{}
	const seedCount = 32
	for seed := range uint64(seedCount) {
		s := mustGenerate(t, families[0], seed, MinGatewayCount)
		hasText := func(text string) bool { return bytes.Contains(s.Source(), []byte(text)) }
		for property, isPresent := range map[string]bool{
			"private network": hasText("name: " + privateCarrier),
			"conduit":         hasText("conduit:"),
			"peering fault":   hasText("peering:"),
			"pure relay":      hasText("name: relay-"),
			"elastic flows":   hasText("elastic: true"),
			"ocean":           s.Topology.Regions[1].Location[0] > 20,
		} {
			if isPresent {
				counts[property]++
			}
		}
	}
	for property, count := range counts {
		if count == seedCount {
			t.Errorf("all %d seeds have %s, expected some without", count, property)
		}
	}
	if len(counts) != 6 {
		t.Errorf("properties that occurred: %v, expected 6", counts)
	}
}

func BenchmarkGenerate3000(b *testing.B) {
	for b.Loop() {
		mustGenerate(b, families[0], 2, 3000)
	}
}
