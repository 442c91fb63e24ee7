package config

import "pathmesh.example/pathmesh/internal/mesh"

// HomeRelays returns the relays, at most two and never the site itself, to which the site
// with id keeps tunnels open, so that any other site can reach it through them. The first is
// in the site's region and the second in another region than the first, where such relays exist.
// Rendezvous hashing makes the choice, so adding or removing a relay reassigns few other sites.
func (v *inventory) HomeRelays(id mesh.SiteID) []mesh.SiteID {
	relays, count := v.selectHomeRelays(id)
	return relays[:count]
}

func (v *inventory) selectHomeRelays(id mesh.SiteID) (relays [2]mesh.SiteID, count int) {
	site := v.Site(id)
	if site == nil {
		return relays, 0
	}
	first := v.selectRelay(id, 0, func(relay *Site) bool { return relay.RegionID == site.RegionID })
	if first == 0 {
		return relays, 0
	}
	second := v.selectRelay(id, first, func(relay *Site) bool { return relay.RegionID != v.Site(first).RegionID })
	if second == 0 {
		return [2]mesh.SiteID{first}, 1
	}
	return [2]mesh.SiteID{first, second}, 2
}

// selectRelay returns the highest-ranked relay other than site and excluded, or 0. Preferred relays outrank all others.
func (v *inventory) selectRelay(site, excluded mesh.SiteID, isPreferred func(*Site) bool) mesh.SiteID {
	var selected mesh.SiteID
	var selectedRank uint64
	for _, relay := range v.relays {
		rank := hashSitePair(site, relay) >> 1
		if isPreferred(v.Site(relay)) {
			rank |= 1 << 63
		}
		if relay != site && relay != excluded && rank >= selectedRank {
			selected, selectedRank = relay, rank
		}
	}
	return selected
}

// hashSitePair is the SplitMix64 finalizer. All gateways must compute the same value, so it is part of the protocol.
func hashSitePair(site, relay mesh.SiteID) uint64 {
	hash := uint64(site)<<32 | uint64(relay)
	hash = (hash ^ hash>>30) * 0xbf58476d1ce4e5b9
	hash = (hash ^ hash>>27) * 0x94d049bb133111eb
	return hash ^ hash>>31
}
