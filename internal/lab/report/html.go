package report

import (
	"bytes"
	_ "embed"
	"fmt"
	"html/template"
	"os"
	"slices"

	"pathmesh.example/pathmesh/internal/lab/checker"
	"pathmesh.example/pathmesh/internal/lab/metrics"
	"pathmesh.example/pathmesh/internal/lab/scenario"
)

const (
	pagePolicyCount = 20
	// colorCount is the number of line colors that report.html defines.
	colorCount = 6
)

//go:embed report.html
var pageSource string

var verdictClasses = map[string]string{"held": "held", "VIOLATED": "violated", "not exercised": "unexercised"}

var pageTemplate = template.Must(template.New(HTMLFileName).Funcs(template.FuncMap{
	"formatNumber":    FormatNumber,
	"getVerdictClass": func(cell string) string { return verdictClasses[cell] },
}).Parse(pageSource))

// page is the data of pageTemplate.
type page struct {
	Scenario, Description, Outcome string
	Passed                         bool
	VerdictTables, FigureTables    []table
	FlowCharts, RecoveryCharts     []chart
	// The trunks of the regions that events act on, and of the other regions.
	AffectedTrunkCharts, OtherTrunkCharts []chart
}

// writeHTML writes one page with inline styles and SVG, no script and no external reference.
func (r *Report) writeHTML(path string) error {
	content := page{
		Scenario: r.Scenario, Description: r.describeRun(), Outcome: r.describeOutcome(), Passed: r.Passed(),
		VerdictTables: r.buildVerdictTables(checker.MaxExamples),
		FigureTables:  r.buildFigureTables(pagePolicyCount),
		FlowCharts: []chart{
			r.buildFlowChart("Critical flows", r.Series.OutOfSLAFlows.Critical, r.Series.AvoidableFlows.Critical),
			r.buildFlowChart("Interactive flows", r.Series.OutOfSLAFlows.Interactive, r.Series.AvoidableFlows.Interactive),
			r.buildFlowChart("All flows", r.Series.OutOfSLAFlows.All, r.Series.AvoidableFlows.All),
		},
		RecoveryCharts: r.buildRecoveryCharts(),
	}
	content.AffectedTrunkCharts, content.OtherTrunkCharts = r.buildTrunkCharts()
	var buffer bytes.Buffer
	if err := pageTemplate.Execute(&buffer, content); err != nil {
		return fmt.Errorf("render %s: %w", path, err)
	}
	return os.WriteFile(path, buffer.Bytes(), 0o644)
}

func (r *Report) buildFlowChart(title string, outOfSLA, avoidable []float64) chart {
	return r.buildTimeChart(title, "flows", []line{
		{Label: "out of SLA", ColorIndex: 0, Points: r.getTimePoints(outOfSLA)},
		{Label: "avoidable", ColorIndex: 1, Points: r.getTimePoints(avoidable)},
	})
}

// getTimePoints places each value of a time series at the middle of its bucket.
func (r *Report) getTimePoints(series []float64) []point {
	points := make([]point, len(series))
	for index, value := range series {
		points[index] = point{x: (float64(index) + 0.5) * r.Series.BucketSeconds, y: value}
	}
	return points
}

func (r *Report) buildTimeChart(title, unit string, lines []line) chart {
	result := newChart(title, "seconds after warmup", unit, lines...)
	result.X.maxValue = max(r.DurationSeconds, 1)
	for index, event := range r.Events {
		if event.Action != scenario.ActionEdit {
			result.Events = append(result.Events, eventBand{
				Number: index + 1, Description: event.Description, Start: event.StartSeconds, End: event.EndSeconds,
			})
		}
	}
	labelEventBands(result.Events, result.X.maxValue)
	return result
}

// buildTrunkCharts returns one chart for each region. If no event acts on a region, all count as affected.
func (r *Report) buildTrunkCharts() (affected, others []chart) {
	var lines []line
	for index, trunk := range r.Series.Trunks {
		colorIndex := len(lines) / 2 % colorCount
		lines = append(lines,
			line{Label: trunk.Carrier, ColorIndex: colorIndex, Points: r.getTimePoints(trunk.LoadMbit)},
			line{ColorIndex: colorIndex, Points: []point{{0, trunk.CapacityMbit}, {r.DurationSeconds, trunk.CapacityMbit}}})
		if index+1 < len(r.Series.Trunks) && r.Series.Trunks[index+1].Region == trunk.Region {
			continue
		}
		for trunkIndex := range len(lines) / 2 {
			lines[2*trunkIndex+1].DashPattern = formatDashPattern(trunkIndex, len(lines)/2)
		}
		regionChart := r.buildTimeChart(trunk.Region, "Mbit/s", lines)
		if slices.ContainsFunc(r.Events, func(event metrics.Event) bool { return slices.Contains(event.Regions, trunk.Region) }) {
			affected = append(affected, regionChart)
		} else {
			others = append(others, regionChart)
		}
		lines = nil
	}
	if len(affected) == 0 {
		return others, nil
	}
	return affected, others
}

// buildRecoveryCharts returns the cumulative distribution of each event that put flows out of SLA.
func (r *Report) buildRecoveryCharts() []chart {
	var charts []chart
	for index, times := range r.Series.Recovered {
		recovery := &r.Events[index].RecoveryMs
		if recovery.All.Count == 0 {
			continue
		}
		lines := slices.DeleteFunc([]line{
			buildRecoveryLine("all", 0, &recovery.All, times.All),
			buildRecoveryLine("critical", 1, &recovery.Critical, times.Critical),
			buildRecoveryLine("interactive", 2, &recovery.Interactive, times.Interactive),
		}, func(classLine line) bool { return classLine.Points == nil })
		result := newChart(r.labelEvent(index), "recovery time (ms)", "% of flows back within SLA", lines...)
		result.Y.maxValue = 100
		charts = append(charts, result)
	}
	return charts
}

// buildRecoveryLine returns a step function of recoveredTimes, which are sorted. It ends at their share of the flows in recovery.
func buildRecoveryLine(class string, colorIndex int, recovery *metrics.Recovery, recoveredTimes []float64) line {
	result := line{Label: fmt.Sprintf("%s: %d of %d recovered", class, len(recoveredTimes), recovery.Count), ColorIndex: colorIndex}
	if recovery.Count == 0 {
		return line{}
	}
	share := float64(len(recoveredTimes)) / float64(recovery.Count)
	result.Points = []point{{0, 0}}
	for percent := 1; percent <= 100 && len(recoveredTimes) > 0; percent++ {
		value := metrics.GetPercentile(recoveredTimes, percent)
		result.Points = append(result.Points, point{value, share * float64(percent-1)}, point{value, share * float64(percent)})
	}
	result.Points = append(result.Points, point{max(recovery.Max, 1), 100 * share})
	return result
}
