package transport

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// A Linux NAT without an input filter records a packet that precedes its own mapping as a connection to the router
// itself, and then gives that mapping another port. So between two NATs, the packets that only open the local one
// expire on the way. A signalled answer shows that the peer has opened its own, and lifts the limit.

const (
	// punchHopLimit passes the first router, which is the usual NAT, and expires at the second.
	punchHopLimit = 2
	// maxHopLimitTime covers an exchange of signals and two retries. Without relays, only packets that arrive can open the tunnel.
	maxHopLimitTime = time.Second
)

// updateHopLimit decides whether the next packets of the direct path may reach the peer's NAT.
func (t *Transport) updateHopLimit(now mesh.Time, p *peer, path mesh.Path) {
	tunnel, remote := p.getTunnel(path), p.site.Uplink(path.Remote)
	m := tunnel.mapping
	if m == nil {
		return
	}
	// An endpoint in the inventory is a forwarded port.
	m.isHopLimited = t.local.Uplink(path.Local).NAT && remote.NAT && !remote.Endpoint.IsValid() &&
		!isRecent(now, max(tunnel.receiveTime, m.answerTime), mappingLifetime)
	if m.isHopLimited && m.hopLimitTime == 0 && tunnel.endpoint.IsValid() {
		m.hopLimitTime = now
	}
	m.isHopLimited = m.isHopLimited && (m.hopLimitTime == 0 || now.Sub(m.hopLimitTime) < maxHopLimitTime)
}

// liftHopLimit records that the peer has sent on the direct path, and reports whether the tunnel had a limit.
func (t *Transport) liftHopLimit(now mesh.Time, p *peer, path mesh.Path) (wasLimited bool) {
	m := p.getTunnel(path).mapping
	if m == nil {
		return false
	}
	wasLimited = m.isHopLimited
	m.answerTime, m.isHopLimited = now, false
	return wasLimited
}

func (p *peer) getHopLimit(path mesh.Path) uint8 {
	if m := p.getTunnel(path).mapping; m != nil && m.isHopLimited {
		return punchHopLimit
	}
	return 0
}
