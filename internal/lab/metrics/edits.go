package metrics

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/checker"
	"pathmesh.example/pathmesh/internal/lab/groundtruth"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// Edits describes the policy edits of a run.
type Edits struct {
	Acknowledged int `json:"acknowledged"`
	Refused      int `json:"refused"`
	Unknown      int `json:"unknown"`

	CommitMs          Distribution `json:"commit_ms"`
	CommitFloorMs     Distribution `json:"commit_floor_ms"`      // a round trip to the leader plus two quorum round trips
	CommitOverFloorMs Distribution `json:"commit_over_floor_ms"` // includes the fsync
	RefusalMs         Distribution `json:"refusal_ms"`
	// MaxAcknowledgementGapMs is the longest time between two consecutive acknowledgements.
	MaxAcknowledgementGapMs float64 `json:"max_acknowledgement_gap_ms"`

	PropagationMs Distribution `json:"propagation_ms"`
	// CatchUpMs is the part of PropagationMs whose gateways could not reach the version when it was acknowledged.
	CatchUpMs Distribution `json:"catch_up_ms"`
	// SlowestSite is the gateway with the maximum of PropagationMs, and SlowestVersion the version that it waited for.
	SlowestSite    string `json:"slowest_site,omitempty"`
	SlowestVersion uint64 `json:"slowest_version,omitempty"`
}

func (a *analysis) computeEdits() Edits {
	var result Edits
	var acknowledged []history.SiteEdit
	var commitTimes, floors, timesOverFloor, refusalTimes []float64
	for _, edit := range a.History.ListEdits() {
		editTime := edit.ReplyTime - edit.RequestTime
		switch edit.Outcome {
		case history.EditAcknowledged:
			if len(acknowledged) > 0 {
				gap := edit.ReplyTime - acknowledged[len(acknowledged)-1].ReplyTime
				result.MaxAcknowledgementGapMs = max(result.MaxAcknowledgementGapMs, roundToThousandths(units.ToMilliseconds(gap)))
			}
			acknowledged, commitTimes = append(acknowledged, edit), append(commitTimes, units.ToMilliseconds(editTime))
			if floor, isKnown := a.computeCommitFloor(edit); isKnown {
				floors, timesOverFloor = append(floors, units.ToMilliseconds(floor)), append(timesOverFloor, units.ToMilliseconds(editTime-floor))
			}
		case history.EditRefused:
			refusalTimes = append(refusalTimes, units.ToMilliseconds(editTime))
		case history.EditUnknown:
			result.Unknown++
		}
	}
	result.Acknowledged, result.Refused = len(commitTimes), len(refusalTimes)
	result.CommitMs, result.RefusalMs = NewDistribution(commitTimes), NewDistribution(refusalTimes)
	result.CommitFloorMs, result.CommitOverFloorMs = NewDistribution(floors), NewDistribution(timesOverFloor)
	a.addPropagations(&result, a.measurePropagations(acknowledged))
	return result
}

// computeCommitFloor returns the network time that edit needed at least.
func (a *analysis) computeCommitFloor(edit history.SiteEdit) (floor time.Duration, isKnown bool) {
	_, siteTime, quorumTime, isKnown := a.findCommitRoundTrips(edit)
	return siteTime + 2*quorumTime, isKnown
}

// findCommitRoundTrips returns the last known leader at the request of edit, and its round trips to the edit's site and
// to a quorum. All results are zero if it could not reach both.
func (a *analysis) findCommitRoundTrips(edit history.SiteEdit) (leader mesh.SiteID, siteTime, quorumTime time.Duration, isKnown bool) {
	for _, sample := range a.History.Leaders {
		if sample.Time <= edit.RequestTime {
			leader = sample.Leader
		}
	}
	if leader == 0 || !a.IsRunning(leader, edit.RequestTime) {
		return 0, 0, 0, false
	}
	replicaTimes := make([]time.Duration, len(a.Topology.Replicas))
	for index, replica := range a.Topology.Replicas {
		replicaTimes[index] = a.findBestRoundTrip(leader, replica, edit.RequestTime)
	}
	slices.Sort(replicaTimes)
	siteTime, quorumTime = a.findBestRoundTrip(leader, edit.Site, edit.RequestTime), replicaTimes[checker.QuorumSize-1]
	if max(siteTime, quorumTime) == scenario.Forever {
		return 0, 0, 0, false
	}
	return leader, siteTime, quorumTime, true
}

// findBestRoundTrip returns the round-trip time of the fastest path that delivers at instant with empty queues, or scenario.Forever.
func (a *analysis) findBestRoundTrip(source, destination mesh.SiteID, instant time.Duration) time.Duration {
	if source == destination {
		return 0
	}
	roundTripTime := scenario.Forever
	for _, quality := range a.GetUnloadedSnapshot(instant).Paths(source, destination, nil) {
		if groundtruth.Delivers(quality) {
			roundTripTime = min(roundTripTime, quality.Latency())
		}
	}
	return roundTripTime
}
