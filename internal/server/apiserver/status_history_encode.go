package apiserver

import (
	"fmt"
	"log/slog"
	"strings"

	"google.golang.org/protobuf/types/known/timestamppb"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/server/history"
)

func (e encoder) encodeHistory(period history.Period, result *history.Result, limit int) *pathmeshv1.GetHistoryResponse {
	response := &pathmeshv1.GetHistoryResponse{
		Period: encodePeriod(period), IncompleteLists: result.Incomplete.ListNames(),
		Flows: encodeList(result.Flows, limit, e.encodeStay), Breaches: encodeList(result.Breaches, limit, e.encodeStay),
		Moves: encodeList(result.Moves, limit, e.encodeRecordedMove), Events: encodeList(result.Events, limit, e.encodeRecordedEvent),
		Paths:   encodeList(result.Paths, limit, e.encodePathHistory),
		Uplinks: encodeList(result.Uplinks, len(result.Uplinks), e.encodeUplinkHistory),
		Gaps:    encodeList(result.Gaps, len(result.Gaps), encodePeriod),
	}
	response.HostTraffic, response.PolicyTraffic = e.encodeTraffic(result.HostTraffic, limit), e.encodeTraffic(result.PolicyTraffic, limit)
	response.Site, _ = e.getUplinkNames(e.localSite, 0)
	truncated := result.Truncated
	for kind, count := range map[history.RecordKinds]int{
		history.KindFlows: len(result.Flows), history.KindBreaches: len(result.Breaches), history.KindMoves: len(result.Moves),
		history.KindEvents: len(result.Events), history.KindPaths: len(result.Paths),
	} {
		if count > limit {
			truncated |= kind
		}
	}
	response.TruncatedLists = truncated.ListNames()
	return response
}

func (e encoder) encodeTraffic(records []history.TrafficRecord, limit int) (messages []*pathmeshv1.Traffic) {
	for _, record := range history.KeepLargestTraffic(records, limit) {
		message := &pathmeshv1.Traffic{Uplink: e.getLocalUplinkName(record.User.Uplink), SentBytes: record.SentBytes, ReceivedBytes: record.ReceivedBytes}
		if record.User.Host.IsValid() {
			message.Host = record.User.Host.String()
		}
		if record.User.Segment != mesh.DefaultSegment {
			message.Segment = e.config.SegmentName(record.User.Segment)
		}
		if record.User.HasPolicy {
			message.Policy = e.getPolicyName(record.User.Policy)
		}
		messages = append(messages, message)
	}
	return messages
}

// encodeList encodes the first limit items.
func encodeList[Item, Message any](items []Item, limit int, encode func(Item) Message) []Message {
	messages := make([]Message, min(len(items), limit))
	for index := range messages {
		messages[index] = encode(items[index])
	}
	return messages
}

func encodePeriod(period history.Period) *pathmeshv1.Period {
	return &pathmeshv1.Period{StartTime: timestamppb.New(period.Start), EndTime: timestamppb.New(period.End)}
}

func encodeQuality(quality history.Quality) *pathmeshv1.Quality {
	return &pathmeshv1.Quality{LatencyMs: quality.LatencyMs(), JitterMs: quality.JitterMs(), LossPercent: quality.LossPercent()}
}

func encodeSample(sample history.Sample) *pathmeshv1.QualitySample {
	message := &pathmeshv1.QualitySample{Down: sample.IsDown}
	if sample.IsMeasured {
		message.Quality = encodeQuality(sample.Quality)
	}
	return message
}

func encodeSummary(summary *history.Summary) *pathmeshv1.QualitySummary {
	message := &pathmeshv1.QualitySummary{MeasuredSeconds: summary.MeasuredSeconds, DownSeconds: summary.DownSeconds}
	if summary.MeasuredSeconds > 0 {
		message.Mean, message.Worst = encodeQuality(summary.Mean), encodeQuality(summary.Worst)
	}
	return message
}

// encodeFlowKey returns nil for a flow without a tuple.
func encodeFlowKey(key *history.FlowKey) *pathmeshv1.FiveTuple {
	if !key.Source.IsValid() {
		return nil
	}
	return &pathmeshv1.FiveTuple{Protocol: key.Protocol.String(), Source: key.Source.String(), Destination: key.Destination.String()}
}

func (e encoder) getPolicyName(id policy.ID) string {
	if flowPolicy := e.config.Policies.ByID(id); flowPolicy != nil {
		return flowPolicy.Name
	}
	return fmt.Sprint("#", id)
}

func (e encoder) getLocalUplinkName(index mesh.UplinkIndex) string {
	if _, name := e.getUplinkNames(e.localSite, index); name != "" {
		return name
	}
	return fmt.Sprint("#", index)
}

func (e encoder) encodeStay(stay *history.Stay) *pathmeshv1.Stay {
	return &pathmeshv1.Stay{
		Period: encodePeriod(stay.Period), Path: e.encodePath(stay.Usage.Path.Path()), Policy: e.getPolicyName(stay.Usage.Policy),
		Inbound: stay.Usage.IsInbound, Tuple: encodeFlowKey(&stay.Flow), FlowId: uint64(stay.Flow.ID), FlowCount: stay.PeakFlowCount,
		SecondPath: e.encodePath(stay.Usage.Second.Path()),
		OutOfSla:   encodeIncident(&stay.OutOfSLA), HiddenByCopies: encodeIncident(&stay.Hidden),
	}
}

// encodeIncident returns nil for an empty incident.
func encodeIncident(incident *history.MergedIncident) *pathmeshv1.OutOfSLA {
	if incident.Seconds == 0 {
		return nil
	}
	limits := incident.Limits
	return &pathmeshv1.OutOfSLA{
		Period: encodePeriod(incident.Period), Seconds: incident.Seconds, Breaches: incident.Breaches.ListNames(),
		Quality:          encodeSummary(&incident.Summary),
		LatencyLimitMs:   encodeOptional(limits.LatencyMs(), limits.Latency != history.Saturated),
		JitterLimitMs:    encodeOptional(limits.JitterMs(), limits.Jitter != history.Saturated),
		LossLimitPercent: encodeOptional(limits.LossPercent(), limits.Loss != history.Saturated),
		Location:         incident.Diagnosis.Location.String(), StayCause: incident.Diagnosis.StayCause.String(),
	}
}

func (e encoder) encodeRecordedMove(timed history.Timed[history.MoveRecord]) *pathmeshv1.RecordedMove {
	move := &timed.Record
	message := &pathmeshv1.RecordedMove{
		Time: timestamppb.New(timed.Time), Policy: e.getPolicyName(move.Usage.Policy), Inbound: move.Usage.IsInbound,
		Tuple: encodeFlowKey(&move.Flow), FlowId: uint64(move.Flow.ID), Reason: move.Reason.String(),
		From: e.encodePath(move.From.Path()), To: e.encodePath(move.Usage.Path.Path()), SecondPath: e.encodePath(move.Usage.Second.Path()),
	}
	if message.SecondPath != nil && move.From == move.Usage.Path {
		message.Reason = "second_path"
	}
	if message.To != nil {
		message.FromSample, message.ToSample = encodeSample(move.FromSample), encodeSample(move.ToSample)
	}
	return message
}

func (e encoder) encodeRecordedEvent(timed history.Timed[history.EventRecord]) *pathmeshv1.RecordedEvent {
	event, _ := e.encodePreviousEvent(&timed.Record)
	return &pathmeshv1.RecordedEvent{Time: timestamppb.New(timed.Time), Kind: event.Kind, Summary: event.Summary}
}

func (e encoder) encodeUplinkHistory(row *history.UplinkRow) *pathmeshv1.UplinkHistory {
	return &pathmeshv1.UplinkHistory{
		Uplink: e.getLocalUplinkName(row.Uplink), Period: encodePeriod(row.Period), Quality: encodeSummary(&row.Summary),
		PeakFlowRateBps: uint64(row.PeakRate),
	}
}

func (e encoder) encodePathHistory(record *history.PathRecord) *pathmeshv1.PathHistory {
	return &pathmeshv1.PathHistory{Path: e.encodePath(record.Path.Path()), Quality: encodeSummary(&record.Summary)}
}

func (e encoder) encodeTransition(transition *history.Transition) *pathmeshv1.Event {
	usage := transition.Usage
	breach := &pathmeshv1.SLABreach{
		Policy: e.getPolicyName(usage.Policy), Inbound: usage.IsInbound, Path: e.encodePath(usage.Path.Path()),
		FlowCount: transition.FlowCount, Tuple: encodeFlowKey(&transition.FirstFlow), FlowId: uint64(transition.FirstFlow.ID),
		Breaches: transition.Breaches.ListNames(), Sample: encodeSample(transition.Sample), Seconds: transition.Seconds,
	}
	event := &pathmeshv1.Event{Kind: "sla_breach", Detail: &pathmeshv1.Event_Breach{Breach: breach}}
	subject := describeFlows(breach.Policy, breach.Inbound, breach.FlowCount, breach.Tuple,
		breach.FlowId) + " on " + breach.Path.Format()
	event.Summary = fmt.Sprintf("%s: %s", subject, breach.Sample.Format())
	if transition.Breaches&gateway.BreachSuspended != 0 {
		event.Summary = subject + ": suspended, because the policy forbids the path"
	}
	if transition.IsEnd {
		event.Kind, event.Summary = "sla_breach_ended", fmt.Sprintf("%s: %ds out of SLA", subject, breach.Seconds)
	}
	return event
}

func listBreachAttributes(breach *pathmeshv1.SLABreach) []slog.Attr {
	attributes := []slog.Attr{
		slog.String("policy", breach.Policy), slog.Bool("inbound", breach.Inbound), slog.String("path", breach.Path.Format()),
		slog.String("breaches", strings.Join(breach.Breaches, ",")), slog.String("quality", breach.Sample.Format()),
		slog.Uint64("seconds", uint64(breach.Seconds)), slog.Uint64("flow_count", uint64(breach.FlowCount)),
	}
	if breach.Tuple != nil {
		return append(attributes, slog.String("first_flow_tuple", breach.Tuple.Format()))
	}
	return append(attributes, slog.String("first_flow_id", fmt.Sprint(breach.FlowId)))
}
