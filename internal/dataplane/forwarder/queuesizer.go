package forwarder

import (
	"context"
	"time"

	"github.com/vishvananda/netlink"

	"pathmesh.example/pathmesh/internal/sys/wakeup"
)

const (
	// The device's queue drops the packets of all hosts alike. At longQueueLength it holds one host's burst,
	// or its flood while the process waits for a CPU.
	longQueueLength = 8192
	// The queue counts an offloaded packet of 64 KiB as one. So after backlogBatchCount full batches of those in a row,
	// it has shortQueueLength for shortQueueDuration, which bounds its delay and memory.
	backlogBatchCount  = 4
	shortQueueLength   = 500
	shortQueueDuration = 10 * time.Second
	// A full batch with at most maxOffloadedBatchSize frames consists mostly of offloaded packets.
	maxOffloadedBatchSize = 63
)

// countBatch asks for a short queue after backlogBatchCount full batches of offloaded packets in a row.
func (w *egress) countBatch(frameCount, cost int) {
	w.fullBatchCount++
	if cost < readAheadCost || frameCount > maxOffloadedBatchSize {
		w.fullBatchCount = 0
	}
	if w.fullBatchCount >= backlogBatchCount {
		wakeup.Send(w.backlogSignal)
	}
}

// runQueueSizer keeps the device's queue short while backlogs of offloaded packets recur.
func (f *Forwarder) runQueueSizer(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-f.backlogSignal:
		}
		// After an error the queue keeps its length, and its drops are counted.
		link, err := netlink.LinkByName(f.options.DeviceName)
		if err != nil || link.Attrs().TxQLen <= shortQueueLength {
			f.waitForEndOfBacklogs(ctx)
			continue
		}
		previousLength := link.Attrs().TxQLen
		_ = netlink.LinkSetTxQLen(link, shortQueueLength)
		f.waitForEndOfBacklogs(ctx)
		_ = netlink.LinkSetTxQLen(link, previousLength)
	}
}

func (f *Forwarder) waitForEndOfBacklogs(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(shortQueueDuration):
		}
		select {
		case <-f.backlogSignal:
		default:
			return
		}
	}
}
