package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/units"
)

const historyTimeLayout = time.DateTime

var stayCauseTexts = map[string]string{
	"remote_owner":   "the remote site owns the flow and decides; its history says why",
	"no_alternative": "no other permitted path was alive",
	"no_better_path": "the other permitted paths broke the SLA too",
	"dwell":          "the flow had moved, or taken a second path, less than 30s before",
	"pending":        "another path met the SLA, but routing was still confirming that, or pacing its moves",
}

func writeQualityHistory(output *textOutput, address string, history *pathmeshv1.GetHistoryResponse) {
	start, end := history.Period.GetStartTime().AsTime().Local(), history.Period.GetEndTime().AsTime().Local()
	output.writeLinef("History of %s from %s to %s", history.Site, start.Format(historyTimeLayout),
		end.Format(historyTimeLayout+" MST"))
	for _, gap := range history.Gaps {
		output.writeLinef("No records from %s.", formatPeriod(gap))
	}
	if address != "" {
		writeFlowExplanations(output, address, history)
	} else {
		writeSection(output, "Flows out of SLA, or kept in it by copies; give an address for an explanation", history.Flows,
			[]string{"FLOW", "POLICY", "PATH", "PERIOD", "OUT OF SLA", "CAUSE"}, formatStayRow)
	}
	writeSection(output, "Moves", history.Moves, []string{"TIME", "FLOW", "POLICY", "REASON", "FROM", "TO"}, formatRecordedMove)
	writeSection(output, "SLA breaches", history.Breaches, []string{"FLOWS", "POLICY", "PATH", "PERIOD", "OUT OF SLA", "CAUSE"},
		formatStayRow)
	writeSection(output, "Events", history.Events, []string{"TIME", "EVENT", "DETAILS"}, formatRecordedEvent)
	uplinkHeadings := slices.Concat([]string{"UPLINK", "PERIOD"}, summaryHeadings, []string{"PEAK LOAD"})
	writeSection(output, "Uplinks: mean (worst)", history.Uplinks, uplinkHeadings, formatUplinkHistory)
	writeSection(output, "Traffic by host", history.HostTraffic, []string{"UPLINK", "HOST", "SENT", "RECEIVED"}, formatTraffic)
	writeSection(output, "Traffic by policy", history.PolicyTraffic, []string{"UPLINK", "POLICY", "SENT", "RECEIVED"}, formatTraffic)
	writeSection(output, "Paths: mean (worst)", history.Paths, append([]string{"PATH"}, summaryHeadings...), formatPathHistory)
	if lists := history.TruncatedLists; len(lists) > 0 {
		output.writeLinef("")
		output.writeLinef("There are more %s. Raise --limit, or narrow the query.", strings.Join(lists, ", "))
	}
	if lists := history.IncompleteLists; len(lists) > 0 {
		output.writeLinef("")
		output.writeLinef("This gateway had more %s than its history has room for. The remote site may have the rest.",
			strings.Join(lists, ", "))
	}
}

// writeSection writes nothing if there are no rows.
func writeSection[Row any](output *textOutput, title string, rows []Row, headings []string, formatRow func(Row) []string) {
	if len(rows) == 0 {
		return
	}
	output.writeLinef("")
	output.writeLinef("%s", title)
	output.writeRow(headings...)
	for _, row := range rows {
		output.writeRow(formatRow(row)...)
	}
}

// writeFlowExplanations writes each flow's stays in the order of time, and the flow that suffered most first.
func writeFlowExplanations(output *textOutput, address string, history *pathmeshv1.GetHistoryResponse) {
	if len(history.Flows) == 0 {
		output.writeLinef("")
		output.writeLinef("No flow with the address %s was sampled. Flows of priority 0 and 1 are recorded, and others while out of SLA.",
			address)
	}
	var names []string
	staysByName := make(map[string][]*pathmeshv1.Stay)
	for _, stay := range history.Flows {
		name := formatFlowName(stay.Tuple, stay.FlowId) + ", policy " + formatPolicyAndOwner(stay.Policy, stay.Inbound)
		if staysByName[name] == nil {
			names = append(names, name)
		}
		staysByName[name] = append(staysByName[name], stay)
	}
	for _, name := range names {
		output.writeLinef("")
		output.writeLinef("%s", name)
		slices.SortStableFunc(staysByName[name], func(a, b *pathmeshv1.Stay) int {
			return a.Period.GetStartTime().AsTime().Compare(b.Period.GetStartTime().AsTime())
		})
		for _, stay := range staysByName[name] {
			writeStayExplanation(output, stay)
		}
	}
}

func writeStayExplanation(output *textOutput, stay *pathmeshv1.Stay) {
	subject := fmt.Sprintf("  %s on %s", formatPeriod(stay.Period), appendSecondPath(stay.Path.Format(), stay.SecondPath))
	if stay.FlowCount > 1 {
		subject += fmt.Sprintf(", up to %d flows a minute from different ports", stay.FlowCount)
	}
	if incident := stay.OutOfSla; incident != nil {
		output.writeLinef("%s: out of SLA for %s", subject, formatSeconds(float64(incident.Seconds)))
		writeIncident(output, stay.Path, incident)
	} else {
		output.writeLinef("%s: no sample broke the SLA", subject)
	}
	if hidden := stay.HiddenByCopies; hidden != nil {
		output.writeLinef("    Copies hid a breach of %s for %s", stay.Path.Format(), formatSeconds(float64(hidden.Seconds)))
		writeIncident(output, stay.Path, hidden)
	}
}

func appendSecondPath(text string, second *pathmeshv1.Path) string {
	if second == nil {
		return text
	}
	return text + " and " + second.Format()
}

func writeIncident(output *textOutput, path *pathmeshv1.Path, incident *pathmeshv1.OutOfSLA) {
	output.writeRow("    When:", formatPeriod(incident.Period))
	output.writeRow("    What:", describeBreaches(incident))
	if location := describeLocation(path, incident.Location); location != "" {
		output.writeRow("    Where:", location)
	}
	if cause := stayCauseTexts[incident.StayCause]; cause != "" {
		output.writeRow("    Stayed because:", cause)
	}
}

func describeBreaches(incident *pathmeshv1.OutOfSLA) string {
	var texts []string
	mean, worst := incident.Quality.GetMean(), incident.Quality.GetWorst()
	describeMetric := func(name, unit string, mean, worst, limit float64) {
		if slices.Contains(incident.Breaches, name) {
			texts = append(texts, fmt.Sprintf("%s %.1f%s (worst %.1f%[3]s, limit %[5]g%[3]s)", name, mean, unit, worst, limit))
		}
	}
	if slices.Contains(incident.Breaches, "suspended") {
		texts = append(texts, "suspended because the policy forbade the path")
	}
	if slices.Contains(incident.Breaches, "down") {
		texts = append(texts, "down for "+formatSeconds(float64(incident.Quality.GetDownSeconds())))
	}
	describeMetric("latency", "ms", mean.GetLatencyMs(), worst.GetLatencyMs(), incident.GetLatencyLimitMs())
	describeMetric("jitter", "ms", mean.GetJitterMs(), worst.GetJitterMs(), incident.GetJitterLimitMs())
	describeMetric("loss", "%", mean.GetLossPercent(), worst.GetLossPercent(), incident.GetLossLimitPercent())
	return strings.Join(texts, ", ")
}

func describeLocation(path *pathmeshv1.Path, location string) string {
	switch location {
	case "local_uplink":
		return fmt.Sprintf("the local uplink %s or its carrier: most of its paths were affected", path.GetLocalUplink())
	case "local_trunk":
		return fmt.Sprintf("the carrier of %s in this region: most of its paths to other regions were affected", path.GetLocalUplink())
	case "remote_site":
		return fmt.Sprintf("at or near %s: every path to it was affected", path.GetSite())
	case "remote_uplink":
		return fmt.Sprintf("the uplink %s of %s or its carrier: every path to it was affected", path.GetRemoteUplink(), path.GetSite())
	case "beyond_local_uplink":
		return fmt.Sprintf("beyond the local uplink %s: most of its paths were unaffected", path.GetLocalUplink())
	}
	return ""
}

func formatStayRow(stay *pathmeshv1.Stay) []string {
	subject, incident := fmt.Sprint(stay.FlowCount), stay.OutOfSla
	if stay.Tuple != nil || stay.FlowId != 0 {
		subject = formatFlowName(stay.Tuple, stay.FlowId)
	}
	duration, cause := formatSeconds(float64(incident.GetSeconds())), ""
	if incident == nil {
		incident, duration, cause = stay.HiddenByCopies, "no", "copies hid "
	}
	return []string{
		subject, formatPolicyAndOwner(stay.Policy, stay.Inbound), appendSecondPath(stay.Path.Format(), stay.SecondPath),
		formatPeriod(incident.GetPeriod()), duration, cause + describeBreaches(incident),
	}
}

func formatRecordedMove(move *pathmeshv1.RecordedMove) []string {
	formatEnd := func(path *pathmeshv1.Path, sample *pathmeshv1.QualitySample) string {
		if path == nil {
			return ""
		}
		return fmt.Sprintf("%s (%s)", path.Format(), sample.Format())
	}
	return []string{
		formatClockTime(move.Time), formatFlowName(move.Tuple, move.FlowId), formatPolicyAndOwner(move.Policy, move.Inbound),
		appendQualifier(move.Reason, "refused", move.To == nil), formatEnd(move.From, move.FromSample),
		appendSecondPath(formatEnd(move.To, move.ToSample), move.SecondPath),
	}
}

func formatRecordedEvent(event *pathmeshv1.RecordedEvent) []string {
	return []string{formatClockTime(event.Time), event.Kind, event.Summary}
}

func formatUplinkHistory(row *pathmeshv1.UplinkHistory) []string {
	peakLoad := formatRoundedRate(row.PeakFlowRateBps)
	return slices.Concat([]string{row.Uplink, formatPeriod(row.Period)}, formatSummary(row.Quality), []string{peakLoad})
}

func formatTraffic(row *pathmeshv1.Traffic) []string {
	user := cmp.Or(appendQualifier(row.Host, row.Segment, row.Segment != ""), row.Policy, "(others)")
	return []string{row.Uplink, user, units.Size(row.SentBytes).FormatRounded(), units.Size(row.ReceivedBytes).FormatRounded()}
}

func formatPathHistory(row *pathmeshv1.PathHistory) []string {
	return append([]string{row.Path.Format()}, formatSummary(row.Quality)...)
}

var summaryHeadings = []string{"DOWN", "LATENCY", "JITTER", "LOSS"}

// formatSummary returns one cell for each of summaryHeadings.
func formatSummary(summary *pathmeshv1.QualitySummary) []string {
	cells := make([]string, len(summaryHeadings))
	if seconds := summary.GetDownSeconds(); seconds > 0 {
		cells[0] = formatSeconds(float64(seconds))
	}
	if mean, worst := summary.GetMean(), summary.GetWorst(); mean != nil {
		cells[1] = fmt.Sprintf("%.1fms (%.1f)", mean.LatencyMs, worst.GetLatencyMs())
		cells[2] = fmt.Sprintf("%.1fms (%.1f)", mean.JitterMs, worst.GetJitterMs())
		cells[3] = fmt.Sprintf("%.2f%% (%.2f)", mean.LossPercent, worst.GetLossPercent())
	}
	return cells
}

func formatFlowName(tuple *pathmeshv1.FiveTuple, id uint64) string {
	if tuple == nil {
		return fmt.Sprint("flow ", id)
	}
	return tuple.Format()
}

func formatPolicyAndOwner(name string, isInbound bool) string {
	return appendQualifier(name, "inbound", isInbound)
}

func formatClockTime(timestamp *timestamppb.Timestamp) string {
	return timestamp.AsTime().Local().Format(time.TimeOnly)
}

func formatPeriod(period *pathmeshv1.Period) string {
	return formatClockTime(period.GetStartTime()) + " to " + formatClockTime(period.GetEndTime())
}
