package groundtruth

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
)

// buildLostDisks finds the periods from each kill that leaves an old or empty disk until the restarted gateway applies a version.
func (m *Model) buildLostDisks() {
	m.lostDisks = map[mesh.SiteID][]history.Interval{}
	for _, activation := range m.Activations {
		if event := &activation.Event; event.Action != scenario.ActionKill || event.Disk == scenario.DiskIntact {
			continue
		}
		for _, site := range activation.Event.Sites {
			period, versions := history.Interval{Start: activation.Start, End: scenario.Forever}, m.History.Site(site).Versions
			index := slices.IndexFunc(versions, func(version history.AppliedVersion) bool { return version.Time >= activation.End })
			if index >= 0 {
				period.End = versions[index].Time
			}
			m.lostDisks[site] = append(m.lostDisks[site], period)
		}
	}
}

// ListLostDisks returns the periods from each loss of site's disk until its gateway applied a version again.
func (m *Model) ListLostDisks(site mesh.SiteID) []history.Interval { return m.lostDisks[site] }

// findLostDiskEnd returns when the gateway recovers from the loss of its disk. That is instant if its disk is not lost then.
func (m *Model) findLostDiskEnd(site mesh.SiteID, instant time.Duration) time.Duration {
	endTime := instant
	for _, period := range m.lostDisks[site] {
		if period.Contains(instant) {
			endTime = max(endTime, period.End)
		}
	}
	return endTime
}

// IsWaitingForQuorum reports whether site has lost its disk and cannot reach a majority of replicas that have theirs.
// The result holds until changeTime or the end of the epoch.
func (m *Model) IsWaitingForQuorum(site mesh.SiteID, instant time.Duration) (isWaiting bool, changeTime time.Duration) {
	changeTime = m.findLostDiskEnd(site, instant)
	if changeTime == instant {
		return false, scenario.Forever
	}
	snapshot, reachableCount := m.GetUnloadedSnapshot(instant), 0
	for _, replica := range m.Topology.Replicas {
		if recoveryTime := m.findLostDiskEnd(replica, instant); recoveryTime > instant {
			changeTime = min(changeTime, recoveryTime)
		} else if snapshot.CanReach(site, replica) {
			reachableCount++
		}
	}
	return 2*reachableCount <= len(m.Topology.Replicas), changeTime
}
