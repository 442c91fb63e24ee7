package apiserver

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/sys/wakeup"
)

const (
	maxFlowSubscribers = 256
	eventsPerResponse  = 1024
	smallBatchLength   = 64 // a stream's batch that outgrows this takes its full capacity in one step
)

// flowBatch is the content of one response.
type flowBatch struct {
	config        *config.Config
	notifications []flowNotification
	errors        []*pathmeshv1.FlowCommandError
	versions      []*pathmeshv1.AppliedVersion
	padding       []paddingRequest
	rateLimits    []pathRateLimits
	standbys      []pathStandbys
	repairs       []pathRepair
}

// getWeight returns the batch's contribution to the backlog.
func (b *flowBatch) getWeight() int64 {
	return int64(1 + len(b.notifications) + len(b.errors) + len(b.padding) + len(b.rateLimits) + len(b.standbys) + len(b.repairs))
}

func (b *flowBatch) isFull() bool {
	return len(b.notifications) == eventsPerResponse || len(b.errors) == maxCommandsPerRequest
}

// flowSubscriber passes batches from the loop's goroutine to the goroutine of one
// streaming call. It wakes that goroutine at most once per wake-up of the loop.
type flowSubscriber struct {
	cancel   context.CancelCauseFunc // ends the call
	readable chan struct{}           // signaled when readyBatches grows
	drained  chan struct{}           // signaled when backlog shrinks
	backlog  atomic.Int64            // the weight of the batches that are ready or being sent

	client flow.ClientID // 0 for a watcher, which receives every event; constant after subscribe

	// Only the loop's goroutine accesses these fields.
	openBatches      []*flowBatch // those of the current wake-up
	reportedVersion  uint64
	peakFlowCount    int       // the largest size of the table since caughtUpTime
	caughtUpTime     mesh.Time // when backlog was last 0
	progressTime     mesh.Time // when backlog was last 0 or had shrunk
	publishedBacklog int64     // what backlog would be if nothing had been sent since recordProgress
	isEvicted        bool
	seesSecondPaths  bool    // for a stream, its data plane also supports them
	closingFlow      flow.ID // the flow that the subscriber's own command is closing
	holderState

	hasEnded, supportsStandby, supportsRepair bool // guarded by externalDataPlane.mutex

	mutex        sync.Mutex
	readyBatches []*flowBatch
	// pathBatches hold only requests for paths, and overtake readyBatches: a standby must not wait behind the moves of a failover.
	pathBatches []*flowBatch
}

type subscriptionOptions struct {
	holdsFlows      bool
	seesSecondPaths bool
}

// subscribe registers a subscriber until the returned context ends. The caller must call its cancel function.
func (s *flowService) subscribe(ctx context.Context, options subscriptionOptions) (context.Context, *flowSubscriber, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	abortWriteAfter(ctx)
	subscriber := &flowSubscriber{cancel: cancel, readable: make(chan struct{}, 1), drained: make(chan struct{}, 1), holderState: newHolderState()}
	return ctx, subscriber, callLoop(ctx, s.loop, func(now mesh.Time, g *gateway.Gateway) error {
		subscriber.recordProgress(now, s.flowCount)
		if len(s.subscribers) >= maxFlowSubscribers {
			return connect.NewError(connect.CodeResourceExhausted,
				fmt.Errorf("the gateway already serves the maximum of %d flow streams", maxFlowSubscribers))
		}
		subscriber.seesSecondPaths = options.seesSecondPaths
		if options.holdsFlows {
			subscriber.client = g.Flows().AddClient()
		}
		subscriber.getOpenBatch() // The first response confirms the subscription.
		s.subscribers = append(s.subscribers, subscriber)
		context.AfterFunc(ctx, func() { s.unsubscribe(subscriber) })
		return nil
	})
}

// unsubscribe releases the subscriber's memory and flows, even while its call is blocked in a write.
func (s *flowService) unsubscribe(subscriber *flowSubscriber) {
	s.loop.Post(func(now mesh.Time, g *gateway.Gateway) {
		g.Flows().RemoveClient(subscriber.client)
		s.dataPlane.removeSubscriber(subscriber)
		s.dataPlane.updateAttachment(now, g)
		s.subscribers = slices.DeleteFunc(s.subscribers, func(other *flowSubscriber) bool { return other == subscriber })
		s.returnSharedFlows(now, g.Flows(), subscriber)
		s.updateAcceptsCopies(g)
		subscriber.discardBatches()
	})
}

func (s *flowSubscriber) discardBatches() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.openBatches, s.readyBatches, s.pathBatches = nil, nil, nil
}

func (s *flowService) dispatchEvent(event flow.Event) {
	endsPendingOpen := event.Kind == flow.EventDecided || (event.Kind == flow.EventClosed && event.Decision.Reason == mesh.ReasonPending)
	if endsPendingOpen {
		for _, waiter := range s.waiters[event.ID] {
			waiter(event)
		}
		s.waiterCount -= len(s.waiters[event.ID])
		delete(s.waiters, event.ID)
	}
	// Any stream may be about to claim a flow that none holds, and must not miss its moves until then.
	isUnheld := s.findHolder(event.Client) == nil
	for _, subscriber := range s.subscribers {
		isOwn := (isUnheld || subscriber.holdsFlow(&event.Info)) && event.Kind != flow.EventOpened
		if endsPendingOpen { // A stream that claimed the flow with set_rate has no waiter.
			isOwn = subscriber.holdsFlow(&event.Info) && subscriber.answeredFlow != event.ID
		}
		isRestored := event.Kind == flow.EventRestored
		if isOwn && event.ID != subscriber.closingFlow || subscriber.client == 0 || event.Inbound || isRestored {
			subscriber.addNotification(flowNotification{Event: event})
		}
		if event.Kind == flow.EventClosed || endsPendingOpen && event.Decision.Path.Site == 0 {
			subscriber.forgetFlow(event.ID)
		}
	}
	// One wake-up can move every flow, so its end is too late for the shared limits.
	s.dispatchCount++
	if s.dispatchCount%backlogCheckInterval == 0 {
		limitBacklogs(event.Time, s.subscribers, s.flowCount)
	}
}

func (s *flowService) flushSubscribers(now mesh.Time, g *gateway.Gateway) {
	table := g.Flows()
	s.flowCount = table.OwnedCount() + table.PendingCount() + table.InboundCount()
	s.recordPriorityChanges(g.Config())
	for _, subscriber := range s.subscribers {
		active := g.Config()
		if subscriber.client != 0 && active.Version != subscriber.reportedVersion && g.ConfigPlane().State() == replication.StateConfirmed {
			digest, batch := active.Digest(), subscriber.getOpenBatch()
			batch.versions = append(batch.versions, &pathmeshv1.AppliedVersion{Version: active.Version, Digest: digest[:], BoottimeNs: int64(now)})
			subscriber.reportedVersion = active.Version
		}
		subscriber.recordProgress(now, s.flowCount)
		subscriber.publishBatches(active)
	}
	limitBacklogs(now, s.subscribers, s.flowCount)
}

func (s *flowSubscriber) getOpenBatch() *flowBatch {
	if count := len(s.openBatches); count == 0 || s.openBatches[count-1].isFull() {
		s.openBatches = append(s.openBatches, &flowBatch{})
	}
	return s.openBatches[len(s.openBatches)-1]
}

func (s *flowSubscriber) addNotification(notification flowNotification) {
	if s.isEvicted {
		return
	}
	if !s.seesSecondPaths {
		if notification.Kind == flow.EventSecondPathChanged {
			return
		}
		notification.Decision.Second, notification.PreviousSecond = mesh.SecondPath{}, mesh.SecondPath{}
	}
	batch := s.getOpenBatch()
	// No backlog counts spare capacity, so a full response is reserved only by a stream that has caught up, or after a full one.
	if len(batch.notifications) == smallBatchLength && s.client != 0 && (s.backlog.Load() == 0 || len(s.openBatches) > 1) {
		batch.notifications = append(notificationPool.Get().(*[eventsPerResponse]flowNotification)[:0], batch.notifications...)
	}
	batch.notifications = append(batch.notifications, notification)
}

// publishBatches makes the open batches ready.
func (s *flowSubscriber) publishBatches(active *config.Config) {
	if len(s.openBatches) == 0 || s.isEvicted {
		return
	}
	for _, batch := range s.openBatches {
		batch.config = active
		s.backlog.Add(batch.getWeight())
		s.publishedBacklog += batch.getWeight()
	}
	s.mutex.Lock()
	s.readyBatches = append(s.readyBatches, s.openBatches...)
	s.mutex.Unlock()
	s.openBatches = slices.Delete(s.openBatches, 0, len(s.openBatches))
	wakeup.Send(s.readable)
}

// publishPathRequests makes batch ready, ahead of the events.
func (s *flowSubscriber) publishPathRequests(batch *flowBatch) {
	if s.isEvicted {
		return
	}
	s.backlog.Add(batch.getWeight())
	s.publishedBacklog += batch.getWeight()
	s.mutex.Lock()
	s.pathBatches = append(s.pathBatches, batch)
	s.mutex.Unlock()
	wakeup.Send(s.readable)
}

// takeBatch merges as many of the oldest ready batches as fit in one response, or returns nil. A busy loop
// completes many wake-ups for each turn that the sender gets, so one response per wake-up would fall ever further behind.
func (s *flowSubscriber) takeBatch() *flowBatch {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queue := &s.pathBatches
	if len(*queue) == 0 {
		queue = &s.readyBatches
	}
	if len(*queue) == 0 {
		return nil
	}
	batch, takenCount := (*queue)[0], 1
	for _, next := range (*queue)[1:] {
		if next.config != batch.config || batch.getWeight()+next.getWeight() > eventsPerResponse {
			break
		}
		batch.notifications = append(batch.notifications, next.notifications...)
		batch.errors, batch.versions = append(batch.errors, next.errors...), append(batch.versions, next.versions...)
		batch.padding, batch.rateLimits = append(batch.padding, next.padding...), append(batch.rateLimits, next.rateLimits...)
		batch.standbys, batch.repairs = append(batch.standbys, next.standbys...), append(batch.repairs, next.repairs...)
		takenCount++
	}
	s.backlog.Add(int64(1 - takenCount))
	clear((*queue)[:takenCount])
	*queue = (*queue)[takenCount:]
	return batch
}

// sendBatches encodes and sends the subscriber's batches until ctx ends or a send fails.
func (s *flowService) sendBatches(ctx context.Context, subscriber *flowSubscriber, send func(*pathmeshv1.StreamFlowsResponse) error) error {
	sendBatch := s.sendBatch
	if subscriber.client == 0 {
		sendBatch = s.sendInSmallParts
	}
	for ctx.Err() == nil {
		batch := subscriber.takeBatch()
		if batch == nil {
			select {
			case <-subscriber.readable:
			case <-ctx.Done():
			case <-s.loop.Done():
				return newStoppedError()
			}
			continue
		}
		if err := sendBatch(batch, send); err != nil {
			return err
		}
		subscriber.backlog.Add(-batch.getWeight())
		if cap(batch.notifications) == eventsPerResponse {
			notificationPool.Put((*[eventsPerResponse]flowNotification)(batch.notifications[:eventsPerResponse]))
		}
		wakeup.Send(subscriber.drained)
	}
	return context.Cause(ctx)
}

// notificationPool holds the arrays of large batches, whose allocation took a twentieth of a hub's core.
var notificationPool = sync.Pool{New: func() any { return new([eventsPerResponse]flowNotification) }}

// The pools hold the messages of a response. Garbage collection empties the second one after a burst.
var (
	smallStoragePool = newStoragePool(smallBatchLength)
	fullStoragePool  = newStoragePool(eventsPerResponse)
)

func newStoragePool(eventCount int) *sync.Pool {
	return &sync.Pool{New: func() any { return new(make([]flowEventStorage, eventCount)) }}
}

func (s *flowService) sendBatch(batch *flowBatch, send func(*pathmeshv1.StreamFlowsResponse) error) error {
	pool := smallStoragePool
	if len(batch.notifications) > smallBatchLength {
		pool = fullStoragePool
	}
	storage := pool.Get().(*[]flowEventStorage)
	defer pool.Put(storage)
	names := encoder{batch.config, s.localSite}
	return send(&pathmeshv1.StreamFlowsResponse{
		Events: names.encodeFlowEvents(*storage, batch.notifications), Errors: batch.errors, Versions: batch.versions,
		Padding: names.encodePadding(batch.padding), RateLimits: names.encodeRateLimits(batch.rateLimits),
		Standbys: names.encodeStandbys(batch.standbys), Repairs: names.encodeRepairs(batch.repairs),
	})
}

// sendInSmallParts serves a watcher, whose batches hold only notifications. The encoding of a full
// response takes megabytes, which no backlog counts and which a watcher that does not read would keep.
func (s *flowService) sendInSmallParts(batch *flowBatch, send func(*pathmeshv1.StreamFlowsResponse) error) error {
	for len(batch.notifications) > smallBatchLength {
		if err := s.sendBatch(&flowBatch{config: batch.config, notifications: batch.notifications[:smallBatchLength]}, send); err != nil {
			return err
		}
		batch = &flowBatch{config: batch.config, notifications: batch.notifications[smallBatchLength:]}
	}
	return s.sendBatch(batch, send)
}
