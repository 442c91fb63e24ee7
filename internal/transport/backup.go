package transport

import (
	"cmp"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
)

// A signal needs a relay that the requester reaches and that the peer sends to. The peer's home relays may
// all be down, or cut off from either end. Signals that stay unanswered therefore also use the peer's
// backup relays, and a site behind a NAT opens tunnels to its own while its home relays are silent.

const (
	// maxStartupRelayCount bounds the relays, besides its home relays, that a starting gateway contacts.
	maxStartupRelayCount = 16
	// maxBackupRelays bounds the backup relays of one site.
	maxBackupRelays = 8
	// Once the signals of a tunnel have been unanswered for a delay, each also uses a number of backup relays.
	// Both depend on whether flows use the tunnel.
	flowBackupDelay, flowBackupCount = minRetryInterval, 2
	idleBackupDelay, idleBackupCount = 2 * time.Second, 1

	// maxOpenedSiteCount is the size of the largest mesh in which all sites may contact each other when the relays fail.
	maxOpenedSiteCount = 64
	// mappingRefreshInterval lets a mapping outlive one lost refresh.
	mappingRefreshInterval = mappingLifetime / 3

	// homeCheckInterval is the interval between two rounds of pings while no home relay answers.
	homeCheckInterval = time.Second
	// firstContactTimeout is how long after the start the home relays must have answered.
	firstContactTimeout = 500 * time.Millisecond
	// maxRelaySilence exceeds the longest interval between two probes of a home relay.
	maxRelaySilence = 2500 * time.Millisecond
)

// listBackupRelays returns the relays that follow the first of homeRelays in the inventory, other than those and site.
func (t *Transport) listBackupRelays(site mesh.SiteID, homeRelays []mesh.SiteID) []mesh.SiteID {
	if len(homeRelays) == 0 {
		return nil
	}
	relays, backups := t.config.Relays(), make([]mesh.SiteID, 0, maxBackupRelays)
	firstIndex := slices.Index(relays, homeRelays[0])
	for offset := 1; offset < len(relays) && len(backups) < maxBackupRelays; offset++ {
		if relay := relays[(firstIndex+offset)%len(relays)]; relay != site && !slices.Contains(homeRelays, relay) {
			backups = append(backups, relay)
		}
	}
	return backups
}

// listSignalRelays returns the relays for the next signal of m, a mapping of p. They may include the local site.
func (t *Transport) listSignalRelays(now mesh.Time, p *peer, m *mapping) []mesh.SiteID {
	homeRelays := t.config.HomeRelays(p.site.ID)
	relays := slices.Clip(homeRelays)
	for _, relay := range [...]mesh.SiteID{p.route.path.Relay, p.signalRelay} {
		if site := t.config.Site(relay); site != nil && site.Relay && !slices.Contains(relays, relay) {
			relays = append(relays, relay)
		}
	}
	delay, backupCount := idleBackupDelay, idleBackupCount
	if m.signalBackoff.servesFlows(now) || (p.setup != nil && p.setup.handshake.backoff.servesFlows(now)) {
		delay, backupCount = flowBackupDelay, flowBackupCount
	}
	m.firstSignalTime = cmp.Or(m.firstSignalTime, now)
	if now.Sub(m.firstSignalTime) < delay {
		return relays
	}
	m.backupRound++
	backups := t.listBackupRelays(p.site.ID, homeRelays)
	if len(backups) > 0 {
		firstIndex := m.backupRound * backupCount % len(backups)
		backups = slices.Concat(backups[firstIndex:], backups[:firstIndex])
	}
	maxCount := len(relays) + backupCount
	// The relays that answer the local site come first. Each round starts further on in the list.
	for _, acceptsSilent := range [...]bool{false, true} {
		for _, relay := range backups {
			if len(relays) < maxCount && !slices.Contains(relays, relay) && (acceptsSilent || t.isRelayAnswering(now, relay)) {
				relays = append(relays, relay)
			}
		}
	}
	return relays
}

// omitBusyRelays returns relays without those that are busy, but with one that answers and has budget for class, if there is any.
func (t *Transport) omitBusyRelays(now mesh.Time, relays []mesh.SiteID, class mesh.MessageClass) []mesh.SiteID {
	var selected, busy []mesh.SiteID
	isCovered := false
	for _, relay := range relays {
		switch tunnel := (mesh.Path{Site: relay}); {
		case !t.isRelayAnswering(now, relay):
			selected = append(selected, relay)
		case !t.IsBusy(tunnel):
			selected, isCovered = append(selected, relay), true
		case t.HasBudget(now, tunnel, class):
			busy = append(busy, relay)
		}
	}
	if !isCovered && len(busy) > 0 {
		selected = append(selected, busy[t.random.IntN(len(busy))])
	}
	return selected
}

func (t *Transport) isRelayAnswering(now mesh.Time, relay mesh.SiteID) bool {
	p := t.peers.Get(relay)
	return p != nil && p.current != nil && isRecent(now, p.current.activityTime, maxRelaySilence)
}

// canRelaySignal reports whether relay has lately been heard on a tunnel that has not gone down since.
// The prober shows that seconds before maxRelaySilence does, and a failover to the local site may be waiting.
func (t *Transport) canRelaySignal(now mesh.Time, relay mesh.SiteID) bool {
	if !t.isRelayAnswering(now, relay) {
		return false
	}
	p := t.peers.Get(relay)
	for path := range allTunnelsBetween(t.local, p.site) {
		if isRecent(now, p.getTunnel(path).receiveTime, maxRelaySilence) && !t.router.IsDown(path) {
			return true
		}
	}
	return false
}

// MaintainReachability keeps the local site reachable through relays. A caller that probes the home relays calls it on every tick.
// The first call contacts the relays, which may have forwarded packets to the previous process (early.go). For a
// site behind a NAT, later calls ping the backup relays while the home relays do not answer.
func (t *Transport) MaintainReachability(now mesh.Time) {
	switch {
	case t.nextHomeCheckTime == 0:
		t.nextHomeCheckTime = now.Add(firstContactTimeout)
		t.firstHomeCheckTime = t.nextHomeCheckTime
		t.pingRelays(now, t.listStartupRelays(), scopeDirect)
	case now >= t.nextHomeCheckTime && t.hasDynamicUplink() && !t.isHomeRelayAnswering(now):
		t.nextHomeCheckTime = now.Add(homeCheckInterval)
		t.pingRelays(now, slices.Concat(t.homeRelays, t.listBackupRelays(t.site, t.homeRelays)), scopeAll)
		t.openNATsToSites(now)
	}
}

// openNATsToSites pings sites from each local NAT, if neither a relay nor a public uplink could bring a signal.
// Any site may own flows to the local one whose bindings never arrived, and needs such a tunnel for their failover.
func (t *Transport) openNATsToSites(now mesh.Time) {
	if now.Sub(t.firstHomeCheckTime) < homeCheckInterval ||
		slices.ContainsFunc(t.config.Relays(), func(relay mesh.SiteID) bool { return t.canRelaySignal(now, relay) }) {
		return
	}
	for _, site := range t.listSitesToOpen(now) {
		if site.ID == t.site || t.isForeign(site.ID) {
			continue
		}
		for path := range allTunnelsBetween(t.local, site) {
			p := t.peers.Get(site.ID)
			isOpen := p != nil && isRecent(now, p.getTunnel(path).receiveTime, mappingRefreshInterval)
			if !isOpen && isPublic(site.Uplink(path.Remote)) && t.needsSignal(now, path.Local) {
				// Like scheduled probes, these rounds have a fixed rate. The signals of another uplink must not take their budget.
				t.sendMessage(now, path, mesh.Routine, mesh.ClassAgreed, pingMessage)
			}
		}
	}
}

// needsSignal reports whether the uplink at index is dynamic, and no public uplink on its network receives anything.
func (t *Transport) needsSignal(now mesh.Time, index mesh.UplinkIndex) bool {
	uplink := t.local.Uplink(index)
	for otherIndex := range t.local.Uplinks {
		other := &t.local.Uplinks[otherIndex]
		if isPublic(other) && other.CanReach(uplink) && isRecent(now, t.uplinks[otherIndex].receiveTime, livenessWindow) {
			return false
		}
	}
	return !isPublic(uplink)
}

// isHomeRelayAnswering tells the other shards what this one knows, because a home relay may belong to any.
func (t *Transport) isHomeRelayAnswering(now mesh.Time) bool {
	for _, relay := range t.homeRelays {
		if t.canRelaySignal(now, relay) {
			t.group.homeRelayTime.Store(int64(now))
			return true
		}
	}
	return slices.ContainsFunc(t.homeRelays, t.isForeign) && isRecent(now, mesh.Time(t.group.homeRelayTime.Load()), homeCheckInterval)
}

// listStartupRelays returns the home relays, and then the others among the inventory's first maxStartupRelayCount.
func (t *Transport) listStartupRelays() []mesh.SiteID {
	relays := slices.Clip(t.homeRelays)
	for index, relay := range t.config.Relays() {
		if index < maxStartupRelayCount && !slices.Contains(relays, relay) {
			relays = append(relays, relay)
		}
	}
	return relays
}

// hasDynamicUplink reports whether a local uplink is not publicly reachable.
func (t *Transport) hasDynamicUplink() bool {
	return slices.ContainsFunc(t.local.Uplinks, func(uplink config.Uplink) bool { return !uplink.IsVacant() && !isPublic(&uplink) })
}

// pingRelays opens the tunnels of a discovery's scope to those of relays that belong to this shard.
func (t *Transport) pingRelays(now mesh.Time, relays []mesh.SiteID, scope int) {
	for _, relay := range relays {
		if t.isForeign(relay) {
			continue
		}
		for _, path := range t.listFirstLegs(now, t.config.Site(relay), scope) {
			t.Send(now, path, mesh.Routine, pingMessage)
		}
	}
}
