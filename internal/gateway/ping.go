package gateway

import (
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/steering"
)

// PingInterval is the interval at which the driver of a Ping calls SendRequests.
const PingInterval = 100 * time.Millisecond

// Ping measures the paths to one site for an operator, with the probes that routing uses.
type Ping struct {
	gateway   *Gateway
	paths     []mesh.Path
	startTime mesh.Time
}

// PingResult describes one path of a Ping. Its measurements include those of the window before the Ping.
type PingResult struct {
	steering.PathStatus
	// HasAnswered means that a round trip has completed which began during the Ping.
	HasAnswered bool
}

// NewPing selects every tunnel to site, a path to each of its uplinks through each of its home relays, and the relayed paths in use.
func (g *Gateway) NewPing(now mesh.Time, site *config.Site) *Ping {
	g.shards.Lock()
	defer g.shards.Unlock()
	ping, isListed := &Ping{gateway: g, startTime: now}, map[mesh.Path]bool{}
	addPath := func(path mesh.Path) {
		if _, exists := g.prober.DescribePath(path); exists && !isListed[path] {
			ping.paths, isListed[path] = append(ping.paths, path), true
		}
	}
	for path := range g.prober.Tunnels(site) {
		addPath(path)
	}
	for _, relay := range g.Config().HomeRelays(site.ID) {
		for remote := range mesh.UplinkIndex(len(site.Uplinks)) {
			addPath(g.selectRelayedPath(now, g.Config().Site(relay), site, remote))
		}
	}
	for _, monitor := range g.prober.FindPeer(site.ID).Monitors() {
		if monitor.CarriesFlows() {
			addPath(monitor.Path)
		}
	}
	return ping
}

// selectRelayedPath avoids a first leg that is down or metered, and stays on the carrier of remote if it can. The result may be no path.
func (g *Gateway) selectRelayedPath(now mesh.Time, relay, site *config.Site, remote mesh.UplinkIndex) (best mesh.Path) {
	bestRank := 0
	for leg := range g.prober.Tunnels(relay) {
		for out := range mesh.UplinkIndex(len(relay.Uplinks)) {
			path := mesh.Path{Site: site.ID, Relay: relay.ID, Local: leg.Local, RelayIn: leg.Remote, RelayOut: out, Remote: remote}
			attributes, exists := g.prober.DescribePath(path)
			if !exists {
				continue
			}
			rank := 16 - 2*int(attributes.MeteredCount)
			if g.prober.HasDownUplink(now, leg) {
				rank -= 8
			}
			if relay.Uplinks[out].CarrierID == site.Uplinks[remote].CarrierID {
				rank++
			}
			if best == (mesh.Path{}) || rank > bestRank {
				best, bestRank = path, rank
			}
		}
	}
	return best
}

// SendRequests sends one probe on each path.
func (p *Ping) SendRequests(now mesh.Time) {
	g := p.gateway
	g.shards.Lock()
	defer g.shards.Unlock()
	for _, path := range p.paths {
		if monitor := g.prober.MonitorPath(path); monitor != nil {
			g.prober.SendRequest(now, monitor)
		}
	}
}

// ListResults omits the paths that an edit has removed meanwhile.
func (p *Ping) ListResults(now mesh.Time) (results []PingResult) {
	g := p.gateway
	g.shards.Lock()
	defer g.shards.Unlock()
	for _, path := range p.paths {
		if monitor := g.prober.MonitorPath(path); monitor != nil {
			results = append(results, PingResult{g.steering.DescribePath(now, monitor), monitor.LastRoundTripTime() > p.startTime})
		}
	}
	return results
}
