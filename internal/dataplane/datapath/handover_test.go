package datapath

import (
	"bytes"
	"testing"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/datapath/datapathtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/transport"
	"pathmesh.example/pathmesh/internal/wire"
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

// gob leaves a field zero if another release has renamed it.
func TestInheritedSessionWithIncompleteCountersSendsNothing(t *testing.T) {
	for name, damage := range map[string]func(map[mesh.SiteID]*SessionCounters){
		"no counters": func(counters map[mesh.SiteID]*SessionCounters) { clear(counters) },
		"no streams":  func(counters map[mesh.SiteID]*SessionCounters) { counters[target].Streams = nil },
		"no uplink":   func(counters map[mesh.SiteID]*SessionCounters) { counters[target].Streams[0].Path.Local = 0 },
		"no count":    func(counters map[mesh.SiteID]*SessionCounters) { counters[target].Streams[0].NextSent = 0 },
	} {
		m := newTestMesh(t)
		m.transferPayload(directPath)
		counters := m.codecs[source].ExportCounters()
		damage(counters)
		m.handOver(source, counters)
		if datagram := m.sealPayload(source, Route{Path: directPath}, testPayload); len(datagram) > 0 {
			t.Errorf("%s: sealed %d bytes, expected none", name, len(datagram))
		}
	}
}

func TestHandoverContinuesANumberingThatARotationHasRestarted(t *testing.T) {
	m := newTestMesh(t)
	m.codecs[source].getSendStream(directPath, wire.PacketData, mesh.Routine).numbering.sentCount.Store(counterLimit - 10)
	local, remote := datapathtest.NewSession(1)
	m.codecs[source].SetPeerState(target, datapathtest.NewPeerState(endpoints, local))
	m.codecs[target].SetPeerState(source, datapathtest.NewPeerState(endpoints, remote))
	for range 20 {
		m.transferPayload(directPath)
		m.handOver(source, m.codecs[source].ExportCounters())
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
