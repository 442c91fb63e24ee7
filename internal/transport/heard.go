package transport

import "pathmesh.example/pathmesh/internal/mesh"

// ListHeardSites returns the sites from which a packet arrived within the longest silence of a site toward its relay.
// Besides the peers that are probed, they include those that use the local site as a backup relay.
func (t *Transport) ListHeardSites(now mesh.Time) (sites []mesh.SiteID) {
	for _, p := range t.peers.ListValues() {
		if p.current != nil && isRecent(now, p.route.receiveTime, maxRelaySilence) {
			sites = append(sites, p.site.ID)
		}
	}
	return sites
}
