package forwarder

import (
	"context"
	"net/netip"
	"time"

	"github.com/vishvananda/netlink"
)

const (
	// fullBatchSize packets in one read mean that the device has a backlog of packets without offload.
	fullBatchSize = 64
	// After backlogBatchCount full batches in a row, the device's queue is lengthened to longQueueLength for
	// longQueueDuration, so that a flood does not overflow it whenever the process waits for a CPU.
	// It is otherwise short, because it counts an offloaded packet of 64 KiB as one.
	backlogBatchCount = 4
	longQueueLength   = 8192
	longQueueDuration = 10 * time.Second
	// overloadBatchCount full batches in a row are twice the kernel's default queue, and so no mere burst.
	overloadBatchCount = 16
	// senderBatchShare is the number of packets of a full batch that one sender keeps during an overload.
	senderBatchShare = 8
)

// overloadGuard sheds the packets of the heaviest senders when they arrive faster than they can be sent.
// The device's queue would drop everybody's alike. Reading and shedding a packet costs a fraction of sending it.
type overloadGuard struct {
	fullBatchCount int            // consecutive
	packetCounts   map[sender]int // in the current batch
}

// sender separates a host's critical flows from its others.
type sender struct {
	address    netip.Addr
	isCritical bool
}

// startBatch reports whether the device's queue should be long.
func (g *overloadGuard) startBatch(packetCount int) (hasBacklog bool) {
	g.fullBatchCount++
	if packetCount < fullBatchSize {
		g.fullBatchCount = 0
	}
	clear(g.packetCounts)
	return g.fullBatchCount >= backlogBatchCount
}

// admitPacket reports whether source is within its share of the current batch.
func (g *overloadGuard) admitPacket(source sender) bool {
	if g.fullBatchCount < overloadBatchCount {
		return true
	}
	if g.packetCounts == nil {
		g.packetCounts = make(map[sender]int)
	}
	g.packetCounts[source]++
	return g.packetCounts[source] <= senderBatchShare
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
