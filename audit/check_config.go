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
	// A gateway that has reached confirmedPeerQuorum confirmed peers for maxConfirmationTime must not be provisional.
	confirmedPeerQuorum = 3
	maxConfirmationTime = 8 * time.Second
)

func (a auditor) checkEdits() {
	lastSite := len(a.Sites) - 1
	a.expect(checkConvergence, a.Final.Error == "", lastSite, a.Load.End, func() string { return "no edit succeeds after the faults: " + a.Final.Error })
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
		return fmt.Sprintf("edit %s was %v with version %d, and the final history has it at versions %v", e.ID, attempt.Outcome, attempt.Version, committedVersions)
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
			sourceCount := a.getNetwork(lookBack(event.Time, maxConfirmationTime)).countConfirmedRelays(siteIndex)
			a.expect(checkProvisional, sourceCount < confirmedPeerQuorum, siteIndex, event.Time, func() string {
				return fmt.Sprintf("%s is provisional, although %d confirmed relays were reachable", a.formatEvent(&event), sourceCount)
			})
			continue
		}
		highest = max(highest, s.getVersionBefore(event.Time).Version)
		a.expect(checkVersionOrder, event.Version >= highest, siteIndex, event.Time, func() string {
			return fmt.Sprintf("%s, after version %d", a.formatEvent(&event), highest)
		})
		highest = max(highest, event.Version)
	}
}

// countConfirmedRelays counts the confirmed relays that source certainly reached.
func (n network) countConfirmedRelays(source int) (count int) {
	for index := range n.Sites {
		if n.hasHealthyTunnel(source, index) && n.isConfirmed(index) {
			count++
		}
	}
	return count
}

// isConfirmed reports whether a gateway certainly ran for the whole period, and its process had reported a version before.
func (n network) isConfirmed(siteIndex int) bool {
	s := n.Sites[siteIndex]
	return n.isRunning(int32(siteIndex)) && s.getVersionBefore(n.period.Start).Time >= s.getSession(n.period.Start).Start-reconnectAllowance
}

// getVersionBefore returns the last version that the gateway reported before t, or the zero value.
func (s *site) getVersionBefore(t time.Duration) appliedVersion {
	if count := sort.Search(len(s.Versions), func(index int) bool { return s.Versions[index].Time >= t }); count > 0 {
		return s.Versions[count-1]
	}
	return appliedVersion{}
}
