package gossip

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// pullTimeout is the time after which a pull that applied nothing is repeated, with another peer if possible.
	pullTimeout = time.Second
	// maxFirstPullTime keeps a source that only sends notices from delaying a version for ever.
	maxFirstPullTime = time.Minute
	maxPullDoublings = 4
	// After maxUnansweredPulls, a timeout counts as a failure of the source.
	maxUnansweredPulls  = 3
	failedSourceTimeout = time.Minute
)

// pullState limits a gateway to one catch-up transfer at a time.
type pullState struct {
	candidate        mesh.SiteID // the peer to pull from next, or 0
	candidateVersion uint64
	source           mesh.SiteID // the peer of the last pull, until a version is applied
	version          uint64      // that source reported
	startTime        mesh.Time
	deadline         mesh.Time
	maxDeadline      mesh.Time
	isExtended       bool // the source has sent an UpdateNotice
}

// pullFailures records the pulls that have applied nothing since the last version.
type pullFailures struct {
	pullCount, extendedCount int
	sourceExpiry             map[mesh.SiteID]mesh.Time // until when every other source is preferred
	nextSearchTime           mesh.Time
	// needsSnapshot means that edits did not lead to their signed digest, as from other contents under the same number.
	needsSnapshot bool
}

// recordPeerVersion records that site holds version. The next Advance pulls it if it is newer.
func (g *Gossip) recordPeerVersion(now mesh.Time, site mesh.SiteID, version uint64) {
	g.served.cancelObsolete(site, version)
	if version <= g.current.config.Version || g.upgradeError != nil {
		return
	}
	if g.current.config.IsReplica(site) {
		g.replicaVersion = version
	}
	g.announcement.record(now, site, version)
	if g.canReplaceCandidate(now, site) {
		g.pull.candidate, g.pull.candidateVersion = site, version
	}
}

// canReplaceCandidate prefers a site that has not failed, then one other than the last source, and then one that answers probes.
// In a one-way partition, most reports can come from sites that no request reaches.
func (g *Gossip) canReplaceCandidate(now mesh.Time, site mesh.SiteID) bool {
	if hasFailed := g.hasFailed(now, site); g.hasPullCandidate() && hasFailed != g.hasFailed(now, g.pull.candidate) {
		return !hasFailed
	}
	if !g.hasPullCandidate() || g.pull.candidate == g.pull.source || g.pull.candidate == site {
		return true
	}
	return site != g.pull.source && (g.hasMeasuredPath(now, site) || !g.hasMeasuredPath(now, g.pull.candidate))
}

func (g *Gossip) hasMeasuredPath(now mesh.Time, site mesh.SiteID) bool {
	_, _, ok := g.options.Peers.SelectControlPath(now, site, 0)
	return ok
}

// isTransferring reports whether this gateway is receiving or installing an update.
func (g *Gossip) isTransferring(now mesh.Time) bool {
	return g.isInstalling || g.pull.isExtended && now < g.pull.deadline
}

func (g *Gossip) hasPullCandidate() bool {
	return g.pull.candidate != 0 && g.pull.candidateVersion > g.current.config.Version
}

// isCatchingUp reports whether this gateway has recently heard of a version that it does not hold.
func (g *Gossip) isCatchingUp(now mesh.Time) bool {
	return g.hasPullCandidate() || g.isInstalling || len(g.queuedUpdates) > 0 || now < g.pull.deadline
}

func (g *Gossip) advancePull(now mesh.Time) {
	if !g.hasPullCandidate() || g.isInstalling || g.pace.isPaused || now < g.pull.deadline && !g.canPreemptPull(now) {
		return
	}
	if g.failures.pullCount++; g.failures.pullCount > maxUnansweredPulls {
		g.recordFailedPull(now)
	}
	request := &wire.UpdateRequest{Version: g.current.config.Version}
	if g.failures.needsSnapshot {
		request.Version = 0
	}
	g.pull = pullState{source: g.pull.candidate, version: g.pull.candidateVersion, startTime: now, deadline: now.Add(pullTimeout)}
	g.options.Network.SendReliable(now, g.pull.source, wire.EncodeConfigMessage(request))
}

// canPreemptPull reports whether the candidate may replace a source that has failed, or, as a hub, a branch
// that has extended the deadline. A branch could otherwise announce a large update and never send it.
func (g *Gossip) canPreemptPull(now mesh.Time) bool {
	if g.hasFailed(now, g.pull.candidate) {
		return false
	}
	return g.hasFailed(now, g.pull.source) ||
		now.Sub(g.pull.startTime) >= pullTimeout && g.current.config.IsHub(g.pull.candidate) && !g.current.config.IsHub(g.pull.source)
}

// extendPull processes an UpdateNotice. Its limits double with each extended pull that applied nothing, so a link of any speed finishes one.
func (g *Gossip) extendPull(now mesh.Time, site mesh.SiteID, updateSize uint32) {
	pull := &g.pull
	switch {
	case site != pull.source:
	case updateSize == 0:
		g.recordFailedPull(now)
	case !pull.isExtended:
		doublingCount := min(g.failures.extendedCount, maxPullDoublings)
		pull.isExtended, pull.maxDeadline = true, now.Add(maxFirstPullTime<<doublingCount)
		pull.deadline = now.Add(min(pullTimeout+wire.EstimateTransferTime(int(updateSize)), maxFirstPullTime) << doublingCount)
		g.failures.extendedCount++
	default:
		pull.deadline = min(now.Add(announcementLifetime), pull.maxDeadline)
		g.announcement.record(now, site, pull.version)
	}
}

func (g *Gossip) hasFailed(now mesh.Time, site mesh.SiteID) bool {
	return now < g.failures.sourceExpiry[site]
}

// recordFailedPull seeks other sources than the probed peers. One that started from
// an exported genesis file may lack the signatures of its version, or those of earlier key changes.
func (g *Gossip) recordFailedPull(now mesh.Time) {
	failures := &g.failures
	if g.pull.source == 0 {
		return
	}
	if failures.sourceExpiry == nil {
		failures.sourceExpiry = map[mesh.SiteID]mesh.Time{}
	}
	failures.sourceExpiry[g.pull.source] = now.Add(failedSourceTimeout)
	if now < failures.nextSearchTime {
		return
	}
	failures.nextSearchTime = now.Add(min(time.Duration(failures.pullCount)*pullTimeout, maxQueryDelay))
	sites := g.sampleSites(g.current.config.Replicas(), wire.ReplicaQuorum)
	for range peerQueryCount {
		sites = append(sites, g.drawSite())
	}
	g.querySites(now, sites, 0)
}
