package packets

import (
	"math"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/lab/underlay/underlaytest"
	"pathmesh.example/pathmesh/internal/units"
)

// eastToWest has a delay of 22 ms, and trunks of 100 Mbit/s.
var eastToWest = underlay.Tunnel{From: scenario.UplinkID{Site: underlaytest.East}, To: scenario.UplinkID{Site: underlaytest.West}}

// streamResult describes the packets of a stream's last second, and the ground truth that was recorded for it.
type streamResult struct {
	loss, recordedLoss   float64
	delay, recordedDelay time.Duration
}

// sendStream sends full packets through eastToWest at rate for 5 s.
func sendStream(l *links, rate units.Rate) (result streamResult) {
	const countedStart, countedEnd = 4 * time.Second, 5 * time.Second
	var sentCount, receivedCount int
	for now := time.Duration(0); now < countedEnd+time.Second; now += computeSerializationDelay(underlayMTU, rate) {
		if now >= countedStart && now < countedEnd {
			sentCount++
		}
		p := newPacket(make([]byte, underlayMTU-underlay.HeaderSize))
		p.tunnel, p.sendTime = eastToWest, now
		l.sendPacket(p)
		l.advanceTime(now)
		for _, p := range l.takeArrivals(underlaytest.West, nil) {
			if p.sendTime >= countedStart && p.sendTime < countedEnd {
				receivedCount++
				result.delay += p.dueTime - p.sendTime
			}
			p.release()
		}
	}
	result.loss, result.delay = 1-float64(receivedCount)/float64(sentCount), result.delay/time.Duration(max(receivedCount, 1))

	const instantCount = 10
	samples := l.recorder.listSamples()
	for index := range time.Duration(instantCount) {
		for ; len(samples) > 0 && samples[0].Time <= countedStart+index*time.Second/instantCount; samples = samples[1:] {
			l.network.SetLinkState(samples[0].LinkState)
		}
		quality := l.network.MeasureTunnel(eastToWest, underlay.CurrentQueues)
		result.recordedLoss += (1 - quality.Delivery) / instantCount
		result.recordedDelay += quality.Delay / instantCount
	}
	return result
}

func TestPacketsFillTheQueuesAndTheRecordAgrees(t *testing.T) {
	for name, testCase := range map[string]struct {
		trunk, event  string
		rate          units.Rate
		expectedLoss  float64
		expectedDelay time.Duration
	}{
		"below capacity": {trunk: "capacity: 20Mbit", rate: 10e6, expectedDelay: 23 * time.Millisecond},
		"twice capacity": {trunk: "capacity: 20Mbit", rate: 40e6, expectedLoss: 0.5, expectedDelay: 123 * time.Millisecond},
		"large buffer":   {trunk: "capacity: 20Mbit, buffer: 500ms", rate: 40e6, expectedLoss: 0.5, expectedDelay: 523 * time.Millisecond},
		"policer":        {trunk: "capacity: 20Mbit, buffer: 0s", rate: 40e6, expectedLoss: 0.5, expectedDelay: 22 * time.Millisecond},
		"foreign load": {
			trunk: "capacity: 20Mbit, foreign_load: 100%", rate: 2e6, expectedLoss: 0.09, expectedDelay: 120 * time.Millisecond,
		},
		"reduced capacity": {
			trunk: "capacity: 20Mbit", event: "{action: degrade, trunk: {region: west, carrier: mpls}, capacity: 7500kbit}",
			rate: 10e6, expectedLoss: 0.25, expectedDelay: 123 * time.Millisecond,
		},
		"loss before the bottleneck relieves it": {
			trunk: "capacity: 20Mbit", event: "{action: degrade, uplinks: {name: east}, loss: 60%}",
			rate: 40e6, expectedLoss: 0.6, expectedDelay: 24 * time.Millisecond,
		},
	} {
		s := underlaytest.NewExtendedScenario(t, "trunks: [{region: east, carrier: mpls, "+testCase.trunk+"}]")
		l := newLinks(s)
		if testCase.event != "" {
			l.network.SetFault(underlaytest.ParseEvent(t, s, testCase.event, 0), true)
		}
		result := sendStream(l, testCase.rate)
		if max(math.Abs(result.loss-testCase.expectedLoss), math.Abs(result.recordedLoss-testCase.expectedLoss)) > 0.05 ||
			max((result.delay-testCase.expectedDelay).Abs(), (result.recordedDelay-testCase.expectedDelay).Abs()) > 3*time.Millisecond {
			t.Errorf("%s: %+v, expected loss %v and delay %v", name, result, testCase.expectedLoss, testCase.expectedDelay)
		}
	}
}

func TestDuplicateHasItsOwnPayload(t *testing.T) {
	s := underlaytest.NewScenario(t, 1)
	l := newLinks(s)
	l.network.SetFault(underlaytest.ParseEvent(t, s, "{action: degrade, uplinks: {name: east}, duplicate: 100%}", 0), true)
	p := newPacket([]byte("payload"))
	p.tunnel, p.sendTime = eastToWest, 0
	l.sendPacket(p)
	l.advanceTime(time.Second)
	arrivals := l.takeArrivals(underlaytest.West, nil)
	if len(arrivals) != 2 {
		t.Fatalf("%d packets arrived, expected 2", len(arrivals))
	}
	clear(arrivals[0].payload)
	if string(arrivals[1].payload) != "payload" {
		t.Errorf("the second copy has the payload %q after the first was cleared", arrivals[1].payload)
	}
}

func BenchmarkLinks(b *testing.B) {
	l, payload := newLinks(underlaytest.NewScenario(b, 10)), make([]byte, 200)
	var arrivals []*packet
	for now := time.Duration(0); b.Loop(); now += 10 * time.Microsecond {
		p := newPacket(payload)
		p.tunnel, p.sendTime = eastToWest, now
		l.sendPacket(p)
		l.advanceTime(now)
		arrivals = l.takeArrivals(underlaytest.West, arrivals[:0])
		for _, p := range arrivals {
			p.release()
		}
	}
}

func TestExpeditedPacketsOvertakeAFullQueue(t *testing.T) {
	for _, hasPriorityQueue := range []bool{false, true} {
		q := queue{LinkConditions: underlay.LinkConditions{Capacity: 8e6, Buffer: 100 * time.Millisecond, HasPriorityQueue: hasPriorityQueue}}
		for now := time.Duration(0); now < 10*time.Second; now += 2 * time.Millisecond {
			q.offerPacket(nil, now, 1000, true) // half of the capacity
			q.offerPacket(nil, now, 1000, false)
			q.offerPacket(nil, now+time.Millisecond, 1000, false)
		}
		state := q.drainState(10*time.Second, 10*time.Second)
		expectedLoss, expectedDelay := 1.0/3, time.Duration(0)
		if hasPriorityQueue {
			expectedLoss, expectedDelay = 0.5, time.Millisecond
		}
		if math.Abs(state.OverflowLoss-expectedLoss) > 0.02 || state.ExpeditedDelay != expectedDelay || state.ExpeditedLoss != 0 {
			t.Errorf("priority queue %t: %+v, expected loss %v and expedited delay %v", hasPriorityQueue, state, expectedLoss, expectedDelay)
		}
	}
}
