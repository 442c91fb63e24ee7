package gateway

import "pathmesh.example/pathmesh/internal/mesh"

// YieldsToOtherMembers reports whether the site has other gateways, and every uplink of this one is down or drained.
// The LAN's router should then send it no packets. The result is as of the latest tick, so that a call stops no shard.
func (g *Gateway) YieldsToOtherMembers() bool {
	site := g.prober.Site()
	if site.ClusterID() == 0 || !g.Config().HasOtherMember(g.Config().ListGateways(site.ID), site.ID) {
		return false
	}
	for index := range mesh.UplinkIndex(len(site.Uplinks)) {
		if site.Uplink(index) != nil && !g.unusableUplinks.Contains(index) {
			return false
		}
	}
	return true
}
