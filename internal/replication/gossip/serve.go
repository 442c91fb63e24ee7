package gossip

import (
	"maps"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// largeUpdateSize is the size above which an update is a bulk transfer, with an UpdateNotice every noticeInterval.
	largeUpdateSize = 4 << 10
	noticeInterval  = time.Second
	// snapshotCacheLifetime is the time for which an encoded snapshot stays in memory.
	snapshotCacheLifetime = 10 * time.Second
)

// snapshotCache shares one encoding among the peers that are too far behind for a delta.
type snapshotCache struct {
	version    uint64
	message    []byte
	expiry     mesh.Time
	requesters []mesh.SiteID // non-empty while the executor encodes
}

// servedUpdates holds the large updates in flight, at most one for each site: copies would share its link, and none would finish.
type servedUpdates struct {
	bySite         map[mesh.SiteID]servedUpdate
	nextNoticeTime mesh.Time
}

type servedUpdate struct {
	baseVersion uint64 // 0 for a snapshot
	version     uint64
	bulk        *mesh.BulkTransfer
}

// cancelObsolete stops the transfer to a site that holds version, if it does not need it any more.
func (s *servedUpdates) cancelObsolete(site mesh.SiteID, version uint64) {
	if served := s.bySite[site]; version >= served.version {
		served.bulk.Finish(mesh.TransferAbandoned)
	}
}

// serveUpdate sends site one update from baseVersion to the active version.
func (g *Gossip) serveUpdate(now mesh.Time, site mesh.SiteID, baseVersion uint64) {
	switch served, isServed := g.served.bySite[site]; {
	case baseVersion >= g.current.config.Version:
		if baseVersion < g.getFailedVersion() {
			g.sendNotice(now, site, 0)
		}
		return
	case !g.IsSigned():
		g.sendNotice(now, site, 0)
		return
	case isServed && served.bulk.Status() == mesh.TransferPending && served.baseVersion <= baseVersion && baseVersion < served.version:
		g.sendNotice(now, site, len(served.bulk.Message))
		return
	}
	if delta := g.current.encodeDelta(baseVersion); delta != nil {
		g.sendUpdate(now, site, baseVersion, g.current.config.Version, delta)
		return
	}
	cache := &g.snapshot
	switch {
	case cache.message != nil && cache.version == g.current.config.Version:
		g.sendUpdate(now, site, 0, cache.version, cache.message)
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
			g.sendUpdate(now, site, 0, current.config.Version, message)
		}
		g.snapshot = snapshotCache{version: current.config.Version, message: message, expiry: now.Add(snapshotCacheLifetime)}
	})
}

func (g *Gossip) sendUpdate(now mesh.Time, site mesh.SiteID, baseVersion, version uint64, message []byte) {
	if len(message) <= largeUpdateSize {
		g.options.Network.SendReliable(now, site, message)
		return
	}
	g.served.bySite[site].bulk.Finish(mesh.TransferAbandoned)
	bulk := &mesh.BulkTransfer{Message: message}
	g.served.bySite[site] = servedUpdate{baseVersion: baseVersion, version: version, bulk: bulk}
	g.sendNotice(now, site, len(message))
	g.options.Network.SendBulk(now, site, bulk)
}

func (g *Gossip) sendNotice(now mesh.Time, site mesh.SiteID, updateSize int) {
	g.options.Network.SendToSite(now, site, mesh.Urgent, wire.EncodeConfigMessage(&wire.UpdateNotice{Size: uint32(updateSize)}))
}

func (g *Gossip) advanceServedUpdates(now mesh.Time) {
	if g.snapshot.message != nil && now >= g.snapshot.expiry {
		g.snapshot.message = nil
	}
	if len(g.served.bySite) == 0 || now < g.served.nextNoticeTime {
		return
	}
	g.served.nextNoticeTime = now.Add(noticeInterval)
	maps.DeleteFunc(g.served.bySite, func(_ mesh.SiteID, served servedUpdate) bool { return served.bulk.Status() != mesh.TransferPending })
	for _, site := range slices.Sorted(maps.Keys(g.served.bySite)) {
		g.sendNotice(now, site, len(g.served.bySite[site].bulk.Message))
	}
}
