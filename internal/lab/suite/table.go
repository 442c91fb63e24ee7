package suite

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
)

// column is a figure of a set of runs, beside the avoidable time.
type column struct {
	title  string
	format func(runs []*Run) string
}

var columns = []column{
	{"VIOLATIONS", formatSum(countViolations)},
	{"OUT OF SLA %", formatMean(func(run *Run) float64 { return run.FlowSeconds.All.GetOutOfSLAPercent() })},
	{"P99 MS", formatRecoveryP99},
	{"MOVES/1K", formatMean(func(run *Run) float64 { return 1000 * float64(run.MoveCount) / float64(max(run.FlowCount, 1)) })},
	{"FALSE", formatSum(func(run *Run) float64 { return float64(run.FalseFailovers) })},
	{"KBIT/S", formatMean(func(run *Run) float64 { return run.ControlKbit })},
	{"COST", formatMean(func(run *Run) float64 { return run.CostRatio })},
	{"METERED MB", formatMean(func(run *Run) float64 { return 1000 * run.MeteredDataGB })},
	{"GOODPUT %", formatMean(func(run *Run) float64 { return run.GoodputPercent })},
	{"TRANSFERS", formatElasticGoodputRatio},
}

const legend = `CRITICAL %, ALL %: avoidable share of flow time, mean over seeds [95% interval]. RATIO: over the baseline, paired by seed.
OUT OF SLA %: of all flow time, avoidable or not. TRANSFERS: elastic_goodput_ratio.
P99 MS: recovery of critical flows. MOVES/1K: per 1,000 flows. FALSE: failovers from a path that had not failed.
KBIT/S: control traffic of a branch. COST: cost_ratio. METERED MB: data on metered uplinks in a run.`

// WriteTable writes one row for each family, then the score and the arithmetic mean.
func (s *Summary) WriteTable(output io.Writer) error {
	writer := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	writeRow := func(cells []string) { fmt.Fprintln(writer, strings.Join(cells, "\t")) }
	plan := s.result.Plan
	fmt.Fprintf(writer, "Simulated: %v; %d gateways, %d %s seeds\n", s.result.Subject, plan.GatewayCount, plan.SeedCount, plan.SeedSet)
	header := []string{"FAMILY", "RUNS", "CRITICAL %", "ALL %"}
	if s.baseline != nil {
		fmt.Fprintf(writer, "Baseline:  %v\n", s.baseline.Subject)
		header = []string{"FAMILY", "RUNS", "CRITICAL %", "RATIO", "ALL %", "RATIO"}
	}
	for _, next := range columns {
		header = append(header, next.title)
	}
	fmt.Fprintln(writer)
	writeRow(header)
	var all familyRuns
	for index, group := range s.families {
		cells := s.formatAvoidableTime(group.name, s.families[index:index+1], computeArithmeticMean, computeMeanRatio)
		writeRow(append(cells, formatColumns(group.runs)...))
		all.runs, all.baselineRuns = append(all.runs, group.runs...), append(all.baselineRuns, group.baselineRuns...)
	}
	writeRow(append(s.formatAvoidableTime("mean", s.families, computeArithmeticMean, computeMeanRatio), formatColumns(all.runs)...))
	if s.baseline != nil {
		critical, allFlows := s.formatBaselineMean(getCriticalPercent), s.formatBaselineMean(getAllPercent)
		cells := []string{"baseline mean", strconv.Itoa(len(all.runs)), critical, "", allFlows, ""}
		writeRow(append(cells, formatColumns(all.baselineRuns)...))
	}
	writeRow(append(s.formatAvoidableTime("SCORE", s.families, computeScore, computeScoreRatio), ""))
	fmt.Fprintf(writer, "\n%s\nSCORE: geometric mean over families, each floored at %v%%.\n", legend, floorPercent)
	if plannedCount := len(plan.Families) * plan.SeedCount; len(all.runs) < plannedCount {
		fmt.Fprintf(writer, "INCOMPLETE: the table has %d of %d planned runs.\n", len(all.runs), plannedCount)
	}
	if s.result.Err() != nil {
		fmt.Fprintln(writer, "NOT VALID: a run failed or violated a promise, so these figures serve only for diagnosis.")
	}
	return writer.Flush()
}

// formatAvoidableTime returns the cells of a row that precede those of columns.
func (s *Summary) formatAvoidableTime(name string, families []familyRuns, computeValue, computeRatio statistic) []string {
	runCount := 0
	for _, group := range families {
		runCount += len(group.runs)
	}
	cells := []string{name, strconv.Itoa(runCount)}
	for _, getFigure := range []runFigure{getCriticalPercent, getAllPercent} {
		cells = append(cells, estimateFigure(families, getFigure, computeValue).String())
		if s.baseline != nil {
			cells = append(cells, estimateFigure(families, getFigure, computeRatio).String())
		}
	}
	return cells
}

func (s *Summary) formatBaselineMean(getFigure runFigure) string {
	return estimateFigure(s.families, getFigure, func(means []observation) float64 { return averageObservations(means).baseline }).String()
}

func (e estimate) String() string {
	if !e.hasInterval {
		return formatNumber(e.value)
	}
	return fmt.Sprintf("%s [%s, %s]", formatNumber(e.value), formatNumber(e.low), formatNumber(e.high))
}

func formatColumns(runs []*Run) []string {
	cells := make([]string, len(columns))
	for index, next := range columns {
		cells[index] = next.format(runs)
	}
	return cells
}

func sumFigure(runs []*Run, getFigure runFigure) float64 {
	sum := 0.0
	for _, run := range runs {
		sum += getFigure(run)
	}
	return sum
}

func formatSum(getFigure runFigure) func([]*Run) string {
	return func(runs []*Run) string { return formatNumber(sumFigure(runs, getFigure)) }
}

func formatMean(getFigure runFigure) func([]*Run) string {
	return func(runs []*Run) string { return formatNumber(sumFigure(runs, getFigure) / float64(len(runs))) }
}

func formatElasticGoodputRatio(runs []*Run) string {
	runs = slices.DeleteFunc(slices.Clone(runs), func(run *Run) bool { return run.ElasticGoodputRatio == nil })
	if len(runs) == 0 {
		return "-"
	}
	return formatMean(func(run *Run) float64 { return *run.ElasticGoodputRatio })(runs)
}

func countViolations(run *Run) float64 {
	total := 0
	for _, count := range run.Violations {
		total += count
	}
	return float64(total)
}

func formatRecoveryP99(runs []*Run) string {
	pooled := Histogram{}
	for _, run := range runs {
		pooled.addHistogram(run.RecoveryMs.Critical)
	}
	p99, hasEnoughSamples := pooled.findP99()
	if !hasEnoughSamples {
		return "-"
	}
	return strconv.Itoa(p99)
}

// formatNumber returns three significant digits, and never an exponent for a large value.
func formatNumber(value float64) string {
	if value >= 100 {
		return strconv.FormatFloat(value, 'f', 0, 64)
	}
	return strconv.FormatFloat(value, 'g', 3, 64)
}
