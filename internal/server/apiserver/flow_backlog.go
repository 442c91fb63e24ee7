package apiserver

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// The backlog limit is minBacklogLimit events plus twice the largest size of the table since
	// a subscriber last caught up. So moving and then closing every flow never exceeds it.
	minBacklogLimit = 1 << 16
	// Subscribers that have read nothing for stallTimeout share one limit, and all together share totalLimitFactor limits.
	stallTimeout     = 200 * time.Millisecond
	totalLimitFactor = 4
	// backlogCheckInterval is the number of events after which a long wake-up applies the limits.
	backlogCheckInterval = 256

	// writeAbortDelay is how long the client of an ended subscription has to read its error.
	writeAbortDelay = 10 * time.Second
)

// recordProgress must be called before each publishBatches.
func (s *flowSubscriber) recordProgress(now mesh.Time, flowCount int) {
	backlog := s.backlog.Load()
	if backlog == 0 {
		s.caughtUpTime = now
		if len(s.openBatches) == 0 {
			s.peakFlowCount = 0
		}
	}
	if backlog == 0 || backlog < s.publishedBacklog {
		s.progressTime = now
	}
	s.publishedBacklog, s.peakFlowCount = backlog, max(s.peakFlowCount, flowCount)
}

// countUnsentEvents includes the events of the current wake-up.
func (s *flowSubscriber) countUnsentEvents() int64 {
	if s.isEvicted {
		return 0
	}
	count := s.backlog.Load()
	if batchCount := len(s.openBatches); batchCount > 0 {
		count += int64((batchCount-1)*eventsPerResponse + len(s.openBatches[batchCount-1].notifications))
	}
	return count
}

// limitBacklogs ends subscriptions until the limits hold. Those that have been behind for longest end first.
func limitBacklogs(now mesh.Time, subscribers []*flowSubscriber, flowCount int) {
	var totalCount int64
	for _, subscriber := range subscribers {
		totalCount += subscriber.countUnsentEvents()
		flowCount = max(flowCount, subscriber.peakFlowCount)
	}
	limit := int64(minBacklogLimit + 2*flowCount)
	if totalCount <= limit {
		return
	}
	mostCurrentFirst := slices.SortedStableFunc(slices.Values(subscribers), func(first, second *flowSubscriber) int {
		return cmp.Or(cmp.Compare(second.caughtUpTime, first.caughtUpTime),
			cmp.Compare(first.countUnsentEvents(), second.countUnsentEvents()))
	})
	totalAllowance, stalledAllowance := totalLimitFactor*limit, limit
	for _, subscriber := range mostCurrentFirst {
		count, isStalled := subscriber.countUnsentEvents(), now.Sub(subscriber.progressTime) >= stallTimeout
		if count > limit || count > totalAllowance || (isStalled && count > stalledAllowance) {
			subscriber.evict(count)
			continue
		}
		totalAllowance -= count
		if isStalled {
			stalledAllowance -= count
		}
	}
}

func (s *flowSubscriber) evict(unreadCount int64) {
	s.isEvicted = true
	s.discardBatches()
	s.cancel(connect.NewError(connect.CodeResourceExhausted,
		fmt.Errorf("the client has left %d events unread, more than the gateway can keep; reconnect with include_existing", unreadCount)))
}

// writeAborter ends a write that a client blocks, so that an ended subscription releases its goroutine and connection.
type writeAborter struct {
	mutex sync.Mutex
	abort func() // nil once the handler has returned
}

type writeAborterKey struct{}

// withWriteAborter returns a context for abortWriteAfter. The handler must call stop before it returns.
func withWriteAborter(ctx context.Context, abort func()) (_ context.Context, stop func()) {
	aborter := &writeAborter{abort: abort}
	return context.WithValue(ctx, writeAborterKey{}, aborter), func() {
		aborter.mutex.Lock()
		defer aborter.mutex.Unlock()
		aborter.abort = nil
	}
}

// watchBlockedWrites gives each request a writeAborter.
func watchBlockedWrites(next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		ctx, stop := withWriteAborter(request.Context(), func() {
			_ = http.NewResponseController(response).SetWriteDeadline(time.Now()) // fails only if the connection is closed
		})
		defer stop()
		next.ServeHTTP(response, request.WithContext(ctx))
	})
}

// abortWriteAfter aborts the request's write if its handler still runs writeAbortDelay after ctx has ended.
func abortWriteAfter(ctx context.Context) {
	aborter, ok := ctx.Value(writeAborterKey{}).(*writeAborter)
	if !ok {
		return
	}
	context.AfterFunc(ctx, func() {
		time.AfterFunc(writeAbortDelay, func() {
			aborter.mutex.Lock()
			defer aborter.mutex.Unlock()
			if aborter.abort != nil {
				aborter.abort()
			}
		})
	})
}
