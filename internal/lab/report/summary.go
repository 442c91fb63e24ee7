package report

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
)

// The terminal summary lists this many violations of each promise, and this many policies.
const (
	summaryViolationCount = 3
	summaryPolicyCount    = 6
)

// WriteSummary writes the main figures and then the verdicts, as text for a terminal.
func (r *Report) WriteSummary(output io.Writer) error {
	if _, err := fmt.Fprintf(output, "Scenario %s: %s\n\n", r.Scenario, r.describeRun()); err != nil {
		return err
	}
	if err := writeTables(output,
		slices.Concat(r.buildFigureTables(summaryPolicyCount), r.buildVerdictTables(summaryViolationCount))...); err != nil {
		return err
	}
	_, err := fmt.Fprintln(output, r.describeOutcome())
	return err
}

func (r *Report) describeRun() string {
	return fmt.Sprintf("%s, %s peers each, strategy %s, data plane %s, seed %d, scale %v, %v s after %v s of warmup",
		r.describeCluster(), FormatNumber(r.MeanPeerCount), r.Strategy, string(r.DataPlane)+r.DisabledFeatures.DescribeDisabled(),
		r.Seed, r.Scale, r.DurationSeconds, r.WarmupSeconds)
}

func (r *Report) describeCluster() string {
	switch {
	case r.Mode == history.ModeSimulated:
		return fmt.Sprintf("%d simulated gateways", r.GatewayCount)
	case r.HostCount > 1:
		return fmt.Sprintf("%d gateway processes on %d hosts", r.GatewayCount, r.HostCount)
	}
	return fmt.Sprintf("%d gateway processes", r.GatewayCount)
}

func (r *Report) describeOutcome() string {
	switch {
	case !r.Valid && r.CheckPromises() == nil:
		return "INVALID but CONCLUSIVE: no promise was violated, but the figures do not count: " + strings.Join(r.InvalidReasons, "; ")
	case !r.Valid:
		return "INVALID: the figures do not count: " + strings.Join(r.InvalidReasons, "; ") + "\nPromises: " + r.describeVerdict()
	case r.Promises.CountViolations() > 0:
		return "FAILED: a promise was violated, so the figures do not count"
	case !r.Conclusive:
		return "INCONCLUSIVE: " + strings.Join(r.InconclusiveReasons, "; ")
	}
	return "PASSED: the run is valid and no promise was violated"
}

// describeVerdict names the promises with violations, and why the run is not conclusive.
func (r *Report) describeVerdict() string {
	var violations []string
	for _, promise := range r.Promises.List() {
		if promise.Violations > 0 && !promise.Informational {
			violations = append(violations, fmt.Sprintf("%d of %s", promise.Violations, promise.Name))
		}
	}
	text := "no violation"
	if len(violations) > 0 {
		text = "violations: " + strings.Join(violations, ", ")
	}
	if r.Conclusive {
		return text + "; conclusive"
	}
	return text + "; not conclusive: " + strings.Join(r.InconclusiveReasons, "; ")
}

func (r *Report) buildVerdictTables(maxViolationCount int) []table {
	verdicts := table{Title: "Promises", Columns: []string{"promise", "verdict", "checked", "violations"}}
	violations := table{Title: "Earliest violations", Columns: []string{"promise", "run time", "site", "flow", "detail"}}
	for _, promise := range r.Promises.List() {
		name, verdict := strings.TrimSpace(promise.Number+" "+promise.Name), "held"
		switch {
		case promise.Violations > 0 && promise.Informational:
			verdict = "not promised"
		case promise.Violations > 0:
			verdict = "VIOLATED"
		case !promise.IsConclusive():
			verdict = "INCONCLUSIVE"
		case promise.Checked == 0:
			verdict = "not exercised"
		}
		if promise.Undecided > 0 {
			verdict += fmt.Sprintf(" (%d undecided)", promise.Undecided)
		}
		verdicts.addRow(name, verdict, strconv.Itoa(promise.Checked), strconv.Itoa(promise.Violations))
		for _, violation := range promise.Examples[:min(len(promise.Examples), maxViolationCount)] {
			flow := "-"
			if violation.Flow != (history.FlowID{}) {
				flow = fmt.Sprintf("%d/%d", violation.Flow.Source, violation.Flow.Number)
			}
			violations.addRow(name, violation.Time.Round(time.Millisecond).String(), violation.Site, flow, violation.Detail)
		}
	}
	return []table{verdicts, violations}
}
