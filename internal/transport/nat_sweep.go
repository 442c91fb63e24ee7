package transport

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// A process that has never heard a relay knows none of the owners of its flows, and they cannot signal it.
// In a large mesh it pings each site until that has answered once. An owner then sends its bindings, which keep the tunnels open.
const (
	// sweepDuration is shorter than idleTimeout, after which a peer's answer is forgotten.
	sweepDuration = 5 * time.Minute
	// firstSweepPairCount bounds the pings of the first round if all sites start together, while the relays may only be busy.
	firstSweepPairCount = maxOpenedSiteCount * maxOpenedSiteCount
	// maxSweepBatchSize bounds one round, which delays the site's other handshakes by up to half a second.
	maxSweepBatchSize = handshakesPerSecond / 2
	// sweepRatePerSite covers four attempts of an initiation to each of two public uplinks.
	sweepRatePerSite = 12 * units.Kbit
)

// natSweep is the progress through the inventory.
type natSweep struct {
	visitedCount int
	batchSize    int // of the latest round; it doubles up to maxOpenedSiteCount
}

// listSitesToOpen returns the sites of one round of openNATsToSites.
func (t *Transport) listSitesToOpen(now mesh.Time) []*config.Site {
	if t.config.InstalledSiteCount() <= maxOpenedSiteCount {
		return slices.Collect(t.config.InstalledSites())
	}
	hasAnswered := func(site mesh.SiteID) bool {
		p := t.peers.Get(site)
		return p != nil && p.bootNonce != 0
	}
	if now.Sub(t.firstHomeCheckTime) >= sweepDuration || t.group.homeRelayTime.Load() != 0 || slices.ContainsFunc(t.config.Relays(), hasAnswered) {
		return nil
	}
	sites := slices.Collect(t.config.InstalledSites())
	// Each site begins after itself, which spreads the load, and an inventory tends to list a region together.
	firstIndex := slices.IndexFunc(sites, func(site *config.Site) bool { return site.ID == t.site }) + 1 + t.sweep.visitedCount
	t.sweep.batchSize = min(max(2*t.sweep.batchSize, (firstSweepPairCount+len(sites)-1)/len(sites)), maxOpenedSiteCount)
	// Only the first round may fill the uplink, and only if that reaches every site in time for a failover.
	if t.sweep.visitedCount == 0 && len(sites) <= t.computeMaxBatchSize(now) {
		t.sweep.batchSize = len(sites)
	}
	t.sweep.visitedCount += t.sweep.batchSize
	// The local site already sends to the owners of its former bindings, but perhaps only on uplinks that have failed.
	var batch []*config.Site
	for _, p := range t.setupPeers {
		if p.setup != nil && p.setup.handshake.backoff.servesFlows(now) && !hasAnswered(p.site.ID) {
			batch = append(batch, p.site)
		}
	}
	for offset := range t.sweep.batchSize {
		if site := sites[(firstIndex+offset)%len(sites)]; !hasAnswered(site.ID) {
			batch = append(batch, site)
		}
	}
	return batch
}

// computeMaxBatchSize returns the number of sites that each uplink of the sweep can contact in one round.
func (t *Transport) computeMaxBatchSize(now mesh.Time) int {
	siteCount := units.Rate(maxSweepBatchSize)
	for index := range t.local.Uplinks {
		if uplink := &t.local.Uplinks[index]; !uplink.IsVacant() && t.needsSignal(now, mesh.UplinkIndex(index)) {
			siteCount = min(siteCount, uplink.Capacity/sweepRatePerSite)
		}
	}
	return max(int(siteCount), maxOpenedSiteCount)
}
