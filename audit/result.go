package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// check names one row of docs/promises.md.
type check string

const (
	checkEditDurability   check = "P1 edit_durability"
	checkEditRefusal      check = "P1 edit_refusal"
	checkEditMajority     check = "P1 edit_majority"
	checkEditDeadline     check = "P1 edit_deadline"
	checkVersionOrder     check = "P2 version_order"
	checkVersionContent   check = "P2 version_content"
	checkProvisional      check = "P2 provisional"
	checkEditOrder        check = "P2 edit_order"
	checkConvergence      check = "P2 convergence"
	checkFailedLink       check = "P3 failed_link"
	checkMeasurementAge   check = "P4 measurement_age"
	checkHardWindow       check = "P4 hard_window"
	checkDefaultPath      check = "P4 default_path"
	checkUncheckedDefault check = "P4 unchecked_default"
	checkFlowRetention    check = "P4 flow_retention"
	checkOwnerDwell       check = "P5 owner_dwell"
	checkPeerDwell        check = "P5 peer_dwell"
	checkSymmetry         check = "P6 symmetry"
	checkAvailability     check = "availability"
	checkFailover         check = "failover"
	checkFlowCleanup      check = "flow_cleanup"
	checkUptime           check = "uptime"
	checkTimestamps       check = "timestamps"
	checkKeyRotation      check = "key_rotation"
	checkKeyLifetime      check = "key_lifetime"
	checkResources        check = "resources"
)

const maxExampleCount = 10

type result struct {
	Seed           uint64 `json:"seed"`
	GatewayCount   int    `json:"gateway_count"`
	FaultCount     int    `json:"fault_count"`
	ViolationCount int    `json:"violation_count"`
	// The shares of the load period in which the host, and the mean gateway, may have been stalled. Pauses count.
	HostStallPercent    float64          `json:"host_stall_percent"`
	GatewayStallPercent float64          `json:"gateway_stall_percent"`
	Checks              map[check]*tally `json:"checks"`
	Soak                *soakSummary     `json:"soak,omitempty"`
}

type tally struct {
	CheckCount     int `json:"check_count"`
	ViolationCount int `json:"violation_count"`
	// Examples holds at most one violation per site, by site name.
	Examples map[string]string `json:"examples,omitempty"`
}

// auditor checks one record.
type auditor struct {
	*record
	result *result
}

func checkRecord(r *record) *result {
	a := auditor{r, &result{Seed: r.Seed, GatewayCount: len(r.Sites), FaultCount: len(r.Faults), Checks: map[check]*tally{}}}
	a.result.HostStallPercent = computeCoveredPercent(r.HostStalls, r.Load)
	a.checkEdits()
	a.checkVersions()
	for index, s := range r.Sites {
		a.result.GatewayStallPercent += computeCoveredPercent(s.Stalls, r.Load) / float64(len(r.Sites))
		a.checkEvents(index)
		a.checkWindows(index)
		a.checkFinalState(index)
	}
	for _, f := range r.collectFlows() {
		a.checkFlow(f)
	}
	if r.Load.End > r.FaultPhase.End+settleDuration {
		a.checkSoak()
	}
	return a.result
}

// expect counts one check of a site at time t. It calls describe only for a violation.
func (a auditor) expect(name check, holds bool, siteIndex int, t time.Duration, describe func() string) {
	if a.result.Checks[name] == nil {
		a.result.Checks[name] = &tally{Examples: map[string]string{}}
	}
	counts, siteName := a.result.Checks[name], a.Sites[siteIndex].Name
	counts.CheckCount++
	if holds {
		return
	}
	counts.ViolationCount++
	a.result.ViolationCount++
	if len(counts.Examples) < maxExampleCount && counts.Examples[siteName] == "" {
		counts.Examples[siteName] = fmt.Sprintf("at %.3f s: %s", (t - a.Load.Start).Seconds(), describe())
	}
}

func computeCoveredPercent(intervals []interval, period interval) float64 {
	var covered time.Duration
	for _, i := range mergeIntervals(intervals) {
		covered += max(0, min(i.End, period.End)-max(i.Start, period.Start))
	}
	return 100 * float64(covered) / float64(period.length())
}

func (r *result) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "seed %d: %d gateways, %d faults; the host stalled for %.1f%% of the time, and the mean gateway for %.1f%%\n",
		r.Seed, r.GatewayCount, r.FaultCount, r.HostStallPercent, r.GatewayStallPercent)
	for _, name := range slices.Sorted(maps.Keys(r.Checks)) {
		counts := r.Checks[name]
		fmt.Fprintf(&text, "%-20s %9d checks %6d violations\n", name, counts.CheckCount, counts.ViolationCount)
		for _, siteName := range slices.Sorted(maps.Keys(counts.Examples)) {
			fmt.Fprintf(&text, "    %s %s\n", siteName, counts.Examples[siteName])
		}
	}
	return text.String()
}
