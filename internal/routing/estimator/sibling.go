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
type SiteEstimates [mesh.MaxUplinks]linkEstimates

type siblingEstimates struct {
	estimates  SiteEstimates
	expiryTime mesh.Time
}

// GetSiteEstimates returns the estimates of the latest Update, without those of other shards, and whether any shows loss.
func (e *Estimator) GetSiteEstimates(now mesh.Time) (estimates SiteEstimates, hasLoss bool) {
	for index := range e.uplinks {
		estimates[index] = e.uplinks[index].getOwnEstimates()
		hasLoss = hasLoss || estimates[index].hasLoss(now)
	}
	return estimates, hasLoss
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

func (e *Estimator) poolSiblings(now mesh.Time, uplink mesh.UplinkIndex) {
	pooled := &e.uplinks[uplink].pooled
	*pooled = e.uplinks[uplink].getOwnEstimates()
	for index := range e.siblings {
		if sibling := &e.siblings[index]; now < sibling.expiryTime {
			pooled.uplink.adoptIfWorse(now, &sibling.estimates[uplink].uplink)
			pooled.trunk.adoptIfWorse(now, &sibling.estimates[uplink].trunk)
		}
	}
	for _, estimate := range [...]*groupEstimate{&pooled.uplink, &pooled.trunk} { // The first explains the second.
		if estimate.isValid(now) {
			e.hasFaults, e.siteLoss = true, max(e.siteLoss, float32(estimate.Lower))
			return
		}
	}
}

func (e *groupEstimate) adoptIfWorse(now mesh.Time, other *groupEstimate) {
	if other.isValid(now) && (!e.isValid(now) || other.Lower > e.Lower) {
		*e = *other
	}
}
