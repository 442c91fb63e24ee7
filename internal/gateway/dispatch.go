package gateway

import (
	"iter"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/wire"
)

// dispatcher connects the components of a Gateway to its transport, without adding methods to the Gateway's API.
type dispatcher Gateway

// HandleMessage passes message to the component that owns its protocol.
func (d *dispatcher) HandleMessage(now, arrivalTime mesh.Time, path mesh.Path, message []byte) {
	switch wire.MessageType(message[0]).Protocol() {
	case wire.ProtocolProbe:
		d.prober.HandleMessage(now, arrivalTime, path, message)
		d.rates.HandleProbe(arrivalTime, path, message)
	case wire.ProtocolRate:
		d.rates.HandleMessage(now, path, message)
	case wire.ProtocolLinkState:
		d.handleLegMessage(now, path, message)
	case wire.ProtocolFlow:
		if !flow.IsObsolete(message, now.Sub(arrivalTime)) {
			d.flows.HandleMessage(now, path, message)
		}
	case wire.ProtocolGossip, wire.ProtocolReplica:
		d.plane.HandleMessage(now, path, message)
	case wire.ProtocolQuery:
		d.queries.HandleMessage(now, path.Site, message)
	}
}

func (d *dispatcher) handleLegMessage(now mesh.Time, path mesh.Path, data []byte) {
	message, err := wire.ParseLegMessage(data)
	site := d.plane.Config().Site(message.Site)
	if err != nil || site == nil {
		return
	}
	switch {
	case message.Type == wire.MessageLegReport:
		d.steering.HandleLegReport(now, path.Site, message)
	case message.Type == wire.MessageLegQuery && d.prober.Site().Relay:
		if report, ok := d.prober.ReportLegs(now, site, policy.AllTransports&^policy.TransportSet(message.ForbiddenTransports)); ok {
			d.transport.Send(now, path, mesh.Urgent, report.Append(nil))
		}
	}
}

func (d *dispatcher) HandlePeerReady(now mesh.Time, site mesh.SiteID) {
	d.prober.HandlePeerReady(now, site)
}

func (d *dispatcher) HandlePeerRestart(now mesh.Time, site mesh.SiteID) {
	d.prober.HandlePeerRestart(site)
	d.flows.HandlePeerRestart(now, site)
	d.rates.HandlePeerRestart(site)
}

func (d *dispatcher) EncodeEarlyMessages(now mesh.Time, path mesh.Path) iter.Seq[[]byte] {
	return d.flows.EncodeBindings(now, path)
}

func (d *dispatcher) Send(now mesh.Time, path mesh.Path, urgency mesh.Urgency, message []byte) bool {
	return d.transport.Send(now, path, urgency, message)
}

func (d *dispatcher) SendToSite(now mesh.Time, site mesh.SiteID, urgency mesh.Urgency, message []byte) {
	d.transport.SendToSite(now, site, urgency, message)
}

func (d *dispatcher) SendReliable(now mesh.Time, site mesh.SiteID, message []byte) {
	d.transport.SendReliable(now, site, message)
}

// AppendLivePeers appends the peers that have a live path to sites.
func (d *dispatcher) AppendLivePeers(now mesh.Time, sites []mesh.SiteID) []mesh.SiteID {
	for _, peer := range d.prober.Peers() {
		if peer.IsReachable() && peer.WasMeasuredAt(now, now) {
			sites = append(sites, peer.Site.ID)
		}
	}
	return sites
}

// SelectControlPath gives the configuration plane, which is created before the prober, the measured paths.
func (d *dispatcher) SelectControlPath(now mesh.Time, site mesh.SiteID, attempt int) (mesh.Path, time.Duration, bool) {
	return d.prober.SelectControlPath(now, site, attempt)
}

func (d *dispatcher) GetMaxFeatureLevel(site mesh.SiteID) config.FeatureLevel {
	return d.transport.GetMaxFeatureLevel(site)
}
