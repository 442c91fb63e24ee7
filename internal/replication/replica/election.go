package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	heartbeatInterval = 100 * time.Millisecond
	// checkQuorumHeartbeats is the period of Raft's own quorum check, and so the time that a new leader's first round trip may take.
	checkQuorumHeartbeats = 15
	// leaderTimeout is the silence of its leader after which a follower votes for others.
	leaderTimeout = 500 * time.Millisecond
	// campaignTimeout is the time after which a campaign is repeated. It doubles after
	// each failure, up to maxCampaignBackoff times, which slow links and disks need.
	campaignTimeout    = 150 * time.Millisecond
	maxCampaignBackoff = 4
	// Either timeout is followed by roundTripWeight quorum round trips, up to maxDistanceDelay, and a random
	// delay. So the replica that would commit fastest usually campaigns first.
	roundTripWeight  = 4
	maxDistanceDelay = 400 * time.Millisecond
	maxRandomDelay   = 150 * time.Millisecond
)

// deferralState avoids split votes. Raft's pre-vote lets any number of replicas become candidates at once.
type deferralState uint8

const (
	deferralAllowed deferralState = iota
	// deferralActive postpones the local campaign, or abandons its pre-vote, in favor of another replica's.
	deferralActive
	// deferralUsed keeps a replica that can send but not receive from postponing the others for ever.
	deferralUsed
)

// isLeaderSilent reports whether the member has been without a leader for duration.
func (m *member) isLeaderSilent(now mesh.Time, duration time.Duration) bool {
	return now.Sub(m.leaderContactTime) >= duration
}

func (m *member) scheduleCampaign(now mesh.Time) {
	status, timeout := m.node.BasicStatus(), campaignTimeout<<m.campaignBackoff
	if status.RaftState == raft.StateFollower {
		timeout = max(timeout, leaderTimeout)
	} else if roundTrip := m.replica.getQuorumRoundTrip(now, raft.None); roundTrip < mesh.MaxRoundTripAge {
		timeout = max(timeout, 2*roundTrip) // The next campaign discards the votes in flight.
	}
	randomDelay := time.Duration(m.replica.options.Random.Int64N(int64(maxRandomDelay << m.campaignBackoff)))
	m.timerDeadline = now.Add(timeout + m.replica.getDistanceDelay(now, status.Lead) + randomDelay)
}

// deferToCandidate handles the pre-vote of another candidate. If both are in their pre-vote, the lower replica index proceeds.
func (m *member) deferToCandidate(now mesh.Time, candidateIndex int, candidateLastIndex uint64) {
	role := m.node.BasicStatus().RaftState
	hasPrecedence := role == raft.StateFollower || role == raft.StatePreCandidate && candidateIndex < m.replica.index
	if hasPrecedence && m.deferral == deferralAllowed && candidateLastIndex >= m.getLastIndex() && m.isLeaderSilent(now, leaderTimeout) {
		m.deferral = deferralActive
		m.scheduleCampaign(now)
	}
}

// getDistanceDelay returns the campaign delay for this replica's distance from a quorum that excludes leaderID.
func (r *Replica) getDistanceDelay(now mesh.Time, leaderID uint64) time.Duration {
	return min(roundTripWeight*r.getQuorumRoundTrip(now, leaderID), maxDistanceDelay)
}

// getQuorumRoundTrip returns the round-trip time to the nearest quorum that excludes leaderID, and at most mesh.MaxRoundTripAge.
func (r *Replica) getQuorumRoundTrip(now mesh.Time, leaderID uint64) time.Duration {
	var delays [wire.ReplicaCount]time.Duration
	for index, site := range r.sites {
		delays[index] = mesh.MaxRoundTripAge
		if _, roundTrip, ok := r.options.Peers.SelectControlPath(now, site, 0); ok &&
			(leaderID == raft.None || index != getReplicaIndex(leaderID)) {
			delays[index] = min(roundTrip, mesh.MaxRoundTripAge)
		}
	}
	delays[r.index] = 0
	slices.Sort(delays[:])
	return delays[wire.ReplicaQuorum-1]
}

func (m *member) handleTimer(now mesh.Time) {
	if m.replica.disk.CheckProgress() != nil { // Heartbeats need no disk, but a leader applies only what it has stored.
		m.stepDown()
		m.scheduleCampaign(now)
		return
	}
	role := m.node.BasicStatus().RaftState
	if role == raft.StateLeader {
		m.leaderContactTime, m.timerDeadline = now, now.Add(heartbeatInterval)
		m.node.Tick()
		if now.Sub(m.electionTime) >= checkQuorumHeartbeats*heartbeatInterval && !m.hasLiveQuorum(now, contactTimeout) {
			m.stepDown()
		}
		return
	}
	if role == raft.StateCandidate {
		m.campaignBackoff = min(m.campaignBackoff+1, maxCampaignBackoff)
	}
	if m.deferral == deferralActive {
		m.deferral = deferralUsed
	}
	m.scheduleCampaign(now)
	if !m.replica.isGroupForming(now) || m.replica.countVoters(now) >= wire.ReplicaQuorum {
		m.logRaftError(m.node.Campaign()) // Raft ignores it on a learner
	}
}

// stepDown ends the leadership, whose heartbeats keep the others from electing. Raft has no call for that, and its
// own check takes up to two periods, which one stray response from each follower extends. So both periods elapse at once.
func (m *member) stepDown() {
	for tickCount := 0; tickCount < 2*checkQuorumHeartbeats && m.isLeader(); tickCount++ {
		m.node.Tick()
	}
}

func (m *member) handleRoleChange(now mesh.Time, role raft.StateType) {
	if role == raft.StateCandidate {
		m.deferral, m.candidacyTime = deferralAllowed, now
	}
	if role != raft.StateLeader {
		m.scheduleCampaign(now)
		return
	}
	m.leaderContactTime, m.timerDeadline, m.campaignBackoff, m.confChangeTime = now, now.Add(heartbeatInterval), 0, 0
	m.electionTime = now
	if m.replica.firstLedTerm == 0 {
		m.replica.firstLedTerm = m.getTerm()
	}
	m.replica.options.Logger.Info("replica became the leader", "term", m.getTerm())
}
