package capacity_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/capacity"
	"pathmesh.example/pathmesh/internal/units"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	stepInterval, tickInterval = 5 * time.Millisecond, 50 * time.Millisecond
	bufferDuration             = 100 * time.Millisecond
	paddingSize                = 1232
	transferRate               = 11 * units.Mbit
)

var testedPath = mesh.Path{Site: 2}

// packet is padding if it has no message.
type packet struct {
	arrivalTime mesh.Time
	message     []byte
}

// endpoint is a site and its outbound link. It is the grant.Peers and the mesh.DataPlane of its tester.
type endpoint struct {
	*capacity.Tester
	network        *network
	rate           units.Rate
	idleTime       mesh.Time // when the link's queue is empty
	inFlight       []packet
	paddingCount   int
	ignoresPadding bool
	receivedCount  uint32
}

type network struct {
	now           mesh.Time
	delay         time.Duration
	featureLevel  config.FeatureLevel
	local, remote *endpoint
}

func newNetwork(outboundRate, inboundRate units.Rate, roundTrip time.Duration) *network {
	n := &network{now: mesh.Time(time.Hour), delay: roundTrip / 2, featureLevel: 5}
	newEndpoint := func(rate units.Rate) *endpoint {
		e := &endpoint{network: n, rate: rate, receivedCount: math.MaxUint32 - 100} // The count wraps during a test.
		e.Tester = capacity.NewTester(e)
		e.SetDataPlane(e)
		return e
	}
	n.local, n.remote = newEndpoint(outboundRate), newEndpoint(inboundRate)
	return n
}

func (e *endpoint) GetMaxFeatureLevel(mesh.SiteID) config.FeatureLevel { return e.network.featureLevel }
func (e *endpoint) ReadCounters(mesh.Path) mesh.DataCounters {
	return mesh.DataCounters{Received: e.receivedCount}
}

func (e *endpoint) Send(_ mesh.Time, _ mesh.Path, _ mesh.Urgency, message []byte) bool {
	e.enqueuePacket(len(message), slices.Clone(message))
	return true
}

func (e *endpoint) SendPadding(_ mesh.Path, packetCount int) {
	if e.ignoresPadding {
		return
	}
	for range packetCount {
		e.paddingCount++
		e.enqueuePacket(paddingSize, nil)
	}
}

func (e *endpoint) enqueuePacket(size int, message []byte) {
	if now := e.network.now; e.idleTime.Sub(now) < bufferDuration {
		e.idleTime = max(e.idleTime, now).Add(time.Duration(8*size) * time.Second / time.Duration(e.rate))
		e.inFlight = append(e.inFlight, packet{e.idleTime.Add(e.network.delay), message})
	}
}

func (e *endpoint) deliverPackets(receiver *endpoint) {
	for now := e.network.now; len(e.inFlight) > 0 && e.inFlight[0].arrivalTime <= now; e.inFlight = e.inFlight[1:] {
		if message := e.inFlight[0].message; message != nil {
			receiver.HandleMessage(now, testedPath, message)
		} else {
			receiver.receivedCount++
		}
	}
}

func (n *network) runFor(duration time.Duration) {
	for range duration / stepInterval {
		n.now = n.now.Add(stepInterval)
		n.local.deliverPackets(n.remote)
		n.remote.deliverPackets(n.local)
		if time.Duration(n.now)%tickInterval == 0 {
			n.local.Tick(n.now)
		}
	}
}

// runTest returns capacity.VerdictNone if the tester starts no test.
func (n *network) runTest(isOutbound, isInbound bool) capacity.Verdict {
	request := capacity.Request{Path: testedPath, Rate: transferRate, RoundTrip: 2 * n.delay, IsOutbound: isOutbound, IsInbound: isInbound}
	n.local.StartTest(n.now, request)
	for ; ; n.runFor(tickInterval) {
		if verdict, _ := n.local.GetVerdict(n.now, testedPath); verdict != capacity.VerdictPending {
			return verdict
		}
	}
}

func TestPathPassesOnlyIfItCarriesTheTransfer(t *testing.T) {
	const wide, narrow, throttled = 30 * units.Mbit, 10 * units.Mbit, units.Mbit
	for name, testCase := range map[string]struct {
		outboundRate, inboundRate units.Rate
		isOutbound, isInbound     bool
		expected                  capacity.Verdict
	}{
		"wide in both directions":       {wide, wide, true, true, capacity.VerdictPassed},
		"download beside a slow upload": {throttled, wide, false, true, capacity.VerdictPassed},
		"upload beside a slow download": {wide, throttled, true, false, capacity.VerdictPassed},
		"throttled download":            {wide, throttled, false, true, capacity.VerdictFailed},
		"throttled upload":              {throttled, wide, true, false, capacity.VerdictFailed},
		"one of two directions":         {wide, throttled, true, true, capacity.VerdictFailed},
		"just below the transfer":       {narrow, narrow, false, true, capacity.VerdictFailed},
	} {
		for _, roundTrip := range []time.Duration{10 * time.Millisecond, 600 * time.Millisecond} {
			n := newNetwork(testCase.outboundRate, testCase.inboundRate, roundTrip)
			if verdict := n.runTest(testCase.isOutbound, testCase.isInbound); verdict != testCase.expected {
				t.Errorf("%s, round trip %v: verdict %d, expected %d", name, roundTrip, verdict, testCase.expected)
			}
		}
	}
}

func TestThrottledLineIsLoadedBrieflyAndRarely(t *testing.T) {
	n := newNetwork(units.Mbit, units.Mbit, 20*time.Millisecond)
	startTime := n.now
	if n.runTest(false, true); n.now.Sub(startTime) > 500*time.Millisecond {
		t.Errorf("the test took %v, expected at most 500ms", n.now.Sub(startTime))
	}
	for n.now.Sub(startTime) < 30*time.Minute {
		n.runFor(time.Second)
		n.runTest(false, true)
	}
	if byteCount := n.remote.paddingCount * paddingSize; byteCount > 5e6 {
		t.Errorf("%d bytes of padding in 30 minutes, expected at most 5 MB", byteCount)
	}
	n.remote.rate = 30 * units.Mbit
	n.runFor(8 * time.Minute)
	if verdict := n.runTest(false, true); verdict != capacity.VerdictPassed {
		t.Errorf("verdict %d after the throttling ended, expected a pass", verdict)
	}
}

func TestVerdictExpiresWithItsOldestSample(t *testing.T) {
	for _, rate := range []units.Rate{units.Mbit, units.Gbit} {
		n := newNetwork(rate, rate, 20*time.Millisecond)
		startTime := n.now
		n.runTest(true, true)
		if _, oldestTime := n.local.GetVerdict(n.now, testedPath); oldestTime != startTime {
			t.Errorf("line of %v: samples from %v, expected %v", rate, oldestTime, startTime)
		}
		if verdict, _ := n.local.GetVerdict(startTime.Add(mesh.MaxMeasurementAge), testedPath); verdict != capacity.VerdictNone {
			t.Errorf("line of %v: verdict %d after %v, expected none", rate, verdict, mesh.MaxMeasurementAge)
		}
	}
}

func TestSiteWithoutSupportDoesNotHoldTheTransferBack(t *testing.T) {
	for name, modify := range map[string]func(*network){
		"feature level 4": func(n *network) { n.featureLevel = 4 },
		"padding ignored": func(n *network) { n.remote.ignoresPadding = true },
		"no data plane":   func(n *network) { n.remote.SetDataPlane(nil) },
	} {
		n := newNetwork(units.Gbit, units.Gbit, 20*time.Millisecond)
		modify(n)
		if verdict := n.runTest(false, true); verdict != capacity.VerdictPassed || n.remote.paddingCount > 0 {
			t.Errorf("%s: verdict %d after %d padding packets, expected a pass without any", name, verdict, n.remote.paddingCount)
		}
	}
}

func TestBusySiteBoundsItsPaddingAndCausesNoVerdict(t *testing.T) {
	n := newNetwork(units.Gbit, units.Gbit, 20*time.Millisecond)
	n.local.StartTest(n.now, capacity.Request{Path: testedPath, Rate: transferRate, RoundTrip: 2 * n.delay, IsInbound: true})
	const busyDuration = time.Second
	for range busyDuration / stepInterval { // Other peers take the remote site's padding.
		inFlight, idleTime := n.remote.inFlight, n.remote.idleTime
		for _, packetCount := range []uint32{math.MaxUint32, 1600, 10} {
			n.remote.HandleMessage(n.now, mesh.Path{Site: 3}, wire.CapacityMessage{Type: wire.MessageCapacityRequest, PacketCount: packetCount}.Append(nil))
		}
		n.remote.inFlight, n.remote.idleTime = inFlight, idleTime
		n.runFor(stepInterval)
	}
	if rate := units.Rate(8 * paddingSize * n.remote.paddingCount); rate == 0 || rate > 160*units.Mbit {
		t.Errorf("padding at %v, expected some and at most 160Mbit", rate)
	}
	if verdict, _ := n.local.GetVerdict(n.now, testedPath); verdict != capacity.VerdictNone {
		t.Errorf("verdict %d from a busy site, expected none", verdict)
	}
	n.runFor(10 * time.Second)
	if verdict := n.runTest(false, true); verdict != capacity.VerdictPassed {
		t.Errorf("verdict %d once the site is idle, expected a pass", verdict)
	}
}
