package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"pathmesh.example/pathmesh/internal/lab/metrics"
	"pathmesh.example/pathmesh/internal/lab/scenario"
)

func (r *Report) buildFigureTables(maxPolicyCount int) []table {
	return []table{
		r.buildSLATable(), r.buildEndpointTable(), r.buildTransactionTable(),
		r.buildRecoveryTable(), r.buildEventTable(), r.buildRedundancyTable(),
		r.buildPolicyTable(maxPolicyCount), r.buildCountTable(), r.buildDistributionTable(), r.buildHubTable(), r.buildPhaseTable(),
	}
}

func (r *Report) buildHubTable() table {
	const maxHubCount = 5
	result := table{Title: "Busiest hubs", Columns: []string{"site", "CPU (% of a core)", "peak backlog (ms)", "final backlog (ms)", "messages/s"}}
	loads := slices.DeleteFunc(slices.Clone(r.HubLoads), func(load metrics.HubLoad) bool { return len(load.MeanRates) == 0 })
	slices.SortStableFunc(loads, func(a, b metrics.HubLoad) int { return cmp.Compare(b.CPUPercent, a.CPUPercent) })
	for _, load := range loads[:min(len(loads), maxHubCount)] {
		var rates []string
		for _, kind := range slices.Sorted(maps.Keys(load.MeanRates)) {
			if load.MeanRates[kind] >= 1 {
				rates = append(rates, FormatNumber(load.MeanRates[kind])+" "+kind)
			}
		}
		result.addRow(load.Site, FormatNumber(load.CPUPercent), FormatNumber(load.PeakBacklogMs), FormatNumber(load.FinalBacklogMs),
			strings.Join(rates, ", "))
	}
	return result
}

func (r *Report) buildSLATable() table {
	result := table{
		Title:   "Flow-seconds, the causes of avoidable time, and the promised waits",
		Columns: []string{"flows", "total", "out of SLA", "share", "avoidable", "share"},
	}
	for _, cause := range metrics.AvoidableCauses {
		result.Columns = append(result.Columns, strings.ReplaceAll(string(cause), "_", " "))
	}
	result.Columns = append(result.Columns, "failover wait", "quorum wait")
	for class, seconds := range r.FlowSeconds.Classes() {
		row := []string{
			class, FormatNumber(seconds.Total), FormatNumber(seconds.OutOfSLA), formatPercent(seconds.GetOutOfSLAPercent()),
			FormatNumber(seconds.Avoidable), formatPercent(seconds.AvoidablePercent),
		}
		for _, cause := range metrics.AvoidableCauses {
			row = append(row, FormatNumber(seconds.AvoidableByCause[cause]))
		}
		result.addRow(append(row, FormatNumber(seconds.FailoverWait), FormatNumber(seconds.QuorumWait))...)
	}
	return result
}

var recoveryColumns = []string{"event", "flows", "count", "unrecovered", "still out of SLA", "p50", "p99", "max"}

func formatRecovery(eventLabel, class string, recovery *metrics.Recovery) []string {
	// A flow for which no path could meet the SLA has the time 0, although it never recovered.
	formatTime := func(milliseconds float64) string {
		if milliseconds == 0 && recovery.StillOutOfSLA > 0 {
			return "-"
		}
		return FormatNumber(milliseconds)
	}
	return []string{
		eventLabel, class, strconv.Itoa(recovery.Count), strconv.Itoa(recovery.Unrecovered), strconv.Itoa(recovery.StillOutOfSLA),
		formatTime(recovery.P50), formatTime(recovery.P99), formatTime(recovery.Max),
	}
}

// formatLoadSwing formats the largest load swing of events.
func formatLoadSwing(events ...metrics.Event) string {
	percent := -1.0
	for _, event := range events {
		if event.HasLoadSwing() {
			percent = max(percent, event.LoadSwingPercent)
		}
	}
	if percent < 0 {
		return "-"
	}
	return formatPercent(percent)
}

func (r *Report) labelEvent(index int) string {
	return fmt.Sprintf("%d. %s", index+1, r.Events[index].Description)
}

func (r *Report) buildRecoveryTable() table {
	result := table{Title: "Recovery time (ms)", Columns: recoveryColumns}
	for index := range r.Events {
		for class, recovery := range r.Events[index].RecoveryMs.Classes() {
			if recovery.Count > 0 {
				result.addRow(formatRecovery(r.labelEvent(index), class, recovery)...)
			}
		}
	}
	return result
}

func (r *Report) buildEventTable() table {
	result := table{
		Title: "Events", Columns: []string{"event", "period (s)", "overload (ms)", "load swing", "settled cost", "left metered", "worst site"},
	}
	for index, event := range r.Events {
		if event.Action == scenario.ActionEdit {
			continue
		}
		meteredExit := "-"
		if exit := event.MeteredExit; exit != (metrics.MeteredExit{}) {
			meteredExit = fmt.Sprintf("%d of %d in %.0f s", exit.ExitMs.Count, exit.ExitMs.Count+exit.Remaining, exit.ObservedSeconds)
		}
		result.addRow(r.labelEvent(index), fmt.Sprintf("%v to %v", event.StartSeconds, event.EndSeconds), FormatNumber(event.OverloadMs),
			formatLoadSwing(event), formatRatio(event.SettledCostRatio), meteredExit, cmp.Or(event.WorstSite, "-"))
	}
	return result
}

// buildPolicyTable lists the total and then the maxPolicyCount policies with the most flow-seconds.
// It omits policies without flows.
func (r *Report) buildPolicyTable(maxPolicyCount int) table {
	result := table{
		Title: "Busiest policies", Columns: []string{"policy", "flows", "refused", "out of SLA", "avoidable", "cost ratio", "moves", "flows moved"},
	}
	addPolicy := func(name string, flows metrics.FlowMetrics) {
		result.addRow(name, strconv.Itoa(flows.FlowCount), strconv.Itoa(flows.RefusedCount),
			formatPercent(flows.FlowSeconds.All.GetOutOfSLAPercent()), formatPercent(flows.FlowSeconds.All.AvoidablePercent),
			formatRatio(flows.CostRatio), strconv.Itoa(flows.Moves.Total), formatPercent(flows.Moves.MovedFlowsPercent))
	}
	addPolicy("(all)", r.FlowMetrics)
	names := slices.SortedFunc(maps.Keys(r.Policies), func(a, b string) int {
		return cmp.Or(cmp.Compare(r.Policies[b].FlowSeconds.All.Total, r.Policies[a].FlowSeconds.All.Total), cmp.Compare(a, b))
	})
	names = slices.DeleteFunc(names, func(name string) bool { return r.Policies[name].FlowCount == 0 })
	for _, name := range names[:min(len(names), maxPolicyCount)] {
		addPolicy(name, r.Policies[name])
	}
	return result
}

func (r *Report) buildCountTable() table {
	result := table{Title: "Data, moves, edits and startup", Columns: []string{"figure", "value"}}
	result.addRow("goodput", fmt.Sprintf("%.3f%%", r.GoodputPercent.All))
	if r.ElasticGoodputRatio != nil {
		result.addRow("transfers' goodput over their fair share", fmt.Sprintf("%.3f", *r.ElasticGoodputRatio))
	}
	result.addRow("critical UDP packets lost", formatPercent(r.CriticalLossPercent))
	result.addRow("data on metered uplinks (GB)", FormatNumber(r.MeteredDataGB))
	for _, reason := range slices.Sorted(maps.Keys(r.Moves.ByReason)) {
		result.addRow("moves for "+reason.String(), strconv.Itoa(r.Moves.ByReason[reason]))
	}
	if r.Moves.OnFailure > 0 {
		result.addRow("failovers from a path that had not failed", strconv.Itoa(r.Moves.FalseFailures))
	}
	if edits := r.Edits; edits.Acknowledged+edits.Refused+edits.Unknown > 0 {
		result.addRow("edits", fmt.Sprintf("%d acknowledged, %d refused, %d unknown", edits.Acknowledged, edits.Refused, edits.Unknown))
		result.addRow("longest gap between acknowledgements (ms)", FormatNumber(edits.MaxAcknowledgementGapMs))
	}
	result.addRow("time until all gateways route (ms)", FormatNumber(r.AllRoutingMs))
	if r.HostCount > 1 {
		result.addRow("clock uncertainty between hosts (ms)", FormatNumber(r.ClockUncertaintyMs))
	}
	return result
}

func (r *Report) buildDistributionTable() table {
	result := table{Title: "Latencies and resources", Columns: distributionColumns}
	result.addDistributionRow("flow decision (ms)", r.Decisions.DecisionMs)
	result.addDistributionRow("new peer: decision minus 2 round trips (ms)", r.Decisions.NewPeer.ExcessMs)
	result.addDistributionRow("new peer, NAT at both ends: minus 4 (ms)", r.Decisions.NewNATPeer.ExcessMs)
	for index, event := range r.Events {
		result.addDistributionRow(fmt.Sprintf("peers reconnected after event %d (ms)", index+1), event.ReconnectMs)
	}
	result.addDistributionRow("edit commit (ms)", r.Edits.CommitMs)
	result.addDistributionRow("edit commit over its floor (ms)", r.Edits.CommitOverFloorMs)
	result.addDistributionRow("edit refusal (ms)", r.Edits.RefusalMs)
	result.addDistributionRow("version propagation (ms)", r.Edits.PropagationMs)
	result.addDistributionRow("version catch-up (ms)", r.Edits.CatchUpMs)
	addResources := func(siteKind string, resources metrics.Resources) {
		result.addDistributionRow(siteKind+" control traffic (kbit/s)", resources.ControlKbit)
		result.addDistributionRow(siteKind+" busiest second (kbit/s)", resources.ControlKbitPeak)
		result.addDistributionRow(siteKind+" idle metered uplink (GB/month)", resources.IdleMeteredGBPerMonth)
		result.addDistributionRow(siteKind+" CPU (% of a core)", resources.CPUPercent)
		result.addDistributionRow(siteKind+" memory (MB)", resources.MemoryMB)
	}
	addResources("branch", r.Branch)
	addResources("hub", r.Hub)
	return result
}
