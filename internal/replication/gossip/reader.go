package gossip

import (
	"maps"
	"slices"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// waitingQueryLifetime exceeds the longest interval between the queries of a gateway that still runs.
const waitingQueryLifetime = 2 * maxQueryDelay

// Authority is the local replica.
type Authority interface {
	// ReadCommittedVersion calls onRead once, with a version that includes every edit
	// committed before the call, or with 0 if there is no quorum.
	ReadCommittedVersion(now mesh.Time, onRead func(now mesh.Time, version uint64))
}

type waitingQuery struct {
	nonce  uint64
	expiry mesh.Time
}

// quorumReader keeps the queries that need a quorum read until one succeeds. So a mesh
// that starts as a whole is confirmed when its replicas have a leader, and need not poll for that.
type quorumReader struct {
	authority Authority // nil unless this gateway is a replica
	waiting   map[mesh.SiteID]waitingQuery
	isReading bool
}

// SetAuthority registers the local replica.
func (g *Gossip) SetAuthority(authority Authority) {
	g.reader = quorumReader{authority: authority, waiting: map[mesh.SiteID]waitingQuery{}}
}

func (g *Gossip) answerQuery(now mesh.Time, site mesh.SiteID, nonce uint64) {
	g.sendReport(now, site, &wire.VersionReport{Version: g.current.config.Version})
	if g.reader.authority != nil && nonce != 0 {
		g.reader.waiting[site] = waitingQuery{nonce: nonce, expiry: now.Add(waitingQueryLifetime)}
	}
}

func (g *Gossip) sendReport(now mesh.Time, site mesh.SiteID, report *wire.VersionReport) {
	g.options.Network.SendToSite(now, site, mesh.Routine, wire.EncodeConfigMessage(report))
}

// advanceReader starts one read for all waiting queries. Those that arrive meanwhile need the next read.
func (g *Gossip) advanceReader(now mesh.Time) {
	reader := &g.reader
	if reader.isReading || len(reader.waiting) == 0 {
		return
	}
	queries := maps.Clone(reader.waiting)
	reader.isReading = true
	reader.authority.ReadCommittedVersion(now, func(now mesh.Time, version uint64) {
		reader.isReading = false
		if version == 0 {
			maps.DeleteFunc(reader.waiting, func(_ mesh.SiteID, query waitingQuery) bool { return now >= query.expiry })
			return
		}
		for _, site := range slices.Sorted(maps.Keys(queries)) {
			g.sendReport(now, site, &wire.VersionReport{Version: version, Nonce: queries[site].nonce})
			if reader.waiting[site].nonce == queries[site].nonce {
				delete(reader.waiting, site)
			}
		}
	})
}
