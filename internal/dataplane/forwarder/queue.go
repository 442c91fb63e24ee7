package forwarder

import (
	"context"
	"math"
	"sync"
	"time"
)

// workQueue passes items between goroutines without blocking the sender. Critical items overtake the others.
// Within each of the two classes, hosts are served round robin, so no host waits for another's backlog.
type workQueue[Item any] struct {
	mutex           sync.Mutex
	critical, other roundRobinQueue[Item]
	itemCount       int
}

// pushItem is pushHostItem for an item that is charged to no host.
func (q *workQueue[Item]) pushItem(item Item, isCritical bool) (wasEmpty bool) {
	return q.pushHostItem(item, 0, isCritical)
}

// pushHostItem reports whether the queue was empty, in which case the receiver must be woken.
func (q *workQueue[Item]) pushHostItem(item Item, hostID uint64, isCritical bool) (wasEmpty bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if isCritical {
		q.critical.pushItem(item, hostID)
	} else {
		q.other.pushItem(item, hostID)
	}
	q.itemCount++
	return q.itemCount == 1
}

// takeItems removes up to maxCount items. The receiver is not woken for those that remain.
func (q *workQueue[Item]) takeItems(maxCount int) (items []Item, hasMore bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	items = q.other.moveItems(q.critical.moveItems(nil, maxCount), maxCount)
	q.itemCount -= len(items)
	return items, q.itemCount > 0
}

func (q *workQueue[Item]) countItems() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.itemCount
}

func (q *workQueue[Item]) takeAll() []Item {
	items, _ := q.takeItems(math.MaxInt)
	return items
}

// roundRobinQueue is a FIFO queue for each host. The zero value is empty.
type roundRobinQueue[Item any] struct {
	itemsByHost map[uint64][]Item
	hosts       []uint64 // the keys of itemsByHost, in the order of service
}

func (q *roundRobinQueue[Item]) pushItem(item Item, hostID uint64) {
	if q.itemsByHost == nil {
		q.itemsByHost = make(map[uint64][]Item)
	}
	waiting := q.itemsByHost[hostID]
	if len(waiting) == 0 {
		q.hosts = append(q.hosts, hostID)
	}
	q.itemsByHost[hostID] = append(waiting, item)
}

// moveItems appends to items until it has maxCount elements or q is empty.
func (q *roundRobinQueue[Item]) moveItems(items []Item, maxCount int) []Item {
	for len(items) < maxCount && len(q.hosts) > 0 {
		hostID := q.hosts[0]
		waiting := q.itemsByHost[hostID]
		items, q.hosts = append(items, waiting[0]), q.hosts[1:]
		if len(waiting) == 1 {
			delete(q.itemsByHost, hostID)
		} else {
			q.itemsByHost[hostID], q.hosts = waiting[1:], append(q.hosts, hostID)
		}
	}
	return items
}

// waitForRound waits for interval if hasWork is true, and otherwise for signal. It returns false once ctx has ended.
func waitForRound(ctx context.Context, hasWork bool, interval time.Duration, signal <-chan struct{}) bool {
	var timer <-chan time.Time
	if hasWork {
		timer, signal = time.After(interval), nil
	}
	select {
	case <-ctx.Done():
		return false
	case <-signal:
	case <-timer:
	}
	return true
}
