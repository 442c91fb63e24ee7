package shard

import (
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// minThreadLimit threads let a mesh grow to several thousand sites without a restart of its hubs.
	minThreadLimit = 4
	// sitesPerThread sites justify each further thread.
	sitesPerThread = 1000
)

// SelectThreadCount returns how many shards with threads the gateway of site should have on coreCount cores.
func SelectThreadCount(active *config.Config, site mesh.SiteID, coreCount int) int {
	if !active.MayHaveManyPeers(site) || coreCount < 2 {
		return 0
	}
	return min(coreCount, GetThreadLimit(active.SiteCount()))
}

// GetThreadLimit returns the most shards that a hub has in a mesh of siteCount sites.
func GetThreadLimit(siteCount int) int { return max(minThreadLimit, siteCount/sitesPerThread) }
