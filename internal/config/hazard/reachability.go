package hazard

import (
	"iter"
	"math/bits"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

// siteSet is a bit set of site IDs. The sets of one comparison have the same length, or are nil and empty.
type siteSet []uint64

func newSiteSet(maxID mesh.SiteID, members ...mesh.SiteID) siteSet {
	set := make(siteSet, maxID/64+1)
	for _, id := range members {
		set.add(id)
	}
	return set
}

func (s siteSet) add(id mesh.SiteID)           { s[id/64] |= 1 << (id % 64) }
func (s siteSet) contains(id mesh.SiteID) bool { return s[id/64]&(1<<(id%64)) != 0 }

func (s siteSet) addAll(other siteSet) {
	for index, word := range other {
		s[index] |= word
	}
}

// subtract returns a new set of the sites of s that are in none of others.
func (s siteSet) subtract(others ...siteSet) siteSet {
	difference := slices.Clone(s)
	for _, other := range others {
		for index, word := range other {
			difference[index] &^= word
		}
	}
	return difference
}

func (s siteSet) count() (count int) {
	for _, word := range s {
		count += bits.OnesCount64(word)
	}
	return count
}

func (s siteSet) all() iter.Seq[mesh.SiteID] {
	return func(yield func(mesh.SiteID) bool) {
		for index, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(mesh.SiteID(index*64 + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// constraint is the part of a policy that decides which paths it permits.
type constraint struct {
	transports policy.TransportSet
	allowRelay bool
}

// unconstrained permits every path, as the replication of the configuration does.
var unconstrained = constraint{transports: policy.AllTransports, allowRelay: true}

func getConstraint(entry *policy.Policy) constraint {
	return constraint{entry.Transports, entry.AllowRelay}
}

// attachment is all that decides which uplinks an uplink can open a tunnel with.
type attachment struct {
	network     config.NetworkID
	hasEndpoint bool
}

// uplinkClass is an attachment and the transport by which a constraint may exclude it.
type uplinkClass struct {
	attachment
	transport policy.Transport
}

// siteClass holds the classes of a site's uplinks. Sites of one class reach the same sites.
type siteClass [mesh.MaxUplinks]uplinkClass

func getSiteClass(site *config.Site) (class siteClass) {
	for index := range site.Uplinks {
		uplink := &site.Uplinks[index]
		class[index] = uplinkClass{attachment{uplink.NetworkID, uplink.Endpoint.IsValid()}, uplink.Transport}
	}
	return class
}

// indexUplinks returns the sites that have an uplink of each class.
func indexUplinks(version *config.Config, maxID mesh.SiteID) map[uplinkClass]siteSet {
	index := map[uplinkClass]siteSet{}
	for site := range version.Sites() {
		for _, class := range getSiteClass(site) {
			sites := index[class]
			if sites == nil {
				sites = newSiteSet(maxID)
				index[class] = sites
			}
			sites.add(site.ID)
		}
	}
	return index
}

// reachability tells which sites of one version have a path to each other under one constraint. It works on attachments,
// of which a mesh has a few, and not on pairs of sites, of which 30,000 sites have 450 million.
type reachability struct {
	version    *config.Config
	constraint constraint
	maxID      mesh.SiteID

	members       map[attachment]siteSet
	bridges       map[attachment]map[attachment]bool // from each attachment of a relay to all of its attachments
	hasRendezvous map[config.NetworkID]bool          // a relay has an endpoint there, so uplinks without one can find each other
	reachable     map[attachment]siteSet             // caches findReachable
}

// newReachability takes the result of indexUplinks for version.
func newReachability(version *config.Config, uplinks map[uplinkClass]siteSet, constraint constraint, maxID mesh.SiteID) *reachability {
	r := &reachability{
		version: version, constraint: constraint, maxID: maxID, members: map[attachment]siteSet{}, reachable: map[attachment]siteSet{},
		bridges: map[attachment]map[attachment]bool{}, hasRendezvous: map[config.NetworkID]bool{},
	}
	for class, sites := range uplinks {
		if !constraint.transports.Contains(class.transport) {
			continue
		}
		if r.members[class.attachment] == nil {
			r.members[class.attachment], r.bridges[class.attachment] = newSiteSet(maxID), map[attachment]bool{}
		}
		r.members[class.attachment].addAll(sites)
	}
	for _, id := range version.Relays() {
		r.addRelay(version.Site(id))
	}
	return r
}

func (r *reachability) addRelay(relay *config.Site) {
	for _, uplink := range relay.Uplinks {
		r.hasRendezvous[uplink.NetworkID] = r.hasRendezvous[uplink.NetworkID] || uplink.Endpoint.IsValid()
	}
	if !r.constraint.allowRelay {
		return
	}
	own := r.listAttachments(relay.ID)
	for _, entry := range own {
		for _, exit := range own {
			r.bridges[entry][exit] = true
		}
	}
}

// listAttachments returns those of the permitted uplinks of the site with id.
func (r *reachability) listAttachments(id mesh.SiteID) (own []attachment) {
	for _, class := range getSiteClass(r.version.Site(id)) {
		if r.constraint.transports.Contains(class.transport) {
			own = append(own, class.attachment)
		}
	}
	return own
}

// listNeighbors returns the attachments with which own can open a tunnel.
func (r *reachability) listNeighbors(own attachment) []attachment {
	if own.hasEndpoint || r.hasRendezvous[own.network] {
		return []attachment{{own.network, true}, {own.network, false}}
	}
	return []attachment{{own.network, true}}
}

func (r *reachability) findReachable(own attachment) siteSet {
	if sites, isCached := r.reachable[own]; isCached {
		return sites
	}
	sites := newSiteSet(r.maxID)
	for _, neighbor := range r.listNeighbors(own) {
		sites.addAll(r.members[neighbor])
		for exit := range r.bridges[neighbor] {
			for _, onward := range r.listNeighbors(exit) {
				sites.addAll(r.members[onward])
			}
		}
	}
	r.reachable[own] = sites
	return sites
}

// findPeers returns a new set of the sites to which any of the existing sites with ids has a path. It may contain those sites too.
func (r *reachability) findPeers(ids ...mesh.SiteID) siteSet {
	peers := newSiteSet(r.maxID)
	for _, id := range ids {
		for _, own := range r.listAttachments(id) {
			peers.addAll(r.findReachable(own))
		}
	}
	return peers
}
