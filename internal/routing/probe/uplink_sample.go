package probe

import (
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// maxOtherSiteCount sites are asked before an uplink is reported down.
	maxOtherSiteCount = 8
	// otherSiteTimeout allows for a handshake and a request.
	otherSiteTimeout = 2 * initialTimeout
)

// testOtherSites sends one request on the uplink at index to some sites that its test did not cover, and reports whether there are any.
// The probed peers may all have failed at their ends. A metered uplink asks only peers that answer on another, which costs no handshake.
func (p *Shard) testOtherSites(now mesh.Time, index mesh.UplinkIndex) bool {
	sites, testedCount := slices.Collect(p.config.InstalledSites()), 0
	firstIndex := p.options.Random.IntN(len(sites))
	for offset := 0; offset < len(sites) && testedCount < maxOtherSiteCount; offset++ {
		if path, ok := p.findUntestedTunnel(sites[(firstIndex+offset)%len(sites)], index); ok {
			p.Test(now, p.MonitorPath(path))
			testedCount++
		}
	}
	return testedCount > 0
}

// findUntestedTunnel returns a tunnel from the uplink at index to a public, unmetered one of site, unless such a tunnel is probed.
func (p *Shard) findUntestedTunnel(site *config.Site, index mesh.UplinkIndex) (tunnel mesh.Path, ok bool) {
	peer := p.peersByID.Get(site.ID)
	isProbed := slices.ContainsFunc(peer.Monitors(), func(monitor *Monitor) bool {
		return monitor.Path.Local == index && !monitor.Path.IsRelayed() && monitor.demand.announcedRate != RateNone
	})
	if isProbed || p.options.IsForeign != nil && p.options.IsForeign(site.ID) {
		return mesh.Path{}, false
	}
	for path := range p.Tunnels(site) {
		remote := &site.Uplinks[path.Remote]
		if path.Local == index && !remote.NAT && !remote.Metered && (!p.site.Uplinks[index].Metered || peer.IsReachable()) {
			return path, true
		}
	}
	return mesh.Path{}, false
}
