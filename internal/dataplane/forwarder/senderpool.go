package forwarder

import (
	"slices"
	"sync/atomic"

	"pathmesh.example/pathmesh/internal/dataplane/scheduler"
	"pathmesh.example/pathmesh/internal/dataplane/tundevice"
	"pathmesh.example/pathmesh/internal/sys/clock"
)

// minParallelPacketCount packets take longer to send than other goroutines take to wake.
const minParallelPacketCount = 128

// batchSender encrypts and sends packets that have left a scheduler. It is not safe for concurrent use.
type batchSender struct {
	local, transit *transmitter
	order          routeOrder
}

func (f *Forwarder) newBatchSender() batchSender {
	return batchSender{local: f.newTransmitter(&f.sentTraffic), transit: f.newTransmitter(&f.relayedTraffic)}
}

// sendPackets sends the data packets among packets, grouped by route. The scheduler
// interleaves its flows, which would cost a system call for each packet.
func (s *batchSender) sendPackets(packets []*scheduler.Packet) {
	for _, packet := range packets {
		s.order.addItem(packet.Route.Path, packet.Route.Priority)
	}
	for index := range s.order.takeIndexes {
		packet, output := packets[index], s.local
		if packet.Transfer != nil {
			continue
		}
		if packet.IsMarked {
			markCongestion(packet)
		}
		if packet.Route.IsTransit() {
			output = s.transit
		}
		output.sendLabeled(&packet.Label, packet.Payload)
	}
	s.local.flush()
	s.transit.flush()
}

// senderPool sends the packets of an uplink that is faster than one core. Each site has one worker, so its packets stay in order.
type senderPool struct {
	workers      []chan []*scheduler.Packet
	pendingCount atomic.Int32 // batches
}

// startSenderPool starts one worker for each queue of the device. They run until stopWorkers.
func (f *Forwarder) startSenderPool(uplink *uplinkState) *senderPool {
	pool := new(senderPool)
	for range f.options.Device.Queues() {
		batches := make(chan []*scheduler.Packet, 1)
		pool.workers = append(pool.workers, batches)
		f.workers.Go(func() { pool.runWorker(f.newBatchSender(), uplink, batches) })
	}
	return pool
}

func (p *senderPool) runWorker(sender batchSender, uplink *uplinkState, batches <-chan []*scheduler.Packet) {
	var yielder yielder
	defer yielder.close()
	for batch := range batches {
		startTime := clock.Read()
		sender.sendPackets(batch)
		uplink.mutex.Lock()
		uplink.scheduler.FinishBatch(batch)
		uplink.mutex.Unlock()
		p.pendingCount.Add(-1)
		yielder.countWork(clock.Read().Sub(startTime))
	}
}

func (p *senderPool) stopWorkers() {
	for _, batches := range p.workers {
		close(batches)
	}
}

// delegatePackets passes the non-critical packets of a large batch to the workers, and returns those that the caller must send.
// It waits for a worker that is two batches behind. Calls must be serialized.
func (p *senderPool) delegatePackets(batch []*scheduler.Packet) []*scheduler.Packet {
	if len(p.workers) == 1 || len(batch) < minParallelPacketCount && p.pendingCount.Load() == 0 {
		return batch
	}
	var parts [tundevice.MaxQueueCount][]*scheduler.Packet
	batch = slices.DeleteFunc(batch, func(packet *scheduler.Packet) bool {
		if packet.Transfer != nil || packet.Route.IsCritical() {
			return false
		}
		index := int(packet.Route.Path.Site) % len(p.workers)
		parts[index] = append(parts[index], packet)
		return true
	})
	for index, part := range parts {
		if len(part) > 0 {
			p.pendingCount.Add(1)
			p.workers[index] <- part
		}
	}
	return batch
}
