package main

import (
	"fmt"
	"slices"
	"sort"
	"time"
)

const (
	maxEditDuration = 5 * time.Second
	replicaMajority = 3
	// maxSplitDetectionTime is the time after a split from which its minority side refuses every edit.
	maxSplitDetectionTime = time.Second
	// A gateway that has reached all replicas for maxConfirmationTime must not be provisional.
	maxConfirmationTime = 8 * time.Second
)

func (a auditor) checkEdits() {
	lastSite := len(a.Sites) - 1
	a.expect(checkConvergence, a.Final.Error == "", lastSite, a.Load.End, func() string {
		return "no edit succeeds after the faults: " + a.Final.Error
	})
	versionsByID := map[string][]uint64{}
	for version, id := range a.Final.History {
		versionsByID[id] = append(versionsByID[id], version)
	}
	for _, e := range a.Edits {
		for index, attempt := range e.Attempts {
			a.checkAttempt(e, index)
			if a.Final.Error == "" {
				a.checkOutcome(e, attempt, versionsByID[e.ID])
			}
		}
	}
	// Edits to different fields both survive, and on the same field the commit order decides.
	lastVersions := map[string]uint64{}
	for _, e := range a.Edits {
		for _, policy := range e.Policies {
			lastVersions[policy] = slices.Max(append(versionsByID[e.ID], lastVersions[policy]))
		}
	}
	for policy, label := range a.Final.Labels {
		expected := a.Final.History[lastVersions[policy]]
		a.expect(checkEditOrder, label == expected, lastSite, a.Load.End, func() string {
			return fmt.Sprintf("policy %s ends with label %q, expected %q", policy, label, expected)
		})
	}
}

func (a auditor) checkOutcome(e *edit, attempt editAttempt, committedVersions []uint64) {
	describe := func() string {
		return fmt.Sprintf("edit %s was %v with version %d, and the final history has it at versions %v",
			e.ID, attempt.Outcome, attempt.Version, committedVersions)
	}
	switch attempt.Outcome {
	case outcomeAcknowledged:
		a.expect(checkEditDurability, slices.Equal(committedVersions, []uint64{attempt.Version}), attempt.Via, attempt.Call.End, describe)
	case outcomeRefused:
		a.expect(checkEditRefusal, len(committedVersions) == 0, attempt.Via, attempt.Call.End, describe)
	default:
		a.expect(checkEditOrder, len(committedVersions) <= 1, attempt.Via, attempt.Call.End, describe)
	}
}

func (a auditor) checkAttempt(e *edit, index int) {
	attempt := e.Attempts[index]
	n := a.getNetwork(attempt.Call)
	describe := func() string {
		return fmt.Sprintf("edit %s was %v with version %d after %v", e.ID, attempt.Outcome, attempt.Version, attempt.Call.length())
	}
	if n.isRunning(int32(attempt.Via)) {
		a.expect(checkEditDeadline, attempt.Call.length() <= maxEditDuration+stallThreshold, attempt.Via, attempt.Call.End, describe)
	}
	if index == 0 && n.countReachableReplicas(attempt.Via) < replicaMajority {
		a.expect(checkEditMajority, attempt.Outcome != outcomeAcknowledged, attempt.Via, attempt.Call.End, describe)
	}
	sinceSplit := a.getNetwork(interval{attempt.Call.Start - maxSplitDetectionTime, attempt.Call.End})
	if index == 0 && n.isRunning(int32(attempt.Via)) && sinceSplit.countReachableReplicas(attempt.Via) < replicaMajority {
		a.expect(checkMinorityRefusal, attempt.Outcome == outcomeRefused, attempt.Via, attempt.Call.End, describe)
	}
	if attempt.Outcome == outcomeAcknowledged {
		a.expect(checkEditOrder, attempt.Version > a.getAcknowledgedVersion(e.Attempts[0].Call.Start), attempt.Via, attempt.Call.End, describe)
	}
}

// getAcknowledgedVersion returns the highest version that was acknowledged before t.
func (r *record) getAcknowledgedVersion(t time.Duration) (version uint64) {
	for _, e := range r.Edits {
		for _, attempt := range e.Attempts {
			if attempt.Outcome == outcomeAcknowledged && attempt.Call.End < t {
				version = max(version, attempt.Version)
			}
		}
	}
	return version
}

// countReachableReplicas returns an upper bound: it excludes only replicas that were stopped or on the other side of a partition.
func (n network) countReachableReplicas(source int) (count int) {
	for index, s := range n.Sites {
		if s.IsReplica && !n.isCutOff(source, index) {
			count++
		}
	}
	return count
}

func (a auditor) checkVersions() {
	digests := map[uint64]string{}
	for index, s := range a.Sites {
		var previous uint64
		for _, applied := range s.Versions {
			a.expect(checkVersionOrder, applied.Version >= previous, index, applied.Time, func() string {
				return fmt.Sprintf("applied version %d after version %d", applied.Version, previous)
			})
			previous = applied.Version
			if _, isKnown := digests[applied.Version]; !isKnown {
				digests[applied.Version] = applied.Digest
			}
			a.expect(checkVersionContent, applied.Digest == digests[applied.Version], index, applied.Time, func() string {
				return fmt.Sprintf("version %d has digest %x, and elsewhere %x", applied.Version, applied.Digest, digests[applied.Version])
			})
		}
		a.checkDecisionVersions(index)
		a.checkLostDisks(index)
		a.expect(checkConvergence, s.FinalVersion >= a.Final.Version, index, a.Load.End, func() string {
			return fmt.Sprintf("ends with version %d, expected %d", s.FinalVersion, a.Final.Version)
		})
	}
}

func (a auditor) checkDecisionVersions(siteIndex int) {
	s := a.Sites[siteIndex]
	var highest uint64
	for _, event := range s.Events {
		if !event.isDecision() {
			continue
		}
		if event.IsProvisional {
			reachesReplicas := a.getNetwork(lookBack(event.Time, maxConfirmationTime)).reachesAllReplicas(siteIndex)
			a.expect(checkProvisional, !reachesReplicas, siteIndex, event.Time, func() string {
				return a.formatEvent(&event) + " is provisional, although all replicas were reachable"
			})
		}
		highest = max(highest, s.getVersionBefore(event.Time).Version)
		a.expect(checkVersionOrder, event.Version >= highest, siteIndex, event.Time, func() string {
			return fmt.Sprintf("%s, after version %d", a.formatEvent(&event), highest)
		})
		highest = max(highest, event.Version)
	}
}

// reachesAllReplicas reports whether source and every replica certainly had a healthy tunnel to every other replica.
func (n network) reachesAllReplicas(source int) bool {
	for near, nearSite := range n.Sites {
		if near != source && !nearSite.IsReplica {
			continue
		}
		for far, farSite := range n.Sites {
			if farSite.IsReplica && far != near && !n.hasHealthyTunnel(near, far) {
				return false
			}
		}
	}
	return true
}

// checkLostDisks checks the first decision of a gateway after each start with an old or empty disk.
// It needs a version that a quorum read after that start, which includes every edit that was acknowledged before.
func (a auditor) checkLostDisks(siteIndex int) {
	events := a.Sites[siteIndex].Events
	for _, f := range a.Faults {
		if !f.losesDisk(siteIndex) {
			continue
		}
		index := slices.IndexFunc(events, func(e flowEvent) bool { return e.Time >= f.Heal.Start && e.isDecision() })
		if index < 0 {
			continue
		}
		event, requiredVersion := &events[index], a.getAcknowledgedVersion(f.Heal.Start)
		replicaCount := a.getNetwork(interval{f.Heal.Start, event.Time}).countReachableReplicas(siteIndex)
		a.expect(checkLostDisk, event.Version >= requiredVersion && replicaCount >= replicaMajority, siteIndex, event.Time, func() string {
			return fmt.Sprintf("%s; the gateway started with an %s disk after version %d, and has reached at most %d replicas since",
				a.formatEvent(event), f.Disk, requiredVersion, replicaCount)
		})
	}
}

func (f *fault) losesDisk(siteIndex int) bool { return f.Disk != "" && f.Sites[int32(siteIndex)] }

// mustDecide reports whether a gateway certainly ran for the whole period, and did not wait for a quorum after a lost disk.
func (n network) mustDecide(siteIndex int) bool {
	reportTime := n.Sites[siteIndex].getVersionBefore(n.period.Start).Time
	return n.isRunning(int32(siteIndex)) && !slices.ContainsFunc(n.Faults, func(f *fault) bool {
		return f.losesDisk(siteIndex) && f.Inject.Start <= n.period.End && reportTime < f.Heal.Start
	})
}

// getVersionBefore returns the last version that the gateway reported before t, or the zero value.
func (s *site) getVersionBefore(t time.Duration) appliedVersion {
	if count := sort.Search(len(s.Versions), func(index int) bool { return s.Versions[index].Time >= t }); count > 0 {
		return s.Versions[count-1]
	}
	return appliedVersion{}
}
