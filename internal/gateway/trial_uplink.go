package gateway

import (
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// A gateway that has missed the replacement of its uplinks, or has lost its disk since, knows only indexes that its peers
// reject. Its driver can attach the new link to every other index. The peers answer on the right one, which carries only gossip.

// ListTrialUplinks returns one argument of QueryThroughTrialUplink for each network on which a hub of this site has an endpoint.
func (g *Gateway) ListTrialUplinks() (trials []config.Uplink) {
	for _, hub := range g.listTrialHubs() {
		for _, uplink := range g.Config().Site(hub).Uplinks {
			if uplink.Endpoint.IsValid() && !slices.ContainsFunc(trials, func(trial config.Uplink) bool { return trial.CanReach(&uplink) }) {
				trials = append(trials, config.Uplink{CarrierID: uplink.CarrierID, NetworkID: uplink.NetworkID, NAT: true})
			}
		}
	}
	return trials
}

// QueryThroughTrialUplink asks the hubs for their version, with trial at indexes.
func (g *Gateway) QueryThroughTrialUplink(now mesh.Time, trial config.Uplink, indexes mesh.UplinkSet) {
	g.shards.SetTrialUplink(now, trial, indexes)
	query := wire.EncodeConfigMessage(&wire.VersionQuery{Version: g.Config().Version})
	for _, hub := range g.listTrialHubs() {
		g.transport.SendToSite(now, hub, mesh.Urgent, query)
	}
}

// EndUplinkTrial undoes QueryThroughTrialUplink.
func (g *Gateway) EndUplinkTrial(now mesh.Time) { g.shards.SetTrialUplink(now, config.Uplink{}, 0) }

func (g *Gateway) listTrialHubs() []mesh.SiteID {
	hubs := slices.Concat(g.Config().HomeRelays(g.site), g.Config().Replicas())
	slices.Sort(hubs)
	return slices.DeleteFunc(slices.Compact(hubs), func(hub mesh.SiteID) bool { return hub == g.site })
}
