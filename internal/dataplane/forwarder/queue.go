package forwarder

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"
)

// workQueue passes items between goroutines without blocking the sender. Critical items overtake the others.
type workQueue[Item any] struct {
	mutex           sync.Mutex
	critical, other []Item
}

// pushItem reports whether the queue was empty, in which case the receiver must be woken.
func (q *workQueue[Item]) pushItem(item Item, isCritical bool) (wasEmpty bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if isCritical {
		q.critical = append(q.critical, item)
	} else {
		q.other = append(q.other, item)
	}
	return len(q.critical)+len(q.other) == 1
}

// takeItems removes up to maxCount items. The receiver is not woken for those that remain.
func (q *workQueue[Item]) takeItems(maxCount int) (items []Item, hasMore bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	items = takePrefix(&q.critical, maxCount)
	items = append(items, takePrefix(&q.other, maxCount-len(items))...)
	return items, len(q.critical)+len(q.other) > 0
}

func (q *workQueue[Item]) takeAll() []Item {
	items, _ := q.takeItems(math.MaxInt)
	return items
}

func takePrefix[Item any](items *[]Item, maxCount int) (prefix []Item) {
	if len(*items) > maxCount {
		prefix, *items = slices.Clip((*items)[:maxCount]), (*items)[maxCount:]
	} else {
		prefix, *items = *items, nil
	}
	return prefix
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
