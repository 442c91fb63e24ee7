package scenario

import (
	"math/rand/v2"
	"slices"
	"sort"

	"pathmesh.example/pathmesh/internal/mesh"
)

// maxRejectionCount is the number of rejected samples after which a draw scans all candidates.
const maxRejectionCount = 32

// weightedSites is a discrete distribution over sites.
type weightedSites struct {
	sites             []mesh.SiteID
	cumulativeWeights []float64
	totalWeight       float64
}

func (w *weightedSites) addSite(site mesh.SiteID, weight float64) {
	w.totalWeight += weight
	w.sites = append(w.sites, site)
	w.cumulativeWeights = append(w.cumulativeWeights, w.totalWeight)
}

// drawSite returns a site with a probability proportional to its weight. w must not be empty.
func (w *weightedSites) drawSite(random *rand.Rand) mesh.SiteID {
	return w.sites[sort.SearchFloat64s(w.cumulativeWeights, random.Float64()*w.totalWeight)]
}

// peerSampler draws peers by popularity.
type peerSampler struct {
	topology    *Topology
	random      *rand.Rand
	popularity  []float64 // by site index
	allSites    weightedSites
	regionSites []weightedSites
}

// assignPeers fills Site.Peers so that the mean peer count is spec.Count, or
// all other sites if there are fewer. Sites take turns to add one pair each.
func assignPeers(topology *Topology, spec peersSpec, random *rand.Rand) {
	siteCount := len(topology.Sites)
	sampler := peerSampler{
		topology:    topology,
		random:      random,
		popularity:  drawZipfWeights(random, siteCount, spec.Zipf),
		regionSites: make([]weightedSites, len(topology.Regions)),
	}
	for index, site := range topology.Sites {
		sampler.allSites.addSite(site.ID, sampler.popularity[index])
		sampler.regionSites[site.Region].addSite(site.ID, sampler.popularity[index])
	}
	pairCount := siteCount * min(spec.Count, siteCount-1) / 2
	for index := 0; pairCount > 0; index = (index + 1) % siteCount {
		site := &topology.Sites[index]
		if len(site.Peers) == siteCount-1 {
			continue
		}
		peer := topology.Site(sampler.drawPeer(site, spec))
		site.addPeer(peer.ID)
		peer.addPeer(site.ID)
		pairCount--
	}
}

func (s *Site) addPeer(peer mesh.SiteID) {
	index, _ := slices.BinarySearch(s.Peers, peer)
	s.Peers = slices.Insert(s.Peers, index, peer)
}

// drawPeer returns a site that is not yet a peer of site. At least one must exist.
// If the drawn scope (the site's region, or all others) is exhausted, the other scope is used.
func (p *peerSampler) drawPeer(site *Site, spec peersSpec) mesh.SiteID {
	isNew := func(peer mesh.SiteID) bool {
		_, isPeer := slices.BinarySearch(site.Peers, peer)
		return !isPeer && peer != site.ID
	}
	var peer mesh.SiteID
	hasRegionShare := spec.SameRegion != nil
	switch {
	case hasRegionShare && p.random.Float64() < spec.SameRegion.Fraction():
		peer = p.drawEligibleSite(&p.regionSites[site.Region], isNew)
	case hasRegionShare && len(p.regionSites[site.Region].sites) < len(p.allSites.sites):
		peer = p.drawEligibleSite(&p.allSites, func(peer mesh.SiteID) bool {
			return p.topology.Site(peer).Region != site.Region && isNew(peer)
		})
	}
	if peer == 0 {
		peer = p.drawEligibleSite(&p.allSites, isNew)
	}
	return peer
}

// drawEligibleSite draws by popularity from the eligible candidates. It returns 0 if there is none.
func (p *peerSampler) drawEligibleSite(candidates *weightedSites, isEligible func(mesh.SiteID) bool) mesh.SiteID {
	for range maxRejectionCount {
		if site := candidates.drawSite(p.random); isEligible(site) {
			return site
		}
	}
	var eligible weightedSites
	for _, site := range candidates.sites {
		if isEligible(site) {
			eligible.addSite(site, p.popularity[site-1])
		}
	}
	if len(eligible.sites) == 0 {
		return 0
	}
	return eligible.drawSite(p.random)
}
