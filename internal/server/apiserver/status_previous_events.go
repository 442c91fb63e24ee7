package apiserver

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/types/known/timestamppb"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/server/history"
)

// maxPreviousEventCount limits each of the events, the moves and the breaches from before the start.
const maxPreviousEventCount = 50

// listPreviousEvents returns what the event log lost in the restart, as far as the history recorded it.
func (s *StatusService) listPreviousEvents(
	ctx context.Context, request *pathmeshv1.ListEventsRequest,
) (*pathmeshv1.ListEventsResponse, error) {
	if request.Wait || request.AfterSequence != 0 {
		return nil, newInvalidArgumentf("previous cannot be combined with wait or after_sequence")
	}
	names := encoder{localSite: s.localSite}
	err := callLoop(ctx, s.loop, func(_ mesh.Time, g *gateway.Gateway) error {
		names.config = g.Config()
		return nil
	})
	if err != nil {
		return nil, err
	}
	var events, moves, breaches []*pathmeshv1.Event
	err = s.host.History.ReadLastIntervals(ctx, s.startTime, func(interval *history.Interval) {
		events = appendNewest(events, interval, interval.Events, names.encodePreviousEvent)
		keepsPath := func(move history.MoveRecord) bool { return move.Usage.Path == move.From }
		moves = appendNewest(moves, interval, slices.DeleteFunc(slices.Clone(interval.Moves), keepsPath), names.encodePreviousMove)
		breaches = appendNewest(breaches, interval, interval.Breaches, names.encodePreviousBreach)
	})
	if err != nil {
		return nil, fmt.Errorf("read history: %w", err)
	}
	response := &pathmeshv1.ListEventsResponse{Events: slices.Concat(events, moves, breaches)}
	slices.SortStableFunc(response.Events, func(a, b *pathmeshv1.Event) int { return a.Time.AsTime().Compare(b.Time.AsTime()) })
	return response, nil
}

// appendNewest appends the encoded records of interval to events, and keeps the last maxPreviousEventCount.
func appendNewest[Record any](
	events []*pathmeshv1.Event, interval *history.Interval, records []Record, encode func(*Record) (*pathmeshv1.Event, history.Offset),
) []*pathmeshv1.Event {
	for index := max(len(records)-maxPreviousEventCount, 0); index < len(records); index++ {
		event, offset := encode(&records[index])
		event.Time = timestamppb.New(interval.GetTime(offset))
		events = append(events, event)
	}
	return slices.Delete(events, 0, max(len(events)-maxPreviousEventCount, 0))
}

func (e encoder) encodePreviousEvent(record *history.EventRecord) (*pathmeshv1.Event, history.Offset) {
	return e.encodeGatewayEvent(&gateway.Event{
		Kind: record.Kind, Uplink: record.Uplink, Version: record.Version, Duration: record.Duration, StallCause: record.Cause,
	}), record.Time
}

func (e encoder) encodePreviousMove(record *history.MoveRecord) (*pathmeshv1.Event, history.Offset) {
	move := &pathmeshv1.FlowMove{
		Policy: e.getPolicyName(record.Usage.Policy), FlowCount: 1, FlowIds: []uint64{uint64(record.Flow.ID)},
		Inbound: record.Usage.IsInbound, Tuple: encodeFlowKey(&record.Flow), Reason: record.Reason.String(),
		From: e.encodeSampledPath(record.From, record.FromSample), To: e.encodeSampledPath(record.Usage.Path, record.ToSample),
	}
	return &pathmeshv1.Event{Kind: "flows_moved", Summary: summarizeMove(move), Detail: &pathmeshv1.Event_Move{Move: move}}, record.Time
}

func (e encoder) encodeSampledPath(path history.PathKey, sample history.Sample) *pathmeshv1.PathStatus {
	status := &pathmeshv1.PathStatus{Path: e.encodePath(path.Path()), State: "unknown"}
	if quality := sample.Quality; sample.IsMeasured {
		status.State = "alive"
		status.Measurements = &pathmeshv1.PathMeasurements{
			LatencyMs: quality.LatencyMs(), JitterMs: quality.JitterMs(), LossPercent: quality.LossPercent(),
		}
	} else if sample.IsDown {
		status.State = "down"
	}
	return status
}

func (e encoder) encodePreviousBreach(record *history.BreachRecord) (*pathmeshv1.Event, history.Offset) {
	usage, incident := record.Usage, &record.Incident
	breach := &pathmeshv1.SLABreach{
		Policy: e.getPolicyName(usage.Policy), Inbound: usage.IsInbound, Path: e.encodePath(usage.Path.Path()),
		FlowCount: record.PeakFlowCount, Breaches: incident.Breaches.ListNames(), Seconds: incident.Seconds,
	}
	summary := fmt.Sprintf("%s flows on %s: %s for %ds", breach.Policy, breach.Path.Format(), strings.Join(breach.Breaches, ", "), breach.Seconds)
	return &pathmeshv1.Event{Kind: "sla_breach", Summary: summary, Detail: &pathmeshv1.Event_Breach{Breach: breach}}, incident.First
}
