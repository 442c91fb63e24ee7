package datamodel

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/wire"
)

func (f *fixture) sendFromEast(number uint32, sent Traffic) {
	id := history.FlowID{Source: east, Number: number}
	f.planes[east].HandleFlowEvent(history.FlowEvent{Time: f.now, FlowID: id, Kind: history.FlowPlaced, Path: privatePath}, sent)
}

func TestOnOffFlowPausesAndKeepsItsMeanRate(t *testing.T) {
	f := newFixture(t)
	f.sendFromEast(0, Traffic{Rate: voiceRate / 2, Pattern: scenario.Pattern{Burst: time.Second, Pause: time.Second}})
	var packetCount, silentCount uint32
	for range 5000 {
		count := f.countReceivedPackets(privatePath, 100*time.Millisecond)
		packetCount, silentCount = packetCount+count, silentCount+1-min(count, 1)
	}
	if packetCount < 11_000 || packetCount > 14_000 || silentCount < 2000 {
		t.Errorf("%d packets and %d silent periods, expected about 12,500 and 2,300", packetCount, silentCount)
	}
}

func TestExpeditedFlowIsCountedApartFromTheFullQueue(t *testing.T) {
	f := newFixture(t)
	link, _ := f.environment.Network.UplinkLinks(scenario.UplinkID{Site: east})
	f.environment.Network.Queue(link).HasPriorityQueue = true
	f.environment.Network.SetLinkState(underlay.LinkState{Link: link, QueueDelay: 100 * time.Millisecond, OverflowLoss: 0.5})
	f.sendFromEast(0, Traffic{Rate: voiceRate, Pattern: scenario.Pattern{DSCP: 46}})
	f.sendFromEast(1, Traffic{Rate: voiceRate, Priority: flowPriority})
	f.advance(10 * time.Second)
	sender, receiver := f.readCounters(privatePath)
	expedited, other := receiver.GetStrictestClasses(), receiver.OtherClasses
	if sender.Sent != 1000 || expedited.Received < 495 || expedited.Received != expedited.Expected || other.Expected-other.Received < 200 {
		t.Errorf("%d sent, expedited %+v, other %+v; expected 500 each, with loss only in the other class", sender.Sent, expedited, other)
	}
}

func TestProbesAreMarkedOnlyBesideExpeditedData(t *testing.T) {
	f := newFixture(t)
	tunnels, _ := underlay.SplitPath(east, privatePath)
	expectQueues := func(size int, expected underlay.QueueMode) {
		t.Helper()
		payload := wire.AppendSetupPacket(nil, wire.PacketHeader{Type: wire.PacketControl, Sender: east}, wire.VersionRange{}, make([]byte, size))
		if queues := f.planes[east].SelectControlQueues(f.now, tunnels[0], payload); queues != expected {
			t.Errorf("%d bytes at %v meet the queues %d, expected %d", size, f.now, queues, expected)
		}
	}
	f.sendFromEast(0, Traffic{Rate: voiceRate, Pattern: scenario.Pattern{DSCP: 46}})
	f.advance(time.Second)
	expectQueues(100, underlay.PriorityQueues)
	expectQueues(1000, underlay.CurrentQueues)
	f.sendFromEast(0, Traffic{Rate: voiceRate})
	f.advance(time.Second)
	expectQueues(100, underlay.CurrentQueues)
}

func TestTransitTimeFollowsDriftingClocks(t *testing.T) {
	f := newFixture(t)
	f.scenario.Topology.Site(east).ClockDrift, f.scenario.Topology.Site(west).ClockDrift = -100e-6, 200e-6
	f.sendFromEast(0, Traffic{Rate: voiceRate})
	f.advance(10 * time.Second)
	_, before := f.readCounters(privatePath)
	f.advance(10 * time.Second)
	_, after := f.readCounters(privatePath)
	if change := after.LatestTransit - before.LatestTransit; change < 2994 || change > 3006 {
		t.Errorf("the transit time grew by %d µs in 10 s, expected 3000 within the 6 of one packet interval", change)
	}
}
