package estimator

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// siblingLifetime is how long the estimates of another shard apply. That shard repeats them at every update while they hold.
const siblingLifetime = 500 * time.Millisecond

// linkEstimates holds the loss of one local uplink and of its trunk.
type linkEstimates struct{ uplink, trunk groupEstimate }

func (l *linkEstimates) hasLoss(now mesh.Time) bool {
	return l.uplink.isValid(now) || l.trunk.isValid(now)
}

// SiteEstimates holds what the samples of one shard show about the links that all shards of a gateway share.
type SiteEstimates [mesh.MaxUplinks]struct {
	linkEstimates
	parts *uplinkParts // nil unless some shard blames the uplink; never modified
}

type siblingEstimates struct {
	estimates  SiteEstimates
	expiryTime mesh.Time
}

// GetSiteEstimates returns the estimates of the latest Update, without those of other shards, and whether the other shards need them.
func (e *Estimator) GetSiteEstimates(now mesh.Time) (estimates SiteEstimates, isNeeded bool) {
	for index := range e.uplinks {
		groups, shared := &e.uplinks[index], &estimates[index]
		shared.linkEstimates = groups.getOwnEstimates()
		if groups.isBlamedByAnyShard {
			shared.parts = new(groups.countParts(now))
		}
		isNeeded = isNeeded || shared.hasLoss(now) || shared.parts != nil
	}
	return estimates, isNeeded
}

func (u *uplinkGroups) getOwnEstimates() linkEstimates {
	return linkEstimates{uplink: u.uplink.estimate, trunk: u.trunk.estimate}
}

// SetSiblingEstimates makes the paths inherit and report the estimates of the shard at shardIndex too, from the next Update.
func (e *Estimator) SetSiblingEstimates(now mesh.Time, shardIndex int, estimates SiteEstimates) {
	for len(e.siblings) <= shardIndex {
		e.siblings = append(e.siblings, siblingEstimates{})
	}
	e.siblings[shardIndex] = siblingEstimates{estimates: estimates, expiryTime: now.Add(siblingLifetime)}
}

// poolSiblings takes the worst estimates of all shards. One shard may lack the paths that would clear the uplink, so that test takes those of all.
func (e *Estimator) poolSiblings(now mesh.Time, uplink mesh.UplinkIndex) {
	groups := &e.uplinks[uplink]
	pooled := &groups.pooled
	*pooled = groups.getOwnEstimates()
	var parts uplinkParts
	for index := range e.siblings {
		if sibling := &e.siblings[index]; now < sibling.expiryTime {
			shared := &sibling.estimates[uplink]
			pooled.uplink.adoptIfWorse(now, &shared.uplink)
			pooled.trunk.adoptIfWorse(now, &shared.trunk)
			if shared.parts != nil {
				parts.add(shared.parts)
			}
		}
	}
	groups.isBlamedByAnyShard = pooled.uplink.isValid(now) && len(e.siblings) > 0
	if groups.isBlamedByAnyShard {
		if parts.add(new(groups.countParts(now))); parts.contradict(&pooled.uplink) {
			pooled.uplink = groupEstimate{}
		}
	}
	switch {
	case pooled.uplink.isValid(now): // It explains the loss of the trunk.
		e.hasFaults, e.siteLoss = true, max(e.siteLoss, float32(pooled.uplink.Lower))
	case pooled.trunk.isValid(now):
		e.trunkLoss = max(e.trunkLoss, float32(pooled.trunk.Lower))
		e.hasFaults, e.siteLoss = true, max(e.siteLoss, e.trunkLoss)
	}
}

func (e *groupEstimate) adoptIfWorse(now mesh.Time, other *groupEstimate) {
	if other.isValid(now) && (!e.isValid(now) || other.Lower > e.Lower) {
		*e = *other
	}
}
