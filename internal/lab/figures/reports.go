package figures

import (
	"slices"
	"strconv"

	"pathmesh.example/pathmesh/internal/lab/report"
)

// reportColumn is a figure of one run of real processes, and its heading.
type reportColumn struct {
	title      string
	formatCell func(*report.Report) string
}

func newReportColumn(title string, getFigure func(*report.Report) float64) reportColumn {
	return reportColumn{title, func(run *report.Report) string { return report.FormatNumber(getFigure(run)) }}
}

func getCriticalPercent(run *report.Report) float64 { return run.FlowSeconds.Critical.AvoidablePercent }

func getCriticalLoss(run *report.Report) float64 { return run.Endpoints.Critical.LossPercent }

func getOverhead(run *report.Report) float64 { return run.Redundancy.OverheadPercent }

var processColumns = []reportColumn{
	newReportColumn("Hosts", func(run *report.Report) float64 { return float64(run.HostCount) }),
	newReportColumn(criticalColumn.title, getCriticalPercent),
	{"Worst event: critical p99 in ms (flows)", func(run *report.Report) string { return formatRecovery(run.FindWorstRecovery()) }},
	newReportColumn(overheadColumn.title, getOverhead),
	newReportColumn(controlColumn.title, func(run *report.Report) float64 { return run.Branch.ControlKbit.Mean }),
	newReportColumn("Branch CPU (%)", func(run *report.Report) float64 { return run.Branch.CPUPercent.Mean }),
	newReportColumn("Busiest hub CPU (%)", func(run *report.Report) float64 { return run.Hub.CPUPercent.Max }),
}

var packetColumns = []reportColumn{
	newReportColumn("Critical UDP packets", func(run *report.Report) float64 { return float64(run.Endpoints.Critical.SentPackets) }),
	newReportColumn("Lost (%)", getCriticalLoss),
	newReportColumn("Round trip p99 (ms)", func(run *report.Report) float64 { return run.Endpoints.Critical.RoundTripMs.P99 }),
	newReportColumn("Goodput, all flows (%)", func(run *report.Report) float64 { return run.Endpoints.All.GoodputPercent }),
	newReportColumn(overheadColumn.title, getOverhead),
}

// listReports returns the reports of the runs with real packets, or those of the others.
func (r *Results) listReports(hasPackets bool) []variantReport {
	return slices.DeleteFunc(slices.Clone(r.reports), func(run variantReport) bool { return (run.Endpoints != nil) != hasPackets })
}

func (r *Results) buildProcessTable() table {
	return buildReportTable("Real processes with modelled traffic.", r.listReports(false), processColumns)
}

func (r *Results) buildPacketTable() table {
	return buildReportTable("Real packets through the forwarder, as the applications measured them.", r.listReports(true), packetColumns)
}

// describeFailure returns the cell of a run that did not pass.
func describeFailure(run *report.Report) string {
	if run.Valid && run.Promises.CountViolations() > 0 {
		return "promise violated"
	}
	return "invalid run"
}

func buildReportTable(caption string, reports []variantReport, columns []reportColumn) table {
	runs := table{caption: caption, columns: []string{"Scenario", "Variant", "Seed", "Gateways"}}
	for _, next := range columns {
		runs.columns = append(runs.columns, next.title)
	}
	for _, run := range reports {
		row := []string{formatCode(run.Scenario), run.title, strconv.FormatUint(run.Seed, 10), strconv.Itoa(run.GatewayCount)}
		for _, next := range columns {
			cell := describeFailure(run.Report)
			if run.Passed() {
				cell = next.formatCell(run.Report)
			}
			row = append(row, cell)
		}
		runs.rows = append(runs.rows, row)
	}
	return runs
}
