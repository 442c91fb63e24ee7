package transport

import (
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/mesh/prefetch"
)

// Prefetch prefetches what a packet on tunnel reads at depth: one that is sent, or else one that is received.
func (t *Transport) Prefetch(tunnel mesh.Path, isSent bool, depth prefetch.Depth) {
	p := t.peers.Get(tunnel.Site)
	if p == nil {
		return
	}
	index := getTunnelIndex(tunnel) % maxTunnelCount // The tunnel of a received packet is not validated yet.
	if depth == 0 {
		prefetch.Value(&p.current)
		prefetch.Value(&p.tunnels[index])
		prefetch.Value(&p.budget)
		return
	}
	if p.current == nil {
		return
	}
	if depth == 1 {
		prefetch.Value(&p.current.keys)
		prefetch.Value(&p.current.tunnelStreams[index])
		prefetch.Value(p.tunnels[index].mapping)
		if isSent {
			prefetch.Value(p.budget)
		}
		return
	}
	cipher := p.current.keys.ReceiveCipher
	if isSent {
		cipher = p.current.keys.SendCipher
	}
	if depth == 2 {
		prefetch.Value(cipher)
		return
	}
	prefetch.Interface(cipher.inner)
	prefetch.Interface(cipher.tagCipher)
	prefetch.Interface(cipher.streamCipher)
}
