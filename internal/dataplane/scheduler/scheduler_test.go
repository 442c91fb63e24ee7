package scheduler

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

const (
	testCapacity = 20 * units.Mbit
	shapedRate   = capacityShare * float64(testCapacity)
	stepDuration = time.Millisecond
	roundTrip    = 30 * time.Millisecond
)

var testPath = mesh.Path{Site: 2}

// source sends packets at a constant rate, and records what leaves the Scheduler.
type source struct {
	Label
	rate         units.Rate
	hasManyFlows bool

	owedSize                           float64
	offeredCount, sentCount, markCount int
	lastSendTime                       mesh.Time
	maxDelay                           time.Duration // in the Scheduler and the modem
}

func newSource(priority uint8, hostID, flowID uint64, rate units.Rate) *source {
	route := datapath.Route{Path: testPath, Priority: priority}
	return &source{Label: Label{Route: route, HostID: hostID, FlowID: flowID, WireSize: 1400}, rate: rate}
}

func newVoiceSource() *source {
	voice := newSource(1, 100, 100, 100*units.Kbit)
	voice.WireSize = 250
	return voice
}

// testLink is a Scheduler in front of a modem with a FIFO queue, in simulated time.
type testLink struct {
	*Scheduler
	t   *testing.T
	now mesh.Time

	pathCapacity                 PathCapacity
	modemRate                    units.Rate // 0 for an infinite rate, with probes that get no answer
	modemBuffer, modemDelay      time.Duration
	expectedCount, receivedCount uint32
	answers                      []Answer // in flight
}

func newTestLink(t *testing.T) *testLink {
	link := &testLink{t: t, now: mesh.Time(time.Hour)}
	link.Scheduler = New(func(mesh.Path) PathCapacity { return link.pathCapacity })
	link.SetCapacity(link.now, testCapacity)
	return link
}

// runSources resets the sources' counts, runs them, and returns their rates after the Scheduler, in bit/s.
func (l *testLink) runSources(duration time.Duration, sources ...*source) (rates []float64) {
	for _, s := range sources {
		s.offeredCount, s.sentCount, s.markCount, s.maxDelay = 0, 0, 0, 0
	}
	for range duration / stepDuration {
		l.now, l.modemDelay = l.now.Add(stepDuration), max(l.modemDelay-stepDuration, 0)
		for index, s := range sources {
			l.offerPackets(index, s)
		}
		l.exchangeProbes()
		batch := l.Dequeue(l.now, nil, math.MaxInt)
		for _, packet := range batch {
			l.transmitPacket(sources[packet.Payload[0]], mesh.Time(binary.BigEndian.Uint64(packet.Payload[1:])), packet.IsMarked)
		}
		l.FinishBatch(batch)
	}
	for _, s := range sources {
		rates = append(rates, float64(8*s.sentCount*s.WireSize)/duration.Seconds())
	}
	return rates
}

func (l *testLink) offerPackets(index int, s *source) {
	for s.owedSize += float64(s.rate) / 8 * stepDuration.Seconds(); s.owedSize > 0; s.owedSize -= float64(s.WireSize) {
		s.offeredCount++
		if s.hasManyFlows {
			s.FlowID++
		}
		if l.Admit(l.now, &s.Label) {
			l.transmitPacket(s, l.now, false)
		} else {
			l.Enqueue(l.now, &s.Label, binary.BigEndian.AppendUint64([]byte{byte(index)}, uint64(l.now)))
		}
	}
}

func (l *testLink) transmitPacket(s *source, sendTime mesh.Time, isMarked bool) {
	if sendTime < s.lastSendTime && !s.hasManyFlows {
		l.t.Fatalf("a packet from time %d followed one from %d", sendTime, s.lastSendTime)
	}
	s.sentCount++
	if isMarked {
		s.markCount++
	}
	s.lastSendTime, s.maxDelay = sendTime, max(s.maxDelay, l.now.Sub(sendTime)+l.modemDelay)
	l.expectedCount++
	if l.modemRate != 0 && l.modemDelay <= l.modemBuffer {
		l.receivedCount++
		l.modemDelay += time.Duration(float64(8*s.WireSize) / float64(l.modemRate) * float64(time.Second))
	}
}

func (l *testLink) exchangeProbes() {
	if len(l.TakeProbes(l.now, nil)) > 0 && l.modemRate != 0 {
		l.answers = append(l.answers, Answer{
			SendTime: l.now, ArrivalTime: l.now.Add(l.modemDelay), ExpectedCount: l.expectedCount, ReceivedCount: l.receivedCount,
		})
	}
	for ; len(l.answers) > 0 && l.now.Sub(l.answers[0].ArrivalTime) >= roundTrip; l.answers = l.answers[1:] {
		l.HandleAnswer(l.now, testPath, l.answers[0])
	}
}

func expectRates(t *testing.T, rates []float64, expectedRates ...float64) {
	t.Helper()
	for index, expected := range expectedRates {
		if math.Abs(rates[index]-expected) > 0.03*expected {
			t.Errorf("source %d sent %.0f bit/s, expected %.0f", index, rates[index], expected)
		}
	}
}

func TestTrafficBelowTheCapacityIsNotQueued(t *testing.T) {
	link, bulk := newTestLink(t), newSource(7, 1, 1, 15*units.Mbit)
	link.runSources(time.Second, bulk)
	if bulk.sentCount != bulk.offeredCount || bulk.maxDelay != 0 {
		t.Errorf("%d of %d packets sent within %v, expected all at once", bulk.sentCount, bulk.offeredCount, bulk.maxDelay)
	}
}

func TestVoiceOvertakesAFloodOfAnyPriority(t *testing.T) {
	for priority := range uint8(mesh.PriorityCount) {
		voice, flood := newVoiceSource(), newSource(priority, 1, 1, 100*units.Mbit)
		flood.hasManyFlows = true
		rates := newTestLink(t).runSources(5*time.Second, voice, flood)
		expectRates(t, rates, float64(voice.rate), shapedRate-float64(voice.rate))
		if voice.maxDelay > 3*time.Millisecond || voice.sentCount < voice.offeredCount-1 {
			t.Errorf("flood of priority %d: %d of %d voice packets sent within %v, expected all within 3 ms",
				priority, voice.sentCount, voice.offeredCount, voice.maxDelay)
		}
	}
}

func TestEveryPriorityKeepsItsMinimumShare(t *testing.T) {
	const floodRate = 50 * units.Mbit
	rates := newTestLink(t).runSources(5*time.Second,
		newSource(0, 1, 1, floodRate), newSource(4, 1, 2, floodRate), newSource(7, 1, 3, floodRate))
	share := shapedRate / (minShareDivisor + 2)
	expectRates(t, rates, minShareDivisor*share, share, share)
}

func TestHostsShareAPriorityAndFlowsShareAHost(t *testing.T) {
	for name, limit := range map[string]units.Rate{"uplink": 0, "rate limit": 8 * units.Mbit} {
		t.Run(name, func(t *testing.T) {
			link, total := newTestLink(t), shapedRate
			if limit != 0 {
				link.SetRateLimits(link.now, testPath, mesh.RateLimits{4: limit})
				total = float64(limit)
			}
			rates := link.runSources(5*time.Second,
				newSource(4, 1, 1, 12*units.Mbit), newSource(4, 2, 2, 80*units.Mbit), newSource(4, 2, 3, 8*units.Mbit))
			expectRates(t, rates, total/2, total/4, total/4)
		})
	}
}

func TestRateLimitAppliesToOnePriorityOfOnePathUntilItEnds(t *testing.T) {
	const offeredRate, limit = 4 * units.Mbit, units.Mbit
	link := newTestLink(t)
	limited, otherPriority, otherPath := newSource(7, 1, 1, offeredRate), newSource(4, 1, 2, offeredRate), newSource(7, 1, 3, offeredRate)
	transit := newSource(7, 1, 4, offeredRate)
	otherPath.Route.Path.Site, transit.Route.InboundLeg.Site = 3, 3
	sources := []*source{limited, otherPriority, otherPath, transit}
	link.SetRateLimits(link.now, testPath, mesh.RateLimits{7: limit})
	expectRates(t, link.runSources(5*time.Second, sources...), float64(limit),
		float64(offeredRate), float64(offeredRate), float64(offeredRate))
	expectedBytes := mesh.SentBytes{4: uint64(otherPriority.sentCount * limited.WireSize), 7: uint64(limited.sentCount * limited.WireSize)}
	if sentBytes := link.ReadSentBytes(testPath); sentBytes != expectedBytes {
		t.Errorf("sent bytes %v, expected %v", sentBytes, expectedBytes)
	}
	maxDelay := rateLimitDelays.maxDelay
	if drops := link.Drops(); drops.Path == 0 || drops.Uplink != 0 || limited.maxDelay > maxDelay+stepDuration {
		t.Errorf("drops %+v and delay %v, expected drops by the limit only, and at most %v", drops, limited.maxDelay, maxDelay)
	}
	link.SetRateLimits(link.now, testPath, mesh.RateLimits{})
	link.runSources(time.Second, sources...)
	expectRates(t, link.runSources(time.Second, sources...), float64(offeredRate))
}

func TestStandingQueueIsSignalledByMarkOrDrop(t *testing.T) {
	for _, ecn := range []ippacket.ECN{ippacket.NotECT, ippacket.ECT0} {
		link, bulk := newTestLink(t), newSource(7, 1, 1, testCapacity)
		bulk.TrafficClass = ippacket.NewTrafficClass(0, ecn)
		link.runSources(time.Second, bulk) // too short to fill the queue
		if isECT := ecn != ippacket.NotECT; (bulk.markCount > 0) != isECT || (link.Drops().Uplink == 0) != isECT {
			t.Errorf("ECN field %d: %d marks and drops %+v, expected marks only if ECN-capable, else drops", ecn, bulk.markCount, link.Drops())
		}
	}
}

func TestMemoryIsBoundedAndEveryPacketIsAccountedFor(t *testing.T) {
	const pathCount, packetCount = 500, 100_000
	link, random, payload := newTestLink(t), rand.New(rand.NewPCG(1, 2)), make([]byte, 1400)
	for site := range mesh.SiteID(pathCount) {
		link.SetRateLimits(link.now, mesh.Path{Site: site + 1}, mesh.RateLimits{6: 100 * units.Kbit, 7: 100 * units.Kbit})
	}
	for range packetCount {
		route := datapath.Route{Path: mesh.Path{Site: 1 + mesh.SiteID(random.IntN(pathCount))}, Priority: 4 + uint8(random.IntN(4))}
		link.Enqueue(link.now, &Label{Route: route, HostID: random.Uint64N(50), FlowID: random.Uint64(), WireSize: len(payload)}, payload)
		if limit := maxMemorySize + 2*2*pathCount*reservedQueueSize; link.memorySize > limit {
			t.Fatalf("%d bytes queued, expected at most %d", link.memorySize, limit)
		}
	}
	sentCount := 0
	for readyTime, ok := link.GetReadyTime(); ok; readyTime, ok = link.GetReadyTime() {
		link.now = max(link.now.Add(stepDuration), readyTime)
		batch := link.Dequeue(link.now, nil, math.MaxInt)
		sentCount += len(batch)
		link.FinishBatch(batch)
	}
	if drops := link.Drops(); sentCount+int(drops.Uplink+drops.Path) != packetCount || link.memorySize != 0 {
		t.Errorf("%d sent, drops %+v and %d bytes left, expected %d packets and none left", sentCount, drops, link.memorySize, packetCount)
	}
}

func TestPacketDoesNotOvertakeABatchThatIsBeingSent(t *testing.T) {
	link, label := newTestLink(t), &newVoiceSource().Label
	link.Enqueue(link.now, label, nil)
	batch := link.Dequeue(link.now, nil, math.MaxInt)
	if len(batch) != 1 || link.Admit(link.now, label) {
		t.Errorf("batch of %d packets, expected 1 and no admission before FinishBatch", len(batch))
	}
	link.FinishBatch(batch)
	if !link.Admit(link.now, label) {
		t.Error("no admission after FinishBatch")
	}
}

func TestShaperFindsTheRateOfTheLink(t *testing.T) {
	for name, testCase := range map[string]struct {
		modemRate   units.Rate
		modemBuffer time.Duration
	}{
		"correct capacity":      {testCapacity, time.Second},
		"capacity far too low":  {200 * units.Mbit, time.Second},
		"capacity a little low": {25 * units.Mbit, 20 * time.Millisecond},
		"policer":               {100 * units.Mbit, 2 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			link, voice, flood := newTestLink(t), newVoiceSource(), newSource(7, 1, 1, 2*testCase.modemRate)
			link.modemRate, link.modemBuffer = testCase.modemRate, testCase.modemBuffer
			link.runSources(5*time.Second, voice, flood)
			utilization := link.runSources(20*time.Second, voice, flood)[1] / float64(testCase.modemRate)
			if utilization < 0.88 || utilization > 1 || voice.maxDelay > 15*time.Millisecond {
				t.Errorf("utilization %.3f and voice delay %v, expected 0.88 to 1 and at most 15 ms", utilization, voice.maxDelay)
			}
		})
	}
}

func TestPathIsShapedToItsRemoteCapacityOnlyBesideCriticalTraffic(t *testing.T) {
	link, voice, flood := newTestLink(t), newVoiceSource(), newSource(7, 1, 1, 15*units.Mbit)
	link.pathCapacity.Rate, link.modemRate, link.modemBuffer = 10*units.Mbit, 10*units.Mbit, time.Second
	utilization := link.runSources(10*time.Second, flood, voice)[0] / float64(link.modemRate)
	if utilization < 0.9 || voice.maxDelay > 15*time.Millisecond {
		t.Errorf("utilization %.3f and voice delay %v, expected at least 0.9 and at most 15 ms", utilization, voice.maxDelay)
	}
	link.runSources(shapingDuration+time.Second, flood)
	expectRates(t, link.runSources(time.Second, flood), float64(flood.rate))

	// The remote capacity is too low.
	link.modemRate, link.modemDelay = 100*units.Mbit, 0
	link.runSources(20*time.Second, flood, voice)
	expectRates(t, link.runSources(time.Second, flood, voice), float64(flood.rate))
}

func TestUploadCapacityShapesADownloadOnlyWhileTheLineSeemsSymmetric(t *testing.T) {
	link, voice, flood := newTestLink(t), newVoiceSource(), newSource(7, 1, 1, 15*units.Mbit)
	link.pathCapacity = PathCapacity{Rate: 2 * units.Mbit, IsLowerBound: true}
	runAfterLimit := func(limit units.Rate) []float64 {
		link.SetRateLimits(link.now, testPath, mesh.RateLimits{7: limit})
		link.SetRateLimits(link.now, testPath, mesh.RateLimits{})
		return link.runSources(2*time.Second, flood, voice)
	}
	expectRates(t, runAfterLimit(0), float64(flood.rate))
	expectRates(t, runAfterLimit(10*units.Mbit), float64(flood.rate))
	expectRates(t, runAfterLimit(100*units.Kbit), float64(flood.rate))
	expectRates(t, runAfterLimit(2*units.Mbit), capacityShare*float64(link.pathCapacity.Rate)-float64(voice.rate))

	link.modemRate, link.modemBuffer = 100*units.Mbit, time.Second
	link.runSources(10*time.Second, flood, voice)
	if rate := link.paths[testPath].shaper.rate; rate != 0 {
		t.Errorf("the path is shaped to %v bytes/s after the search passed its upload capacity, expected no shaper", rate)
	}
}

func TestShaperFollowsASlowerLinkDownToTheCapacity(t *testing.T) {
	link, flood := newTestLink(t), newSource(7, 1, 1, 200*units.Mbit)
	link.modemRate, link.modemBuffer = 100*units.Mbit, 100*time.Millisecond
	link.runSources(5*time.Second, flood)
	link.modemRate = 50 * units.Mbit
	link.runSources(3*time.Second, flood)
	if rate := link.ShaperRate(); rate > link.modemRate {
		t.Errorf("shaper rate %v, expected at most %v", rate, link.modemRate)
	}
	link.modemRate = 5 * units.Mbit
	link.runSources(10*time.Second, flood)
	expectRates(t, []float64{float64(link.ShaperRate())}, shapedRate)
}

func BenchmarkEnqueueAndDequeue(b *testing.B) {
	s, label, payload := New(nil), newSource(4, 0, 0, 0).Label, make([]byte, 1400)
	var batch []*Packet
	for b.Loop() {
		label.FlowID++
		label.HostID, label.Route.Path.Site = label.FlowID%50, mesh.SiteID(1+label.FlowID%3000)
		s.Enqueue(1, &label, payload)
		if label.FlowID%128 == 0 {
			batch = s.Dequeue(1, batch[:0], math.MaxInt)
			s.FinishBatch(batch)
		}
	}
}
