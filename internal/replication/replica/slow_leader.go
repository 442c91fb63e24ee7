package replica

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// Raft keeps a leader for as long as its heartbeats arrive, however late. Behind a full queue or heavy loss, such a leader
// commits no edit in time. So a follower whose round trips with it are slow reports that it has no leader, and once a
// quorum of voters does, they ignore it and elect another.

const (
	// maxSuccessorRoundTrip is the longest round trip to a quorum of the other replicas with which an election gains time.
	maxSuccessorRoundTrip = 400 * time.Millisecond
	// maxReplacementTime is how long a follower ignores a slow leader. If no other is elected by then, it is better than none.
	maxReplacementTime = 2 * time.Second
	// slowEpisodeGap separates two episodes of slow round trips. Only the first leader of an episode is replaced,
	// because a transfer that fills its uplink would fill that of each successor, and never finish.
	slowEpisodeGap = 10 * time.Second
)

// leaderMonitor is a follower's record of its round trips with the leader.
type leaderMonitor struct {
	term          uint64
	roundTripTime mesh.Time // the start of the last one, or when the leader of term was first heard
	slowTime      mesh.Time // when a leader was last found slow, or 0
	slowTerm      uint64    // the term of the leader to replace, or 0
}

// monitorLeader judges the leader with leaderID, from which a message of term has arrived.
func (m *member) monitorLeader(now mesh.Time, leaderID, term uint64) {
	monitor := &m.leaderMonitor
	// The age of a round trip from before a silence says nothing about the leader's speed.
	if term != monitor.term || m.isLeaderSilent(now, maxReplacementTime) {
		monitor.term, monitor.roundTripTime, monitor.slowTerm = term, now, 0
	}
	monitor.roundTripTime = max(monitor.roundTripTime, m.roundTripTimes[getReplicaIndex(leaderID)])
	age := now.Sub(monitor.roundTripTime)
	if age < maxLeaderRoundTripAge || m.replica.getQuorumRoundTrip(now, leaderID) > maxSuccessorRoundTrip {
		return
	}
	if monitor.slowTime == 0 || now.Sub(monitor.slowTime) >= slowEpisodeGap {
		monitor.slowTerm = term
	}
	monitor.slowTime = now
}

func (m *member) isLeaderSlow(now mesh.Time) bool {
	return m.leaderMonitor.slowTerm == m.getTerm() && now.Sub(m.leaderMonitor.slowTime) < contactTimeout
}

// isReplacingLeader reports whether the leader is slow, and a quorum of voters has none that it can use.
func (m *member) isReplacingLeader(now mesh.Time) bool {
	if !m.isLeaderSlow(now) || !m.isVoter() {
		return false
	}
	count := 1
	for _, status := range m.replica.listPeerStatuses(now) {
		if status.Phase == wire.ReplicaVoter && status.GroupID == m.groupID && status.Leader == 0 {
			count++
		}
	}
	return count >= wire.ReplicaQuorum
}
