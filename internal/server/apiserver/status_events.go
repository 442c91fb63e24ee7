package apiserver

import (
	"context"
	"log/slog"
	"slices"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/types/known/timestamppb"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/daemon/loop"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/server/eventlog"
)

const (
	// maxPendingEventCount limits the events of one category that one wake-up records.
	// A hub's uplink failure causes thousands, while the loop is at its busiest.
	maxPendingEventCount = 128
	maxMoveFlowIDCount   = 32
	// logRate is the sustained number of log lines per second for each category.
	logRate  = 5
	logBurst = 50
)

// eventRecorder turns the core's events into API events, log lines and counters.
// Except for log and findLastMove, it is used only on the loop's goroutine.
type eventRecorder struct {
	localSite mesh.SiteID
	logger    *slog.Logger
	log       eventlog.Log
	config    *config.Config // as of the last wake-up

	// Events are encoded after the wake-up has sent its packets.
	pendingEvents []gateway.Event
	pendingMoves  []pendingMove
	pendingCounts [eventlog.CategoryCount]int

	logLimiters   [eventlog.CategoryCount]*rate.Limiter
	omittedCounts [eventlog.CategoryCount]uint64 // since the category's last log line

	decisionCounts, moveCounts   map[mesh.Reason]uint64
	pathFailureCount, stallCount uint64
}

// pendingMove is a run of consecutive flow events that differ only in the flow.
type pendingMove struct {
	first     flow.Event
	category  eventlog.Category
	flowCount uint32
	flowIDs   []uint64
}

func newEventRecorder(coreLoop *loop.Loop, localSite mesh.SiteID, active *config.Config, logger *slog.Logger) *eventRecorder {
	// Counters exist from the start, because Prometheus cannot see the first increase of a new series.
	r := &eventRecorder{
		localSite: localSite, config: active, logger: logger,
		decisionCounts: map[mesh.Reason]uint64{mesh.ReasonDenied: 0}, moveCounts: map[mesh.Reason]uint64{mesh.ReasonDefaultPath: 0},
	}
	for reason := mesh.ReasonWithinSLA; reason <= mesh.ReasonShed; reason++ {
		r.decisionCounts[reason] = 0
	}
	for reason := mesh.ReasonPathFailed; reason <= mesh.ReasonDrain; reason++ {
		r.moveCounts[reason] = 0
	}
	for category := range r.logLimiters {
		r.logLimiters[category] = rate.NewLimiter(logRate, logBurst)
	}
	coreLoop.SubscribeEvents(r.handleGatewayEvent)
	coreLoop.SubscribeFlowEvents(r.handleFlowEvent)
	coreLoop.SubscribeForwarderEvents(func(event flow.Event) {
		if !event.Inbound || event.Kind != flow.EventOpened { // Only the opening end counts a decision.
			r.handleFlowEvent(event)
		}
	})
	coreLoop.SubscribeFlush(r.recordPendingEvents)
	return r
}

func getEventCategory(event *gateway.Event) eventlog.Category {
	switch {
	case event.Kind == gateway.EventVersionApplied:
		return eventlog.CategoryVersion
	case event.Kind == gateway.EventStall:
		return eventlog.CategoryStall
	case event.Path.Site != 0:
		return eventlog.CategoryPath
	}
	return eventlog.CategoryGateway
}

func (r *eventRecorder) handleGatewayEvent(event gateway.Event) {
	switch event.Kind {
	case gateway.EventPathFailed:
		r.pathFailureCount++
	case gateway.EventStall:
		r.stallCount++
	default:
	}
	if r.admitEvent(getEventCategory(&event)) {
		r.pendingEvents = append(r.pendingEvents, event)
	}
}

func (r *eventRecorder) handleFlowEvent(event flow.Event) {
	switch event.Kind {
	case flow.EventOpened, flow.EventDecided:
		r.decisionCounts[event.Decision.Reason]++
	case flow.EventMoved:
		r.moveCounts[event.Decision.Reason]++
		r.addMove(&event)
	case flow.EventRebound:
		if event.PreviousPath != event.Decision.Path || event.PreviousSecond != event.Decision.Second {
			r.addMove(&event)
		}
	case flow.EventSecondPathChanged:
		r.addMove(&event)
	default:
	}
}

func (r *eventRecorder) addMove(event *flow.Event) {
	if len(r.pendingMoves) == 0 || !isSameMove(&r.pendingMoves[len(r.pendingMoves)-1].first, event) {
		category := r.getMoveCategory(event)
		if !r.admitEvent(category) {
			return
		}
		r.pendingMoves = append(r.pendingMoves, pendingMove{first: *event, category: category})
	}
	move := &r.pendingMoves[len(r.pendingMoves)-1]
	move.flowCount++
	if move.flowCount <= maxMoveFlowIDCount {
		move.flowIDs = append(move.flowIDs, uint64(event.ID))
	}
}

func (r *eventRecorder) getMoveCategory(event *flow.Event) eventlog.Category {
	if event.Kind == flow.EventSecondPathChanged || event.PreviousPath == event.Decision.Path {
		return eventlog.CategorySecondPath
	}
	if flowPolicy := r.config.Policies.ByID(event.Policy); flowPolicy != nil && flowPolicy.IsCritical() {
		return eventlog.CategoryCriticalMove
	}
	return eventlog.CategoryMove
}

// getChangeTime returns when the paths of event changed. A change of only the second path need not renew the decision's time.
func getChangeTime(event *flow.Event) mesh.Time {
	if event.Kind == flow.EventSecondPathChanged {
		return event.Time
	}
	return event.Decision.Time
}

func isSameMove(a, b *flow.Event) bool {
	return a.Policy == b.Policy && a.Inbound == b.Inbound && a.Decision.Reason == b.Decision.Reason &&
		getChangeTime(a) == getChangeTime(b) && a.PreviousPath == b.PreviousPath && a.Decision.Path == b.Decision.Path &&
		a.PreviousSecond == b.PreviousSecond && a.Decision.Second == b.Decision.Second
}

func (r *eventRecorder) admitEvent(category eventlog.Category) bool {
	r.pendingCounts[category]++
	return r.pendingCounts[category] <= maxPendingEventCount
}

func (r *eventRecorder) recordPendingEvents(now mesh.Time, g *gateway.Gateway) {
	r.config = g.Config()
	names := encoder{r.config, r.localSite}
	for index := range r.pendingEvents {
		event := &r.pendingEvents[index]
		r.recordEvent(event.Time, getEventCategory(event), names.encodeGatewayEvent(event))
	}
	for index := range r.pendingMoves {
		move := &r.pendingMoves[index]
		isMove := move.category != eventlog.CategorySecondPath
		if isMove {
			r.recordEvent(move.first.Decision.Time, move.category, names.encodeMoveEvent(now, g, move))
		}
		if !isMove || move.first.PreviousSecond != move.first.Decision.Second {
			r.recordEvent(move.first.Time, eventlog.CategorySecondPath, names.encodeSecondPathEvent(move))
		}
	}
	for category, count := range r.pendingCounts {
		if count > maxPendingEventCount {
			r.log.Skip(uint64(count - maxPendingEventCount))
			r.omittedCounts[category] += uint64(count - maxPendingEventCount)
		}
	}
	r.pendingEvents, r.pendingMoves = nil, nil
	clear(r.pendingCounts[:])
}

// recordEvent dates event and its log line to eventTime. The process may have stalled since then.
func (r *eventRecorder) recordEvent(eventTime mesh.Time, category eventlog.Category, event *pathmeshv1.Event) {
	wallTime := getWallTime(eventTime)
	event.Time = timestamppb.New(wallTime)
	if err := r.log.Append(category, event); err != nil {
		r.logger.Error("event not retained", "error", err)
	}
	if !r.logLimiters[category].Allow() {
		r.omittedCounts[category]++
		return
	}
	level, attributes := slog.LevelInfo, listLogAttributes(event)
	if kind := gateway.EventKind(event.Kind); kind == gateway.EventUplinkDown || kind == gateway.EventStall {
		level = slog.LevelWarn
	}
	if category == eventlog.CategorySecondPath {
		level = slog.LevelDebug // Second paths change routinely on a healthy network.
	}
	if r.omittedCounts[category] > 0 {
		attributes = append(attributes, slog.Uint64("omitted_event_count", r.omittedCounts[category]))
		r.omittedCounts[category] = 0
	}
	if ctx := context.Background(); r.logger.Enabled(ctx, level) {
		record := slog.NewRecord(wallTime, level, event.Kind, 0)
		record.AddAttrs(attributes...)
		_ = r.logger.Handler().Handle(ctx, record) // slog.Logger discards this error too.
	}
}

// findLastMove returns the move that made the current decision of liveFlow, or nil.
func (r *eventRecorder) findLastMove(liveFlow *pathmeshv1.Flow) (*pathmeshv1.FlowMove, error) {
	for _, category := range [...]eventlog.Category{eventlog.CategoryCriticalMove, eventlog.CategoryMove} {
		event, err := r.log.FindLast(category, func(event *pathmeshv1.Event) bool {
			move := event.GetMove()
			return move.GetBoottimeNs() == liveFlow.Decision.BoottimeNs && slices.Contains(move.GetFlowIds(), liveFlow.Id)
		})
		if event != nil || err != nil {
			return event.GetMove(), err
		}
	}
	return nil, nil
}

func (r *eventRecorder) encodeCounters() *pathmeshv1.EventCounters {
	encodeCounts := func(counts map[mesh.Reason]uint64) map[string]uint64 {
		encoded := make(map[string]uint64, len(counts))
		for reason, count := range counts {
			encoded[reason.String()] = count
		}
		return encoded
	}
	return &pathmeshv1.EventCounters{
		FlowDecisions: encodeCounts(r.decisionCounts), FlowMoves: encodeCounts(r.moveCounts),
		PathFailures: r.pathFailureCount, Stalls: r.stallCount,
	}
}
