package datapath

import (
	"bytes"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/datapath/datapathtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/transport"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	source mesh.SiteID = 1 + iota
	relay
	target
)

var (
	directPath  = mesh.Path{Site: target, Local: 1, Remote: 2}
	relayedPath = mesh.Path{Site: target, Relay: relay, Local: 1, RelayIn: 3, RelayOut: 0, Remote: 2}
	endpoints   = slices.Repeat([]netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:7470")}, mesh.MaxUplinks)
	testPayload = bytes.Repeat([]byte("IP packet."), 138)
)

// testMesh is three sites with sessions between all of them. Its arrays are indexed by site ID.
type testMesh struct {
	tb      testing.TB
	codecs  [target + 1]*Codec
	sealers [target + 1]*Sealer
	openers [target + 1]*Opener
	clocks  [target + 1]mesh.Time
	buffers [target + 1][2048]byte

	// Of the following packets.
	dscp       policy.DSCP
	isCritical bool
}

func newTestMesh(tb testing.TB) *testMesh {
	m := &testMesh{tb: tb}
	for site := source; site <= target; site++ {
		m.codecs[site] = NewCodec(site)
		m.sealers[site], m.openers[site] = m.codecs[site].NewSealer(), m.codecs[site].NewOpener()
		for other := source; other < site; other++ {
			local, remote := datapathtest.NewSession(0)
			m.codecs[site].SetPeerState(other, datapathtest.NewPeerState(endpoints, local))
			m.codecs[other].SetPeerState(site, datapathtest.NewPeerState(endpoints, remote))
		}
	}
	return m
}

// sealPayload returns a datagram that is valid until site seals or opens another.
func (m *testMesh) sealPayload(site mesh.SiteID, route Route, payload []byte) []byte {
	hop, ok := m.sealers[site].SetRoute(m.clocks[site], route)
	if !ok {
		m.tb.Fatalf("site %d has no route %+v", site, route)
	}
	m.sealers[site].SetDSCP(m.dscp)
	datagram := m.sealers[site].Seal(m.buffers[site][:0], payload)
	if len(datagram) != 0 && len(datagram) != len(payload)+hop.Overhead {
		m.tb.Fatalf("datagram length %d, expected %d", len(datagram), len(payload)+hop.Overhead)
	}
	return datagram
}

// deliverDatagram reports whether a datagram of source reaches target.
func (m *testMesh) deliverDatagram(path mesh.Path, datagram []byte) bool {
	if path.IsRelayed() {
		payload, route, ok := m.openers[relay].Open(nil, path.RelayIn, m.clocks[relay], datagram)
		if !ok {
			return false
		}
		datagram = m.sealPayload(relay, route, payload)
	}
	payload, route, ok := m.openers[target].Open(m.buffers[target][:0], path.Remote, m.clocks[target], datagram)
	if expected := (Route{Path: path.Reverse(source)}); ok && (route != expected || !bytes.Equal(payload, testPayload)) {
		m.tb.Fatalf("received %q on %+v, expected the test payload on %+v", payload, route, expected)
	}
	if receipt := m.openers[target].Receipt(); ok {
		receipt.IsCritical = m.isCritical
		CountDeliveries(m.clocks[target], []Receipt{receipt})
	}
	return ok
}

func (m *testMesh) transferPayload(path mesh.Path) {
	if !m.deliverDatagram(path, m.sealPayload(source, Route{Path: path}, testPayload)) {
		m.tb.Fatalf("datagram on %+v was rejected", path)
	}
}

func TestOnlyTheUnmodifiedDatagramIsAcceptedOnce(t *testing.T) {
	for _, path := range []mesh.Path{directPath, relayedPath} {
		m := newTestMesh(t)
		datagram := m.sealPayload(source, Route{Path: path}, testPayload)
		for index := range datagram {
			corrupted := bytes.Clone(datagram)
			corrupted[index] ^= 0x10
			if m.deliverDatagram(path, corrupted) || m.deliverDatagram(path, datagram[:index]) {
				t.Fatalf("datagram on %+v was accepted with byte %d changed or cut off", path, index)
			}
		}
		if bytes.Contains(datagram, testPayload[:10]) || !m.deliverDatagram(path, datagram) || m.deliverDatagram(path, datagram) {
			t.Errorf("datagram on %+v is not encrypted, or not accepted exactly once", path)
		}
	}
}

func TestCountersShowLossAcrossKeyRotation(t *testing.T) {
	m := newTestMesh(t)
	delayed := bytes.Clone(m.sealPayload(source, Route{Path: directPath}, testPayload))
	m.sealPayload(source, Route{Path: directPath}, testPayload) // lost
	local, remote := datapathtest.NewSession(1)
	m.codecs[source].SetPeerState(target, datapathtest.NewPeerState(endpoints, local, m.codecs[source].getPeerState(target).Current))
	m.codecs[target].SetPeerState(source, datapathtest.NewPeerState(endpoints, remote, m.codecs[target].getPeerState(source).Current))
	m.transferPayload(directPath)
	m.transferPayload(relayedPath)
	m.deliverDatagram(directPath, delayed)
	sent, received := m.codecs[source].ReadCounters(directPath), m.codecs[target].ReadCounters(directPath.Reverse(source))
	if (sent != mesh.DataCounters{Sent: 3}) || (received != mesh.DataCounters{Received: 2, Expected: 3}) {
		t.Errorf("counters %+v and %+v, expected 3 sent and 2 of 3 received", sent, received)
	}
}

func TestDelayIsSampledEndToEndOncePerMillisecond(t *testing.T) {
	const clockOffset = 5 * time.Hour
	// The sender's timestamp wraps between the first two packets.
	const startTime = mesh.Time((1<<32 - 1) * time.Microsecond)
	for _, path := range []mesh.Path{directPath, relayedPath} {
		m := newTestMesh(t)
		m.clocks[relay] = mesh.Time(time.Minute)
		for _, packet := range []struct{ sendTime, delay time.Duration }{
			{0, 20 * time.Millisecond},
			{time.Microsecond, 20900 * time.Microsecond}, // arrives too soon for a sample
			{10 * time.Millisecond, 27 * time.Millisecond},
			{30 * time.Millisecond, 22 * time.Millisecond},
		} {
			m.clocks[source], m.clocks[target] = startTime.Add(packet.sendTime), startTime.Add(packet.sendTime+packet.delay+clockOffset)
			m.transferPayload(path)
		}
		const expectedDelaySum = (69_000 + 3*clockOffset/time.Microsecond) % (1 << 32)
		expected := mesh.DataCounters{
			Received: 4, Expected: 4, DelayCount: 3, DelaySum: uint32(expectedDelaySum), JitterSum: 12_000,
			ArrivalTime:     m.clocks[target],
			LatestTransit:   uint32((22_000 + clockOffset/time.Microsecond) % (1 << 32)),
			StandingTransit: uint32((20_000 + clockOffset/time.Microsecond) % (1 << 32)),
		}
		if counters := m.codecs[target].ReadCounters(path.Reverse(source)); counters != expected {
			t.Errorf("counters of %+v are %+v, expected %+v", path, counters, expected)
		}
	}
}

func TestPathProbesAreNoSamples(t *testing.T) {
	m := newTestMesh(t)
	m.clocks[target] = mesh.Time(time.Hour)
	route := Route{Path: directPath, IsProbe: true}
	m.sealPayload(source, route, testPayload) // lost
	datagram := m.sealPayload(source, route, testPayload)
	_, returnRoute, ok := m.openers[target].Open(nil, directPath.Remote, m.clocks[target], datagram)
	if size := m.codecs[target].GetPathMTU(returnRoute.Path).TakeReceivedSize(); !ok || !returnRoute.IsProbe || size != len(datagram) {
		t.Fatalf("route %+v and received size %d, expected a probe of %d bytes", returnRoute, size, len(datagram))
	}
	sent, received := m.codecs[source].ReadCounters(directPath), m.codecs[target].ReadCounters(returnRoute.Path)
	if (sent != mesh.DataCounters{}) || (received != mesh.DataCounters{}) {
		t.Errorf("counters %+v and %+v, expected zero", sent, received)
	}
}

func TestRestartOfPeerResetsCounters(t *testing.T) {
	m := newTestMesh(t)
	m.transferPayload(directPath)
	local, _ := datapathtest.NewSession(1)
	local.PeerBootNonce = 1
	// A responder first publishes the unconfirmed session beside the old one.
	m.codecs[source].SetPeerState(target, datapathtest.NewPeerState(endpoints, m.codecs[source].getPeerState(target).Current, local))
	m.codecs[source].SetPeerState(target, datapathtest.NewPeerState(endpoints, local))
	if counters := m.codecs[source].ReadCounters(directPath); counters.Sent != 0 {
		t.Errorf("counters %+v, expected zero", counters)
	}
}

func TestEndedSessionCarriesNothing(t *testing.T) {
	m := newTestMesh(t)
	m.transferPayload(directPath)
	m.codecs[target].SetPeerState(source, new(transport.PeerState))
	_, canSend := m.sealers[target].SetRoute(0, Route{Path: relayedPath.Reverse(source)})
	if canSend || m.deliverDatagram(directPath, m.sealPayload(source, Route{Path: directPath}, testPayload)) {
		t.Error("target still exchanges packets with a site whose session has ended")
	}
}

func TestCounterIsNeverReused(t *testing.T) {
	m := newTestMesh(t)
	counter := &m.codecs[source].getSendStream(relayedPath, wire.PacketData, mesh.Urgent).numbering.sentCount
	for _, value := range []uint64{1 << (classCounterBits - 1), 1<<classCounterBits - 1} {
		counter.Store(value)
		m.transferPayload(relayedPath)
	}
	// Publishing the same session again must not reset its counters.
	m.codecs[source].SetPeerState(target, m.codecs[source].getPeerState(target))
	datagram := m.sealPayload(source, Route{Path: relayedPath}, testPayload)
	if sites := m.codecs[source].TakeRekeyRequests(); len(datagram) != 0 || !slices.Equal(sites, []mesh.SiteID{target}) {
		t.Errorf("sealed %d bytes with rekey requests %v, expected 0 bytes and site %d", len(datagram), sites, target)
	}
}

func TestTransferDoesNotAllocate(t *testing.T) {
	m := newTestMesh(t)
	if count := testing.AllocsPerRun(100, func() { m.transferPayload(directPath); m.transferPayload(relayedPath) }); count != 0 {
		t.Errorf("%v allocations, expected 0", count)
	}
}

// FuzzOpen passes input to target as a datagram, and as what a relay delivers.
func FuzzOpen(f *testing.F) {
	m := newTestMesh(f)
	f.Add(bytes.Clone(newTestMesh(f).sealPayload(source, Route{Path: relayedPath}, testPayload[:20])))
	f.Fuzz(func(t *testing.T, input []byte) {
		m.tb = t
		route := Route{Path: relayedPath.SecondLeg(), InboundLeg: relayedPath.FirstLeg().Reverse(source)}
		if m.deliverDatagram(directPath, input) || m.deliverDatagram(directPath, m.sealPayload(relay, route, input)) {
			t.Errorf("forged packet %x was accepted", input)
		}
	})
}

func BenchmarkTransfer(b *testing.B) {
	for _, path := range []mesh.Path{directPath, relayedPath} {
		b.Run(fmt.Sprintf("relayed=%t", path.IsRelayed()), func(b *testing.B) {
			m := newTestMesh(b)
			b.SetBytes(int64(len(testPayload)))
			for b.Loop() {
				m.transferPayload(path)
			}
		})
	}
}

func TestCountersShowLossAfterTheSessionsOfOneEndExpired(t *testing.T) {
	m := newTestMesh(t)
	for range 10 {
		m.transferPayload(directPath)
	}
	m.codecs[source].SetPeerState(target, new(transport.PeerState))
	local, remote := datapathtest.NewSession(1)
	m.codecs[source].SetPeerState(target, datapathtest.NewPeerState(endpoints, local))
	m.codecs[target].SetPeerState(source, datapathtest.NewPeerState(endpoints, remote))
	m.sealPayload(source, Route{Path: directPath}, testPayload) // lost
	m.transferPayload(directPath)
	if counters := m.codecs[target].ReadCounters(directPath.Reverse(source)); counters.Received != 11 || counters.Expected != 12 {
		t.Errorf("counters %+v, expected 11 packets of 12", counters)
	}
}
