package daemon

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/udp"
	"pathmesh.example/pathmesh/internal/wire"
)

// A NAT with a full table refuses the mapping of a trial port, but keeps that of the former one. So the former port stays open during
// a trial, and the first probe of a peer that reaches it ends the trial.

const (
	formerPortInterval  = 100 * time.Millisecond
	formerPortBatchSize = 16
)

type formerPort struct {
	socket *udp.Socket
	reader *udp.Reader
}

func (m *uplinkManager) watchFormerPorts(now mesh.Time, g *gateway.Gateway) {
	m.formerPortTime = now.Add(formerPortInterval)
	for index := range mesh.UplinkIndex(mesh.MaxUplinks) {
		port, isReplaced := m.portSearches[index].FormerPort()
		switch entry, former := m.site.Uplink(index), m.formerPorts[index]; {
		case !isReplaced || entry == nil || !m.hasFreePort(entry):
			m.closeFormerPort(index)
		case former == nil:
			binding := resolveBinding(m.settings.FindUplink(entry.Name), entry.Endpoint)
			address := netip.AddrPortFrom(binding.Address.Addr(), cmp.Or(port, binding.Address.Port()))
			if sockets, err := udp.ListenGroup(udp.Options{Address: address, Interface: binding.Interface}, []udp.Queue{{}}, nil); err == nil {
				m.formerPorts[index] = &formerPort{socket: sockets[0], reader: sockets[0].NewReader(formerPortBatchSize, wire.MaxPacketSize)}
			}
		case former.hasHeardPeer(g):
			m.portSearches[index].Return(now)
			m.closeFormerPort(index)
			m.Reconcile(now, g)
		}
	}
}

func (p *formerPort) hasHeardPeer(g *gateway.Gateway) bool {
	messages, _ := p.reader.ReadQueued() // An error counts as silence.
	return slices.ContainsFunc(messages, func(message udp.Message) bool {
		header, ok := wire.ParsePacketHeader(message.Payload)
		return ok && g.Config().Site(header.Sender) != nil
	})
}

func (m *uplinkManager) closeFormerPorts() {
	for index := range mesh.UplinkIndex(mesh.MaxUplinks) {
		m.closeFormerPort(index)
	}
}

func (m *uplinkManager) closeFormerPort(index mesh.UplinkIndex) {
	if former := m.formerPorts[index]; former != nil {
		_ = former.socket.Close()
		m.formerPorts[index] = nil
	}
}
