package report

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"

	"pathmesh.example/pathmesh/internal/lab/metrics"
)

// minPercentileSampleCount is the number of samples that a percentile needs.
const minPercentileSampleCount = 100

// WriteComparison writes one row for each run. Then, for each set of runs that differ only in
// their seed, it writes the recovery times of those that passed, with their samples pooled.
func WriteComparison(output io.Writer, reports []*Report) error {
	reports = slices.SortedStableFunc(slices.Values(reports), func(a, b *Report) int {
		return cmp.Or(cmp.Compare(a.describeSetup(), b.describeSetup()), cmp.Compare(a.Seed, b.Seed))
	})
	tables := []table{buildRunTable(reports), buildApplicationTable(reports)}
	passed := slices.DeleteFunc(reports, func(report *Report) bool { return !report.Passed() })
	for len(passed) > 0 {
		count := 1
		for count < len(passed) && canPool(passed[0], passed[count]) {
			count++
		}
		tables, passed = append(tables, buildPooledTable(passed[:count])), passed[count:]
	}
	return writeTables(output, tables...)
}

func (r *Report) describeSetup() string {
	return fmt.Sprintf("%s, %s, strategy %s, data plane %s", r.Scenario, r.describeCluster(), r.Strategy, r.DataPlane) +
		r.DisabledFeatures.DescribeDisabled()
}

// canPool reports whether two runs have the same setup and event schedule. The targets of events vary with the seed.
func canPool(a, b *Report) bool {
	return a.describeSetup() == b.describeSetup() && slices.EqualFunc(a.Events, b.Events, func(a, b metrics.Event) bool {
		return a.Action == b.Action && a.StartSeconds == b.StartSeconds && a.EndSeconds == b.EndSeconds
	})
}

func buildRunTable(reports []*Report) table {
	result := table{Title: "Runs", Columns: []string{
		"scenario", "mode", "gateways", "strategy", "seed", "result", "critical avoidable", "all avoidable",
		"cost ratio", "moves", "failovers", "overload (ms)", "load swing", "branch kbit/s",
	}}
	for _, r := range reports {
		row := []string{r.Scenario, string(r.Mode), strconv.Itoa(r.GatewayCount), r.Strategy, strconv.FormatUint(r.Seed, 10)}
		switch {
		case !r.Valid:
			row = append(row, "INVALID")
		case !r.Passed():
			row = append(row, fmt.Sprintf("VIOLATED (%d)", r.Promises.CountViolations()))
		default:
			var overloadMs float64
			for _, event := range r.Events {
				overloadMs = max(overloadMs, event.OverloadMs)
			}
			row = append(row, "passed", formatPercent(r.FlowSeconds.Critical.AvoidablePercent), formatPercent(r.FlowSeconds.All.AvoidablePercent),
				formatRatio(r.CostRatio), strconv.Itoa(r.Moves.Total), strconv.Itoa(r.Moves.OnFailure),
				FormatNumber(overloadMs), formatLoadSwing(r.Events...), FormatNumber(r.Branch.ControlKbit.Mean))
		}
		result.addRow(append(row, slices.Repeat([]string{"-"}, len(result.Columns)-len(row))...)...)
	}
	return result
}

// buildApplicationTable has a row for each run that passed, if any run had real packets or transactions.
func buildApplicationTable(reports []*Report) table {
	result := table{Title: "What the applications got", Columns: append([]string{
		"scenario", "data plane", "seed", "critical out of SLA (s)", "critical loss", "goodput",
	}, transactionColumns...)}
	if !slices.ContainsFunc(reports, func(r *Report) bool { return r.Endpoints != nil || r.Transactions != nil }) {
		return result
	}
	for _, r := range reports {
		if r.Passed() {
			result.addRow(append([]string{
				r.Scenario, string(r.DataPlane) + r.DisabledFeatures.DescribeDisabled(), strconv.FormatUint(r.Seed, 10),
				FormatNumber(r.FlowSeconds.Critical.OutOfSLA), formatPercent(r.CriticalLossPercent), fmt.Sprintf("%.3f%%", r.GoodputPercent.All),
			}, r.formatTransactions()...)...)
		}
	}
	return result
}

func buildPooledTable(reports []*Report) table {
	seeds := make([]uint64, len(reports))
	for index, report := range reports {
		seeds[index] = report.Seed
	}
	result := table{
		Title:   fmt.Sprintf("Recovery time (ms): %s, seeds %v", reports[0].describeSetup(), seeds),
		Columns: append(slices.Clone(recoveryColumns), "note"),
	}
	for index := range reports[0].Events {
		pooled := poolRecoveries(reports, index)
		for class, recovery := range pooled.Classes() {
			note := "-"
			if recovery.Count < minPercentileSampleCount {
				note = fmt.Sprintf("under %d samples: add seeds", minPercentileSampleCount)
			}
			if recovery.Count > 0 {
				result.addRow(append(formatRecovery(reports[0].labelEvent(index), class, recovery), note)...)
			}
		}
	}
	return result
}

func poolRecoveries(reports []*Report, eventIndex int) metrics.ByPriority[metrics.Recovery] {
	var pooled metrics.ByPriority[metrics.Recovery]
	var pooledTimes metrics.ByPriority[[]float64]
	for _, report := range reports {
		metrics.Merge(&pooled, &report.Events[eventIndex].RecoveryMs, func(total *metrics.Recovery, recovery metrics.Recovery) {
			total.Unrecovered += recovery.Unrecovered
			total.StillOutOfSLA += recovery.StillOutOfSLA
		})
		metrics.Merge(&pooledTimes, &report.Series.Recoveries[eventIndex], func(total *[]float64, times []float64) {
			*total = append(*total, times...)
		})
	}
	metrics.Merge(&pooled, &pooledTimes, func(total *metrics.Recovery, times []float64) { total.Distribution = metrics.NewDistribution(times) })
	return pooled
}
