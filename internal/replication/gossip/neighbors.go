package gossip

import (
	"maps"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// upstreamTimeout is the time without a probe from an upstream site after which a gateway polls neighbors.
	upstreamTimeout = 4 * time.Second
	pollInterval    = time.Second
	// neighborTimeout is the time after which a silent neighbor is replaced, and a subscription ends.
	neighborTimeout = 2500 * time.Millisecond
	// neighborCount includes one replica. The others are polled only while it is silent.
	neighborCount = 4
	// rejoinInterval is the interval at which every gateway queries a random replica and a random
	// site. That joins parts of the mesh that can reach each other but share no probed pair.
	rejoinInterval = 2 * time.Minute
)

type neighbor struct {
	site       mesh.SiteID
	expiry     mesh.Time
	hasReplied bool
}

// neighborState connects a gateway that is outside the push tree.
type neighborState struct {
	upstreamSites     []mesh.SiteID // the sites that push to this gateway while they probe it
	upstreamProbeTime mesh.Time
	nextPollTime      mesh.Time
	nextRejoinTime    mesh.Time
	polled            [neighborCount]neighbor // index 0 is a replica
	// subscriberExpiry holds the gateways that have this one as a neighbor.
	subscriberExpiry map[mesh.SiteID]mesh.Time
}

func (g *Gossip) initNeighbors(now mesh.Time) {
	g.neighbors = neighborState{
		upstreamProbeTime: now,
		nextRejoinTime:    now.Add(upstreamTimeout + time.Duration(g.options.Random.Int64N(int64(rejoinInterval)))),
		subscriberExpiry:  map[mesh.SiteID]mesh.Time{},
	}
	g.updateUpstreamSites()
}

func (g *Gossip) updateUpstreamSites() {
	g.neighbors.upstreamSites = g.current.config.HomeRelays(g.options.Site)
	if g.current.config.IsHub(g.options.Site) {
		g.neighbors.upstreamSites = g.current.config.Replicas()
	}
}

// canRelyOnPushes reports whether site, which holds version, is upstream and would pass on the next version.
// A relay of an earlier release stops without notice when the feature level rises. A replica prevents that rise.
func (g *Gossip) canRelyOnPushes(site mesh.SiteID, version uint64) bool {
	if version < g.current.config.Version || !slices.Contains(g.neighbors.upstreamSites, site) {
		return false
	}
	return g.current.config.IsReplica(site) || g.options.Peers.GetMaxFeatureLevel(site) >= config.MaxFeatureLevel
}

func (g *Gossip) addSubscriber(now mesh.Time, site mesh.SiteID) {
	g.neighbors.subscriberExpiry[site] = now.Add(neighborTimeout)
}

func (g *Gossip) recordNeighborReply(now mesh.Time, site mesh.SiteID) {
	for index := range g.neighbors.polled {
		if entry := &g.neighbors.polled[index]; entry.site == site {
			entry.expiry, entry.hasReplied = now.Add(neighborTimeout), true
		}
	}
}

func (g *Gossip) advanceNeighbors(now mesh.Time) {
	state := &g.neighbors
	if now < state.nextPollTime {
		return
	}
	state.nextPollTime = now.Add(pollInterval)
	if len(g.laggingPeers) > 0 {
		g.repeatFailedVersion(now)
	}
	maps.DeleteFunc(state.subscriberExpiry, func(_ mesh.SiteID, expiry mesh.Time) bool { return now >= expiry })
	if len(state.upstreamSites) == 0 || now.Sub(state.upstreamProbeTime) >= upstreamTimeout {
		g.pollNeighbors(now)
	}
	if now >= state.nextRejoinTime {
		state.nextRejoinTime = now.Add(rejoinInterval)
		g.querySites(now, append(g.sampleSites(g.current.config.Replicas(), 1), g.drawSite()), 0)
	}
}

func (g *Gossip) pollNeighbors(now mesh.Time) {
	replica := &g.neighbors.polled[0]
	g.pollNeighbor(now, replica, func() mesh.SiteID { return g.sampleSites(g.current.config.Replicas(), 1)[0] })
	for index := 1; index < neighborCount && !replica.hasReplied; index++ {
		g.pollNeighbor(now, &g.neighbors.polled[index], g.drawSite)
	}
}

func (g *Gossip) pollNeighbor(now mesh.Time, entry *neighbor, drawReplacement func() mesh.SiteID) {
	if now >= entry.expiry || !g.isRemoteSite(entry.site) {
		*entry = neighbor{site: drawReplacement(), expiry: now.Add(neighborTimeout)}
	}
	if g.isRemoteSite(entry.site) {
		query := &wire.VersionQuery{Version: g.current.config.Version, Subscribe: true}
		g.options.Network.SendToSite(now, entry.site, mesh.Routine, wire.EncodeConfigMessage(query))
	}
}

func (g *Gossip) isRemoteSite(site mesh.SiteID) bool {
	return site != g.options.Site && g.current.config.Site(site).IsInstalled()
}

// drawSite returns a random installed site, which may be the local one.
func (g *Gossip) drawSite() mesh.SiteID {
	return g.current.config.GetInstalledSite(int(g.options.Random.Uint32N(uint32(g.current.config.InstalledSiteCount()))))
}

// sampleSites returns up to count consecutive elements of sites, from a random index.
func (g *Gossip) sampleSites(sites []mesh.SiteID, count int) []mesh.SiteID {
	sample := make([]mesh.SiteID, min(count, len(sites)))
	firstIndex := g.options.Random.IntN(max(len(sites), 1))
	for index := range sample {
		sample[index] = sites[(firstIndex+index)%len(sites)]
	}
	return sample
}
