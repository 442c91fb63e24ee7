// Package capacity tests whether an idle path can carry a transfer, before the transfer is bound to it for the dwell time.
//
// A throttled line answers probes like any other, and P4 forbids remembering what it last delivered. So a test offers the
// transfer's rate as padding, and ends as soon as the path falls behind. The remote site keeps no state: each request asks
// it for some padding, and for the count of the packets that it has received.
//
// The package does no I/O and is not safe for concurrent use.
package capacity

import (
	"maps"
	"math"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/grant"
	"pathmesh.example/pathmesh/internal/units"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// minFeatureLevel is the lowest that a peer must support to be sent a request.
	minFeatureLevel config.FeatureLevel = 5
	// paddingBits is the size of a padding packet.
	paddingBits = 8 * 1232
	// maxOfferedRate is far above what a throttled line delivers, and bounds a test at 2.5 MB a second in each direction.
	maxOfferedRate = 20 * units.Mbit
	// A path fails once its deliveries lag by a round trip and lagMargin, which covers a tick and a reading of the counters at each end.
	lagMargin = 250 * time.Millisecond
	// A test lasts lagCount times that lag. The offered rate is so much higher that a path which passes has delivered the transfer's.
	lagCount = 4
	// verdictLifetime counts from the start of the test, and leaves a move time to take effect (P4).
	verdictLifetime = mesh.MaxMeasurementAge - time.Second
	// A failed test overloads its line for one lag, so the pause before the next doubles from minPause to maxPause.
	// That memory decides only what is measured.
	minPause, maxPause = time.Minute, 8 * time.Minute
	// A site serves the tests of its peers with at most maxServedRate, summed over servedPeriod.
	maxServedRate = 8 * maxOfferedRate
	servedPeriod  = 100 * time.Millisecond
	// A test that it refuses says nothing of the path, and is repeated after refusalPause.
	refusalPause = 10 * time.Second
)

// Verdict is what a recent test has shown of a path.
type Verdict uint8

const (
	// VerdictNone means that no test is running, and that none is recent.
	VerdictNone Verdict = iota
	// VerdictPending means that a test is running.
	VerdictPending
	// VerdictPassed means that the path delivered the rate, or that one of its ends supports no test.
	VerdictPassed
	// VerdictFailed means that the path fell behind.
	VerdictFailed
)

// Request describes the transfer for which a path is tested.
type Request struct {
	Path      mesh.Path
	Rate      units.Rate
	RoundTrip time.Duration
	// IsOutbound and IsInbound select the directions.
	IsOutbound, IsInbound bool
}

// Tester runs one test at a time, and serves those of its peers.
type Tester struct {
	peers     grant.Peers
	dataPlane mesh.DataPlane // nil while there is none

	running *test // may be nil
	results map[mesh.Path]result

	servedTime  mesh.Time // the start of the present servedPeriod
	servedCount int
}

type result struct {
	verdict   Verdict
	startTime mesh.Time
	pause     time.Duration // before the next test; 0 if this one passed
}

type test struct {
	Request
	packetRate float64 // offered, per second
	// startTime is that of the first padding, which follows the first reply. requestTime is that of the first request.
	requestTime, startTime mesh.Time
	offeredCount           int
	outbound, inbound      deliveryCounter
}

// deliveryCounter holds the first and the highest reading of a cumulative count.
type deliveryCounter struct{ initial, latest uint32 }

func (c *deliveryCounter) addReading(count uint32) {
	if int32(count-c.latest) > 0 {
		c.latest = count
	}
}

// NewTester returns a Tester that does nothing until it has a data plane.
func NewTester(peers grant.Peers) *Tester {
	return &Tester{peers: peers, results: map[mesh.Path]result{}}
}

// SetDataPlane abandons the running test. dataPlane may be nil.
func (t *Tester) SetDataPlane(dataPlane mesh.DataPlane) { t.dataPlane, t.running = dataPlane, nil }

// Reset discards all tests. It must follow a change of the inventory, after which a path may mean another.
func (t *Tester) Reset() {
	t.running = nil
	clear(t.results)
}

// GetVerdict returns the verdict on path, and the time of the oldest sample behind it.
func (t *Tester) GetVerdict(now mesh.Time, path mesh.Path) (verdict Verdict, oldestTime mesh.Time) {
	if t.dataPlane == nil || t.peers.GetMaxFeatureLevel(path.Site) < minFeatureLevel {
		return VerdictPassed, now
	}
	if t.running != nil && t.running.Path == path {
		return VerdictPending, now
	}
	if latest, exists := t.results[path]; exists && now.Sub(latest.startTime) < verdictLifetime {
		return latest.verdict, latest.startTime
	}
	return VerdictNone, now
}

// StartTest starts the test of request, unless another is running, or its path has a verdict or has lately failed one.
func (t *Tester) StartTest(now mesh.Time, request Request) {
	verdict, _ := t.GetVerdict(now, request.Path)
	if latest := t.results[request.Path]; t.running != nil || verdict != VerdictNone || now < latest.startTime.Add(latest.pause) {
		return
	}
	offeredRate := min(request.Rate*lagCount/(lagCount-1), maxOfferedRate)
	t.running = &test{Request: request, packetRate: float64(offeredRate) / paddingBits, requestTime: now}
}

// Tick advances the running test.
func (t *Tester) Tick(now mesh.Time) {
	maps.DeleteFunc(t.results, func(_ mesh.Path, latest result) bool {
		return now.Sub(latest.startTime) > verdictLifetime+2*latest.pause
	})
	current := t.running
	if current == nil {
		return
	}
	current.inbound.addReading(t.dataPlane.ReadCounters(current.Path).Received)
	if verdict := current.computeVerdict(now); verdict != VerdictPending {
		finished := result{verdict: verdict, startTime: current.requestTime}
		if verdict == VerdictFailed {
			finished.pause = min(max(2*t.results[current.Path].pause, minPause), maxPause)
		}
		t.results[current.Path], t.running = finished, nil
		return
	}
	request := wire.CapacityMessage{Type: wire.MessageCapacityRequest}
	if current.startTime != 0 {
		dueCount := int(math.Ceil(current.packetRate*now.Sub(current.startTime).Seconds())) - current.offeredCount
		current.offeredCount += dueCount
		if current.IsOutbound {
			t.dataPlane.SendPadding(current.Path, dueCount)
		}
		if current.IsInbound {
			request.PacketCount = uint32(dueCount)
		}
	}
	t.peers.Send(now, current.Path, mesh.Urgent, request.Append(nil))
}

func (t *test) computeVerdict(now mesh.Time) Verdict {
	maxLag, deliveredCount := t.RoundTrip+lagMargin, uint32(math.MaxUint32)
	if t.IsOutbound {
		deliveredCount = t.outbound.latest - t.outbound.initial
	}
	// Even a throttled line delivers some padding, so none means that the remote data plane ignores the requests.
	if inboundCount := t.inbound.latest - t.inbound.initial; t.IsInbound && inboundCount > 0 {
		deliveredCount = min(deliveredCount, inboundCount)
	}
	switch elapsed := now.Sub(t.startTime); {
	case t.startTime == 0 && now.Sub(t.requestTime) < lagCount*maxLag:
		return VerdictPending
	case t.startTime == 0: // The remote site has no data plane.
		return VerdictPassed
	case float64(deliveredCount) < t.packetRate*(elapsed-maxLag).Seconds():
		return VerdictFailed
	case elapsed >= lagCount*maxLag:
		return VerdictPassed
	}
	return VerdictPending
}

// HandleMessage processes a wire.CapacityMessage that arrived on path.
func (t *Tester) HandleMessage(now mesh.Time, path mesh.Path, message []byte) {
	received, err := wire.ParseCapacityMessage(message)
	switch current := t.running; {
	case err != nil || t.dataPlane == nil:
	case received.Type == wire.MessageCapacityRequest:
		t.serveRequest(now, path, received.PacketCount)
	case current == nil || current.Path != path:
	case received.Type == wire.MessageCapacityRefusal:
		t.results[path], t.running = result{verdict: VerdictNone, startTime: now, pause: refusalPause}, nil
	case current.startTime == 0:
		inboundCount := t.dataPlane.ReadCounters(path).Received
		current.startTime, current.inbound = now, deliveryCounter{inboundCount, inboundCount}
		current.outbound = deliveryCounter{received.PacketCount, received.PacketCount}
	default:
		current.outbound.addReading(received.PacketCount)
	}
}

func (t *Tester) serveRequest(now mesh.Time, path mesh.Path, packetCount uint32) {
	const maxServedCount = int(int64(maxServedRate) * int64(servedPeriod) / int64(time.Second) / paddingBits)
	if now.Sub(t.servedTime) >= servedPeriod {
		t.servedTime, t.servedCount = now, 0
	}
	reply := wire.CapacityMessage{Type: wire.MessageCapacityReply, PacketCount: t.dataPlane.ReadCounters(path).Received}
	if packetCount > uint32(maxServedCount-t.servedCount) {
		reply.Type, packetCount = wire.MessageCapacityRefusal, 0
	}
	t.peers.Send(now, path, mesh.Urgent, reply.Append(nil))
	if packetCount > 0 {
		t.servedCount += int(packetCount)
		t.dataPlane.SendPadding(path, int(packetCount))
	}
}
