package datamodel

import (
	"maps"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/shaping"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/lab/underlay/underlaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

const (
	east, west, north = underlaytest.East, underlaytest.West, underlaytest.North

	voiceRate       = 96 * units.Kbit // 50 packets a second
	westClockOffset = time.Hour
	flowPriority    = 5
)

// Paths from east to west.
var (
	privatePath  = mesh.Path{Site: west} // 22 ms one way, with no loss or jitter
	lossyPath    = mesh.Path{Site: west, Local: underlaytest.ISP, Remote: underlaytest.ISP}
	cellularPath = mesh.Path{Site: west, Local: underlaytest.LTE, Remote: underlaytest.LTE}
	relayedPath  = mesh.Path{Site: west, Relay: north}
)

// fixture is the planes of east and west.
type fixture struct {
	testing.TB
	scenario     *scenario.Scenario
	environment  *Environment
	planes       map[mesh.SiteID]*Plane
	now          time.Duration // of the latest step
	limitChanges []shaping.LimitChange

	standbyLoad    units.Rate
	standbyChanges []history.StandbyChange
}

func newFixture(tb testing.TB) *fixture {
	s := underlaytest.NewScenario(tb, 1)
	network := underlay.NewNetwork(s.Topology)
	f := &fixture{
		TB: tb, scenario: s, environment: NewEnvironment(network),
		planes: map[mesh.SiteID]*Plane{},
	}
	for site, clockOffset := range map[mesh.SiteID]time.Duration{east: 0, west: westClockOffset} {
		f.planes[site] = NewPlane(Options{
			Site: site, Environment: f.environment, Random: s.NewRandom("test", int(site)), StepInterval: underlay.StepInterval,
			SendSchedule:    func(schedule Schedule) { f.planes[schedule.Path.Site].ReceiveSchedule(schedule) },
			OnLimitChange:   func(change shaping.LimitChange) { f.limitChanges = append(f.limitChanges, change) },
			OnStandbyLoad:   func(load shaping.FlowLoad) { f.standbyLoad += load.Rate },
			OnStandbyChange: func(change history.StandbyChange) { f.standbyChanges = append(f.standbyChanges, change) },
		}, clockOffset)
	}
	return f
}

// bindFlow gives one end of the test's flow a path, as east sees it. A zero path removes the flow.
func (f *fixture) bindFlow(site mesh.SiteID, path mesh.Path, rate units.Rate, elastic bool) {
	event := history.FlowEvent{Time: f.now, FlowID: history.FlowID{Source: east}, Kind: history.FlowBound, Path: path}
	if path == (mesh.Path{}) {
		event.Kind = history.FlowRemoved
	} else if site == west {
		event.Path = path.Reverse(east)
	}
	f.planes[site].HandleFlowEvent(event, Traffic{Rate: rate, Elastic: elastic, Priority: flowPriority})
}

func (f *fixture) advance(duration time.Duration) {
	for endTime := f.now + duration; f.now < endTime; {
		f.now += underlay.StepInterval
		f.planes[east].Step(f.now)
		f.planes[west].Step(f.now)
	}
}

func (f *fixture) setFault(text string, active bool) {
	f.environment.Network.SetFault(underlaytest.ParseEvent(f, f.scenario, text, 0), active)
}

func (f *fixture) setProcessState(site mesh.SiteID, state history.ProcessState) {
	f.environment.SetProcessState(f.now, site, state)
	if plane := f.planes[site]; plane != nil {
		plane.SetProcessState(f.now, state)
	}
}

// readCounters returns the counters of a path, as east sees it, at both ends.
func (f *fixture) readCounters(path mesh.Path) (atEast, atWest mesh.DataCounters) {
	return f.planes[east].ReadCounters(f.now, path), f.planes[west].ReadCounters(f.now, path.Reverse(east))
}

// countReceivedPackets advances by duration and returns how many packets west received on path.
func (f *fixture) countReceivedPackets(path mesh.Path, duration time.Duration) uint32 {
	_, before := f.readCounters(path)
	f.advance(duration)
	_, after := f.readCounters(path)
	return after.Received - before.Received
}

// isWithinOnePacket allows for the packet whose interval contains the end of a period.
func isWithinOnePacket(count, expected uint32) bool {
	return count+1 >= expected && count <= expected+1
}

func TestParallelWorkersCountLikeOne(t *testing.T) {
	type counts struct {
		direct, relayed mesh.DataCounters
		paddingBytes    [mesh.MaxUplinks]int64
	}
	countPackets := func(streamsPerWorker int) (result counts) {
		f := newFixture(t)
		f.planes[west].options.StreamsPerWorker = streamsPerWorker
		f.bindFlow(east, privatePath, voiceRate, false)
		for range 3 {
			f.planes[east].SendPadding(f.now, relayedPath, 10)
			f.advance(time.Second)
		}
		_, result.direct = f.readCounters(privatePath)
		_, result.relayed = f.readCounters(relayedPath)
		result.paddingBytes = f.planes[west].paddingBytes
		return result
	}
	if actual, expected := countPackets(1), countPackets(0); actual != expected || actual.relayed.Received != 30 {
		t.Errorf("counts %+v, expected %+v with 30 relayed packets", actual, expected)
	}
}

func TestPacketIsCountedOnlyAfterItArrives(t *testing.T) {
	f := newFixture(t)
	f.bindFlow(east, privatePath, voiceRate, false)
	f.advance(30 * time.Millisecond)
	if sender, receiver := f.readCounters(privatePath); sender.Sent != 1 || receiver != (mesh.DataCounters{}) {
		t.Errorf("counters %+v and %+v after 20 ms, expected one packet in flight", sender, receiver)
	}
	f.advance(10 * time.Millisecond)
	transitTime := uint32((westClockOffset + 22*time.Millisecond).Microseconds())
	expected := mesh.DataCounters{Received: 1, Expected: 1, DelayCount: 1, DelaySum: transitTime, LatestTransit: transitTime}
	expected.StandingTransit = transitTime
	_, receiver := f.readCounters(privatePath)
	if expected.ArrivalTime = receiver.ArrivalTime; receiver != expected { // TestCountersHaveTheTimeOfTheLastArrival checks that field.
		t.Errorf("counters %+v after 30 ms, expected %+v", receiver, expected)
	}
}

func TestLossIsVisibleOnlyAfterALaterPacketArrives(t *testing.T) {
	const fault = "{action: fail, uplinks: {name: west}, direction: in}"
	f := newFixture(t)
	f.bindFlow(east, privatePath, voiceRate, false)
	f.bindFlow(west, privatePath, voiceRate, false)
	f.advance(time.Second)
	f.setFault(fault, true)
	f.advance(2 * time.Second)
	if atEast, atWest := f.readCounters(privatePath); atWest.Expected != 50 || atWest.Received != 50 || atEast.Received < 148 {
		t.Errorf("counters %+v and %+v, expected only those towards west to stop at 50", atEast, atWest)
	}
	f.setFault(fault, false)
	f.advance(time.Second)
	if _, atWest := f.readCounters(privatePath); atWest.Expected-atWest.Received != 100 {
		t.Errorf("counters %+v, expected 100 lost packets", atWest)
	}
}

func TestCountsMatchTheLinkModelAtEveryRate(t *testing.T) {
	for rate, duration := range map[units.Rate]time.Duration{
		voiceRate: 400 * time.Second, 30 * units.Mbit: 10 * time.Second, units.Gbit: 10 * time.Second,
	} {
		f := newFixture(t)
		f.planes[west].SetClockOffset(0)
		f.bindFlow(east, lossyPath, rate, false)
		f.advance(duration)
		f.bindFlow(east, mesh.Path{}, 0, false)
		f.advance(time.Second)
		sender, receiver := f.readCounters(lossyPath)
		quality := f.environment.Network.MeasurePath(east, lossyPath, underlay.CurrentQueues)
		loss, delay := 1-float64(receiver.Received)/float64(sender.Sent), time.Duration(receiver.DelaySum/receiver.DelayCount)*time.Microsecond
		if math.Abs(loss-quality.Loss()) > 0.01 || (delay-quality.Forward.Delay).Abs() > 500*time.Microsecond {
			t.Errorf("rate %v: loss %.3f and delay %v, expected %.3f and %v", rate, loss, delay, quality.Loss(), quality.Forward.Delay)
		}
		jitter := time.Duration(receiver.JitterSum/receiver.DelayCount) * time.Microsecond
		// At the higher rates packets overtake each other, and those that arrive in succession have more similar delays.
		if jitter > quality.Jitter()*21/20 || (rate == voiceRate && jitter < quality.Jitter()*19/20) || jitter < quality.Jitter()/2 {
			t.Errorf("rate %v: jitter %v, expected %v", rate, jitter, quality.Jitter())
		}
		if receiver.Expected > sender.Sent || int64(receiver.DelayCount) > duration.Milliseconds() {
			t.Errorf("rate %v: counters %+v after %d packets, expected no more, and one delay sample per ms at most", rate, receiver, sender.Sent)
		}
	}
}

func TestEachEndSendsOnItsOwnPath(t *testing.T) {
	f := newFixture(t)
	f.bindFlow(east, relayedPath, voiceRate, false)
	f.bindFlow(west, privatePath, voiceRate, false)
	f.advance(time.Second)
	relayedAtEast, relayedAtWest := f.readCounters(relayedPath)
	directAtEast, directAtWest := f.readCounters(privatePath)
	if relayedAtEast.Received+directAtWest.Received != 0 || min(relayedAtWest.Received, directAtEast.Received) < 45 {
		t.Errorf("relayed %+v and %+v, direct %+v and %+v, expected one direction each", relayedAtEast, relayedAtWest, directAtEast, directAtWest)
	}
}

func TestInterruptedTunnelDropsPacketsUntilAControlPacketArrives(t *testing.T) {
	for name, testCase := range map[string]struct {
		path      mesh.Path
		interrupt func(f *fixture)
	}{
		"NAT rebind": {cellularPath, func(f *fixture) {
			f.environment.RebindUplink(f.now, scenario.UplinkID{Site: west, Index: underlaytest.LTE})
		}},
		"relay restart": {relayedPath, func(f *fixture) {
			f.setProcessState(north, history.ProcessStopped)
			f.advance(time.Second)
			f.setProcessState(north, history.ProcessRunning)
		}},
	} {
		f := newFixture(t)
		f.bindFlow(east, testCase.path, voiceRate, false)
		f.advance(time.Second)
		testCase.interrupt(f)
		f.advance(time.Second)
		if _, receiver := f.readCounters(testCase.path); receiver.Received != 50 {
			t.Errorf("%s: received %d packets, expected the 50 from before", name, receiver.Received)
		}
		tunnels, tunnelCount := underlay.SplitPath(east, testCase.path)
		f.planes[west].RecordControlPacket(f.now, tunnels[tunnelCount-1], f.now)
		if count := f.countReceivedPackets(testCase.path, time.Second); count < 45 {
			t.Errorf("%s: received %d packets in the second after a control packet, expected at least 45", name, count)
		}
	}
}

func TestPausedGatewaySendsNothing(t *testing.T) {
	f := newFixture(t)
	f.bindFlow(east, privatePath, voiceRate, false)
	f.advance(time.Second)
	f.setProcessState(east, history.ProcessPaused)
	f.advance(5 * time.Second)
	f.setProcessState(east, history.ProcessRunning)
	f.advance(time.Second)
	if sender, receiver := f.readCounters(privatePath); !isWithinOnePacket(sender.Sent, 100) || receiver.Expected != receiver.Received {
		t.Errorf("counters %+v and %+v, expected 100 packets and no loss", sender, receiver)
	}
}

func TestRestartResetsTheCountersOfBothEnds(t *testing.T) {
	f := newFixture(t)
	f.bindFlow(east, privatePath, voiceRate, false)
	f.bindFlow(west, privatePath, voiceRate, false)
	f.advance(10 * time.Second)
	f.setProcessState(west, history.ProcessStopped)
	f.advance(time.Second)
	f.setProcessState(west, history.ProcessRunning)
	if count := f.countReceivedPackets(privatePath, time.Second); count != 0 {
		t.Errorf("received %d packets without a session, expected none", count)
	}
	f.bindFlow(west, privatePath, voiceRate, false)
	f.advance(time.Second)
	atEast, atWest := f.readCounters(privatePath)
	for _, counters := range []mesh.DataCounters{atEast, atWest} {
		if counters.Sent > 50 || counters.Received < 45 || counters.Expected != counters.Received {
			t.Errorf("counters %+v, expected one second of packets and no loss", counters)
		}
	}
}

func TestElasticFlowStallsOnAFailedPathAndPaddingDoesNot(t *testing.T) {
	f := newFixture(t)
	f.bindFlow(east, privatePath, 11200*units.Kbit, true)
	if count := f.countReceivedPackets(privatePath, time.Second); count < 950 || count > 1000 {
		t.Errorf("received %d packets in a second, expected nearly 1000", count)
	}
	f.setFault("{action: fail, uplinks: {name: east}, direction: in}", true)
	f.advance(200 * time.Millisecond)
	if count := f.countReceivedPackets(privatePath, 3*time.Second); !isWithinOnePacket(count, 4) {
		t.Errorf("received %d packets in 3 s without acknowledgements, expected 4", count)
	}
	f.planes[east].SendPadding(f.now, privatePath, 10)
	count := f.countReceivedPackets(privatePath, 50*time.Millisecond)
	if sent, received := f.planes[east].paddingBytes[0],
		f.planes[west].paddingBytes[0]; count < 10 || sent != 10*paddingSize || received != sent {
		t.Errorf("received %d packets, and counted %d and %d bytes, expected 10 padding packets", count, sent, received)
	}
}

func TestOnlyChangedCountersAreReported(t *testing.T) {
	f := newFixture(t)
	f.bindFlow(east, privatePath, voiceRate, false)
	f.advance(time.Second)
	f.bindFlow(east, relayedPath, voiceRate, false)
	for _, expectedPathCount := range []int{2, 1} {
		f.advance(time.Second)
		changed := maps.Collect(f.planes[west].ReadChangedCounters(f.now))
		if _, expected := f.readCounters(relayedPath); len(changed) != expectedPathCount || changed[relayedPath.Reverse(east)] != expected {
			t.Errorf("changed counters %+v, expected %d paths, one with %+v", changed, expectedPathCount, expected)
		}
	}
}

func TestDrawBinomialHasTheRightMeanAndVariance(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	const drawCount = 20000
	for trialCount, probability := range map[int64]float64{1: 0.3, 9: 0.995, 100: 0.1, 10000: 0.6, 5: 1, 6: 0} {
		expectedMean := float64(trialCount) * probability
		expectedVariance := expectedMean * (1 - probability)
		var deviationSum, squareSum float64
		for range drawCount {
			deviation := float64(drawBinomial(random, trialCount, probability)) - expectedMean
			deviationSum, squareSum = deviationSum+deviation, squareSum+deviation*deviation
		}
		bias, variance := deviationSum/drawCount, squareSum/drawCount
		if math.Abs(bias) > 4*math.Sqrt(expectedVariance/drawCount) || math.Abs(variance-expectedVariance) > expectedVariance/10 {
			t.Errorf("%d trials of %v: bias %v and variance %v, expected 0 and %v", trialCount, probability, bias, variance, expectedVariance)
		}
	}
}

// BenchmarkFlowSecond measures one second of one direction of a flow.
func BenchmarkFlowSecond(b *testing.B) {
	for _, rate := range []units.Rate{voiceRate, units.Gbit} {
		b.Run(rate.String(), func(b *testing.B) {
			f := newFixture(b)
			f.bindFlow(east, lossyPath, rate, false)
			for b.Loop() {
				f.advance(time.Second)
			}
		})
	}
}

func TestSecondPathCountsCopiesUnlessPaused(t *testing.T) {
	for isPaused, expectedCount := range map[bool]uint32{false: 50, true: 0} {
		f := newFixture(t)
		second := mesh.SecondPath{Path: privatePath, IsPaused: isPaused}
		f.planes[east].HandleFlowEvent(history.FlowEvent{Kind: history.FlowPlaced, Path: lossyPath, Second: second}, Traffic{Rate: voiceRate})
		f.advance(time.Second)
		if count := f.countReceivedPackets(privatePath, time.Second); !isWithinOnePacket(count, expectedCount) || isPaused && count > 0 {
			t.Errorf("paused %v: %d copies in 1 s, expected %d", isPaused, count, expectedCount)
		}
	}
}

func TestDrawingOncePerStepKeepsLossDelayAndJitter(t *testing.T) {
	var results [2][3]float64
	for index := range results {
		f := newFixture(t)
		f.planes[west].options.DrawsOncePerStep = index == 1
		f.planes[west].SetClockOffset(0)
		f.setFault("{action: degrade, trunk: {region: east, carrier: mpls}, loss: 10%, jitter: 0.3ms}", true)
		f.bindFlow(east, privatePath, 3*units.Mbit, false)
		f.advance(100 * time.Second)
		atEast, atWest := f.readCounters(privatePath)
		if atWest.Expected > atEast.Sent {
			t.Errorf("%d packets were expected, of %d sent", atWest.Expected, atEast.Sent)
		}
		sampleCount := float64(atWest.DelayCount)
		results[index] = [3]float64{
			1 - float64(atWest.Received)/float64(atEast.Sent), float64(atWest.DelaySum) / sampleCount, float64(atWest.JitterSum) / sampleCount,
		}
	}
	for index, name := range []string{"loss", "delay", "jitter"} {
		if actual, expected := results[1][index], results[0][index]; !(math.Abs(actual/expected-1) < 0.08) {
			t.Errorf("%s %v, expected %v within 8%%", name, actual, expected)
		}
	}
}

func TestPacketsThatAreDrawnLateMeetTheLinkStatesOfTheirSendTimes(t *testing.T) {
	for _, readInterval := range []time.Duration{underlay.StepInterval, 150 * time.Millisecond, 3 * time.Second} {
		f := newFixture(t)
		network, receiver := f.environment.Network, f.planes[west]
		link, _ := network.UplinkLinks(scenario.UplinkID{Site: east})
		f.bindFlow(east, privatePath, voiceRate, false)
		var counters mesh.DataCounters
		for f.now < 3*time.Second {
			f.now += underlay.StepInterval
			// One call sends two packets in each 40 ms from the start of its schedule, and 25 such periods lose both.
			if offset := (f.now - underlay.StepInterval) % (80 * time.Millisecond); offset%(40*time.Millisecond) == 0 {
				network.RecordLinkState(f.now, underlay.LinkState{Link: link, Outage: offset != 0 && f.now < 2*time.Second})
			}
			if isRead := f.now%readInterval == 0; isRead || f.now >= receiver.NextDeadline() {
				receiver.Advance(f.now)
				if isRead {
					counters = receiver.ReadCounters(f.now, privatePath.Reverse(east))
				}
			}
		}
		if !isWithinOnePacket(counters.Expected, 148) || counters.Expected-counters.Received != 50 {
			t.Errorf("reading every %v: counters %+v, expected 50 of 148 packets to be lost", readInterval, counters)
		}
	}
}
