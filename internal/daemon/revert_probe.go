package daemon

import (
	"net/netip"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/udp"
	"pathmesh.example/pathmesh/internal/wire"
)

// The leader reverts a change of a needed replica's endpoint only if the former one is proven to work. So while a change
// of its site awaits confirmation, a replica also binds each uplink's former endpoint, and probes the hubs that the uplink hears from there.

const (
	revertProbeInterval = 250 * time.Millisecond
	// revertProbeBatchSize exceeds the echoes of one interval, from four uplinks of each replica and of its home relays.
	revertProbeBatchSize = 128
)

// revertProbe tests the former endpoint of one uplink.
type revertProbe struct {
	endpoint  netip.AddrPort
	socket    *udp.Socket
	reader    *udp.Reader
	writer    *udp.Writer
	sendTimes map[mesh.Path]mesh.Time // of the last answered probe
}

func (m *uplinkManager) advanceRevertProbes(now mesh.Time, g *gateway.Gateway) {
	active := g.Config()
	m.revertProbeTime = now.Add(revertProbeInterval)
	if !active.IsReplica(m.siteID) || !slices.ContainsFunc(active.UnconfirmedEdits(), m.changesLocalSite) {
		m.closeRevertProbes()
	} else {
		m.openRevertProbes(g)
	}
	var proven [mesh.MaxUplinks]netip.AddrPort
	for index, probe := range m.revertProbes {
		if probe != nil && probe.exchangeProbes(now, g, mesh.UplinkIndex(index)) {
			proven[index] = probe.endpoint
		}
	}
	g.ConfigPlane().SetProvenEndpoints(proven)
}

func (m *uplinkManager) changesLocalSite(edit *config.UnconfirmedEdit) bool {
	return slices.ContainsFunc(edit.Undo, func(undo config.Operation) bool { return undo.Kind == config.KindSite && undo.Name == m.site.Name })
}

// openRevertProbes skips an endpoint that cannot be bound beside the uplink's present one.
func (m *uplinkManager) openRevertProbes(g *gateway.Gateway) {
	for index := range mesh.UplinkIndex(mesh.MaxUplinks) {
		entry, former := m.site.Uplink(index), g.ConfigPlane().ListFormerEndpoints(m.siteID, index)
		if entry == nil || len(former) == 0 || m.revertProbes[index] != nil || m.bindErrors[index] != nil {
			continue
		}
		binding := resolveBinding(m.settings.FindUplink(entry.Name), former[0])
		if sockets, err := udp.ListenGroup(udp.Options{Address: binding.Address, Interface: binding.Interface}, []udp.Queue{{}}, nil); err == nil {
			m.revertProbes[index] = &revertProbe{
				endpoint: former[0], socket: sockets[0], sendTimes: map[mesh.Path]mesh.Time{},
				reader: sockets[0].NewReader(revertProbeBatchSize, wire.MaxPacketSize), writer: sockets[0].NewWriter(revertProbeBatchSize),
			}
		}
	}
}

func (m *uplinkManager) closeRevertProbes() {
	for index := range mesh.UplinkIndex(mesh.MaxUplinks) {
		m.closeRevertProbe(index)
	}
}

func (m *uplinkManager) closeRevertProbe(index mesh.UplinkIndex) {
	if probe := m.revertProbes[index]; probe != nil {
		_ = probe.socket.Close()
		m.revertProbes[index] = nil
	}
}

// exchangeProbes reports whether the endpoint has recently completed a round trip on each tunnel from uplink to a replica or its home relay.
func (p *revertProbe) exchangeProbes(now mesh.Time, g *gateway.Gateway, uplink mesh.UplinkIndex) (isProven bool) {
	messages, _ := p.reader.ReadQueued() // An error counts as loss.
	for _, message := range messages {
		header, _ := wire.ParsePacketHeader(message.Payload)
		if echo, ok := g.Transport().OpenEndpointEcho(header.Sender, message.Payload); ok && echo.Source == p.endpoint && echo.SendTime <= now {
			p.sendTimes[header.Tunnel()] = max(p.sendTimes[header.Tunnel()], echo.SendTime)
		}
	}
	tunnelCount, answeredCount := 0, 0
	for _, site := range g.Config().ListQuorumSites() {
		for path, probe := range g.Transport().SealEndpointProbes(now, site, uplink, p.endpoint) {
			if probe.Payload != nil {
				p.writer.Write(udp.Message{Payload: probe.Payload, Remote: probe.Remote})
			}
			if tunnelCount++; p.sendTimes[path] != 0 && now.Sub(p.sendTimes[path]) < mesh.MaxRoundTripAge {
				answeredCount++
			}
		}
	}
	_ = p.writer.Flush() // An error counts as loss.
	return tunnelCount > 0 && answeredCount == tunnelCount
}
