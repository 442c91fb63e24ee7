package transport

import (
	"net/netip"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// An edit may give an uplink a wrong endpoint, and the edit that corrects it needs the mesh. So a tunnel keeps
// an endpoint that authenticates until its replacement does, and a silent tunnel also tries the former ones.

// candidateInterval is the interval at which a tunnel in use tries other endpoints than its own.
const candidateInterval = 500 * time.Millisecond

// FormerEndpoints returns the endpoints that earlier versions gave an uplink, newest first. The caller must not modify them.
type FormerEndpoints func(site mesh.SiteID, uplink mesh.UplinkIndex) []netip.AddrPort

// SetFormerEndpoints replaces Options.FormerEndpoints. SetConfig must follow.
func (t *Transport) SetFormerEndpoints(endpoints FormerEndpoints) { t.listFormerEndpoints = endpoints }

// trackCandidates notes whether any uplink of p has former endpoints.
func (t *Transport) trackCandidates(p *peer) {
	for uplink := range mesh.UplinkIndex(len(p.site.Uplinks)) {
		if len(t.listFormerEndpoints(p.site.ID, uplink)) > 0 {
			p.enableCandidates()
		}
	}
}

// enableCandidates also makes the next packet of each tunnel try its candidates.
func (p *peer) enableCandidates() { p.candidateTimes = new([maxTunnelCount]mesh.Time) }

// listCandidateEndpoints returns the endpoints other than its own at which the direct path may find p.
func (t *Transport) listCandidateEndpoints(now mesh.Time, p *peer, path mesh.Path) []netip.AddrPort {
	if p.candidateTimes == nil {
		return nil
	}
	tunnel, candidates := p.getTunnel(path), []netip.AddrPort{p.site.Uplink(path.Remote).Endpoint}
	if !tunnel.isLive(now) {
		candidates = append(candidates, t.listFormerEndpoints(path.Site, path.Remote)...)
	}
	return slices.DeleteFunc(candidates, func(endpoint netip.AddrPort) bool { return endpoint == tunnel.endpoint })
}

// sendWithCandidates is sendDirect, preceded once per candidateInterval by a copy to each candidate.
// The tunnel moves to one that answers, because the answer comes from there.
func (t *Transport) sendWithCandidates(now mesh.Time, p *peer, path mesh.Path, urgency mesh.Urgency, message []byte) {
	packet := t.sealMessage(t.datagramBuffer[:0], p.current, path, urgency, message)
	if times := p.candidateTimes; times != nil && !isRecent(now, times[getTunnelIndex(path)], candidateInterval) {
		times[getTunnelIndex(path)] = now
		t.sendToCandidates(now, p, path, packet)
	}
	t.sendOnTunnel(p, path, packet, isPartOfTransfer(message))
}

func (t *Transport) sendToCandidates(now mesh.Time, p *peer, path mesh.Path, packet []byte) {
	for _, endpoint := range t.listCandidateEndpoints(now, p, path) {
		t.sendDatagram(p, path, endpoint, slices.Clone(packet)) // the sender may modify its payload
	}
}
