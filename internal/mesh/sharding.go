package mesh

// SelectFirstShardedSite returns Sharding.FirstSite for a mesh of siteCount sites. Verdicts on an uplink need the evidence of many peers,
// so a small mesh has one shard in use. A large one spreads all sites: the relays have the lowest IDs, and their shard reads every relayed packet.
func SelectFirstShardedSite(siteCount int) SiteID {
	const minPeerCount, minLargeSiteCount = 128, 512
	if siteCount >= minLargeSiteCount {
		return 0
	}
	return minPeerCount
}

// Sharding assigns each remote site to one of a gateway's threads. The zero value has one shard.
//
// The kernel evaluates the same rule on the sender's ID in each packet, so it cannot depend on the inventory.
type Sharding struct {
	Count int
	// FirstSite is the lowest ID that is spread over all shards. Lower ones belong to shard 0.
	FirstSite SiteID
}

// FindIndex returns the index of the shard of site.
func (s Sharding) FindIndex(site SiteID) int {
	if s.Count <= 1 || site < s.FirstSite {
		return 0
	}
	return int(site) % s.Count
}
