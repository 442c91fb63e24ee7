package transport

import (
	"cmp"
	"net/netip"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// A planned restart passes each session to the next process, whose data plane uses it until a handshake has completed.
// No control packet does: the new process has a new boot nonce, and peers learn of it as they do after a crash.
// So only the data plane's counters need to continue.

// SessionSecret is the input of a session's ciphers.
type SessionSecret struct {
	SendKey, ReceiveKey [32]byte
	UsesAES             bool
}

func (s *SessionSecret) newCiphers(wireVersion uint8) (send, receive *PacketCipher) {
	if s.UsesAES {
		return newPacketCiphers(newAESGCM, wireVersion, s.SendKey, s.ReceiveKey)
	}
	return newPacketCiphers(newChaChaPoly, wireVersion, s.SendKey, s.ReceiveKey)
}

// ExportedSession is a session of a process that has stopped. Later releases decode it, so its fields keep their names and types.
type ExportedSession struct {
	Site                    mesh.SiteID
	PeerKey                 [32]byte
	Secret                  SessionSecret
	SendKeyID, ReceiveKeyID uint8
	WireVersion             uint8
	PeerFeatureLevel        config.FeatureLevel
	PeerBootNonce           uint64
	CreationTime            mesh.Time
	Tunnels                 []ExportedTunnel
}

// ExportedTunnel is an endpoint that has authenticated.
type ExportedTunnel struct {
	Local, Remote mesh.UplinkIndex
	Endpoint      netip.AddrPort
	ReceiveTime   mesh.Time
}

// ExportSessions returns the session for sending of each peer. The Transport must not be used afterwards.
// It omits those of the previous wire version, whose data packets need state that only a control message restores.
func (t *Transport) ExportSessions() (sessions []ExportedSession) {
	for _, p := range t.peers.ListValues() {
		s := cmp.Or(p.current, p.inherited)
		if s == nil || s.keys.WireVersion < wire.GroupVersion {
			continue
		}
		exported := ExportedSession{
			Site: p.site.ID, PeerKey: p.site.PublicKey.Exchange, Secret: *s.secret, SendKeyID: s.keys.SendKeyID, ReceiveKeyID: s.keys.ReceiveKeyID,
			WireVersion: s.keys.WireVersion, PeerFeatureLevel: s.keys.PeerFeatureLevel, PeerBootNonce: s.keys.PeerBootNonce, CreationTime: s.creationTime,
		}
		for path, tunnel := range p.allTunnels() {
			if tunnel.receiveTime != 0 {
				exported.Tunnels = append(exported.Tunnels, ExportedTunnel{path.Local, path.Remote, tunnel.endpoint, tunnel.receiveTime})
			}
		}
		sessions = append(sessions, exported)
	}
	return sessions
}

// AdoptSession publishes exported to the data plane, unless the peer has another key by now. It must precede Receive.
func (t *Transport) AdoptSession(now mesh.Time, exported *ExportedSession) {
	if !t.isRemoteSite(exported.Site) || t.config.Site(exported.Site).PublicKey.Exchange != exported.PeerKey ||
		exported.WireVersion < t.versions.Lowest || exported.WireVersion > t.versions.Highest || now.Sub(exported.CreationTime) >= maxSessionAge {
		return
	}
	p := t.ensurePeer(now, exported.Site)
	if outstanding := p.getInitiation(); outstanding != nil && outstanding.keyID == exported.ReceiveKeyID {
		p.cancelHandshake()
	}
	p.inherited = &session{secret: new(exported.Secret), creationTime: exported.CreationTime, activityTime: now, keys: SessionKeys{
		SendKeyID: exported.SendKeyID, ReceiveKeyID: exported.ReceiveKeyID, WireVersion: exported.WireVersion,
		// The peer filters duplicates separately for each local process. No real boot nonce is even, so the data plane keeps them apart too.
		PeerFeatureLevel: exported.PeerFeatureLevel, PeerBootNonce: exported.PeerBootNonce &^ 1, IsInherited: true,
	}}
	p.inherited.keys.SendCipher, p.inherited.keys.ReceiveCipher = exported.Secret.newCiphers(exported.WireVersion)
	for _, saved := range exported.Tunnels {
		if path := (mesh.Path{Site: exported.Site, Local: saved.Local, Remote: saved.Remote}); p.hasTunnel(path) {
			tunnel := p.getTunnel(path)
			p.hasMovedEndpoint = p.hasMovedEndpoint || !tunnel.isDynamic() && tunnel.endpoint != saved.Endpoint
			tunnel.endpoint, tunnel.receiveTime = saved.Endpoint, saved.ReceiveTime
		}
	}
	t.publishPeer(p)
}

// listDataOnlySessions returns the sessions that carry no control packet: the inherited one, and
// that of the peer's previous process, whose data packets the first packet of the next one may overtake. Either may be nil.
func (p *peer) listDataOnlySessions() [2]*session {
	if p.predecessor != nil && p.predecessor.receivesData {
		return [...]*session{p.inherited, p.predecessor.session}
	}
	return [...]*session{p.inherited, nil}
}

func (p *peer) hasDataOnlySession(keyID uint8) bool {
	for _, s := range p.listDataOnlySessions() {
		if s != nil && s.keys.ReceiveKeyID == keyID {
			return true
		}
	}
	return false
}
