// Package liveness tells which of all sites a gateway can reach, including those that it has no flows to.
//
// Any packet from a site shows that it is reachable. The other sites are pinged in turn, at a rate that does not grow with the mesh.
// A site counts as reachable until a check has failed, because the first round through a large mesh takes minutes.
// No path decision reads this package. It does no I/O and is not safe for concurrent use.
package liveness

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// Timeouts count reviews and not time, so that a stalled gateway does not find every site silent.
const (
	reviewInterval = 500 * time.Millisecond
	// pingCount is the number of reviews of a check. They outlast the transport's search through relays and metered uplinks.
	pingCount = 6
	// restCount is the least number of reviews between the end of one routine check of a site and the start of the next.
	restCount = 10
	// A site that was heard in regularCount consecutive reviews sends more than the answer to one ping, so its silence is suspicious.
	regularCount = 12
)

// checkReason selects the limit on the checks that one review starts.
type checkReason uint8

const (
	reasonFellSilent checkReason = iota
	reasonRoutine
	reasonStillSilent // Such a check sends the most packets.
	reasonCount
)

var maxNewCheckCounts = [reasonCount]int{reasonFellSilent: 50, reasonRoutine: 5, reasonStillSilent: 2}

// Network reaches other gateways. See package transport.
type Network interface {
	SendToSite(now mesh.Time, site mesh.SiteID, urgency mesh.Urgency, message []byte)
	ListHeardSites(now mesh.Time) []mesh.SiteID
}

// Snapshot is immutable. In the zero value no site is reachable.
type Snapshot struct {
	isConnected bool
	silent      mesh.SiteSet
}

// IsReachable reports whether site, which must be installed and remote, is not known to be unreachable.
func (s *Snapshot) IsReachable(site mesh.SiteID) bool {
	return s.isConnected && !s.silent.Contains(site)
}

type siteState struct {
	heardCount     uint8 // consecutive reviews, up to regularCount; it stays until a check starts
	remainingCount uint8 // of the pings of a check, and one for its verdict; 0 without a check
	restCount      uint8 // reviews until the next check may start
	isSilent       bool
}

// Tracker maintains a Snapshot.
type Tracker struct {
	site    mesh.SiteID
	network Network

	states []siteState // by ID
	// lastChecked holds the site after which the next review continues, for each reason.
	lastChecked    [reasonCount]mesh.SiteID
	isolatedCount  int // consecutive reviews in which no site was heard
	nextReviewTime mesh.Time
	snapshot       *Snapshot
}

// NewTracker returns the Tracker of site.
func NewTracker(site mesh.SiteID, network Network) *Tracker {
	return &Tracker{site: site, network: network}
}

// Advance must be called at every tick. Its result is the same pointer until a site's reachability changes.
// It is nil until a site has been heard or the first checks have ended, so that a restart need not withdraw anything.
func (t *Tracker) Advance(now mesh.Time, active *config.Config) *Snapshot {
	if now < t.nextReviewTime {
		return t.snapshot
	}
	t.nextReviewTime = now.Add(reviewInterval)
	t.states = append(t.states, make([]siteState, max(int(active.MaxSiteID())+1-len(t.states), 0))...)
	var heard mesh.SiteSet
	t.isolatedCount++
	for _, site := range t.network.ListHeardSites(now) {
		heard.Add(site)
		t.isolatedCount = 0
	}
	t.startChecks(active, heard)
	next := &Snapshot{isConnected: t.isolatedCount <= pingCount}
	for site := range active.InstalledSites() {
		if t.advanceSite(now, site.ID, heard.Contains(site.ID)); t.states[site.ID].isSilent {
			next.silent.Add(site.ID)
		}
	}
	if t.snapshot == nil && next.isConnected && t.isolatedCount > 0 {
		return nil
	}
	if t.snapshot == nil || next.isConnected != t.snapshot.isConnected || !slices.Equal(next.silent, t.snapshot.silent) {
		t.snapshot = next
	}
	return t.snapshot
}

func (t *Tracker) startChecks(active *config.Config, heard mesh.SiteSet) {
	siteCount := active.MaxSiteID()
	for reason := range reasonCount {
		site, startedCount := t.lastChecked[reason], 0
		for range siteCount {
			site = site%siteCount + 1
			state := &t.states[site]
			if site == t.site || heard.Contains(site) || !t.needsCheck(state, reason) || !active.Site(site).IsInstalled() {
				continue
			}
			state.heardCount, state.remainingCount, t.lastChecked[reason] = 0, pingCount+1, site
			if startedCount++; startedCount == maxNewCheckCounts[reason] {
				break
			}
		}
	}
}

// needsCheck takes the state of a site that was not heard. A gateway that hears nobody checks without a rest, to tell whether it is isolated.
func (t *Tracker) needsCheck(state *siteState, reason checkReason) bool {
	switch {
	case state.remainingCount > 0:
		return false
	case state.heardCount == regularCount:
		return reason == reasonFellSilent
	case state.restCount > 0 && t.isolatedCount == 0:
		return false
	case state.isSilent:
		return reason == reasonStillSilent
	}
	return reason == reasonRoutine
}

func (t *Tracker) advanceSite(now mesh.Time, site mesh.SiteID, isHeard bool) {
	state := &t.states[site]
	switch {
	case isHeard:
		*state = siteState{heardCount: min(state.heardCount+1, regularCount), restCount: restCount}
	case state.remainingCount > 1:
		state.remainingCount--
		t.network.SendToSite(now, site, mesh.Routine, []byte{byte(wire.MessagePing)})
	case state.remainingCount == 1:
		// The silence says nothing about the site while no other answers either.
		*state = siteState{isSilent: state.isSilent || t.isolatedCount == 0, restCount: restCount}
	default:
		if state.restCount = max(state.restCount, 1) - 1; state.heardCount < regularCount {
			state.heardCount = 0
		}
	}
}
