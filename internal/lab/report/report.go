// Package report turns a run's history into report.json, report.html and text
// summaries. docs/lab/report.md describes the files.
package report

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"pathmesh.example/pathmesh/internal/lab/checker"
	"pathmesh.example/pathmesh/internal/lab/groundtruth"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/jsonfile"
	"pathmesh.example/pathmesh/internal/lab/metrics"
)

// formatVersion identifies the layout of report.json and series.json.
const formatVersion = 1

// maxClockUncertainty bounds what late hosts may add to the tolerance of every check. It is P5's shortest failure.
const maxClockUncertainty = 100 * time.Millisecond

// The entries of an output directory.
const (
	JSONFileName         = "report.json"
	HTMLFileName         = "report.html"
	seriesFileName       = "series.json"
	historyDirectoryName = "history"
)

// Report is the result of one run.
type Report struct {
	FormatVersion       int               `json:"format_version"`
	Scenario            string            `json:"scenario"`
	Seed                uint64            `json:"seed"`
	Scale               float64           `json:"scale"`
	Strategy            string            `json:"strategy"`
	Mode                history.Mode      `json:"mode"`
	DataPlane           history.DataPlane `json:"data_plane"`
	DisabledFeatures    history.Features  `json:"disabled_features,omitempty"`
	Valid               bool              `json:"valid"`
	InvalidReasons      []string          `json:"invalid_reasons"`
	Conclusive          bool              `json:"conclusive"`
	InconclusiveReasons []string          `json:"inconclusive_reasons"`
	GatewayCount        int               `json:"gateway_count"`
	HostCount           int               `json:"host_count"`
	WarmupSeconds       float64           `json:"warmup_s"`
	DurationSeconds     float64           `json:"duration_s"`
	ObservationDelayMs  float64           `json:"observation_delay_ms"`
	ClockUncertaintyMs  float64           `json:"clock_uncertainty_ms"`
	RampMs              float64           `json:"ramp_ms"`

	Promises checker.Promises `json:"promises"`
	metrics.Metrics
	Series metrics.Series `json:"-"` // stored in series.json
}

// Passed reports whether the run was valid and conclusive, and violated no promise.
func (r *Report) Passed() bool { return r.Err() == nil }

// Err returns why the run did not pass, or nil if it did.
func (r *Report) Err() error {
	if !r.Valid {
		return fmt.Errorf("the run is not valid: %s", strings.Join(r.InvalidReasons, "; "))
	}
	return r.CheckPromises()
}

// CheckPromises is Err for the promises alone, which a run can show to hold although late hosts have made it invalid.
func (r *Report) CheckPromises() error {
	if count := r.Promises.CountViolations(); count > 0 {
		return fmt.Errorf("the count of promise violations is %d, expected 0", count)
	}
	if !r.Conclusive {
		return fmt.Errorf("the run is not conclusive: %s", strings.Join(r.InconclusiveReasons, "; "))
	}
	return nil
}

// listUnrecordedProblems returns the lab's own problems that no disturbance describes, so that the checker cannot allow for them.
func listUnrecordedProblems(h *history.History) []string {
	problems := append([]string{}, h.Run.Failures...)
	switch {
	case len(h.Run.InvalidReasons) == 0:
	case len(h.Disturbances) == 0:
		return slices.Clone(h.Run.InvalidReasons)
	case h.Run.ClockUncertainty > maxClockUncertainty:
		problems = append(problems, fmt.Sprintf("the clock uncertainty is %v, expected at most %v", h.Run.ClockUncertainty, maxClockUncertainty))
	}
	return problems
}

// Build judges h and computes its figures. It fails only if h is malformed.
func Build(h *history.History) (*Report, error) { return Progress(nil).build(h) }

// Progress receives one line for each step of a judgment, which takes a minute for millions of flows. It may be nil.
type Progress func(format string, arguments ...any)

// logStep describes a step that began at startTime and has just ended.
func (p Progress) logStep(startTime time.Time, format string, arguments ...any) {
	if p != nil {
		p("%s (%.1f s)", fmt.Sprintf(format, arguments...), time.Since(startTime).Seconds())
	}
}

func (p Progress) build(h *history.History) (*Report, error) {
	startTime := time.Now()
	model, err := groundtruth.NewModel(h)
	if err != nil {
		return nil, fmt.Errorf("malformed history: %w", err)
	}
	p.logStep(startTime, "built the ground truth of %d flows, with %d disturbances", len(model.Flows), len(h.Disturbances))
	startTime = time.Now()
	report := &Report{
		FormatVersion:      formatVersion,
		Scenario:           h.Scenario.Name,
		Seed:               h.Scenario.Seed,
		Scale:              h.Scenario.Scale,
		Strategy:           h.Run.Strategy,
		Mode:               h.Run.Mode,
		DataPlane:          cmp.Or(h.Run.DataPlane, history.DataPlaneNone),
		DisabledFeatures:   h.Run.DisabledFeatures,
		Valid:              len(h.Run.InvalidReasons) == 0,
		InvalidReasons:     append([]string{}, h.Run.InvalidReasons...),
		GatewayCount:       len(h.Sites),
		HostCount:          h.Run.HostCount,
		WarmupSeconds:      h.Scenario.Warmup.Seconds(),
		DurationSeconds:    h.Scenario.Duration.Seconds(),
		ObservationDelayMs: 1000 * h.Run.ObservationDelay.Seconds(),
		ClockUncertaintyMs: 1000 * h.Run.ClockUncertainty.Seconds(),
		RampMs:             1000 * h.Run.RampPeriod.Seconds(),
		Promises:           checker.Check(model),
	}
	report.InconclusiveReasons = append(listUnrecordedProblems(h), report.Promises.ListInconclusiveReasons()...)
	report.Conclusive = len(report.InconclusiveReasons) == 0
	p.logStep(startTime, "checked the promises: %s", report.describeVerdict())
	startTime = time.Now()
	report.Metrics, report.Series = metrics.Compute(model)
	p.logStep(startTime, "computed the figures")
	return report, nil
}

// Generate builds the report of h and writes it and h to outputDirectory, unless
// outputDirectory is empty. It writes h even if h is malformed.
func (p Progress) Generate(h *history.History, outputDirectory string) (*Report, error) {
	if outputDirectory == "" {
		return p.build(h)
	}
	var writer errgroup.Group
	writer.Go(func() error {
		startTime, directory := time.Now(), filepath.Join(outputDirectory, historyDirectoryName)
		err := h.Write(directory)
		if err == nil {
			p.logStep(startTime, "saved the history in %s", directory)
		}
		return err
	})
	report, err := p.build(h)
	if err := cmp.Or(writer.Wait(), err); err != nil {
		return nil, err
	}
	return report, report.writeFiles(outputDirectory)
}

// Regenerate judges the history that Generate stored in outputDirectory, and replaces the report there.
func (p Progress) Regenerate(outputDirectory string) (*Report, error) {
	startTime := time.Now()
	h, err := history.Read(filepath.Join(outputDirectory, historyDirectoryName))
	if err != nil {
		return nil, err
	}
	p.logStep(startTime, "read the history")
	report, err := p.build(h)
	if err != nil {
		return nil, err
	}
	return report, report.writeFiles(outputDirectory)
}

func (r *Report) writeFiles(outputDirectory string) error {
	return cmp.Or(
		jsonfile.Write(filepath.Join(outputDirectory, JSONFileName), r, "  "),
		jsonfile.Write(filepath.Join(outputDirectory, seriesFileName), r.Series, ""),
		r.writeHTML(filepath.Join(outputDirectory, HTMLFileName)),
	)
}

// Load reads the report that Generate stored in outputDirectory.
func Load(outputDirectory string) (*Report, error) {
	reportPath, seriesPath := filepath.Join(outputDirectory, JSONFileName), filepath.Join(outputDirectory, seriesFileName)
	report, err := jsonfile.Read[Report](reportPath)
	if err != nil {
		return nil, err
	}
	if report.FormatVersion != formatVersion {
		return nil, fmt.Errorf("%s: format_version is %d, expected %d", reportPath, report.FormatVersion, formatVersion)
	}
	series, err := jsonfile.Read[metrics.Series](seriesPath)
	if err != nil {
		return nil, err
	}
	if len(series.Recoveries) != len(report.Events) {
		return nil, fmt.Errorf("%s: recovery_ms has %d events, expected the %d of %s",
			seriesPath, len(series.Recoveries), len(report.Events), JSONFileName)
	}
	if report.InconclusiveReasons == nil { // The report is older than that verdict.
		report.Conclusive, report.InconclusiveReasons = report.Valid, report.InvalidReasons
	}
	report.Series, report.DataPlane = *series, cmp.Or(report.DataPlane, history.DataPlaneNone)
	return report, nil
}
