package main

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// Faults of a combination that compete for one site can lose it, so the test counts seeds.
func TestSchedulesCombineFaults(t *testing.T) {
	var sites []*site
	for index := range 30 {
		sites = append(sites, &site{Region: fmt.Sprint(index % 10), IsRelay: index < 10, IsReplica: index < 5})
	}
	sharesSite := func(first, second *fault) bool {
		for index := range first.Sites {
			if second.Sites[index] {
				return true
			}
		}
		return false
	}
	for name, matches := range map[string]func(first, second *fault) bool{
		"restart with a lost disk in a split": func(split, kill *fault) bool {
			return split.Action == actionPartition && kill.Disk != "" && sharesSite(split, kill) &&
				split.Planned.includes(kill.Planned.End+5*time.Second)
		},
		"crash just after a failure": func(fail, kill *fault) bool {
			return fail.Action == actionFail && kill.Action == actionKill && sharesSite(fail, kill) &&
				lookBack(kill.Planned.Start, 2*time.Second).includes(fail.Planned.Start)
		},
		"partial repair": func(isolation, rest *fault) bool {
			return isolation.Action == actionFail && isolation.Carrier == "" && isolation.Planned.length() > isolationTime &&
				rest.Carrier == "mpls" && sharesSite(isolation, rest) && rest.Planned.contains(isolation.Planned)
		},
		"short pause of a service site": func(pause, _ *fault) bool {
			return pause.Action == actionPause && pause.Planned.length() < time.Second
		},
		"failure after a delay": func(delay, fail *fault) bool {
			return delay.Delay > 0 && fail.Action == actionFail && delay.Target == targetTrunk && fail.Regions == delay.Regions &&
				lookBack(fail.Planned.Start, 2*time.Second).includes(delay.Planned.Start)
		},
	} {
		const seedCount = 40
		matchCount := 0
		for seed := range uint64(seedCount) {
			faults := planFaults(options{seed: seed, duration: shortRun.duration}, sites)
			if slices.ContainsFunc(faults, func(first *fault) bool {
				return slices.ContainsFunc(faults, func(second *fault) bool { return matches(first, second) })
			}) {
				matchCount++
			}
		}
		if matchCount < seedCount/2 {
			t.Errorf("%s: in %d of %d schedules, expected at least half", name, matchCount, seedCount)
		}
	}
}
