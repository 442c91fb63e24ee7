package gateway

import (
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/routing/selector"
	"pathmesh.example/pathmesh/internal/routing/steering"
)

const (
	// maxRelayNeighborCount bounds the other relays that one relay probes at probe.RateIntense.
	maxRelayNeighborCount = 12
	// maxStartupSiteCount bounds the service sites that a gateway measures before it has flows to them.
	maxStartupSiteCount = 16
)

// setStandingProbes sets the paths that are probed regardless of traffic: those to the home relays,
// which signal and relay for this site; those between replicas; and those between relays, whose
// many samples reveal light loss on their regions' trunks even when they have few other peers.
func (g *Gateway) setStandingProbes(active *config.Config) {
	if g.shards.HasKeptInventory() { // A hub would stop its shards for a visit of every path.
		return
	}
	g.shards.Lock()
	defer g.shards.Unlock()
	for monitor := range g.prober.Monitors {
		g.prober.SetBaseRate(monitor, probe.RateNone)
	}
	for _, relay := range active.HomeRelays(g.site) {
		g.setUnmeteredRate(active.Site(relay), probe.RateNormal)
		g.setKeepalives(active.Site(relay))
	}
	if active.IsReplica(g.site) {
		for _, replica := range active.Replicas() {
			g.setUnmeteredRate(active.Site(replica), probe.RateNormal)
		}
	}
	relays := active.Relays()
	if ownIndex := slices.Index(relays, g.site); ownIndex >= 0 {
		for offset := 1; offset < min(len(relays), maxRelayNeighborCount+1); offset++ {
			g.setUnmeteredRate(active.Site(relays[(ownIndex+offset)%len(relays)]), g.getRelayRate())
		}
	}
}

func (g *Gateway) getRelayRate() probe.Rate {
	if g.strategy != selector.StrategyDefault {
		return probe.RateNormal
	}
	return probe.RateIntense
}

func (g *Gateway) setUnmeteredRate(site *config.Site, rate probe.Rate) {
	for path, attributes := range g.prober.Tunnels(site) {
		if attributes.MeteredCount == 0 {
			g.prober.SetBaseRate(g.prober.MonitorPath(path), rate)
		}
	}
}

// setKeepalives keeps one tunnel from each metered local uplink to an unmetered uplink of relay open.
func (g *Gateway) setKeepalives(relay *config.Site) {
	var covered mesh.UplinkSet
	for path := range g.prober.Tunnels(relay) {
		if g.prober.Site().Uplinks[path.Local].Metered && !relay.Uplinks[path.Remote].Metered && !covered.Contains(path.Local) {
			covered = covered.With(path.Local, true)
			g.prober.SetBaseRate(g.prober.MonitorPath(path), probe.RateIdle)
		}
	}
}

// activateServiceSites starts measuring the likeliest destinations, so that their first flows need not take the default path.
func (g *Gateway) activateServiceSites(now mesh.Time, active *config.Config) {
	initialPeerCount := len(g.prober.Peers())
	for service := range active.Services() {
		for _, site := range service.Sites {
			if len(g.prober.Peers())-initialPeerCount >= maxStartupSiteCount {
				return
			}
			g.prober.ActivatePeer(now, site, now.Add(steering.PeerIdleTimeout))
		}
	}
}
