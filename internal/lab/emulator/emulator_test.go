package emulator

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/lab/underlay/underlaytest"
	"pathmesh.example/pathmesh/internal/mesh"
)

const east, west = underlaytest.East, underlaytest.West

var startTime = time.Now()

func newEmulator(tb testing.TB, s *scenario.Scenario, ports Ports, shardCount int, sites ...mesh.SiteID) *Emulator {
	tb.Helper()
	sockets, err := Listen(ports, Sharding{ShardCount: shardCount, HubCount: 1})
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(sockets.Close)
	return New(Options{
		Topology: s.Topology, Sockets: sockets, LocalSites: sites,
		Now:       func() time.Duration { return time.Since(startTime) },
		NewRandom: func(shardIndex int) *rand.Rand { return s.NewRandom("shard", shardIndex) },
	})
}

func runEmulator(t *testing.T, e *Emulator) {
	result := make(chan error)
	go func() { result <- e.Run(t.Context()) }()
	t.Cleanup(func() {
		if err := <-result; err != nil {
			t.Error(err)
		}
	})
}

// uplinkSocket is the socket of one uplink, as a gateway binds it.
type uplinkSocket struct {
	tb         testing.TB
	connection *net.UDPConn
	endpoint   netip.AddrPort // as in the inventory
}

func bindUplink(tb testing.TB, e *Emulator, site mesh.SiteID, index mesh.UplinkIndex) uplinkSocket {
	tb.Helper()
	uplink := scenario.UplinkID{Site: site, Index: index}
	address := netip.AddrPortFrom(underlay.GetLocalAddress(uplink), e.options.Sockets.Ports.Gateway)
	connection, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(address))
	if err != nil {
		tb.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(tb.Context(), 20*time.Second)
	tb.Cleanup(cancel)
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	return uplinkSocket{tb: tb, connection: connection, endpoint: e.plan.GetInventoryEndpoint(uplink)}
}

func (u uplinkSocket) sendText(text string, destination netip.AddrPort) {
	u.tb.Helper()
	if _, err := u.connection.WriteToUDPAddrPort([]byte(text), destination); err != nil {
		u.tb.Fatal(err)
	}
}

// expectText returns the source of the next datagram.
func (u uplinkSocket) expectText(expected string) netip.AddrPort {
	u.tb.Helper()
	buffer := make([]byte, maxPayloadSize)
	size, source, err := u.connection.ReadFromUDPAddrPort(buffer)
	if err != nil || string(buffer[:size]) != expected {
		u.tb.Fatalf("received %q (error %v), expected %q", buffer[:max(size, 0)], err, expected)
	}
	return source
}

func TestPacketArrivesAfterItsDelayFromTheAdvertisedEndpoint(t *testing.T) {
	e := newEmulator(t, underlaytest.NewScenario(t, 1), Ports{}, 2, east, west)
	deliveries := make(chan siteDelivery, 1)
	e.options.RecordDelivery = func(site mesh.SiteID, delivery history.Delivery) { deliveries <- siteDelivery{site, delivery} }
	runEmulator(t, e)
	sender, receiver := bindUplink(t, e, east, underlaytest.MPLS), bindUplink(t, e, west, underlaytest.MPLS)
	sendTime := time.Now()
	sender.sendText("probe", receiver.endpoint)
	if source := receiver.expectText("probe"); source != sender.endpoint {
		t.Errorf("source %s, expected %s", source, sender.endpoint)
	}
	if delay := time.Since(sendTime); delay < 21*time.Millisecond {
		t.Errorf("delay %v, expected 22ms", delay)
	}
	if byteCount := e.ReadUplinkBytes(west)[underlaytest.MPLS]; byteCount != 33 {
		t.Errorf("%d bytes received, expected 33", byteCount)
	}
	if delivery := <-deliveries; delivery.site != west || delivery.From.Site != east {
		t.Errorf("delivery %+v, expected one from site %d to site %d", delivery, east, west)
	}
}

func TestPacketToStoppedSiteIsRecordedButNotSent(t *testing.T) {
	e := newEmulator(t, underlaytest.NewScenario(t, 1), Ports{}, 1, east, west)
	deliveries := make(chan history.Delivery, 2)
	e.options.RecordDelivery = func(_ mesh.SiteID, delivery history.Delivery) { deliveries <- delivery }
	runEmulator(t, e)
	sender, receiver := bindUplink(t, e, east, underlaytest.MPLS), bindUplink(t, e, west, underlaytest.MPLS)
	e.MarkSiteStopped(west)
	sender.sendText("while stopped", receiver.endpoint)
	<-deliveries
	e.MarkSiteStarting(west)
	sender.sendText("while starting", receiver.endpoint)
	<-deliveries
	receiver.sendText("first packet", sender.endpoint)
	<-deliveries
	sender.sendText("after the restart", receiver.endpoint)
	receiver.expectText("after the restart")
}

func TestOversizedDatagramIsDropped(t *testing.T) {
	e := newEmulator(t, underlaytest.NewScenario(t, 1), Ports{}, 1, east, west)
	runEmulator(t, e)
	sender, receiver := bindUplink(t, e, east, underlaytest.MPLS), bindUplink(t, e, west, underlaytest.MPLS)
	longestText := strings.Repeat("x", maxPayloadSize)
	sender.sendText(longestText+"x", receiver.endpoint)
	sender.sendText(longestText, receiver.endpoint)
	receiver.expectText(longestText)
}

func TestNATFiltersAndRebinds(t *testing.T) {
	s := underlaytest.NewScenario(t, 1)
	s.Topology.Site(east).Uplinks[underlaytest.ISP].Loss = 0
	e := newEmulator(t, s, Ports{}, 2, east, west)
	runEmulator(t, e)
	public, private := bindUplink(t, e, east, underlaytest.ISP), bindUplink(t, e, west, underlaytest.LTE)
	private.sendText("first", public.endpoint)
	oldEndpoint := public.expectText("first")

	e.RebindUplink(scenario.UplinkID{Site: west, Index: underlaytest.LTE})
	public.sendText("to the old endpoint", oldEndpoint)
	private.sendText("second", public.endpoint)
	newEndpoint := public.expectText("second")
	if newEndpoint.Addr() == oldEndpoint.Addr() || newEndpoint.Port() == oldEndpoint.Port() {
		t.Errorf("endpoint %s after the rebind, expected another address and port than %s", newEndpoint, oldEndpoint)
	}
	public.sendText("to the new endpoint", newEndpoint)
	private.expectText("to the new endpoint")
}

func TestPacketsCrossHostsThatShareTheirPorts(t *testing.T) {
	s := underlaytest.NewScenario(t, 1)
	emulators := map[mesh.SiteID]*Emulator{east: newEmulator(t, s, Ports{}, 1, east)}
	emulators[west] = newEmulator(t, s, emulators[east].options.Sockets.Ports, 1, west)
	for _, e := range emulators {
		e.options.ForwardPacket = func(site mesh.SiteID, frame []byte, _ time.Duration) bool {
			return emulators[site].InjectPacket(frame) == nil
		}
		runEmulator(t, e)
	}
	client, server := bindUplink(t, emulators[east], east, underlaytest.MPLS), bindUplink(t, emulators[west], west, underlaytest.MPLS)
	client.sendText("request", server.endpoint)
	server.sendText("reply", server.expectText("request"))
	client.expectText("reply")
	for site, e := range emulators {
		if byteCount := e.ReadUplinkBytes(site)[underlaytest.MPLS]; byteCount != 68 {
			t.Errorf("site %d: %d bytes, expected 68", site, byteCount)
		}
	}
}

func TestStalledEmulatorReportsLagAndDrops(t *testing.T) {
	e := newEmulator(t, underlaytest.NewScenario(t, 1), Ports{}, 1, east, west)
	sender, receiver := bindUplink(t, e, east, underlaytest.MPLS), bindUplink(t, e, west, underlaytest.MPLS)
	shard, now := e.shards[0], time.Second
	e.options.Now = func() time.Duration { return now }
	for _, lag := range []time.Duration{LateThreshold, maxBacklog, maxBacklog + 1} {
		if err := e.InjectPacket(
			(&packet{dueTime: now - lag, source: sender.endpoint, destination: receiver.endpoint}).appendFrame(nil)); err != nil {
			t.Fatal(err)
		}
	}
	shard.acceptInjectedPackets()
	shard.queue.removeDuePackets(now, shard.deliverPackets)
	expected := Statistics{PacketCount: 2, LateCount: 1, DropCount: 1, TotalLag: LateThreshold + maxBacklog, MaxLag: maxBacklog}
	if statistics, err := e.DrainStatistics(); err != nil || statistics != expected {
		t.Errorf("statistics %+v (error %v), expected %+v", statistics, err, expected)
	}

	for range 2 * socketBufferSize / maxPayloadSize {
		sender.sendText(string(make([]byte, maxPayloadSize)), receiver.endpoint)
	}
	if statistics, err := e.DrainStatistics(); err != nil || statistics.DropCount == 0 || statistics.PacketCount != 0 {
		t.Errorf("statistics %+v (error %v) after the socket overflowed, expected only drops", statistics, err)
	}
}

func TestDelayQueueReleasesPacketsAtTheNearestTick(t *testing.T) {
	queue := delayQueue{buckets: map[int64]*bucket{}, nextTick: 2}
	expectedTimes := []time.Duration{15 * time.Second, 5 * tickInterval, 6 * tickInterval, 2 * tickInterval}
	payload := []byte{0}
	for _, dueTime := range []time.Duration{15 * time.Second, 54 * tickInterval / 10, 56 * tickInterval / 10, 1} {
		queue.addPacket(packet{dueTime: dueTime, payload: payload})
		payload[0]++
	}
	releaseTimes := make([]time.Duration, len(expectedTimes))
	for now := time.Duration(0); now < 20*time.Second; now += tickInterval {
		queue.removeDuePackets(now, func(packets []packet) { releaseTimes[packets[0].payload[0]] += now })
	}
	if !slices.Equal(releaseTimes, expectedTimes) {
		t.Errorf("release times %v, expected %v", releaseTimes, expectedTimes)
	}
}

func FuzzInjectPacket(f *testing.F) {
	e := newEmulator(f, underlaytest.NewScenario(f, 1), Ports{}, 1, west)
	endpoint := e.plan.GetInventoryEndpoint(scenario.UplinkID{Site: west})
	f.Add((&packet{sendTime: 1, dueTime: 2, source: endpoint, destination: endpoint, payload: []byte("probe")}).appendFrame(nil))
	f.Add(make([]byte, frameHeaderSize))
	f.Add([]byte{1})
	f.Fuzz(func(t *testing.T, frame []byte) {
		e.shards[0].injected.reset()
		if e.InjectPacket(frame) == nil && !slices.Equal(e.shards[0].injected.packets[0].appendFrame(nil), frame) {
			t.Errorf("frame %x does not encode to itself", frame)
		}
	})
}

// BenchmarkForwardPacket measures one shard's cost per packet in the full-size network, system calls included.
func BenchmarkForwardPacket(b *testing.B) {
	s, err := scenario.Load("veltora", scenario.Options{})
	if err != nil {
		b.Fatal(err)
	}
	var sites []mesh.SiteID
	for _, site := range s.Topology.Sites {
		sites = append(sites, site.ID)
	}
	e := newEmulator(b, s, Ports{}, 1, sites...)
	connections := make([]*net.UDPConn, len(sites)+1)
	for _, site := range sites {
		connections[site] = bindUplink(b, e, site, 0).connection
	}
	shard, random, payload := e.shards[0], s.NewRandom("traffic", 0), make([]byte, 64)
	var now, busyTime time.Duration
	e.options.Now = func() time.Duration { return now }
	for ; b.Loop(); now += tickInterval {
		for sentCount := 0; sentCount < batchSize; {
			site := &s.Topology.Sites[random.IntN(len(sites))]
			destination := e.plan.GetInventoryEndpoint(scenario.UplinkID{Site: site.Peers[random.IntN(len(site.Peers))]})
			if !site.Uplinks[0].NAT && destination.IsValid() {
				uplinkSocket{tb: b, connection: connections[site.ID]}.sendText(string(payload), destination)
				sentCount++
			}
		}
		batchStart := time.Now()
		messages, _ := shard.readers[0].ReadQueued()
		shard.acceptMessages(messages, e.plan.Ports[0])
		shard.queue.removeDuePackets(now, shard.deliverPackets)
		busyTime += time.Since(batchStart)
	}
	b.ReportMetric(float64(busyTime)/float64(shard.statistics.PacketCount), "ns/packet")
}

func TestPacketsToAndFromOneHubReachTheShardsOfItsPeers(t *testing.T) {
	const peerCount, shardCount = 60, 4
	e := newEmulator(t, underlaytest.NewScenario(t, peerCount), Ports{}, shardCount, east)
	hub := bindUplink(t, e, east, underlaytest.MPLS)
	for index := range mesh.SiteID(peerCount) {
		peer := bindUplink(t, e, east+1+index, 0)
		hub.sendText("probe", peer.endpoint)
		peer.sendText("reply", hub.endpoint)
	}
	for index, shard := range e.shards {
		messages, err := shard.readers[0].ReadQueued()
		if expected := 2 * peerCount / shardCount; err != nil || len(messages) != expected {
			t.Errorf("shard %d received %d packets (error %v), expected %d", index, len(messages), err, expected)
		}
		for _, message := range messages {
			p := packet{source: message.Remote, destination: netip.AddrPortFrom(message.Local, 0)}
			if !p.resolveTunnel(e.plan) || e.options.Sockets.sharding.selectShard(p.tunnel) != index {
				t.Errorf("the kernel selected shard %d for tunnel %+v, and selectShard another", index, p.tunnel)
			}
		}
	}
}

func TestUpdateNetworkReachesEveryShard(t *testing.T) {
	e := newEmulator(t, underlaytest.NewScenario(t, 1), Ports{}, 3, east)
	e.UpdateNetwork(func(network *underlay.Network) { network.SetLinkState(underlay.LinkState{Outage: true}) })
	for index, shard := range e.shards {
		if delivery := shard.network.MeasureLink(0, underlay.CurrentQueues).Delivery; delivery != 0 {
			t.Errorf("shard %d: delivery probability %v during an outage, expected 0", index, delivery)
		}
	}
}

func TestLateAndDroppedPacketsAreDisturbancesOfTheirPair(t *testing.T) {
	e := newEmulator(t, underlaytest.NewScenario(t, 1), Ports{}, 1, west)
	const now = 10 * time.Second
	e.options.Now = func() time.Duration { return now }
	for lag, expectedKind := range map[time.Duration]history.DisturbanceKind{
		LateThreshold: "", LateThreshold + 1: history.DisturbanceDelay, maxBacklog + 1: history.DisturbanceLoss,
	} {
		p := packet{
			sendTime: time.Second, dueTime: now - lag, payload: []byte("probe"),
			source: e.plan.GetInventoryEndpoint(scenario.UplinkID{Site: east}), destination: e.plan.GetInventoryEndpoint(scenario.UplinkID{Site: west}),
		}
		if err := e.InjectPacket(p.appendFrame(nil)); err != nil {
			t.Fatal(err)
		}
		shard := e.shards[0]
		shard.queue.nextTick = 0
		shard.acceptInjectedPackets()
		shard.queue.removeDuePackets(now, shard.deliverPackets)
		expected := []history.Disturbance{{Start: time.Second, End: now, Kind: expectedKind, Site: west, Peer: east}}
		switch expectedKind {
		case "":
			expected = nil
		case history.DisturbanceDelay:
			expected[0].Delay = lag
		}
		if records := e.DrainDisturbances(); !slices.Equal(records, expected) {
			t.Errorf("lag %v: disturbances %+v, expected %+v", lag, records, expected)
		}
	}
}
