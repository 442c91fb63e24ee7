package datapath

import (
	"bytes"
	"testing"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/transport"
)

// handOver replaces the codec of site with one that inherits its sessions, and counters unless it is nil.
func (m *testMesh) handOver(site mesh.SiteID, counters map[mesh.SiteID]*SessionCounters) {
	previous, next := m.codecs[site], NewCodec(site)
	next.InheritCounters(counters)
	for other, p := range previous.peers {
		keys := *p.state.Current
		keys.IsInherited = true
		next.SetPeerState(other, &transport.PeerState{Current: &keys, Sessions: []*transport.SessionKeys{&keys}, Endpoints: p.state.Endpoints})
	}
	m.codecs[site], m.sealers[site], m.openers[site] = next, next.NewSealer(), next.NewOpener()
}

// The receiver refuses a counter that it has seen, so each delivery shows that the nonce was new.
func TestHandoverRepeatsNoNonceAndAcceptsNoReplay(t *testing.T) {
	m := newTestMesh(t)
	var delivered [][]byte
	for _, site := range []mesh.SiteID{source, source, relay, target, source, target, relay} {
		for _, m.dscp = range []policy.DSCP{0, 46} {
			delivered = append(delivered, bytes.Clone(m.sealPayload(source, Route{Path: directPath}, testPayload)))
			if !m.deliverDatagram(directPath, delivered[len(delivered)-1]) {
				t.Fatalf("datagram %d was rejected", len(delivered))
			}
			m.transferPayload(relayedPath)
		}
		m.handOver(site, m.codecs[site].ExportCounters())
		for index, datagram := range delivered {
			if m.deliverDatagram(directPath, datagram) {
				t.Fatalf("datagram %d was accepted again after the handover of site %d", index, site)
			}
		}
	}
}

func TestInheritedSessionWithoutCountersSendsNothing(t *testing.T) {
	m := newTestMesh(t)
	m.handOver(source, nil)
	if datagram := m.sealPayload(source, Route{Path: directPath}, testPayload); len(datagram) > 0 {
		t.Errorf("sealed %d bytes, expected none", len(datagram))
	}
}

func TestHandoverContinuesTheFilteringOfDuplicates(t *testing.T) {
	m := newTestMesh(t)
	for range 130 {
		sequence, _ := m.codecs[source].TakeSequence(target)
		m.transferPayload(directPath)
		if !m.openers[target].DuplicateFilter().AcceptSequence(sequence) {
			t.Fatalf("original %d was refused", sequence)
		}
		m.handOver(source, m.codecs[source].ExportCounters())
		m.handOver(target, m.codecs[target].ExportCounters())
		m.transferPayload(relayedPath)
		if m.openers[target].DuplicateFilter().AcceptSequence(sequence) {
			t.Fatalf("copy %d was accepted", sequence)
		}
	}
}
