package gossip

import (
	"maps"
	"slices"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// pushVersion sends the step from previousVersion to the active version to this gateway's push targets.
// An update of several packets is only announced, so that a gateway that hears of it from several peers transfers it once.
func (g *Gossip) pushVersion(now mesh.Time, previousVersion uint64) {
	targets := g.listPushTargets(now)
	if len(targets) == 0 {
		return
	}
	message := g.current.encodeDelta(previousVersion)
	if message == nil || len(message) > wire.MaxSinglePacketMessageSize {
		message = wire.EncodeConfigMessage(&wire.VersionReport{Version: g.current.config.Version})
	}
	for _, site := range targets {
		g.options.Network.SendReliable(now, site, message)
	}
}

// pushFailedVersion announces a signed version that this gateway could not apply. Its push targets then seek another source.
func (g *Gossip) pushFailedVersion(now mesh.Time, version uint64) {
	if version <= g.failedVersion {
		return
	}
	g.failedVersion = version
	g.announceVersion(now, version)
}

// SetDiskStalled tells whether a write hangs. No update is even verified meanwhile, so until the write
// ends, a later version that a replica has stated counts as one that this gateway could not apply.
func (g *Gossip) SetDiskStalled(now mesh.Time, isStalled bool) {
	if !isStalled {
		g.stalledVersion = 0
	} else if g.replicaVersion > max(g.current.config.Version, g.getFailedVersion()) {
		g.stalledVersion = g.replicaVersion
		g.announceVersion(now, g.stalledVersion)
	}
}

func (g *Gossip) getFailedVersion() uint64 { return max(g.failedVersion, g.stalledVersion) }

func (g *Gossip) announceVersion(now mesh.Time, version uint64) {
	message := wire.EncodeConfigMessage(&wire.VersionReport{Version: version})
	for _, site := range g.listPushTargets(now) {
		g.options.Network.SendReliable(now, site, message)
	}
}

// repeatFailedVersion announces the failed version to the peers whose probes have stated an older one since the last call.
func (g *Gossip) repeatFailedVersion(now mesh.Time) {
	for _, site := range slices.Sorted(maps.Keys(g.laggingPeers)) {
		g.sendReport(now, site, &wire.VersionReport{Version: g.getFailedVersion()})
	}
	clear(g.laggingPeers)
}

func (g *Gossip) listPushTargets(now mesh.Time) []mesh.SiteID {
	targets := slices.AppendSeq(g.listDownstreamPeers(now), maps.Keys(g.neighbors.subscriberExpiry))
	slices.Sort(targets)
	return slices.Compact(targets)
}

// listDownstreamPeers returns the live peers that follow this gateway in the push tree. A replica
// pushes to relays and replicas. A relay pushes to the sites whose first live home relay it is.
func (g *Gossip) listDownstreamPeers(now mesh.Time) []mesh.SiteID {
	active, localSite := g.current.config, g.options.Site
	if !active.IsHub(localSite) {
		return nil
	}
	livePeers := g.options.Peers.AppendLivePeers(now, nil)
	slices.Sort(livePeers)
	isDownstream := func(site mesh.SiteID) bool {
		if active.IsHub(site) {
			return active.IsReplica(localSite)
		}
		for _, relay := range active.HomeRelays(site) {
			if _, isLive := slices.BinarySearch(livePeers, relay); isLive || relay == localSite {
				return relay == localSite
			}
		}
		return false
	}
	return slices.DeleteFunc(slices.Clone(livePeers), func(site mesh.SiteID) bool { return !isDownstream(site) })
}
