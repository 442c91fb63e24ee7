package main

import (
	"crypto/rand"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/lab/emulator"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication/store"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/sys/clock"
	"pathmesh.example/pathmesh/internal/sys/udp"
	"pathmesh.example/pathmesh/internal/transport"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	shardCount   = 16
	pollInterval = time.Millisecond
	// startInterval separates the starts of the peers, whose handshakes would otherwise overload the shards.
	startInterval = 2 * time.Millisecond
)

// peerSet is every site but the hub.
type peerSet struct {
	genesis *config.Config
	shards  [shardCount]branchShard
}

// getUplinkAddress returns 127.(64+uplink).(site/256).(site%256).
func getUplinkAddress(site mesh.SiteID, uplink int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, byte(64 + uplink), byte(site >> 8), byte(site)})
}

func parseUplinkAddress(address netip.Addr) (mesh.SiteID, mesh.UplinkIndex) {
	octets := address.As4()
	return mesh.SiteID(octets[2])<<8 | mesh.SiteID(octets[3]), mesh.UplinkIndex(octets[1] - 64)
}

func listenOnLoopback(b *testing.B) *udp.Socket {
	options := udp.Options{Address: netip.AddrPortFrom(netip.IPv4Unspecified(), 0), Interface: "lo", BufferSize: 32 << 20, Timestamps: true}
	socket, err := udp.ListenShared(options, false)
	requireNoError(b, err)
	return socket
}

func newPeerSet(b *testing.B, peerCount int) *peerSet {
	s := &peerSet{}
	for index := range s.shards {
		socket, shard := listenOnLoopback(b), &s.shards[index]
		b.Cleanup(func() { _ = socket.Close() })
		shard.port, shard.reader, shard.writer = socket.LocalAddr().Port(), socket.NewReader(256, wire.MaxPacketSize), socket.NewWriter(16)
		shard.branchesByID, shard.samples = map[mesh.SiteID]*branch{}, map[int64]*sample{}
	}
	hubSocket := listenOnLoopback(b) // selects a free port
	defer hubSocket.Close()
	inventory := configtest.NewInventory(peerCount + 1)
	inventory.Services, inventory.Sites[1].Relay = nil, false
	for index, site := range inventory.Sites {
		id := mesh.SiteID(index + 1)
		port := s.shards[id%shardCount].port
		if id == hubSite {
			port = hubSocket.LocalAddr().Port()
		}
		for uplink := range site.Uplinks {
			site.Uplinks[uplink].Endpoint = netip.AddrPortFrom(getUplinkAddress(id, uplink), port)
		}
	}
	var err error
	policies := []policy.Spec{{Name: policy.DefaultName, Priority: new(0)}}
	for index := range busyPolicyCount {
		policies = slices.Insert(policies, index, policy.Spec{Name: fmt.Sprint("policy-", index), Priority: new(index)})
	}
	s.genesis, err = config.NewGenesis(inventory, policies)
	requireNoError(b, err)
	for site := range s.genesis.Sites() {
		if site.ID != hubSite {
			requireNoError(b, s.shards[site.ID%shardCount].addBranch(s.genesis, site))
		}
	}
	return s
}

// start runs the peers until the benchmark ends.
func (s *peerSet) start(b *testing.B) {
	startTime := clock.Read()
	s.updateBranches(func(p *branch) { p.deadline = startTime.Add(time.Duration(p.site.ID) * startInterval) })
	s.setLoad(witnessLoad)
	var running sync.WaitGroup
	for index := range s.shards {
		running.Go(func() {
			for dueTime := clock.Read(); b.Context().Err() == nil; {
				nextTime := clock.Read().Add(pollInterval)
				s.shards[index].runBranches(dueTime)
				dueTime = nextTime
				emulator.SleepThread(dueTime.Sub(clock.Read()))
			}
		})
	}
	b.Cleanup(running.Wait)
}

func (s *peerSet) updateShards(update func(shard *branchShard)) {
	for index := range s.shards {
		s.shards[index].mutex.Lock()
		update(&s.shards[index])
		s.shards[index].mutex.Unlock()
	}
}

func (s *peerSet) updateBranches(update func(p *branch)) {
	s.updateShards(func(shard *branchShard) {
		for _, p := range shard.branches {
			update(p)
		}
	})
}

func (s *peerSet) setLoad(load requestLoad) {
	s.updateShards(func(shard *branchShard) { shard.load, shard.requestCredit, shard.creditTime = load, 0, clock.Read() })
}

// sumSamples adds the samples from the one that contains startTime until before the one that contains endTime.
func (s *peerSet) sumSamples(startTime, endTime mesh.Time) *sample {
	first, end := getSampleIndex(startTime), getSampleIndex(endTime)
	sum := &sample{duration: time.Duration(end-first) * sampleInterval}
	s.updateShards(func(shard *branchShard) {
		for index := first; index < end; index++ {
			if other := shard.samples[index]; other != nil {
				sum.add(other)
			}
		}
	})
	return sum
}

// findBusiestUplink returns the hub's uplink with the most flows.
func (s *peerSet) findBusiestUplink() mesh.UplinkIndex {
	flowCounts := make([]int, mesh.MaxUplinks)
	s.updateBranches(func(p *branch) {
		for group := range p.core.Flows().Groups() {
			flowCounts[group.Path.Remote] += group.FlowCount()
		}
	})
	return mesh.UplinkIndex(slices.Index(flowCounts, slices.Max(flowCounts)))
}

// branchShard is a set of branches that share one goroutine and one wildcard socket.
type branchShard struct {
	port uint16

	mutex         sync.Mutex // guards the fields below, and the branches
	reader        *udp.Reader
	writer        *udp.Writer
	buffer        [wire.MaxPacketSize]byte
	cipherScratch transport.CipherScratch
	branches      []*branch
	branchesByID  map[mesh.SiteID]*branch
	samples       map[int64]*sample // by getSampleIndex

	load          requestLoad
	requestCredit float64 // the requests that were due at creditTime
	creditTime    mesh.Time
	nextRequester int
}

func (s *branchShard) addBranch(genesis *config.Config, site *config.Site) (err error) {
	p := &branch{site: site, shard: s, destinations: []mesh.SiteID{hubSite}}
	options := gateway.Options{
		Site: site.ID, Key: configtest.SiteKey(site.ID), Genesis: genesis,
		Storage: store.NewMemory(), Executor: p, Sender: p, OnFlowEvent: p.recordFlowEvent,
	}
	rand.Read(options.Seed[:])
	if p.core, err = gateway.New(clock.Read(), options); err != nil {
		return err
	}
	_, _ = p.core.ConfigPlane().FoundGroup(clock.Read()) // Only the replicas accept it.
	p.core.Transport().SetPeerObserver(func(site mesh.SiteID, state *transport.PeerState) {
		if site == hubSite {
			p.session = state
		}
	})
	s.branches, s.branchesByID[site.ID] = append(s.branches, p), p
	return nil
}

func (s *branchShard) getSample(instant mesh.Time) *sample {
	index := getSampleIndex(instant)
	if s.samples[index] == nil {
		s.samples[index] = &sample{}
	}
	return s.samples[index]
}

func (s *branchShard) runBranches(dueTime mesh.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for isDrained := false; !isDrained; isDrained = s.reader.IsDrained() {
		messages, _ := s.reader.ReadQueued()
		now, wallTime := clock.Read(), time.Now()
		for _, message := range messages {
			site, uplink := parseUplinkAddress(message.Local)
			s.branchesByID[site].receiveDatagram(mesh.Datagram{
				Uplink: uplink, Remote: message.Remote, Payload: message.Payload, ArrivalTime: now.Add(-wallTime.Sub(time.Unix(0, message.Timestamp))),
			})
		}
	}
	now := clock.Read()
	for _, p := range s.branches {
		if p.deadline <= now {
			p.advanceCore(clock.Read())
		}
	}
	_ = s.writer.Flush() // The hub's port is closed during its restart.
	s.sendRequests(clock.Read())
	_ = s.writer.Flush()
	current := s.getSample(now)
	current.maxLag = max(current.maxLag, clock.Read().Sub(dueTime))
}

// branch is the driver, the executor and the datagram sender of one routing core.
type branch struct {
	requester
	churner
	site         *config.Site
	shard        *branchShard
	core         *gateway.Gateway
	jobs         []func(now mesh.Time)
	deadline     mesh.Time
	destinations []mesh.SiteID // each has one flow
	sampleIndex  int64         // of the latest sample that counts this branch

	failedHubUplinks mesh.UplinkSet
	partner          mesh.SiteID // no tunnel to it delivers
}

func (p *branch) Submit(job func() error, onDone func(now mesh.Time, err error)) {
	p.jobs = append(p.jobs, func(now mesh.Time) { onDone(now, job()) })
}

// getTunnel returns the tunnel of datagram, and whether a fault drops it.
func (p *branch) getTunnel(datagram mesh.Datagram) (tunnel mesh.Path, isDropped bool) {
	tunnel.Local = datagram.Uplink
	tunnel.Site, tunnel.Remote = parseUplinkAddress(datagram.Remote.Addr())
	return tunnel, tunnel.Site == p.partner || tunnel.Site == hubSite && p.failedHubUplinks.Contains(tunnel.Remote)
}

func (p *branch) SendDatagram(datagram mesh.Datagram) {
	tunnel, isDropped := p.getTunnel(datagram)
	if tunnel.Site == hubSite {
		p.shard.getSample(clock.Read()).offeredCount++
	}
	if !isDropped && tunnel != requestPath {
		p.writeDatagram(datagram)
	}
}

func (p *branch) writeDatagram(datagram mesh.Datagram) {
	if site, _ := parseUplinkAddress(datagram.Remote.Addr()); site == hubSite {
		p.shard.getSample(clock.Read()).inboundCount++
	}
	p.shard.writer.WriteCopy(udp.Message{Payload: datagram.Payload, Remote: datagram.Remote, Local: p.site.Uplinks[datagram.Uplink].Endpoint.Addr()})
}

func (p *branch) receiveDatagram(datagram mesh.Datagram) {
	tunnel, isDropped := p.getTunnel(datagram)
	if tunnel.Site == hubSite {
		p.shard.getSample(datagram.ArrivalTime).outboundCount++
	}
	if tunnel == requestPath {
		p.receiveAnswer(datagram.ArrivalTime, datagram.Payload)
	} else if !isDropped {
		p.core.Receive(clock.Read(), datagram)
		p.deadline = 0
	}
}

func (p *branch) advanceCore(now mesh.Time) {
	for ; len(p.jobs) > 0; p.jobs = p.jobs[1:] {
		p.jobs[0](now)
	}
	flows := p.core.Flows()
	// A refused flow is opened again at the next call.
	if flows.PendingCount() == 0 && flows.OwnedCount() < len(p.destinations) && len(p.shortFlows) == 0 {
		_, _ = flows.Open(now, flow.Request{
			Destination: mesh.Destination{Site: p.destinations[flows.OwnedCount()]}, Policy: p.core.Config().Policies.Default(),
		})
	}
	openTime := p.churnFlows(now)
	p.core.Advance(now)
	p.deadline = min(p.core.NextDeadline(), openTime)
	if index := getSampleIndex(now); index != p.sampleIndex {
		p.sampleIndex = index
		if !p.isServed(now) {
			p.shard.getSample(now).unservedCount++
		}
	}
}

func (p *branch) isServed(now mesh.Time) bool {
	liveFlowCount := 0
	for group := range p.core.Flows().Groups() {
		if !p.core.GetPathQuality(now, group.Path).IsDown {
			liveFlowCount += group.FlowCount()
		}
	}
	return p.hasSession() && liveFlowCount >= len(p.destinations)
}

func (p *branch) recordFlowEvent(event flow.Event) {
	if event.Kind != flow.EventMoved {
		return
	}
	current := p.shard.getSample(event.Time)
	current.moveCount, current.lastMoveTime = current.moveCount+1, event.Time
	if event.Decision.Reason == mesh.ReasonPathFailed {
		current.failoverCount++
	}
}

// startRelayedFlow pairs the sites after the replicas, and opens a flow from the first of each pair.
func (p *branch) startRelayedFlow() {
	if partner := p.site.ID ^ 1; p.site.ID > config.ReplicaCount && p.core.Config().Site(partner) != nil {
		p.partner = partner
		if p.site.ID < partner {
			p.destinations = append(p.destinations, partner)
		}
	}
}
