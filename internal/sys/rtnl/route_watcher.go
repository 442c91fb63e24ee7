package rtnl

import (
	"context"
	"sync"

	"golang.org/x/sys/unix"
)

// maxQueuedChangeCount bounds the memory of a RouteWatcher whose reader is busy.
const maxQueuedChangeCount = 4096

// RouteChange is one notification of the kernel.
type RouteChange struct {
	Route     Route
	IsDeleted bool
	// IsExclusive is set for an addition after which Route is the only one with its prefix and metric, or has replaced one.
	IsExclusive bool
}

// RouteWatcher queues the changes of one table. It is safe for concurrent use.
type RouteWatcher struct {
	// Changes receives a value when TakeChanges has something new. It is closed when the context is done.
	Changes <-chan struct{}

	mutex        sync.Mutex
	queue        []RouteChange
	isIncomplete bool
}

// WatchTable watches until ctx is done.
func WatchTable(ctx context.Context, table uint32) *RouteWatcher {
	w := new(RouteWatcher)
	w.Changes = watchGroups(ctx, subscription{protocol: unix.NETLINK_ROUTE, groups: linkGroups | routingGroups}, func(notification []byte) bool {
		change, isRoute := parseRouteChange(notification)
		if isRoute && change.Route.Table != table {
			return false
		}
		w.mutex.Lock()
		defer w.mutex.Unlock()
		// The kernel deletes the IPv4 routes of an interface or an address without a notification of their own.
		if w.isIncomplete = w.isIncomplete || !isRoute || change.Route.lacksNextHops() || len(w.queue) == maxQueuedChangeCount; !w.isIncomplete {
			w.queue = append(w.queue, change)
		}
		return true
	})
	return w
}

// TakeChanges returns the changes since the previous call, in order. Unless isComplete is true, the caller must read the whole table instead.
func (w *RouteWatcher) TakeChanges() (changes []RouteChange, isComplete bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	changes, isComplete, w.queue, w.isIncomplete = w.queue, !w.isIncomplete, nil, false
	return changes, isComplete
}
