package config

import (
	"encoding/binary"
	"hash/fnv"
	"slices"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

// siteIndex is a sorted list of hash<<32 | SiteID. It takes 8 bytes a site, a fifth of a map, and holds no pointers.
type siteIndex []uint64

func hashName(name string) uint32 {
	hash := fnv.New32a()
	hash.Write([]byte(policy.FoldName(name)))
	return hash.Sum32()
}

func hashKey(key [keySize]byte) uint32 { return binary.BigEndian.Uint32(key[:]) }

// findSite returns the site with the lowest ID that has hash in index and satisfies matches, or nil.
func (v *inventory) findSite(index siteIndex, hash uint32, matches func(*Site) bool) *Site {
	offset, _ := slices.BinarySearch(index, uint64(hash)<<32)
	for ; offset < len(index) && uint32(index[offset]>>32) == hash; offset++ {
		if site := v.Site(mesh.SiteID(index[offset])); matches(site) {
			return site
		}
	}
	return nil
}

// listCollisions returns the sites whose hash equals that of a site with a lower ID.
func (i siteIndex) listCollisions() []mesh.SiteID {
	var ids []mesh.SiteID
	for offset := 1; offset < len(i); offset++ {
		if i[offset]>>32 == i[offset-1]>>32 {
			ids = append(ids, mesh.SiteID(i[offset]))
		}
	}
	return ids
}

func (v *inventory) indexSites() {
	v.relays, v.sitesByName, v.sitesByKey = nil, make(siteIndex, 0, len(v.sites)), make(siteIndex, 0, len(v.sites))
	for site := range v.Sites() {
		v.sitesByName = append(v.sitesByName, uint64(hashName(site.Name))<<32|uint64(site.ID))
		if site.IsPlanned() {
			continue
		}
		v.sitesByKey = append(v.sitesByKey, uint64(hashKey(site.PublicKey.Exchange))<<32|uint64(site.ID))
		if site.Relay {
			v.relays = append(v.relays, site.ID)
		}
	}
	v.relays = slices.Clip(v.relays)
	slices.Sort(v.sitesByName)
	slices.Sort(v.sitesByKey)
}
