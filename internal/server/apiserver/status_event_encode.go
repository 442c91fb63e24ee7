package apiserver

import (
	"cmp"
	"fmt"
	"log/slog"
	"time"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/gateway/shard"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/server/history"
)

var stallSummaries = map[shard.StallCause]string{
	shard.StallCauseLateWakeup: "the process did not run",
	shard.StallCauseBacklog:    "an urgent packet waited",
}

func (e encoder) encodeGatewayEvent(event *gateway.Event) *pathmeshv1.Event {
	message := &pathmeshv1.Event{Kind: string(event.Kind)}
	switch event.Kind {
	case gateway.EventVersionApplied:
		message.Detail, message.Summary = &pathmeshv1.Event_Version{Version: event.Version}, fmt.Sprint("version ", event.Version)
	case gateway.EventUplinkDown, gateway.EventUplinkUp, history.EventUplinkDrained, history.EventUplinkUndrained:
		name := e.getLocalUplinkName(event.Uplink)
		message.Detail, message.Summary = &pathmeshv1.Event_Uplink{Uplink: name}, name
	case gateway.EventPathDown, gateway.EventPathFailed, gateway.EventPathRecovered:
		path := e.encodePath(event.Path)
		message.Detail, message.Summary = &pathmeshv1.Event_Path{Path: path}, path.Format()
	case gateway.EventStall:
		message.Detail = &pathmeshv1.Event_StallSeconds{StallSeconds: event.Duration.Seconds()}
		message.StallCause = string(event.StallCause)
		message.Summary = fmt.Sprint(stallSummaries[event.StallCause], " for ", event.Duration.Round(time.Millisecond))
	}
	return message
}

func (e encoder) encodeMoveEvent(now mesh.Time, g *gateway.Gateway, pending *pendingMove) *pathmeshv1.Event {
	describePath := func(path mesh.Path) *pathmeshv1.PathStatus {
		status := g.GetPathStatus(now, path)
		return e.encodePathStatus(&status)
	}
	first := e.encodeFlow(&pending.first.Info)
	move := &pathmeshv1.FlowMove{
		Policy: first.Policy, FlowCount: pending.flowCount, FlowIds: pending.flowIDs, Inbound: first.Inbound, Tuple: first.Tuple,
		Reason: first.Decision.Reason, BoottimeNs: first.Decision.BoottimeNs, SecondPath: first.Decision.SecondPath,
		From: describePath(pending.first.PreviousPath), To: describePath(pending.first.Decision.Path),
	}
	return &pathmeshv1.Event{Kind: "flows_moved", Summary: summarizeMove(move), Detail: &pathmeshv1.Event_Move{Move: move}}
}

func summarizeMove(move *pathmeshv1.FlowMove) string {
	subject := describeFlows(move.Policy, move.Inbound, move.FlowCount, move.Tuple, move.FlowIds[0])
	summary := fmt.Sprintf("%s, %s: from %s to %s", subject, move.Reason, move.From.Format(), move.To.Format())
	if move.SecondPath != nil {
		summary += ", second path " + move.SecondPath.Format()
	}
	return summary
}

func (e encoder) encodeSecondPathEvent(pending *pendingMove) *pathmeshv1.Event {
	first, previous, current := e.encodeFlow(&pending.first.Info), pending.first.PreviousSecond, pending.first.Decision.Second
	change := &pathmeshv1.SecondPathChange{
		Policy: first.Policy, FlowCount: pending.flowCount, FlowIds: pending.flowIDs, Inbound: first.Inbound, Tuple: first.Tuple,
		Change: describeSecondPathChange(previous, current), Path: e.encodePath(cmp.Or(current.Path, previous.Path)),
		Paused: current.IsPaused,
	}
	subject := describeFlows(change.Policy, change.Inbound, change.FlowCount, change.Tuple, change.FlowIds[0])
	summary := fmt.Sprintf("%s: %s %s", subject, change.Change, change.Path.Format())
	if previous.Path == pending.first.Decision.Path {
		summary = fmt.Sprintf("%s: %s became the first path", subject, e.encodePath(previous.Path).Format())
		if current.Path.Site != 0 {
			summary += ", and " + change.Path.Format() + " the second"
		}
	}
	if current.IsPaused && current.Path != previous.Path {
		summary += " (paused)"
	}
	if previous.IsActive() && !current.IsActive() {
		summary += "; no longer protected by copies"
	}
	return &pathmeshv1.Event{
		Kind: "second_path_changed", Summary: summary, Detail: &pathmeshv1.Event_SecondPathChange{SecondPathChange: change},
	}
}

func describeSecondPathChange(previous, current mesh.SecondPath) string {
	switch {
	case !current.Exists():
		return "dropped"
	case !previous.Exists():
		return "added"
	case current.Path != previous.Path:
		return "replaced"
	case current.IsPaused:
		return "paused"
	}
	return "resumed"
}

// describeFlows names a single flow by its tuple, or else by its ID.
func describeFlows(policyName string, isInbound bool, flowCount uint32, tuple *pathmeshv1.FiveTuple, id uint64) string {
	if isInbound {
		policyName = "inbound " + policyName
	}
	switch {
	case flowCount > 1:
		return fmt.Sprintf("%d %s flows", flowCount, policyName)
	case tuple != nil:
		return policyName + " flow " + tuple.Format()
	}
	return fmt.Sprint(policyName, " flow ", id)
}

func listLogAttributes(event *pathmeshv1.Event) []slog.Attr {
	switch detail := event.Detail.(type) {
	case *pathmeshv1.Event_Version:
		return []slog.Attr{slog.Uint64("version", detail.Version)}
	case *pathmeshv1.Event_Uplink:
		return []slog.Attr{slog.String("uplink", detail.Uplink)}
	case *pathmeshv1.Event_Path:
		return []slog.Attr{slog.String("peer", detail.Path.Site), slog.String("path", event.Summary)}
	case *pathmeshv1.Event_StallSeconds:
		return []slog.Attr{slog.Float64("seconds", detail.StallSeconds), slog.String("cause", event.StallCause)}
	case *pathmeshv1.Event_Breach:
		return listBreachAttributes(detail.Breach)
	case *pathmeshv1.Event_SecondPathChange:
		change := detail.SecondPathChange
		return []slog.Attr{
			slog.String("policy", change.Policy), slog.String("change", change.Change), slog.String("path", change.Path.Format()),
			slog.Bool("inbound", change.Inbound), slog.Uint64("flow_count", uint64(change.FlowCount)),
		}
	case *pathmeshv1.Event_Move:
		move := detail.Move
		attributes := []slog.Attr{
			slog.String("policy", move.Policy), slog.String("reason", move.Reason), slog.Bool("inbound", move.Inbound),
			slog.String("from", move.From.Format()), slog.String("to", move.To.Format()),
			slog.Uint64("flow_count", uint64(move.FlowCount)), slog.String("first_flow_id", fmt.Sprint(move.FlowIds[0])),
		}
		if move.Tuple != nil {
			attributes = append(attributes, slog.String("first_flow_tuple", move.Tuple.Format()))
		}
		return attributes
	}
	return nil
}
