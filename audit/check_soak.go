package main

import (
	"fmt"
	"math"
	"time"
)

const (
	// usageWindow is the last part of a fault-free phase, in which resource usage is compared.
	usageWindow = 3 * time.Minute
	// maxKeyAge is the documented limit for the keys of a session in use.
	maxKeyAge = 10 * time.Minute
	// maxUsageGrowth is the factor by which usage may grow from the first fault-free phase to the second.
	maxUsageGrowth = 1.25
	// maxHistoryByteCount is the documented limit for the quality history, which grows for a week.
	maxHistoryByteCount = 100e6
)

// usageAllowances are added to the limits that maxUsageGrowth gives.
var usageAllowances = map[string]float64{
	metricMemory: 2 << 20, metricHeapGoal: 2 << 20, metricGoroutines: 0, metricDescriptors: 0, metricDisk: 1 << 20,
}

type soakSummary struct {
	// Usage holds, by role and metric, the means at the ends of the two fault-free phases, over the gateways that were never killed.
	Usage         map[string]map[string][2]float64 `json:"usage"`
	SurvivorCount map[string]int                   `json:"survivor_count"`
	// The totals for the last maxKeyAge of both phases. Both ends count a handshake.
	HandshakeCount int            `json:"handshake_count"`
	MoveCounts     map[string]int `json:"move_counts"`
}

func (a auditor) checkSoak() {
	summary := &soakSummary{
		Usage: map[string]map[string][2]float64{"branch": {}, "hub": {}}, SurvivorCount: map[string]int{}, MoveCounts: map[string]int{},
	}
	a.result.Soak = summary
	phaseEnds := [2]time.Duration{a.FaultPhase.Start, a.Load.End}
	for index, s := range a.Sites {
		for _, end := range phaseEnds {
			a.checkRotations(index, lookBack(end, maxKeyAge))
		}
		role := map[bool]string{false: "branch", true: "hub"}[s.IsRelay]
		isSurvivor := len(s.Sessions) == 1
		if isSurvivor {
			summary.SurvivorCount[role]++
		}
		_, historyByteCount := s.getUsageRange(metricHistory, interval{0, a.Load.End})
		a.expect(checkResources, historyByteCount < maxHistoryByteCount, index, a.Load.End, func() string {
			return fmt.Sprintf("%s reached %.0f, expected less than %.0f", metricHistory, historyByteCount, maxHistoryByteCount)
		})
		for metric, allowance := range usageAllowances {
			_, before := s.getUsageRange(metric, lookBack(phaseEnds[0], usageWindow))
			lowestAfter, after := s.getUsageRange(metric, lookBack(phaseEnds[1], usageWindow))
			a.expect(checkResources, lowestAfter <= maxUsageGrowth*before+allowance, index, a.Load.End, func() string {
				return fmt.Sprintf("%s grew from at most %.0f to at least %.0f", metric, before, lowestAfter)
			})
			if isSurvivor && !math.IsInf(before+after, 0) {
				means, count := summary.Usage[role][metric], float64(summary.SurvivorCount[role])
				summary.Usage[role][metric] = [2]float64{means[0] + (before-means[0])/count, means[1] + (after-means[1])/count}
			}
		}
	}
}

// checkRotations checks that a gateway replaced keys in a fault-free period, and that no flow lost its path without a stall.
func (a auditor) checkRotations(siteIndex int, period interval) {
	s := a.Sites[siteIndex]
	first, last := s.getUsageRange(metricHandshakes, period)
	a.result.Soak.HandshakeCount += int(max(0, last-first))
	recentPeers := map[int32]bool{} // Their sessions are in use at the end of period, so each was established within it.
	for _, event := range s.Events {
		if !event.isDecision() || !period.includes(event.Time) {
			continue
		}
		if event.Kind == eventMoved {
			a.result.Soak.MoveCounts[event.Reason.String()]++
		}
		// A stall that the peer logged explains a move to another site, but not one to another path of that peer.
		isSameSite := event.Path.Remote.Site == event.PreviousPath.Remote.Site
		isFalseFailure := event.Reason == reasonPathFailed && a.getNetwork(lookBack(event.Time, failureLookback)).isHealthy(event.PreviousPath) &&
			(isSameSite || !a.mayHaveFailed(event.PreviousPath, event.Time))
		a.expect(checkKeyRotation, !isFalseFailure, siteIndex, event.Time, func() string { return a.formatEvent(&event) })
		if event.Time >= period.End-usageWindow {
			recentPeers[event.Path.Remote.Site] = true
		}
	}
	a.expect(checkKeyLifetime, last-first >= float64(len(recentPeers)), siteIndex, period.End, func() string {
		return fmt.Sprintf("%.0f handshakes in %v, expected at least %d", last-first, maxKeyAge, len(recentPeers))
	})
}

// getUsageRange returns the lowest and the highest sample, or +Inf and -Inf if the period has none.
func (s *site) getUsageRange(metric string, period interval) (lowest, highest float64) {
	lowest, highest = math.Inf(1), math.Inf(-1)
	for _, sample := range s.Usage {
		if period.includes(sample.Time) {
			lowest, highest = min(lowest, sample.Values[metric]), max(highest, sample.Values[metric])
		}
	}
	return lowest, highest
}
