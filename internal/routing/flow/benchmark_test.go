package flow

import (
	"math/rand/v2"
	"net/netip"
	"runtime"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/testing/heaptest"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	hubPeerCount = 3000
	hubFlowCount = 1_000_000
)

// benchmarkHub is site 1 with peers that acknowledge every update.
type benchmarkHub struct {
	*testSite
	acks []testMessage
}

func newBenchmarkHub(b *testing.B) *benchmarkHub {
	b.Helper()
	network := &testNetwork{tb: b, now: startTime, config: newTestConfig(b, 1+hubPeerCount), random: rand.New(rand.NewPCG(1, 0))}
	hub := &benchmarkHub{testSite: network.addSite(1)}
	hub.sender, hub.onEvent = hub, func(Event) {}
	return hub
}

func (h *benchmarkHub) Send(_ mesh.Time, path mesh.Path, _ mesh.Urgency, _ []byte) bool {
	h.acks = append(h.acks, testMessage{
		path: path, payload: wire.AppendFlowAck(nil, wire.FlowAck{BootNonce: 1, Sequence: h.lastSequence + 1}),
	})
	return true
}

func (h *benchmarkHub) acknowledgeAll() {
	for h.Advance(h.network.now); len(h.acks) > 0; h.Advance(h.network.now) {
		for _, ack := range h.acks {
			h.HandleMessage(h.network.now, ack.path, ack.payload)
		}
		h.acks = nil
	}
}

// newRandomRequest returns a request to a random peer. A quarter of the requests are critical.
func (h *benchmarkHub) newRandomRequest(hasTuple bool) Request {
	random := h.network.random
	request := Request{
		Destination: mesh.Destination{Site: mesh.SiteID(2 + random.IntN(hubPeerCount))}, Policy: h.config.Policies.Default(), Rate: testRate,
	}
	if random.IntN(4) == 0 {
		request.Policy = h.config.Policies.ByName("voice")
	}
	if hasTuple {
		address := netip.AddrFrom4([4]byte{10, 0, 1, 1})
		request.Tuple = policy.FiveTuple{
			Source: netip.AddrPortFrom(address, uint16(h.lastID)), Destination: netip.AddrPortFrom(address, uint16(h.lastID>>16)),
		}
	}
	return request
}

func (h *benchmarkHub) fillTable(hasTuples bool) {
	for range hubFlowCount {
		_, err := h.Open(h.network.now, h.newRandomRequest(hasTuples))
		expectNoError(h.network.tb, err)
	}
	h.acknowledgeAll()
}

func runWithAndWithoutTuples(b *testing.B, benchmark func(b *testing.B, hasTuples bool)) {
	b.Helper()
	b.Run("by policy", func(b *testing.B) { benchmark(b, false) })
	b.Run("by tuple", func(b *testing.B) { benchmark(b, true) })
}

// BenchmarkHubFill opens 1,000,000 flows and reports the time per open, binding included, and the live heap.
func BenchmarkHubFill(b *testing.B) {
	runWithAndWithoutTuples(b, func(b *testing.B, hasTuples bool) {
		var hub *benchmarkHub
		for b.Loop() {
			hub = newBenchmarkHub(b)
			hub.fillTable(hasTuples)
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N*hubFlowCount), "ns/open")
		b.ReportMetric(float64(heaptest.MeasureLiveSize())/1e6, "heap-MB")
		expectEqual(b, "owned count", hub.OwnedCount(), hubFlowCount)
	})
}

// BenchmarkHubFailover moves 1,000,000 flows off one uplink. It reports the time until the
// bindings of the 250,000 critical flows are passed to the transport, and the longest wake-up.
func BenchmarkHubFailover(b *testing.B) {
	runWithAndWithoutTuples(b, func(b *testing.B, hasTuples bool) {
		hub := newBenchmarkHub(b)
		hub.fillTable(hasTuples)
		runtime.GC()
		var criticalTime, longestWakeup time.Duration
		for b.Loop() {
			wakeupStart, now := time.Now(), hub.network.now
			for _, group := range slices.Collect(hub.Groups()) {
				hub.MoveGroup(now, group, mesh.Decision{Path: newPath(group.Path.Site, 1-group.Path.Local), Reason: mesh.ReasonPathFailed})
			}
			for ; hub.NextDeadline() <= now; wakeupStart = time.Now() {
				hasCriticalMoves := len(hub.criticalMoves) > 0
				hub.Advance(now)
				longestWakeup = max(longestWakeup, time.Since(wakeupStart))
				if hasCriticalMoves {
					criticalTime += time.Since(wakeupStart)
				}
			}
			hub.acknowledgeAll()
		}
		expectEqual(b, "flows on the last uplink", hub.UplinkFlowCount(mesh.UplinkIndex(b.N%2)), hubFlowCount)
		b.ReportMetric(criticalTime.Seconds()*1000/float64(b.N), "critical-ms")
		b.ReportMetric(longestWakeup.Seconds()*1000, "max-wakeup-ms")
	})
}
