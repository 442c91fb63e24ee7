package scenario

import (
	"slices"
	"testing"
	"time"
)

func listTargetSites(event Event) []int {
	var sites []int
	for _, site := range event.Sites {
		sites = append(sites, int(site))
	}
	for _, uplink := range event.Uplinks {
		sites = append(sites, int(uplink.Site))
	}
	return sites
}

func sharesSite(first, second Event) bool {
	secondSites := listTargetSites(second)
	return slices.ContainsFunc(listTargetSites(first), func(site int) bool { return slices.Contains(secondSites, site) })
}

func TestRandomScenariosCombineFaults(t *testing.T) {
	follows := func(first, second Event) bool {
		return second.Start > first.Start && second.Start-first.Start <= 2*time.Second
	}
	combinations := map[string]func(first, second Event) bool{
		"restart with a lost disk in a split": func(split, kill Event) bool {
			return split.Action == ActionPartition && (kill.Disk == DiskOld || kill.Disk == DiskEmpty) && sharesSite(split, kill) &&
				split.Start < kill.End && kill.End < split.End
		},
		"crash just after a failure": func(fail, kill Event) bool {
			return fail.Action == ActionFail && kill.Action == ActionKill && sharesSite(fail, kill) && follows(fail, kill)
		},
		"partial repair": func(isolation, rest Event) bool {
			return isolation.Action == ActionFail && rest.Action == ActionFail && isolation.Start == rest.Start &&
				isolation.End-isolation.Start > 10*time.Second && rest.End > isolation.End
		},
		"edits in a one-way split": func(split, edit Event) bool {
			return split.Action == ActionPartition && split.Direction != DirectionBoth && edit.Action == ActionEdit &&
				sharesSite(split, edit) && split.Start == edit.Start
		},
		"short pause": func(pause, _ Event) bool { return pause.Action == ActionPause && pause.End-pause.Start < time.Second },
		"failure after a delay": func(delay, fail Event) bool {
			return delay.Degradation.Delay > 0 && fail.Action == ActionFail && delay.Trunk != nil && fail.Trunk != nil && follows(delay, fail)
		},
	}
	const seedCount = 40
	matchCounts := map[string]int{}
	for seed := range uint64(seedCount) {
		s, err := Load(RandomName, Options{Seed: &seed})
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		for name, matches := range combinations {
			if slices.ContainsFunc(s.Events, func(first Event) bool {
				return slices.ContainsFunc(s.Events, func(second Event) bool { return matches(first, second) })
			}) {
				matchCounts[name]++
			}
		}
	}
	for name := range combinations {
		if matchCounts[name] < seedCount/4 {
			t.Errorf("%s: in %d of %d scenarios, expected at least a quarter", name, matchCounts[name], seedCount)
		}
	}
}
