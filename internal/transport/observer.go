package transport

import (
	"cmp"
	"net/netip"
	"slices"

	"pathmesh.example/pathmesh/internal/mesh"
)

// PeerState is what a data plane needs to exchange packets with one peer. It is immutable.
// The data plane may use the keys with every packet type for which wire.IsData is true.
type PeerState struct {
	Current   *SessionKeys                                     // the session for sending, or nil
	Sessions  []*SessionKeys                                   // every session that receives; a session keeps its pointer
	Endpoints [mesh.MaxUplinks][mesh.MaxUplinks]netip.AddrPort // by local and remote uplink; invalid if unknown
}

// PeerObserver receives the state of site whenever it changes. It must not call the Transport.
// The Transports of a Group call it concurrently.
type PeerObserver func(site mesh.SiteID, state *PeerState)

// SetPeerObserver registers observer and passes it the state of every peer.
func (t *Transport) SetPeerObserver(observer PeerObserver) {
	t.observer = observer
	for _, p := range t.peers.ListValues() {
		t.publishPeer(p)
	}
}

// RequestRekey makes the next Send to site start a key rotation.
func (t *Transport) RequestRekey(site mesh.SiteID) {
	if p := t.peers.Get(site); p != nil && p.current != nil {
		p.current.rekeyTime = 0
	}
}

func (t *Transport) publishPeer(p *peer) {
	if t.observer == nil {
		return
	}
	state := new(PeerState)
	if sending := cmp.Or(p.current, p.inherited); sending != nil {
		state.Current = &sending.keys
	}
	dataOnly := p.listDataOnlySessions()
	for _, s := range slices.Concat([]*session{p.current}, p.replaced, dataOnly[:]) {
		if s != nil {
			state.Sessions = append(state.Sessions, &s.keys)
		}
	}
	for _, s := range p.unconfirmed {
		state.Sessions = append(state.Sessions, &s.keys)
	}
	for path := range allTunnelsBetween(t.local, p.site) {
		if !t.IsTrialUplink(path.Local) {
			state.Endpoints[path.Local][path.Remote] = p.getEndpoint(path)
		}
	}
	t.observer(p.site.ID, state)
}
