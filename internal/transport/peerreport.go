package transport

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// Only a peer can see two faults of a site: that its packets come from another endpoint than the
// inventory's, and that two processes hold its key. The peer reports them for as long as they last.

const (
	// reportLifetime tolerates the loss of one periodic report.
	reportLifetime = 2*expiryInterval + livenessWindow
	// minOverlap exceeds the time for which queues can hold the packets of a process that has ended.
	minOverlap = 5 * time.Second
)

var duplicateKeyMessage = []byte{byte(wire.MessageDuplicateKey)}

// peerReports holds what peers report about the local site.
type peerReports struct {
	// endpoints holds, by local uplink, the latest report of each peer that sees another endpoint than the inventory's.
	endpoints [mesh.MaxUplinks]map[mesh.SiteID]endpointReport
	// duplicates holds the latest reports of a duplicate key by two different peers, newest first.
	duplicates [2]duplicateReport
}

type duplicateReport struct {
	site mesh.SiteID
	time mesh.Time
}

type endpointReport struct {
	endpoint netip.AddrPort
	time     mesh.Time
}

// predecessor is the session of a peer's previous process. Its control packets are never delivered: they only show that it still runs.
type predecessor struct {
	// receivesData ends with the first expiry pass after dataEndTime.
	receivesData bool
	dataEndTime  mesh.Time
	session      *session
	reportTime   mesh.Time // the earliest time of the next report
}

// supersedeProcess keeps the current session of p, whose key another process has just proven to hold.
func (p *peer) supersedeProcess(now mesh.Time) {
	if p.current != nil {
		p.current.activityTime = now
		p.predecessor = &predecessor{session: p.current, reportTime: now.Add(minOverlap), receivesData: true, dataEndTime: now.Add(livenessWindow)}
	}
}

// detectDuplicateKey tells both processes if a packet of an unknown session is a new one from the predecessor. It modifies packet.
func (t *Transport) detectDuplicateKey(now mesh.Time, p *peer, from *arrival, header wire.SessionHeader, packet []byte) {
	previous := p.predecessor
	if previous == nil || previous.session.keys.ReceiveKeyID != header.KeyID || !from.isDirect() || from.time < previous.reportTime {
		return
	}
	if _, isNewest, ok := t.openMessage(previous.session, from.path, header.Counter, packet); !ok || !isNewest {
		return
	}
	previous.session.activityTime, previous.reportTime = now, now.Add(livenessWindow)
	report := t.sealMessage(t.datagramBuffer[:0], previous.session, from.path, mesh.Routine, duplicateKeyMessage)
	t.sendDatagram(p, from.path, from.source, report)
	t.SendToSite(now, p.site.ID, mesh.Routine, duplicateKeyMessage)
}

// reportMovedEndpoints tells p which of its public uplinks deliver from another endpoint than the inventory's.
func (t *Transport) reportMovedEndpoints(now mesh.Time, p *peer) {
	if !p.hasMovedEndpoint || p.current == nil {
		return
	}
	for path, tunnel := range p.allTunnels() {
		if !tunnel.isDynamic() && tunnel.isLive(now) && tunnel.endpoint != p.site.Uplink(path.Remote).Endpoint {
			t.sendDirect(p, path, mesh.Routine, wire.AppendEndpointChange(nil, tunnel.endpoint))
		}
	}
}

func (r *peerReports) recordEndpoint(now mesh.Time, path mesh.Path, endpoint netip.AddrPort) {
	if r.endpoints[path.Local] == nil {
		r.endpoints[path.Local] = make(map[mesh.SiteID]endpointReport)
	}
	r.endpoints[path.Local][path.Site] = endpointReport{endpoint: endpoint, time: now}
}

// FindEndpointMismatch returns the endpoint that most peers of a public uplink see, if that is not the inventory's.
// A minority does not count, because a NAT at the peer's end can rewrite the source too.
func (t *Transport) FindEndpointMismatch(now mesh.Time, uplink mesh.UplinkIndex) (observed netip.AddrPort, isMismatch bool) {
	reports, entry := t.reports.endpoints[uplink], t.local.Uplink(uplink)
	maps.DeleteFunc(reports, func(_ mesh.SiteID, report endpointReport) bool {
		return entry == nil || !isPublic(entry) || report.endpoint == entry.Endpoint || !isRecent(now, report.time, reportLifetime)
	})
	if len(reports) == 0 {
		return netip.AddrPort{}, false
	}
	peerCount := 0
	for _, p := range t.peers.ListValues() {
		_, latest := p.findLatestTunnel(func(path mesh.Path) bool { return path.Local == uplink })
		if latest != nil && isRecent(now, latest.receiveTime, expiryInterval) {
			peerCount++
		}
	}
	// The lowest site ID makes the result stable if a NAT gives each peer another port.
	return reports[slices.Min(slices.Collect(maps.Keys(reports)))].endpoint, 2*len(reports) > peerCount
}

// FindDuplicateKeyReporter returns a peer that has recently seen two processes use the local site's key.
// A second peer must agree, or any site could make this one give up its virtual address. A relay or a replica
// is believed alone if no other one of its kind, and no relay, is heard.
func (t *Transport) FindDuplicateKeyReporter(now mesh.Time) (*config.Site, bool) {
	reporter, older := t.config.Site(t.reports.duplicates[0].site), t.reports.duplicates[1]
	if reporter == nil || !isRecent(now, t.reports.duplicates[0].time, reportLifetime) {
		return nil, false
	}
	if older.site != 0 && isRecent(now, older.time, reportLifetime) {
		return reporter, true
	}
	// A site that has lost its relay asks other sites, which never hear the second process. So only a relay can contradict a relay.
	return reporter, (reporter.Relay || t.config.IsReplica(reporter.ID)) && !slices.ContainsFunc(t.peers.ListValues(), func(p *peer) bool {
		return p.site.ID != reporter.ID && (p.site.Relay || !reporter.Relay && t.config.IsReplica(p.site.ID)) && p.isSessionLive(now)
	})
}

func (r *peerReports) recordDuplicateKey(now mesh.Time, site mesh.SiteID) {
	if r.duplicates[0].site != site {
		r.duplicates[1] = r.duplicates[0]
	}
	r.duplicates[0] = duplicateReport{site, now}
}
