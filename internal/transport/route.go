package transport

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
)

// The Router knows paths only to the sites that are probed. To any other site, a message takes
// the path on which that site was last heard. If there is none, or it stops answering,
// a discovery pings candidate paths and adopts the first that answers.

const (
	// routeTimeout is how long messages on a learned route may go unanswered before a discovery checks it.
	routeTimeout = 400 * time.Millisecond
	// discoveryLifetime is how long a discovery continues after the last message that needed it.
	discoveryLifetime = 3 * time.Second
)

// The candidates of a discovery widen with each attempt.
const (
	scopeDirect  = iota // unmetered tunnels
	scopeRelayed        // and unmetered paths through the site's home relays
	scopeAll            // and metered paths, and one more relay
)

// learnedRoute is the path on which a peer was last heard.
type learnedRoute struct {
	path                mesh.Path // zero if none
	receiveTime         mesh.Time
	firstUnansweredTime mesh.Time // of SendToSite since receiveTime; 0 if none
}

// discovery is a search for a working path. The zero value is no search.
type discovery struct {
	requestTime mesh.Time
	backoff     backoff
}

// SendToSite transmits message once on the best known route to site. If there is none yet, the message
// waits briefly for one. It does not retain message, whose length must be between 1 and MaxMessageSize.
func (t *Transport) SendToSite(now mesh.Time, site mesh.SiteID, urgency mesh.Urgency, message []byte) {
	checkMessageSize(message)
	if !t.isRemoteSite(site) {
		return
	}
	if path, _, ok := t.router.SelectControlPath(now, site, 0); ok && t.Send(now, path, urgency, message) {
		return
	}
	p := t.ensurePeer(now, site)
	switch route := &p.route; {
	case !t.Send(now, route.path, urgency, message):
		t.holdMessage(now, p, mesh.Path{}, urgency, message)
		t.requestDiscovery(now, p)
	case route.firstUnansweredTime == 0:
		route.firstUnansweredTime = now
	case now.Sub(route.firstUnansweredTime) >= routeTimeout:
		t.requestDiscovery(now, p)
	}
	t.pingUnmeteredTunnels(now, p)
}

// pingUnmeteredTunnels seeks a better route than one from a metered uplink, which would otherwise last for as long as it answers.
// It omits tunnels into a NAT, whose signals could use that uplink.
func (t *Transport) pingUnmeteredTunnels(now mesh.Time, p *peer) {
	if !t.leavesByMeteredUplink(p.route.path) {
		return
	}
	for path := range allTunnelsBetween(t.local, p.site) {
		if !t.isMetered(p, path) && !p.site.Uplink(path.Remote).NAT && isRecent(now, t.uplinks[path.Local].receiveTime, livenessWindow) {
			t.Send(now, path, mesh.Routine, pingMessage)
		}
	}
}

// learnRoute considers the path of an authenticated packet as the route to p.
// isAnswer marks an answer to a ping or an initiation, of which the first took the fastest path.
func (t *Transport) learnRoute(now mesh.Time, p *peer, from *arrival, isAnswer bool) {
	route := &p.route
	endsDiscovery := isAnswer && p.setup != nil && p.setup.discovery != discovery{}
	if from.path != route.path && !endsDiscovery && isRecent(now, route.receiveTime, livenessWindow) &&
		(t.isMetered(p, from.path) || isAnswer && !t.leavesByMeteredUplink(route.path)) {
		return
	}
	*route = learnedRoute{path: from.path, receiveTime: from.time}
	if endsDiscovery {
		p.setup.discovery = discovery{}
		t.releaseMessages(now, p)
		t.resumeTransfers(now, p)
	}
}

// leavesByMeteredUplink accepts a path that is zero or outdated.
func (t *Transport) leavesByMeteredUplink(path mesh.Path) bool {
	uplink := t.local.Uplink(path.Local)
	return path.Site != 0 && uplink != nil && uplink.Metered
}

// isMetered reports whether either end of the valid path to p is metered.
func (t *Transport) isMetered(p *peer, path mesh.Path) bool {
	if !path.IsRelayed() {
		return p.meteredTunnels.contains(path)
	}
	return t.local.Uplink(path.Local).Metered || p.site.Uplink(path.Remote).Metered
}

func (t *Transport) requestDiscovery(now mesh.Time, p *peer) {
	t.ensureSetup(now, p).discovery.requestTime = now
	t.advanceDiscovery(now, p)
}

// advanceDiscovery pings the candidate paths if an attempt is due. Without a session, Send turns each ping into an initiation.
func (t *Transport) advanceDiscovery(now mesh.Time, p *peer) {
	search := &p.setup.discovery
	if !isRecent(now, search.requestTime, discoveryLifetime) || !search.backoff.tryAttempt(now, t.durations.getRetryInterval(now)) {
		return
	}
	var candidates []mesh.Path
	for scope := min(search.backoff.attemptCount-1, scopeAll); scope <= scopeAll && len(candidates) == 0; scope++ {
		candidates = t.listCandidates(now, p, scope)
	}
	for _, path := range candidates {
		t.Send(now, path, mesh.Urgent, pingMessage)
	}
}

func (t *Transport) listCandidates(now mesh.Time, p *peer, scope int) []mesh.Path {
	var relays []mesh.SiteID
	if scope >= scopeRelayed {
		relays = t.config.HomeRelays(p.site.ID)
	}
	if all := t.config.Relays(); scope == scopeAll && len(all) > 0 {
		if extra := all[t.random.IntN(len(all))]; !slices.Contains(relays, extra) {
			relays = append(slices.Clip(relays), extra)
		}
	}
	candidates := t.listFirstLegs(now, p.site, scope)
	for _, relay := range relays {
		if relay != t.site && relay != p.site.ID {
			candidates = append(candidates, t.listRelayedCandidates(now, p, t.config.Site(relay), scope)...)
		}
	}
	if scope < scopeAll {
		candidates = slices.DeleteFunc(candidates, func(path mesh.Path) bool { return p.site.Uplink(path.Remote).Metered })
	}
	return candidates
}

// listFirstLegs returns the tunnels to remote, without those from a metered uplink that is not needed: it is needed
// if no unmetered uplink on its network receives anything, and it does itself or narrower scopes had no answer.
func (t *Transport) listFirstLegs(now mesh.Time, remote *config.Site, scope int) []mesh.Path {
	maxAge := livenessWindow
	if scope == scopeAll {
		maxAge = routeTimeout
	}
	isReceiving := func(index int) bool { return isRecent(now, t.uplinks[index].receiveTime, maxAge) }
	return slices.DeleteFunc(slices.Collect(allTunnelsBetween(t.local, remote)), func(path mesh.Path) bool {
		uplink := t.local.Uplink(path.Local)
		if !uplink.Metered {
			return false
		}
		for index := range t.local.Uplinks {
			if other := &t.local.Uplinks[index]; !other.Metered && other.CanReach(uplink) && isReceiving(index) {
				return true
			}
		}
		return scope < scopeAll && !isReceiving(int(path.Local))
	})
}

// listRelayedCandidates returns paths to p through relay that cover every first and every second leg,
// but not every pair. If some first legs are known to work, it omits the others.
func (t *Transport) listRelayedCandidates(now mesh.Time, p *peer, relay *config.Site, scope int) []mesh.Path {
	firstLegs, neighbor := t.listFirstLegs(now, relay, scope), t.peers.Get(relay.ID)
	isSilent := func(path mesh.Path) bool { return neighbor == nil || !neighbor.getTunnel(path).isLive(now) }
	if liveLegs := slices.DeleteFunc(slices.Clone(firstLegs), isSilent); len(liveLegs) > 0 {
		firstLegs = liveLegs
	}
	secondLegs := slices.Collect(allTunnelsBetween(relay, p.site))
	if len(firstLegs) == 0 || len(secondLegs) == 0 {
		return nil
	}
	// The random offset pairs the legs differently in each attempt.
	offset := t.random.IntN(len(secondLegs))
	candidates := make([]mesh.Path, max(len(firstLegs), len(secondLegs)))
	for index := range candidates {
		candidates[index] = mesh.JoinLegs(firstLegs[index%len(firstLegs)], secondLegs[(index+offset)%len(secondLegs)])
	}
	return candidates
}
