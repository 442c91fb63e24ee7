package simulator

import (
	"fmt"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
)

const (
	// readBatchSize is the number of packets after which the daemon reads its clock again.
	readBatchSize = 16
	// maxClockLag and maxCatchUpCount are those of the daemon's loop.
	maxClockLag     = 500 * time.Microsecond
	maxCatchUpCount = 2

	// socketBufferSize is the capacity in bytes of each socket: one for each uplink and urgency.
	// It is what Linux grants for the size that the daemon requests.
	socketBufferSize = 16 << 20
	// packetOverhead is what Linux charges to a socket buffer for a packet, beyond its payload.
	packetOverhead = 768
)

// process is one incarnation of a gateway. It drives the core by the same contract as the daemon's loop.
type process struct {
	node     *node
	gateway  *gateway.Gateway
	executor executor
	isPaused bool

	cpu            processor
	handshakeCount uint64        // that cpu was charged for
	readTime       time.Duration // when the latest read of the sockets began
	unreadCount    int           // of the packets that were buffered then
	catchUpCount   int           // the additional reads of the current wake-up
	deadline       time.Duration // when the next step is due, unless a packet or the executor causes an earlier one

	bufferedPackets []*packet // of all sockets, in order of arrival
	bufferedBytes   [mesh.MaxUplinks][2]int
	apiCalls        []apiCall
	recordedConfig  *config.Config // the latest applied version in the history
}

func (n *node) startProcess() error {
	sim := n.simulation
	p := &process{node: n, cpu: processor{speed: sim.options.CPUSpeed, idleTime: n.now}, readTime: n.now, deadline: n.now}
	p.executor = executor{node: n, storage: timedStorage{Storage: n.disk}, completionTime: scenario.Forever}
	n.process = p
	var err error
	p.gateway, err = gateway.New(n.convertTime(n.now), gateway.Options{
		Site:               n.site.ID,
		Key:                sim.scenario.SiteKey(n.site.ID),
		Genesis:            sim.genesis,
		Strategy:           sim.options.Strategy,
		TickInterval:       sim.options.TickInterval,
		IdleProbeInterval:  sim.options.IdleProbeInterval,
		DisableRateControl: sim.options.DisabledFeatures.Contains(history.FeatureRateControl),
		DisableRedundancy:  !sim.options.hasRedundancy(),
		Seed:               sim.scenario.DeriveSeed("gateway started at "+n.now.String(), int(n.site.ID)),
		Storage:            &p.executor.storage,
		Executor:           &p.executor,
		Sender:             n,
		OnFlowEvent:        n.handleFlowEvent,
		OnEvent:            n.logGatewayEvent,
	})
	if err != nil {
		return fmt.Errorf("start the gateway: %w", err)
	}
	p.gateway.SetAcceptsCopies(sim.options.hasRedundancy())
	if n.dataPlane != nil {
		p.gateway.SetDataPlane(modelledForwarder{n})
	}
	return nil
}

// getWakeTime returns when the process next wakes, if an urgent packet becomes readable at urgentPacketTime.
func (p *process) getWakeTime(urgentPacketTime time.Duration) time.Duration {
	return max(min(p.deadline, p.executor.completionTime, urgentPacketTime), p.cpu.idleTime)
}

// bufferPacket queues a packet for the next wake-up. It returns false if the socket buffer is full.
func (p *process) bufferPacket(received *packet) bool {
	bufferedBytes := &p.bufferedBytes[received.toUplink][received.urgency]
	if *bufferedBytes >= socketBufferSize {
		return false
	}
	*bufferedBytes += len(received.payload) + packetOverhead
	p.bufferedPackets = append(p.bufferedPackets, received)
	if received.urgency == mesh.Urgent {
		p.deadline = p.node.now
	}
	return true
}

func (p *process) queueCall(call apiCall) {
	p.apiCalls = append(p.apiCalls, call)
	p.deadline = p.node.now
}

// runStep runs a wake-up, or one batch of a wake-up that finds many packets. As in the daemon's loop, a wake-up reads
// the packets that arrived before it, reads again if that took long, and then executes requests and advances the core.
func (p *process) runStep() {
	n := p.node
	p.cpu.wakeUp(n.now)
	p.cpu.charge(stepCost)
	p.deadline = n.now
	if p.unreadCount == 0 {
		p.readTime, p.unreadCount = n.now, len(p.bufferedPackets)
	}
	p.readPackets(min(p.unreadCount, readBatchSize))
	if p.unreadCount == 0 {
		p.finishRead()
	}
	handshakeCount := p.gateway.Transport().Counters().Handshakes
	p.cpu.charge(time.Duration(handshakeCount-p.handshakeCount) * handshakeCost)
	p.handshakeCount = handshakeCount
}

// finishRead ends the wake-up, unless it must read again.
func (p *process) finishRead() {
	if p.cpu.idleTime-p.readTime > maxClockLag && p.catchUpCount < maxCatchUpCount {
		p.catchUpCount++
		return
	}
	p.catchUpCount = 0
	now := p.node.convertTime(p.node.now)
	p.executor.completeJob()
	calls := p.apiCalls
	p.apiCalls = nil
	for _, call := range calls {
		call(now, p.gateway)
	}
	p.gateway.Advance(now)
	p.executor.startJob()
	p.recordAppliedVersion()
	if len(p.apiCalls) == 0 && !p.hasUrgentPacket() {
		p.deadline += min(p.gateway.NextDeadline().Sub(now), scenario.Forever)
	}
}

func (p *process) hasUrgentPacket() bool {
	return slices.ContainsFunc(p.bufferedPackets, func(buffered *packet) bool { return buffered.urgency == mesh.Urgent })
}

func (p *process) readPackets(packetCount int) {
	now := p.node.convertTime(p.node.now)
	for _, received := range p.bufferedPackets[:packetCount] {
		p.cpu.charge(receiveCost)
		p.gateway.Receive(now, mesh.Datagram{
			Uplink: received.toUplink, Remote: received.source, Payload: received.payload,
			ArrivalTime: p.node.convertTime(received.arrivalTime),
		})
		p.bufferedBytes[received.toUplink][received.urgency] -= len(received.payload) + packetOverhead
		packetPool.Put(received)
	}
	clear(p.bufferedPackets[:packetCount])
	if packetCount == len(p.bufferedPackets) {
		p.bufferedPackets = p.bufferedPackets[:0] // keeps the capacity
	} else {
		p.bufferedPackets = p.bufferedPackets[packetCount:]
	}
	p.unreadCount -= packetCount
}

// recordAppliedVersion records the version that the Flow API would report as applied, if it changed.
func (p *process) recordAppliedVersion() {
	current := p.gateway.Config()
	if current == p.recordedConfig || p.gateway.ConfigPlane().State() != replication.StateConfirmed {
		return
	}
	p.recordedConfig = current
	p.node.recorder.RecordVersion(history.AppliedVersion{Time: p.node.now, Version: current.Version, Digest: current.Digest().String()})
}
