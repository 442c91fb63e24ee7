package forwarder

import (
	"context"
	"time"

	"github.com/vishvananda/netlink"

	"pathmesh.example/pathmesh/internal/sys/wakeup"
)

const (
	// fullBatchSize packets in one turn mean that the device has a backlog of packets without offload.
	fullBatchSize = 64
	// After backlogBatchCount full batches in a row, the device's queue is lengthened to longQueueLength for
	// longQueueDuration, so that a flood does not overflow it whenever the process waits for a CPU.
	// It is otherwise short, because it counts an offloaded packet of 64 KiB as one.
	backlogBatchCount = 4
	longQueueLength   = 8192
	longQueueDuration = 10 * time.Second
)

// countBatch asks for a long queue after backlogBatchCount full batches in a row.
func (w *egress) countBatch(frameCount int) {
	w.fullBatchCount++
	if frameCount < fullBatchSize {
		w.fullBatchCount = 0
	}
	if w.fullBatchCount >= backlogBatchCount {
		wakeup.Send(w.backlogSignal)
	}
}

// runQueueSizer keeps the device's queue long while backlogs recur.
func (f *Forwarder) runQueueSizer(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-f.backlogSignal:
		}
		// After an error the queue keeps its length, and its drops are counted.
		link, err := netlink.LinkByName(f.options.DeviceName)
		if err != nil || link.Attrs().TxQLen >= longQueueLength {
			f.waitForEndOfBacklogs(ctx)
			continue
		}
		previousLength := link.Attrs().TxQLen
		_ = netlink.LinkSetTxQLen(link, longQueueLength)
		f.waitForEndOfBacklogs(ctx)
		_ = netlink.LinkSetTxQLen(link, previousLength)
	}
}

func (f *Forwarder) waitForEndOfBacklogs(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(longQueueDuration):
		}
		select {
		case <-f.backlogSignal:
		default:
			return
		}
	}
}
