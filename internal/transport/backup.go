package transport

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
)

// A signal needs a relay that the requester reaches and that the peer sends to. The peer's home relays may
// all be down, or cut off from either end. Signals that stay unanswered therefore also use the peer's
// backup relays, and a site behind a NAT opens tunnels to its own while its home relays are silent.

const (
	// maxBackupRelays bounds the backup relays of one site.
	maxBackupRelays = 8
	// Once the signals of a tunnel have been unanswered for backupDelay, each also uses backupsPerSignal backup relays.
	backupDelay      = minRetryInterval
	backupsPerSignal = 2

	// homeCheckInterval is the interval between two checks of the home relays. The first is due after half of it.
	homeCheckInterval = time.Second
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

// listSignalRelays returns the relays for one signal to p. They may include the local site.
func (t *Transport) listSignalRelays(now mesh.Time, p *peer, usesBackups bool) []mesh.SiteID {
	homeRelays := t.config.HomeRelays(p.site.ID)
	relays := slices.Clip(homeRelays)
	for _, relay := range [...]mesh.SiteID{p.route.path.Relay, p.signalRelay} {
		if site := t.config.Site(relay); site != nil && site.Relay && !slices.Contains(relays, relay) {
			relays = append(relays, relay)
		}
	}
	if !usesBackups {
		return relays
	}
	backups := t.listBackupRelays(p.site.ID, homeRelays)
	t.random.Shuffle(len(backups), func(i, j int) { backups[i], backups[j] = backups[j], backups[i] })
	maxCount := len(relays) + backupsPerSignal
	// The relays that answer the local site come first.
	for _, acceptsSilent := range [...]bool{false, true} {
		for _, relay := range backups {
			if len(relays) < maxCount && !slices.Contains(relays, relay) && (acceptsSilent || t.isRelayAnswering(now, relay)) {
				relays = append(relays, relay)
			}
		}
	}
	return relays
}

func (t *Transport) isRelayAnswering(now mesh.Time, relay mesh.SiteID) bool {
	p := t.peers.Get(relay)
	return p != nil && p.current != nil && isRecent(now, p.current.activityTime, maxRelaySilence)
}

// checkHomeRelays pings the backup relays of a site behind a NAT whose home relays do not answer.
func (t *Transport) checkHomeRelays(now mesh.Time) {
	for _, relay := range t.homeRelays {
		if p := t.peers.Get(relay); p == nil || !isRecent(now, p.useTime, maxRelaySilence) || t.isRelayAnswering(now, relay) {
			return
		}
	}
	if !slices.ContainsFunc(t.local.Uplinks, func(uplink config.Uplink) bool { return !isPublic(&uplink) }) {
		return
	}
	for _, relay := range t.listBackupRelays(t.site, t.homeRelays) {
		for _, path := range t.listFirstLegs(now, t.config.Site(relay), scopeAll) {
			t.Send(now, path, mesh.Routine, pingMessage)
		}
	}
}
