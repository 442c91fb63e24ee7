package simulator

import (
	"fmt"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
)

const (
	// minWakeInterval is the time that one wake-up takes. Events within it are handled together by the next one.
	minWakeInterval = 100 * time.Microsecond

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

	wakeTime time.Duration // of the latest wake-up
	deadline time.Duration // when the next wake-up is due, unless a packet or the executor causes an earlier one

	bufferedPackets []*packet // of all sockets, in order of arrival
	bufferedBytes   [mesh.MaxUplinks][2]int
	apiCalls        []apiCall
	recordedConfig  *config.Config // the latest applied version in the history
}

func (n *node) startProcess() error {
	sim := n.simulation
	p := &process{node: n, wakeTime: n.now, deadline: n.now}
	p.executor = executor{node: n, storage: timedStorage{Storage: n.disk}, completionTime: scenario.Forever}
	var err error
	p.gateway, err = gateway.New(n.convertTime(n.now), gateway.Options{
		Site:              n.site.ID,
		Key:               sim.scenario.SiteKey(n.site.ID),
		Genesis:           sim.genesis,
		Strategy:          sim.options.Strategy,
		TickInterval:      sim.options.TickInterval,
		IdleProbeInterval: sim.options.IdleProbeInterval,
		Seed:              sim.scenario.DeriveSeed("gateway started at "+n.now.String(), int(n.site.ID)),
		Storage:           &p.executor.storage,
		Executor:          &p.executor,
		Sender:            n,
		OnFlowEvent:       n.handleFlowEvent,
		OnEvent:           n.logGatewayEvent,
	})
	if err != nil {
		return fmt.Errorf("start the gateway: %w", err)
	}
	if n.dataPlane != nil {
		p.gateway.SetDataPlane(modelledForwarder{n})
	}
	n.process = p
	return nil
}

// getWakeTime returns when the process next wakes, if an urgent packet becomes readable at urgentPacketTime.
func (p *process) getWakeTime(urgentPacketTime time.Duration) time.Duration {
	return max(min(p.deadline, p.executor.completionTime, urgentPacketTime), p.wakeTime+minWakeInterval)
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

func (p *process) handleWakeUp() {
	n := p.node
	now := n.convertTime(n.now)
	p.wakeTime = n.now
	p.readPackets(now)
	p.executor.completeJob()
	calls := p.apiCalls
	p.apiCalls = nil
	for _, call := range calls {
		call(now, p.gateway)
	}
	p.gateway.Advance(now)
	p.executor.startJob()
	p.recordAppliedVersion()
	p.deadline = n.now
	if len(p.apiCalls) == 0 {
		p.deadline += min(p.gateway.NextDeadline().Sub(now), scenario.Forever)
	}
}

func (p *process) readPackets(now mesh.Time) {
	for _, received := range p.bufferedPackets {
		p.gateway.Receive(now, mesh.Datagram{
			Uplink: received.toUplink, Remote: received.source, Payload: received.payload,
			ArrivalTime: p.node.convertTime(received.arrivalTime),
		})
		packetPool.Put(received)
	}
	clear(p.bufferedPackets)
	p.bufferedPackets = p.bufferedPackets[:0]
	clear(p.bufferedBytes[:])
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
