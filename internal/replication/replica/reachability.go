package replica

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// Nothing in the inventory shows whether a key, an endpoint or a carrier is right. So the leader proposes a change of how
// a replica or a relay is reached only if three voters keep their keys, and reach each other on uplinks that it leaves
// alone or returns to the endpoint from which they are heard.
// Those three can commit the correction. Like the review for hazards, this precedes the log, so releases cannot disagree on an entry.
//
// A tunnel counts only if it would also open after a restart of both ends: one end is at its public endpoint in
// the inventory, or both are at theirs, and neither is bound to a former one. Learned and former endpoints therefore prove nothing.

var errHubChangePending = errors.New("an earlier change of a replica or a relay has not yet taken effect")

// voterReport is the last heartbeat response of a voter.
type voterReport struct {
	time    mesh.Time
	tunnels *wire.TunnelReport
}

// checkReachability returns an error unless three replicas are proven to reach each other after the step from previous to next.
func (m *member) checkReachability(now mesh.Time, previous, next *config.Config) error {
	if next.SharesInventory(previous) {
		return nil
	}
	digest := previous.HubDigest()
	if digest == next.HubDigest() {
		return nil
	}
	r := m.replica
	m.voterReports[r.index] = voterReport{time: now, tunnels: r.reportTunnels(now)}
	if digest != r.tunnels.hubDigest || digest != m.state.config.HubDigest() || !m.isEstablishedLeader() {
		return errHubChangePending
	}
	proof := reachabilityProof{previous: previous, next: next, reports: map[mesh.SiteID]*wire.TunnelReport{}}
	var voters []mesh.SiteID
	for index, report := range m.voterReports {
		isFresh := report.time > r.tunnels.startTime && now.Sub(report.time) < contactTimeout
		if isFresh && report.tunnels != nil && report.tunnels.HubDigest == digest {
			voters, proof.reports[r.sites[index]] = append(voters, r.sites[index]), report.tunnels
		}
	}
	proven := proof.findLargestClique(slices.DeleteFunc(voters, proof.keepsNoUplink))
	if len(proven) >= wire.ReplicaQuorum {
		return nil
	}
	readdressed := previous.ListReaddressedReplicas(next)
	unprovenNames := r.joinReplicaNames(func(index int) bool {
		return !slices.Contains(proven, r.sites[index]) && !slices.Contains(readdressed, r.sites[index])
	})
	subject := "the relays or the replicas' regions"
	if len(readdressed) > 0 {
		subject = "the key or the uplinks of " + strings.Join(previous.ListSiteNames(readdressed), ", ")
	}
	return fmt.Errorf("changing %s would leave %d voting replicas that are proven to reach each other, expected at least %d; "+
		"first start these, or correct their uplinks: %s", subject, len(proven), wire.ReplicaQuorum, unprovenNames)
}

// reachabilityProof judges the replicas' reports, which were made under previous, for next.
type reachabilityProof struct {
	previous, next *config.Config
	reports        map[mesh.SiteID]*wire.TunnelReport // of the voters; a relay has none
}

func (p *reachabilityProof) keepsNoUplink(site mesh.SiteID) bool {
	for index := range mesh.UplinkIndex(mesh.MaxUplinks) {
		if p.isKept(tunnelEnd{site, index}) {
			return false
		}
	}
	return true
}

// isKept reports whether end works under next as it does now, also after a restart.
func (p *reachabilityProof) isKept(end tunnelEnd) bool {
	if !p.next.Site(end.site).KeepsUplink(p.previous.Site(end.site), end.index) {
		return false
	}
	// An end that loses its NAT flag still counts as behind one. It must be heard at its endpoint, to which its peers will send.
	if p.getUplink(end).NAT && !p.next.Site(end.site).Uplink(end.index).NAT && !p.isHeardAtEndpoint(end) {
		return false
	}
	report := p.reports[end.site]
	return p.isCorrected(end) || p.getUplink(end).Endpoint == p.next.Site(end.site).Uplink(end.index).Endpoint &&
		(report == nil || !report.UnstableUplinks.Contains(end.index))
}

// isCorrected reports whether next gives end the endpoint from which it is heard.
func (p *reachabilityProof) isCorrected(end tunnelEnd) bool {
	after := p.next.Site(end.site).Uplink(end.index)
	return after != nil && p.isHeardByAny(end.site, func(heard wire.HeardSite) bool {
		return heard.MovedSources[end.index] == wire.HashEndpoint(after.Endpoint)
	})
}

// findLargestClique returns the largest subset of replicas of which every pair is connected. A leader with two followers would
// not do: if it restarts with the shorter log, they must elect one of themselves.
func (p *reachabilityProof) findLargestClique(replicas []mesh.SiteID) (largest []mesh.SiteID) {
	for index, first := range replicas {
		neighbors := slices.DeleteFunc(slices.Clone(replicas[index+1:]), func(other mesh.SiteID) bool { return !p.isConnected(first, other) })
		if clique := append(p.findLargestClique(neighbors), first); len(clique) > len(largest) {
			largest = clique
		}
	}
	return largest
}

// isConnected reports whether two replicas have a tunnel to each other, or to a home relay of either.
func (p *reachabilityProof) isConnected(first, second mesh.SiteID) bool {
	return p.hasTunnel(first, second) ||
		slices.ContainsFunc(slices.Concat(p.next.HomeRelays(first), p.next.HomeRelays(second)), func(relay mesh.SiteID) bool {
			return relay != first && relay != second && p.hasTunnel(first, relay) && p.hasTunnel(second, relay)
		})
}

// tunnelEnd is an uplink of a site.
type tunnelEnd struct {
	site  mesh.SiteID
	index mesh.UplinkIndex
}

func (p *reachabilityProof) hasTunnel(first, second mesh.SiteID) bool {
	for index := range mesh.UplinkIndex(mesh.MaxUplinks * mesh.MaxUplinks) {
		near, far := tunnelEnd{first, index / mesh.MaxUplinks}, tunnelEnd{second, index % mesh.MaxUplinks}
		if p.next.HasPath(first, mesh.Path{Site: second, Local: near.index, Remote: far.index}) && p.isKept(near) && p.isKept(far) &&
			(p.isPublic(near) || p.isPublic(far) || p.opensNAT(near) && p.opensNAT(far)) && p.canHear(near, far) && p.canHear(far, near) {
			return true
		}
	}
	return false
}

// isPublic reports whether a replica hears end from its public endpoint in the inventory.
func (p *reachabilityProof) isPublic(end tunnelEnd) bool {
	return !p.getUplink(end).NAT && p.isHeardAtEndpoint(end)
}

// opensNAT reports whether end probes every replica from its endpoint in the inventory. Two such ends need no relay to pass their NATs.
func (p *reachabilityProof) opensNAT(end tunnelEnd) bool {
	return p.previous.IsReplica(end.site) && !p.getUplink(end).Metered && p.isHeardAtEndpoint(end)
}

func (p *reachabilityProof) isHeardAtEndpoint(end tunnelEnd) bool {
	return p.isCorrected(end) ||
		p.isHeardByAny(end.site, func(heard wire.HeardSite) bool { return heard.PublicUplinks.Contains(end.index) })
}

// canHear reports whether local receives what remote sends. That must be observed on a tunnel that local
// probes for ever and reports on. Any other tunnel is idle, and it suffices that local is in working order.
func (p *reachabilityProof) canHear(local, remote tunnelEnd) bool {
	report, uplink := p.reports[local.site], p.getUplink(local)
	if report == nil {
		return p.isPublic(local) || (uplink.NAT || !uplink.Endpoint.IsValid()) && p.isHeardByAny(local.site, func(heard wire.HeardSite) bool {
			return slices.ContainsFunc(heard.RemoteUplinks[:], func(uplinks mesh.UplinkSet) bool { return uplinks.Contains(local.index) })
		})
	}
	isProbed := !uplink.Metered && !p.getUplink(remote).Metered &&
		(p.previous.IsReplica(remote.site) || slices.Contains(p.previous.HomeRelays(local.site), remote.site))
	return slices.ContainsFunc(report.Sites, func(heard wire.HeardSite) bool {
		if isProbed {
			return heard.Site == remote.site && heard.RemoteUplinks[local.index].Contains(remote.index)
		}
		return heard.RemoteUplinks[local.index] != 0
	})
}

func (p *reachabilityProof) getUplink(end tunnelEnd) *config.Uplink {
	return p.previous.Site(end.site).Uplink(end.index)
}

func (p *reachabilityProof) isHeardByAny(site mesh.SiteID, matches func(wire.HeardSite) bool) bool {
	for _, report := range p.reports {
		if report != nil && slices.ContainsFunc(report.Sites, func(heard wire.HeardSite) bool { return heard.Site == site && matches(heard) }) {
			return true
		}
	}
	return false
}
