package gossip

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// pullTimeout is the time after which a pull that applied nothing is repeated, with another peer if possible.
	pullTimeout = time.Second
	// largeUpdateSize is the size above which an update's transfer time is added to the timeout.
	largeUpdateSize = 4 << 10
	// snapshotCacheLifetime is the time for which an encoded snapshot stays in memory.
	snapshotCacheLifetime = 10 * time.Second
)

// pullState limits a gateway to one catch-up transfer at a time.
type pullState struct {
	candidate        mesh.SiteID // the peer to pull from next, or 0
	candidateVersion uint64
	source           mesh.SiteID // the peer of the last pull, until a version is applied
	startTime        mesh.Time
	deadline         mesh.Time
	isExtended       bool // the source may extend the deadline once
}

// snapshotCache shares one encoding among the peers that are too far behind for a delta.
type snapshotCache struct {
	version    uint64
	message    []byte
	expiry     mesh.Time
	requesters []mesh.SiteID // non-empty while the executor encodes
}

// recordPeerVersion records that site holds version. The next Advance pulls it if it is newer.
func (g *Gossip) recordPeerVersion(now mesh.Time, site mesh.SiteID, version uint64) {
	if version <= g.current.config.Version || g.upgradeError != nil {
		return
	}
	g.announcement.record(now, site, version)
	if g.canReplaceCandidate(now, site) {
		g.pull.candidate, g.pull.candidateVersion = site, version
	}
}

// canReplaceCandidate prefers a site other than the last source, and then one that answers probes.
// In a one-way partition, most reports can come from sites that no request reaches.
func (g *Gossip) canReplaceCandidate(now mesh.Time, site mesh.SiteID) bool {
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
	return g.hasPullCandidate() || g.isInstalling || now < g.pull.deadline
}

func (g *Gossip) advancePull(now mesh.Time) {
	if g.snapshot.message != nil && now >= g.snapshot.expiry {
		g.snapshot.message = nil
	}
	if !g.hasPullCandidate() || g.isInstalling || now < g.pull.deadline && !g.canPreemptPull(now) {
		return
	}
	g.pull = pullState{source: g.pull.candidate, startTime: now, deadline: now.Add(pullTimeout)}
	g.options.Network.SendReliable(now, g.pull.source, wire.EncodeConfigMessage(&wire.UpdateRequest{Version: g.current.config.Version}))
}

// canPreemptPull reports whether a hub may replace a branch that has extended
// the deadline. A branch could otherwise announce a large update and never send it.
func (g *Gossip) canPreemptPull(now mesh.Time) bool {
	return now.Sub(g.pull.startTime) >= pullTimeout && g.current.config.IsHub(g.pull.candidate) && !g.current.config.IsHub(g.pull.source)
}

func (g *Gossip) extendPull(now mesh.Time, site mesh.SiteID, updateSize uint32) {
	if site == g.pull.source && !g.pull.isExtended {
		g.pull.isExtended = true
		g.pull.deadline = now.Add(pullTimeout + wire.EstimateTransferTime(int(updateSize)))
	}
}

// serveUpdate sends site one update from baseVersion to the active version.
func (g *Gossip) serveUpdate(now mesh.Time, site mesh.SiteID, baseVersion uint64) {
	if baseVersion >= g.current.config.Version || g.current.config == g.options.Genesis {
		return // the genesis configuration has no signatures
	}
	if delta := g.current.encodeDelta(baseVersion); delta != nil {
		g.sendUpdate(now, site, delta)
		return
	}
	cache := &g.snapshot
	switch {
	case cache.message != nil && cache.version == g.current.config.Version:
		g.sendUpdate(now, site, cache.message)
	case len(cache.requesters) == 0:
		cache.requesters = []mesh.SiteID{site}
		g.fillSnapshotCache()
	case !slices.Contains(cache.requesters, site):
		cache.requesters = append(cache.requesters, site)
	}
}

func (g *Gossip) fillSnapshotCache() {
	current := g.current
	var message []byte
	g.options.Executor.Submit(func() error {
		message = current.encodeSnapshot()
		return nil
	}, func(now mesh.Time, _ error) {
		for _, site := range g.snapshot.requesters {
			g.sendUpdate(now, site, message)
		}
		g.snapshot = snapshotCache{version: current.config.Version, message: message, expiry: now.Add(snapshotCacheLifetime)}
	})
}

func (g *Gossip) sendUpdate(now mesh.Time, site mesh.SiteID, message []byte) {
	if len(message) > largeUpdateSize {
		g.options.Network.SendToSite(now, site, mesh.Urgent, wire.EncodeConfigMessage(&wire.UpdateNotice{Size: uint32(len(message))}))
	}
	g.options.Network.SendReliable(now, site, message)
}
