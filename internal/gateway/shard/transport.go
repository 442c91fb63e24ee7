package shard

import (
	"bytes"
	"cmp"
	"iter"
	"net/netip"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/transport"
	"pathmesh.example/pathmesh/internal/wire"
)

// Transport is the core's view of the transports of all shards. Each method calls its namesake of transport.Transport.
type Transport Set

// Transport returns the view of all transports.
func (s *Set) Transport() *Transport { return (*Transport)(s) }

func (t *Transport) getSet() *Set { return (*Set)(t) }

// Send does not wait for a shard with a thread of its own, and then returns true: a message that is refused later counts as lost.
func (t *Transport) Send(now mesh.Time, path mesh.Path, urgency mesh.Urgency, message []byte) bool {
	shard := t.getSet().findShard(path.Site)
	if t.isInline {
		return shard.transport.Send(now, path, urgency, message)
	}
	queued, mode := bytes.Clone(message), deliverPacket
	if urgency == mesh.Routine { // A system call to wake the shard for each acknowledgement took a tenth of the core's time.
		mode, shard.hasRoutinePackets = deliverRoutinePacket, true
	}
	shard.post(now, mode, func(now mesh.Time) {
		if !slices.Contains(shard.restartingSites, path.Site) { // Otherwise the message is for the previous process.
			shard.transport.Send(now, path, urgency, queued)
		}
	})
	return true
}

// SendToSite does not retain message.
func (t *Transport) SendToSite(now mesh.Time, site mesh.SiteID, urgency mesh.Urgency, message []byte) {
	shard, queued := t.getSet().findShard(site), bytes.Clone(message)
	shard.post(now, deliverPacket, func(now mesh.Time) { shard.transport.SendToSite(now, site, urgency, queued) })
}

// SendReliable retains message.
func (t *Transport) SendReliable(now mesh.Time, site mesh.SiteID, message []byte) {
	shard := t.getSet().findShard(site)
	shard.post(now, deliverPacket, func(now mesh.Time) { shard.transport.SendReliable(now, site, message) })
}

// SendBulk retains bulk. No mailbox drops it, because its sender has no timeout.
func (t *Transport) SendBulk(now mesh.Time, site mesh.SiteID, bulk *mesh.BulkTransfer) {
	shard := t.getSet().findShard(site)
	shard.post(now, deliverNow, func(now mesh.Time) { shard.transport.SendBulk(now, site, bulk) })
}

// GetWireVersion does not wait for a shard that has reported a session with site.
func (t *Transport) GetWireVersion(site mesh.SiteID) uint8 {
	version := t.wireVersions[site]
	if version == 0 {
		t.getSet().readShard(site, func(shard *Shard) { version = shard.transport.GetWireVersion(site) })
	}
	return version
}

// GetMaxFeatureLevel returns 0 if there is no session with site.
func (t *Transport) GetMaxFeatureLevel(site mesh.SiteID) (level config.FeatureLevel) {
	t.getSet().readShard(site, func(shard *Shard) { level = shard.transport.GetMaxFeatureLevel(site) })
	return level
}

// GetEndpoint returns the remote endpoint of the first leg of path.
func (t *Transport) GetEndpoint(path mesh.Path) (endpoint netip.AddrPort) {
	t.getSet().readShard(path.FirstLeg().Site, func(shard *Shard) { endpoint = shard.transport.GetEndpoint(path) })
	return endpoint
}

// ListHeardTunnels yields a copy, so that the shard need not wait for the caller.
func (t *Transport) ListHeardTunnels(site mesh.SiteID, startTime mesh.Time) iter.Seq2[mesh.Path, netip.AddrPort] {
	var paths []mesh.Path
	var endpoints []netip.AddrPort
	t.getSet().readShard(site, func(shard *Shard) {
		for path, endpoint := range shard.transport.ListHeardTunnels(site, startTime) {
			paths, endpoints = append(paths, path), append(endpoints, endpoint)
		}
	})
	return func(yield func(mesh.Path, netip.AddrPort) bool) {
		for index, path := range paths {
			if !yield(path, endpoints[index]) {
				return
			}
		}
	}
}

// ListHeardSites concatenates the lists of all shards.
func (t *Transport) ListHeardSites(now mesh.Time) (sites []mesh.SiteID) {
	for shard := range t.getSet().lockEach {
		sites = append(sites, shard.transport.ListHeardSites(now)...)
	}
	return sites
}

// SetPeerObserver registers observer, which the threads of the shards call concurrently.
func (t *Transport) SetPeerObserver(observer transport.PeerObserver) {
	for shard := range t.getSet().lockEach {
		shard.transport.SetPeerObserver(observer)
	}
}

// RequestRekey takes effect by the next tick.
func (t *Transport) RequestRekey(now mesh.Time, site mesh.SiteID) {
	shard := t.getSet().findShard(site)
	shard.post(now, deliverLater, func(mesh.Time) { shard.transport.RequestRekey(site) })
}

// Counters returns the sums over all shards. The packets that a full mailbox dropped count as rate limited.
func (t *Transport) Counters() (counters transport.Counters) {
	_, taskDropCount := t.mailbox.readCounts()
	_, bindingDropCount := t.bindings.readCounts()
	counters.Rejected[transport.RejectRateLimited] = taskDropCount + bindingDropCount
	for shard := range t.getSet().lockEach {
		_, dropCount := shard.mailbox.readCounts()
		counters.Add(shard.transport.Counters())
		counters.Rejected[transport.RejectRateLimited] += dropCount
	}
	return counters
}

// DescribeVersionMismatch returns the description of any shard that has one.
func (t *Transport) DescribeVersionMismatch(now mesh.Time) (description string) {
	for shard := range t.getSet().lockEach {
		description = cmp.Or(description, shard.transport.DescribeVersionMismatch(now))
	}
	return description
}

// FindDuplicateKeyReporter returns the reporter of any shard that has one.
func (t *Transport) FindDuplicateKeyReporter(now mesh.Time) (*config.Site, bool) {
	for shard := range t.getSet().lockEach {
		if reporter, ok := shard.transport.FindDuplicateKeyReporter(now); ok {
			return reporter, true
		}
	}
	return nil, false
}

// FindEndpointMismatch takes the shard with the most peers as a sample of all.
func (t *Transport) FindEndpointMismatch(now mesh.Time, uplink mesh.UplinkIndex) (observed netip.AddrPort, isMismatch bool) {
	t.getSet().Lock()
	defer t.getSet().Unlock()
	largest := slices.MaxFunc(t.shards, func(a, b *Shard) int { return cmp.Compare(a.transport.PeerCount(), b.transport.PeerCount()) })
	return largest.transport.FindEndpointMismatch(now, uplink)
}

// ExportSessions returns the sessions of all shards, whose threads must have stopped.
func (t *Transport) ExportSessions() (sessions []transport.ExportedSession) {
	for shard := range t.getSet().lockEach {
		sessions = append(sessions, shard.transport.ExportSessions()...)
	}
	return sessions
}

// AdoptSessions passes each of sessions to the shard of its site.
func (t *Transport) AdoptSessions(now mesh.Time, sessions []transport.ExportedSession) {
	for shard := range t.getSet().lockEach {
		for index := range sessions {
			if t.getSet().findShard(sessions[index].Site) == shard {
				shard.transport.AdoptSession(now, &sessions[index])
			}
		}
	}
}

// CountArrivedFragments calls transport.Transport.CountArrivedFragments.
func (t *Transport) CountArrivedFragments(site mesh.SiteID) (count int) {
	t.getSet().readShard(site, func(shard *Shard) { count = shard.transport.CountArrivedFragments(site) })
	return count
}

// SealEndpointProbes returns the probes by their tunnels.
func (t *Transport) SealEndpointProbes(
	now mesh.Time, site mesh.SiteID, uplink mesh.UplinkIndex, source netip.AddrPort,
) (probes map[mesh.Path]mesh.Datagram) {
	t.getSet().readShard(site, func(shard *Shard) { probes = shard.transport.SealEndpointProbes(now, site, uplink, source) })
	return probes
}

// OpenEndpointEcho takes a packet whose header names site as its sender.
func (t *Transport) OpenEndpointEcho(site mesh.SiteID, packet []byte) (probe wire.EndpointProbe, ok bool) {
	t.getSet().readShard(site, func(shard *Shard) { probe, ok = shard.transport.OpenEndpointEcho(packet) })
	return probe, ok
}

// FindUnknownSender returns the result of any shard that has one, and prefers a sender of this mesh.
func (t *Transport) FindUnknownSender(now mesh.Time) (found mesh.UnknownSender) {
	for shard := range t.getSet().lockEach {
		if sender := shard.transport.FindUnknownSender(now); found.Site == 0 || sender.IsOfMesh {
			found = sender
		}
	}
	return found
}

// SetTrialUplink calls transport.Transport.SetTrialUplink in each shard.
func (s *Set) SetTrialUplink(now mesh.Time, trial config.Uplink, indexes mesh.UplinkSet) {
	for shard := range s.lockEach {
		shard.transport.SetTrialUplink(now, trial, indexes)
	}
}
