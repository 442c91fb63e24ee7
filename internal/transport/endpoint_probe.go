package transport

import (
	"net/netip"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// An uplink can test another endpoint before it moves there. The caller binds that endpoint and carries the datagrams.

// SealEndpointProbes returns a probe from source for each tunnel of uplink on which site was recently heard.
// Without a session, a probe has no payload.
func (t *Transport) SealEndpointProbes(now mesh.Time, site mesh.SiteID, uplink mesh.UplinkIndex, source netip.AddrPort) map[mesh.Path]mesh.Datagram {
	probes, p := map[mesh.Path]mesh.Datagram{}, t.peers.Get(site)
	message := wire.AppendEndpointProbe(nil, wire.MessageEndpointProbe, wire.EndpointProbe{SendTime: now, Source: source})
	for path, endpoint := range t.ListHeardTunnels(site, now.Add(-mesh.MaxRoundTripAge)) {
		if path.Local != uplink {
			continue
		}
		probe := mesh.Datagram{Uplink: uplink, Remote: endpoint}
		if p.current != nil {
			probe.Payload = t.sealMessage(nil, p.current, path, mesh.Routine, message)
		}
		probes[path] = probe
	}
	return probes
}

func (t *Transport) answerEndpointProbe(p *peer, s *session, from *arrival, message []byte) {
	if probe, err := wire.ParseEndpointProbe(message); err == nil && from.isDirect() && probe.Source == from.source {
		echo := wire.AppendEndpointProbe(nil, wire.MessageEndpointEcho, probe)
		t.sendDatagram(p, from.path, from.source, t.sealMessage(t.datagramBuffer[:0], s, from.path, mesh.Routine, echo))
	}
}

// OpenEndpointEcho returns the probe that packet answers. It changes no state, because packet may be the copy of one on its tunnel.
func (t *Transport) OpenEndpointEcho(packet []byte) (probe wire.EndpointProbe, ok bool) {
	header, ok := wire.ParseSessionHeader(packet)
	p := t.peers.Get(header.Sender)
	if !ok || p == nil || p.findSession(header.KeyID) == nil {
		return probe, false
	}
	nonce := wire.NewNonce(wire.PacketControl, header.Tunnel().Reverse(t.site), header.Counter)
	message, err := p.findSession(header.KeyID).keys.ReceiveCipher.Open(
		&t.cipherScratch, nil, nonce, packet[wire.SessionHeaderSize:], packet[:wire.SessionHeaderSize])
	if err != nil || len(message) == 0 || wire.MessageType(message[0]) != wire.MessageEndpointEcho {
		return probe, false
	}
	probe, err = wire.ParseEndpointProbe(message)
	return probe, err == nil
}
