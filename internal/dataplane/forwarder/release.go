package forwarder

import (
	"bytes"
	"context"

	"golang.org/x/time/rate"

	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/sys/wakeup"
)

const (
	// maxHeldPacketCount limits the packets of one flow that wait for its decision. See also maxHeldSize.
	// It covers a sync of 50 ms at 20,000 packets per second.
	maxHeldPacketCount = 1024
	// releaseBatchSize is the number of flows behind which a critical one can wait.
	releaseBatchSize = 32

	// ICMP errors are limited per second for each host and in total (RFC 4443, section 2.4). The bursts are a second's worth.
	hostErrorRate  = 20
	totalErrorRate = 200
)

// holdPacket queues a copy of packet until e is decided. The caller holds e.mutex.
func (f *Forwarder) holdPacket(e *entry, packet []byte) {
	if len(e.heldPackets) >= maxHeldPacketCount || !f.cache.quotas.hasRoom(resourceHeldBytes, e.owner, e.isCritical) {
		f.countDrop(DropQueueFull)
		return
	}
	f.cache.quotas.addUsage(resourceHeldBytes, e.owner, len(packet)+heldPacketOverhead)
	e.heldPackets = append(e.heldPackets, bytes.Clone(packet))
}

// releaser is the state of the goroutine that sends or refuses held packets, so that the core does not encrypt them.
type releaser struct {
	*Forwarder
	run          packetRun
	errorLimiter *rate.Limiter
}

func (f *Forwarder) runRelease(ctx context.Context) {
	worker := &releaser{Forwarder: f, run: packetRun{output: f.newTransmitter(&f.counters.sent)}}
	worker.errorLimiter = rate.NewLimiter(totalErrorRate, totalErrorRate)
	for {
		select {
		case <-ctx.Done():
			return
		case <-f.releaseSignal:
		}
		entries, hasMore := f.decidedEntries.takeItems(releaseBatchSize)
		if hasMore {
			wakeup.Send(f.releaseSignal)
		}
		for _, e := range entries {
			worker.releasePackets(e)
		}
	}
}

// releasePackets removes packets from the queue only after they are sent, so that later packets do not overtake them.
func (w *releaser) releasePackets(e *entry) {
	for sentCount := 0; ; {
		e.mutex.Lock()
		e.heldPackets = e.heldPackets[sentCount:]
		if len(e.heldPackets) == 0 {
			e.heldPackets = nil
		}
		packets, state := e.heldPackets, e.forwardingState
		e.mutex.Unlock()
		sentCount = len(packets)
		if sentCount == 0 {
			return
		}
		for _, packet := range packets {
			w.cache.quotas.addUsage(resourceHeldBytes, e.owner, -len(packet)-heldPacketOverhead)
			w.sendOrRefuse(&w.run, e, &state, packet)
		}
		w.run.flush()
		if state.isRefused && w.allowError(e.owner) {
			w.reportRefusal(packets[0], &state)
		}
	}
}

// allowError applies the rate limits. Only the release goroutine accesses owner.errorLimiter.
func (w *releaser) allowError(owner *host) bool {
	if owner.errorLimiter == nil {
		owner.errorLimiter = rate.NewLimiter(hostErrorRate, hostErrorRate)
	}
	return owner.errorLimiter.Allow() && w.errorLimiter.Allow()
}

func (f *Forwarder) reportRefusal(packet []byte, state *forwardingState) {
	newError := ippacket.NewUnreachableError
	if state.isDenied && state.needsReset {
		newError = ippacket.NewTCPReset
	} else if state.isDenied {
		newError = ippacket.NewProhibitedError
	}
	if reply := newError(packet); reply != nil {
		// An error that the device refuses is the forwarder's own, so it is no dropped packet.
		_, _ = f.options.Device.Write([][]byte{append(make([]byte, deviceOffset), reply...)}, deviceOffset)
	}
}
