package gossip

import (
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// Authority is the local replica.
type Authority interface {
	// IsProven reports whether the replica's log has lost nothing.
	IsProven() bool
	// ReadCommittedVersion calls onRead with a version that includes every edit
	// committed before the call. Without a quorum, onRead is never called.
	ReadCommittedVersion(now mesh.Time, onRead func(now mesh.Time, version uint64))
}

// SetAuthority registers the local replica.
func (g *Gossip) SetAuthority(authority Authority) { g.confirmation.authority = authority }

func (g *Gossip) answerQuery(now mesh.Time, site mesh.SiteID, nonce uint64) {
	sendReport := func(now mesh.Time, version uint64, level wire.Assurance) {
		report := &wire.VersionReport{Version: version, Nonce: nonce, Assurance: level}
		g.options.Network.SendToSite(now, site, mesh.Routine, wire.EncodeConfigMessage(report))
	}
	sendReport(now, g.current.config.Version, g.getLocalAssurance(now))
	if authority := g.confirmation.authority; authority != nil && nonce != 0 {
		authority.ReadCommittedVersion(now, func(now mesh.Time, version uint64) { sendReport(now, version, wire.AssuranceQuorum) })
	}
}

func (g *Gossip) getLocalAssurance(now mesh.Time) wire.Assurance {
	c := &g.confirmation
	switch {
	case c.state != StateConfirmed || now < c.observationEndTime || now.Sub(c.lastAdvanceTime) > stallThreshold:
		return wire.AssuranceNone
	case g.isCatchingUp(now) && !g.isPullStalled(now): // an unreachable version must not keep peers provisional
		return wire.AssuranceNone
	case c.authority != nil && c.authority.IsProven():
		return wire.AssuranceProvenReplica
	}
	return wire.AssuranceConfirmedPeer
}
