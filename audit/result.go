package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
)

// check names one check of docs/lab/audit.md.
type check string

const (
	checkEditDurability   check = "P1 edit_durability"
	checkEditRefusal      check = "P1 edit_refusal"
	checkEditMajority     check = "P1 edit_majority"
	checkMinorityRefusal  check = "P1 minority_refusal"
	checkEditDeadline     check = "P1 edit_deadline"
	checkVersionOrder     check = "P2 version_order"
	checkVersionContent   check = "P2 version_content"
	checkLostDisk         check = "P2 lost_disk"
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
	checkSecondPathLink   check = "P3 second_path_link"
	checkSecondPathAge    check = "P4 second_path_age"
	checkSecondPathSite   check = "second_path_site"
	checkAvailability     check = "availability"
	checkOpenDeadline     check = "open_deadline"
	checkProbeRate        check = "probe_rate"
	checkSLAVerdict       check = "sla_verdict"
	checkFailover         check = "failover"
	checkServiceAffinity  check = "service_affinity"
	checkFlowCleanup      check = "flow_cleanup"
	checkUptime           check = "uptime"
	checkTimestamps       check = "timestamps"
	checkKeyRotation      check = "key_rotation"
	checkKeyLifetime      check = "key_lifetime"
	checkResources        check = "resources"
)

const maxExampleCount = 10

type result struct {
	Seed           uint64  `json:"seed"`
	GatewayCount   int     `json:"gateway_count"`
	FlowsPerSecond float64 `json:"flows_per_second"`
	EditsPerSecond float64 `json:"edits_per_second"`
	FaultCount     int     `json:"fault_count"`
	ViolationCount int     `json:"violation_count"`
	UndecidedCount int     `json:"undecided_count"`
	// FalseFailureCount moves had the reason path_failed, although no fault affected the flow's paths. Outside the dwell time, P5 permits that.
	FalseFailureCount int `json:"false_failure_count"`
	// IsConclusive is false if any check is undecided.
	IsConclusive bool `json:"conclusive"`
	// MeanPeerCount is the number of sites with which the mean branch had a flow.
	MeanPeerCount float64 `json:"mean_peer_count"`
	// See computeStallPercents.
	HostStallPercent    float64          `json:"host_stall_percent"`
	GatewayStallPercent float64          `json:"gateway_stall_percent"`
	Checks              map[check]*tally `json:"checks"`
	Soak                *soakSummary     `json:"soak,omitempty"`
}

type tally struct {
	CheckCount     int `json:"check_count"`
	ViolationCount int `json:"violation_count"`
	// UndecidedCount checks failed during a stall that no injected fault caused, so either the gateway or the host is at fault.
	UndecidedCount int `json:"undecided_count"`
	// Examples holds at most one violation per site, by site name. Without a violation, it holds undecided checks.
	Examples map[string]string `json:"examples,omitempty"`
}

// auditor checks one record.
type auditor struct {
	*record
	result *result
}

// checkRecord applies every check with and without stalls. What fails only when they are ignored is undecided.
func checkRecord(r *record) *result {
	flows := r.collectFlows()
	var strict *result
	var strictPass sync.WaitGroup
	strictPass.Go(func() { strict = applyChecks(r.copyWithoutStalls(), flows) })
	tolerant := applyChecks(r, flows)
	strictPass.Wait()
	for name, strictCounts := range strict.Checks {
		counts := tolerant.getTally(name)
		counts.CheckCount, counts.UndecidedCount = strictCounts.CheckCount, max(0, strictCounts.ViolationCount-counts.ViolationCount)
		tolerant.UndecidedCount += counts.UndecidedCount
		if counts.ViolationCount == 0 {
			counts.Examples = strictCounts.Examples
		}
	}
	tolerant.HostStallPercent, tolerant.GatewayStallPercent = r.computeStallPercents()
	tolerant.IsConclusive = tolerant.UndecidedCount == 0
	tolerant.MeanPeerCount = r.computeMeanPeerCount()
	return tolerant
}

func applyChecks(r *record, flows []*flowHistory) *result {
	a := auditor{r, &result{
		Seed: r.Seed, GatewayCount: len(r.Sites), FlowsPerSecond: r.FlowsPerSecond, EditsPerSecond: r.EditsPerSecond,
		FaultCount: len(r.Faults), Checks: map[check]*tally{},
	}}
	a.checkEdits()
	a.checkVersions()
	for index := range r.Sites {
		a.checkEvents(index)
		a.checkWindows(index)
		a.checkFinalState(index)
	}
	for _, f := range flows {
		a.checkFlow(f)
	}
	if r.Load.End > r.FaultPhase.End+settleDuration {
		a.checkSoak()
	}
	return a.result
}

// expect counts one check of a site at time t. It calls describe only for a violation.
func (a auditor) expect(name check, holds bool, siteIndex int, t time.Duration, describe func() string) {
	counts, siteName := a.result.getTally(name), a.Sites[siteIndex].Name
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

func (r *result) getTally(name check) *tally {
	if r.Checks[name] == nil {
		r.Checks[name] = &tally{Examples: map[string]string{}}
	}
	return r.Checks[name]
}

func (r *record) computeMeanPeerCount() float64 {
	var branchCount, peerCount int
	for _, s := range r.Sites {
		if s.IsRelay {
			continue
		}
		peers := map[int32]bool{}
		for _, event := range s.Events {
			if !event.Path.isZero() {
				peers[event.Path.Remote.Site] = true
			}
		}
		branchCount, peerCount = branchCount+1, peerCount+len(peers)
	}
	return float64(peerCount) / float64(max(1, branchCount))
}

// getFailure returns nil if the run is conclusive and has no violation.
func (r *result) getFailure() error {
	switch {
	case r.ViolationCount > 0:
		return fmt.Errorf("%d violations with seed %d", r.ViolationCount, r.Seed)
	case !r.IsConclusive:
		return fmt.Errorf("seed %d is inconclusive: %d checks failed during stalls; use more cores or a lower -scale",
			r.Seed, r.UndecidedCount)
	}
	return nil
}

func (r *result) String() string {
	var text strings.Builder
	fmt.Fprintf(&text,
		"seed %d: %d gateways, %.0f peers per branch, %d faults; the host stalled for %.1f%% of the time, and the mean gateway for %.1f%%\n",
		r.Seed, r.GatewayCount, r.MeanPeerCount, r.FaultCount, r.HostStallPercent, r.GatewayStallPercent)
	fmt.Fprintf(&text, "%d failovers left a path without a fault\n", r.FalseFailureCount)
	for _, name := range slices.Sorted(maps.Keys(r.Checks)) {
		counts := r.Checks[name]
		fmt.Fprintf(&text, "%-20s %9d checks %6d undecided %6d violations\n",
			name, counts.CheckCount, counts.UndecidedCount, counts.ViolationCount)
		for _, siteName := range slices.Sorted(maps.Keys(counts.Examples)) {
			fmt.Fprintf(&text, "    %s %s\n", siteName, counts.Examples[siteName])
		}
	}
	return text.String()
}
