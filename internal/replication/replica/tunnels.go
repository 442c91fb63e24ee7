package replica

import (
	"net/netip"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// tunnelWatcher holds what a replica needs to report its tunnels. Each heartbeat response carries that report.
type tunnelWatcher struct {
	active    *config.Config
	hubDigest uint64        // of active
	startTime mesh.Time     // when hubDigest last changed
	sites     []mesh.SiteID // the replicas and their home relays
	// unstableUplinks holds the local uplinks that may not be bound after a restart.
	unstableUplinks mesh.UplinkSet
	provenEndpoints [mesh.MaxUplinks]netip.AddrPort
}

// SetUnstableUplinks names the local uplinks that may not be bound after a restart. Their tunnels count only for a correction.
func (r *Replica) SetUnstableUplinks(uplinks mesh.UplinkSet) { r.tunnels.unstableUplinks = uplinks }

// SetProvenEndpoints names, for each local uplink, another endpoint that works on all of its tunnels to the replicas
// and their home relays, or an invalid one. The replica reports itself as heard from there.
func (r *Replica) SetProvenEndpoints(endpoints [mesh.MaxUplinks]netip.AddrPort) {
	r.tunnels.provenEndpoints = endpoints
}

func (w *tunnelWatcher) setConfig(now mesh.Time, active *config.Config) {
	if w.active != nil && active.SharesInventory(w.active) {
		return
	}
	if digest := active.HubDigest(); digest != w.hubDigest {
		w.hubDigest, w.startTime = digest, now
	}
	w.active, w.sites = active, active.ListQuorumSites()
}

func (r *Replica) reportTunnels(now mesh.Time) *wire.TunnelReport {
	w := &r.tunnels
	w.setConfig(now, r.versions.Config())
	report := &wire.TunnelReport{HubDigest: w.hubDigest, UnstableUplinks: w.unstableUplinks}
	for _, site := range w.sites {
		heard := wire.HeardSite{Site: site}
		for index, endpoint := range w.provenEndpoints {
			if site == r.options.Site && endpoint.IsValid() {
				heard.MovedSources[index] = wire.HashEndpoint(endpoint)
			}
		}
		for path, source := range r.options.Peers.ListHeardTunnels(site, max(w.startTime, now.Add(-mesh.MaxRoundTripAge))) {
			if remote := w.active.Site(site).Uplink(path.Remote); remote != nil {
				heard.RemoteUplinks[path.Local] = heard.RemoteUplinks[path.Local].With(path.Remote, true)
				if source == remote.Endpoint {
					heard.PublicUplinks = heard.PublicUplinks.With(path.Remote, true)
				} else if w.active.IsReplica(site) {
					heard.MovedSources[path.Remote] = wire.HashEndpoint(source)
				}
			}
		}
		if heard != (wire.HeardSite{Site: site}) {
			report.Sites = append(report.Sites, heard)
		}
	}
	return report
}
