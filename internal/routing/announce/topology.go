package announce

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/rib"
)

// A branch holds one link, to its first reachable home relay, and a relay holds links to the next relays in ID order.
// Those pairs probe each other anyway, so the links need no keepalive, and a change crosses at most three of them among 25 relays.
//
// A gateway that reaches no such upstream site draws another relay. Until one answers, it also holds temporary links to
// a few sites that it draws. Those form a connected random graph without any relay. One link keeps changing its site, which
// joins the parts of a mesh whose split has ended. A relay that misses any of its neighbors has that one too, because the
// relays that it reaches may be a part of their own.
//
// Random draws rarely find the other sites of a small part. So a gateway whose draws keep failing also tries the announcing sites in turn.
// In a large part the draws succeed, so its gateways do not all turn to one announcing site.
const (
	reviewInterval = 200 * time.Millisecond
	// maxRelayLinkCount equals the number of relays that a relay probes.
	maxRelayLinkCount = 12
	// fallbackDelay outlasts the restart of a relay, so that its branches do not add handshakes to the load of the others.
	fallbackDelay = 2 * time.Second
	// fallbackTimeout is the time in which a drawn site must answer. It covers a handshake and a hole punch.
	fallbackTimeout = 2500 * time.Millisecond
	// A gateway tries the announcing sites once fewer than minDrawnLinkCount drawn sites have answered for originSearchDelay.
	minDrawnLinkCount = 2
	originSearchDelay = 2 * fallbackTimeout
	// originLinkCount announcing sites are tried at once.
	originLinkCount = 4
	// segmentRetention is how long a gateway keeps the routes that it only passed on. While relays are down, it is drawn again and again.
	segmentRetention = 10 * time.Minute
)

// The indexes of topology.fallbacks.
const (
	fallbackRelay    = iota
	fallbackRotating // any site, replaced after each fallbackTimeout
	fallbackLivePeer // a site with flows to this one, which needs its routes first
	fallbackAnySite
	fallbackSameRegion  // It needs no trunk.
	fallbackFirstOrigin // From here on: the announcing sites, in ID order.
	fallbackCount       = fallbackFirstOrigin + originLinkCount
)

type topology struct {
	nextReviewTime mesh.Time
	upstreamTime   mesh.Time     // when an upstream site was last reachable
	completeTime   mesh.Time     // when no neighbor of a relay was last missing
	linkedTime     mesh.Time     // when the gateway last needed no fallback, or minDrawnLinkCount drawn sites answered
	origins        []mesh.SiteID // the sites with permitted prefixes, ascending; the protocol is idle without any
	lag            lag
	lastOrigin     mesh.SiteID // the announcing site that was tried last
	fallbacks      [fallbackCount]fallback
	heldSites      []mesh.SiteID    // those with a localHold
	segments       []mesh.SegmentID // those whose announcements the gateway asks for
	pruneTime      mesh.Time        // when those of the other segments are dropped
}

type fallback struct {
	site   mesh.SiteID
	expiry mesh.Time
}

// reviewTopology sets the localHold of every link.
func (s *Speaker) reviewTopology(now mesh.Time) {
	t := &s.topology
	if now < t.nextReviewTime {
		return
	}
	t.nextReviewTime = now.Add(reviewInterval)
	previousSites := t.heldSites
	t.heldSites = nil
	if s.isEnabled() && s.config.Site(s.options.Site) != nil {
		s.holdLinks(now)
	} else {
		s.linkDeadline = now
	}
	for _, site := range previousSites {
		if l := s.linkBySite[site]; l != nil && !slices.Contains(t.heldSites, site) {
			l.localHold, l.isReachable = holdNone, false
			s.scheduleHello(now, l) // It is sent only if the neighbor holds the link.
		}
	}
	s.selectSegments(now)
}

// selectSegments asks for the site's own segments, or for all while the gateway passes announcements on: as a relay, or on a temporary link.
func (s *Speaker) selectSegments(now mesh.Time) {
	site := s.options.Site
	isTemporary := func(l *link) bool { return l.localHold == holdTemporary || l.remoteHold == holdTemporary }
	if local := s.config.Site(site); local != nil && local.Relay || slices.ContainsFunc(s.links, isTemporary) {
		site = 0
	}
	if segments := rib.ListSegments(s.config, site); !slices.Equal(segments, s.topology.segments) {
		s.topology.segments, s.topology.pruneTime = segments, now.Add(segmentRetention)
		for _, l := range s.links {
			s.restartLink(now, l)
		}
	} else if now >= s.topology.pruneTime {
		s.topology.pruneTime = mesh.Never
		s.dropAnnouncements(func(id rib.Origin) bool { return !slices.Contains(segments, id.Segment) })
	}
}

func (s *Speaker) holdLinks(now mesh.Time) {
	t := &s.topology
	reachableCount, expectedCount := s.holdUpstreamLinks(now)
	if reachableCount > 0 || expectedCount == 0 {
		t.upstreamTime = now
	}
	if reachableCount == expectedCount || !s.config.Site(s.options.Site).Relay {
		t.completeTime = now
	}
	if now.Sub(t.upstreamTime) >= fallbackDelay && !s.holdFallbackLink(now, fallbackRelay) {
		s.holdTemporaryLinks(now)
		return
	}
	if t.linkedTime = now; now.Sub(max(t.completeTime, s.startTime)) >= fallbackDelay {
		s.holdFallbackLink(now, fallbackRotating)
	}
	if s.isLagging(now) {
		s.holdFallbackLink(now, fallbackSameRegion)
	}
}

// holdTemporaryLinks holds the links of a gateway that no relay answers.
func (s *Speaker) holdTemporaryLinks(now mesh.Time) {
	answerCount := 0
	for index := fallbackRelay + 1; index < fallbackFirstOrigin; index++ {
		if s.holdFallbackLink(now, index) {
			answerCount++
		}
	}
	if answerCount >= minDrawnLinkCount {
		s.topology.linkedTime = now
	}
	if now.Sub(s.topology.linkedTime) >= originSearchDelay {
		for index := fallbackFirstOrigin; index < fallbackCount; index++ {
			s.holdFallbackLink(now, index)
		}
	}
}

// holdUpstreamLinks returns how many upstream sites are reachable, and how many would be without faults.
func (s *Speaker) holdUpstreamLinks(now mesh.Time) (reachableCount, expectedCount int) {
	relays := s.config.Relays()
	ownIndex := slices.Index(relays, s.options.Site)
	if ownIndex < 0 {
		for _, relay := range s.config.HomeRelays(s.options.Site) {
			if s.isReachable(now, relay) && s.holdLink(now, relay, holdPermanent) {
				if s.linkBySite[relay].remoteEpoch == 0 { // The relay has not answered yet.
					return 0, 1
				}
				return 1, 1
			}
		}
		return 0, 1
	}
	expectedCount = min(len(relays)-1, maxRelayLinkCount)
	for offset := 1; offset <= expectedCount; offset++ {
		if s.holdLink(now, relays[(ownIndex+offset)%len(relays)], holdPermanent) {
			reachableCount++
		}
	}
	return reachableCount, expectedCount
}

// holdFallbackLink reports whether the site of the fallback with index answers.
func (s *Speaker) holdFallbackLink(now mesh.Time, index int) bool {
	slot, hold := &s.topology.fallbacks[index], holdTemporary
	if now >= slot.expiry {
		*slot = fallback{s.drawFallbackSite(now, index), now.Add(fallbackTimeout)}
	}
	if slot.site == s.options.Site || !s.config.Site(slot.site).IsInstalled() || slices.Contains(s.topology.heldSites, slot.site) {
		slot.expiry = now // The next review draws again.
		return false
	}
	if index == fallbackRelay {
		hold = holdPermanent
	}
	s.options.Network.ProbePeer(now, now.Add(fallbackTimeout), slot.site)
	isAnswering := s.holdLink(now, slot.site, hold) && s.linkBySite[slot.site].hello.attempt <= 1
	if isAnswering && index != fallbackRotating {
		slot.expiry = now.Add(fallbackTimeout)
	}
	return isAnswering
}

// drawFallbackSite returns 0 for fallbackRelay in a mesh without relays.
func (s *Speaker) drawFallbackSite(now mesh.Time, index int) mesh.SiteID {
	if index >= fallbackFirstOrigin {
		return s.selectNextOrigin()
	}
	var candidates []mesh.SiteID
	switch index {
	case fallbackRelay:
		if candidates = s.config.Relays(); len(candidates) == 0 {
			return 0
		}
	case fallbackLivePeer:
		candidates = s.options.Network.AppendLivePeers(now, nil)
	case fallbackSameRegion:
		region := s.config.Site(s.options.Site).Region
		for site := range s.config.InstalledSites() {
			if site.Region == region && site.ID != s.options.Site {
				candidates = append(candidates, site.ID)
			}
		}
	}
	if len(candidates) > 0 {
		return candidates[s.options.Random.IntN(len(candidates))]
	}
	return s.config.GetInstalledSite(s.options.Random.IntN(s.config.InstalledSiteCount()))
}

// selectNextOrigin returns the announcing site that follows the previous result in ID order, cyclically.
func (s *Speaker) selectNextOrigin() mesh.SiteID {
	t := &s.topology
	index, _ := slices.BinarySearch(t.origins, t.lastOrigin+1)
	t.lastOrigin = t.origins[index%len(t.origins)]
	return t.lastOrigin
}

// isReachable reports whether site has a live path, and runs a release that knows this protocol.
func (s *Speaker) isReachable(now mesh.Time, site mesh.SiteID) bool {
	_, _, isLive := s.options.Network.SelectControlPath(now, site, 0)
	return isLive && s.speaksProtocol(site)
}

func (s *Speaker) speaksProtocol(site mesh.SiteID) bool {
	return s.options.Network.GetMaxFeatureLevel(site) >= config.LevelRoutes
}

// holdLink keeps the link to site, which it creates once site is reachable, and reports whether it is and answers.
// A hello follows each outage, because the neighbor may have restarted or backed off.
func (s *Speaker) holdLink(now mesh.Time, site mesh.SiteID, hold linkHold) bool {
	l, isReachable := s.linkBySite[site], s.isReachable(now, site)
	if l == nil && !isReachable {
		return false
	}
	if l == nil {
		l = s.addLink(site)
	}
	if isReachable && (!l.isReachable || l.localHold != hold) {
		s.scheduleHello(now, l)
	}
	l.localHold, l.isReachable, s.topology.heldSites = hold, isReachable, append(s.topology.heldSites, site)
	return isReachable && !l.isStalled(now) && !s.isDownloadStalled(now, l)
}
