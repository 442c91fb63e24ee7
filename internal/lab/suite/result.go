package suite

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/jsonfile"
	"pathmesh.example/pathmesh/internal/lab/metrics"
	"pathmesh.example/pathmesh/internal/lab/report"
	"pathmesh.example/pathmesh/internal/lab/scenario"
)

// formatVersion identifies the layout of a saved Result.
const formatVersion = 1

// Result holds the figures of every finished run of a plan. Tables are computed from it.
type Result struct {
	FormatVersion int     `json:"format_version"`
	Plan          Plan    `json:"plan"`
	Subject       Subject `json:"subject"`
	Runs          []Run   `json:"runs"` // sorted by family name, then seed
}

// Subject is what a result measured.
type Subject struct {
	Version           string            `json:"version"`
	Strategy          string            `json:"strategy"`
	DataPlane         history.DataPlane `json:"data_plane"`
	TickInterval      time.Duration     `json:"tick_interval_ns"`
	IdleProbeInterval time.Duration     `json:"idle_probe_interval_ns"`
	DisabledFeatures  string            `json:"disabled_features,omitempty"` // separated by commas
	CPUSpeed          float64           `json:"cpu_speed,omitempty"`
	HubLoad           int               `json:"hub_load,omitempty"`
}

func (s Subject) String() string {
	text := fmt.Sprintf("strategy %s, data plane %s, version %s", s.Strategy, s.DataPlane, s.Version)
	if s.DisabledFeatures != "" {
		text += ", without " + s.DisabledFeatures
	}
	if s.CPUSpeed != 0 && s.CPUSpeed != 1 {
		text += fmt.Sprintf(", CPU speed %v", s.CPUSpeed)
	}
	if s.HubLoad != 0 {
		text += fmt.Sprintf(", hub load of %d gateways", s.HubLoad)
	}
	return text
}

// Run holds the figures of one simulation.
type Run struct {
	RunID
	// ScenarioDigest identifies the scenario file and its size. Only runs with equal digests are compared.
	ScenarioDigest string `json:"scenario_digest"`
	// Error, if not empty, says why the run has no figures.
	Error      string         `json:"error,omitempty"`
	Violations map[string]int `json:"violations,omitempty"` // by promise

	FlowSeconds    metrics.ByPriority[metrics.FlowSeconds] `json:"flow_seconds"`
	RecoveryMs     metrics.ByPriority[Histogram]           `json:"recovery_ms"` // of all events
	FlowCount      int                                     `json:"flow_count"`
	MoveCount      int                                     `json:"move_count"`
	FalseFailovers int                                     `json:"false_failover_count"`
	ControlKbit    float64                                 `json:"control_kbit"` // the mean over branches
	CostRatio      float64                                 `json:"cost_ratio"`
	MeteredDataGB  float64                                 `json:"metered_data_gb"`
	GoodputPercent float64                                 `json:"goodput_percent"`

	ElasticGoodputRatio *float64 `json:"elastic_goodput_ratio,omitempty"`

	WorstRecoveryMs metrics.Recovery `json:"worst_recovery_ms,omitzero"` // see metrics.Metrics.FindWorstRecovery
	// Failover is the recovery from the link failure that affected the most flows.
	Failover   metrics.ByPriority[metrics.Recovery] `json:"failover_ms,omitzero"`
	OverloadMs float64                              `json:"overload_ms,omitempty"` // the longest of any event

	Redundancy  metrics.Redundancy   `json:"redundancy,omitzero"`
	MeteredUses []metrics.MeteredUse `json:"metered_uses,omitempty"` // of the events that have one
}

func (r *Run) copyFigures(figures *report.Report) {
	r.Violations = map[string]int{}
	for _, verdict := range figures.Promises.List() {
		if verdict.Violations > 0 && !verdict.Informational {
			r.Violations[verdict.Name] = verdict.Violations
		}
	}
	r.RecoveryMs = metrics.ByPriority[Histogram]{Critical: Histogram{}, Interactive: Histogram{}, All: Histogram{}}
	for _, times := range figures.Series.Recoveries {
		metrics.Merge(&r.RecoveryMs, &times, (*Histogram).addSamples)
	}
	r.FlowSeconds, r.FlowCount = figures.FlowSeconds, figures.FlowCount
	r.MoveCount, r.FalseFailovers = figures.Moves.Total, figures.Moves.FalseFailures
	r.ControlKbit, r.CostRatio = figures.Branch.ControlKbit.Mean, figures.CostRatio
	r.MeteredDataGB, r.GoodputPercent = figures.MeteredDataGB, figures.GoodputPercent.All
	r.ElasticGoodputRatio = figures.ElasticGoodputRatio
	r.WorstRecoveryMs, r.Redundancy = figures.FindWorstRecovery(), figures.Redundancy
	for _, event := range figures.Events {
		if event.Action == scenario.ActionFail && event.RecoveryMs.All.Count > r.Failover.All.Count {
			r.Failover = event.RecoveryMs
		}
		r.OverloadMs = max(r.OverloadMs, event.OverloadMs)
		if event.MeteredUse != (metrics.MeteredUse{}) {
			r.MeteredUses = append(r.MeteredUses, event.MeteredUse)
		}
	}
}

// Err returns why the run did not pass, or nil if it did.
func (r *Run) Err() error {
	if r.Error != "" {
		return fmt.Errorf("%v: %s", r.RunID, r.Error)
	}
	if len(r.Violations) > 0 {
		return fmt.Errorf("%v: promise violations: %s", r.RunID, strings.TrimPrefix(fmt.Sprint(r.Violations), "map"))
	}
	return nil
}

// Err returns an error that lists the runs that failed or violated a promise, or nil if there are none.
func (r *Result) Err() error {
	var runErrors []error
	for index := range r.Runs {
		if err := r.Runs[index].Err(); err != nil {
			runErrors = append(runErrors, err)
		}
	}
	if len(runErrors) == 0 {
		return nil
	}
	return fmt.Errorf("%d of %d runs did not pass:\n%w", len(runErrors), len(r.Runs), errors.Join(runErrors...))
}

func (r *Result) sortRuns() {
	slices.SortFunc(r.Runs, func(a, b Run) int { return cmp.Or(cmp.Compare(a.Family, b.Family), cmp.Compare(a.Seed, b.Seed)) })
}

// Save writes r to path as JSON.
func (r *Result) Save(path string) error { return jsonfile.Write(path, r, "") }

// Load reads the saved results at one or more paths and merges them. They must be different shards of one suite.
func Load(paths ...string) (*Result, error) {
	var merged *Result
	sourcePaths := map[RunID]string{}
	for _, path := range paths {
		next, err := jsonfile.Read[Result](path)
		if err != nil {
			return nil, err
		}
		if next.FormatVersion != formatVersion || len(next.Plan.Families) == 0 {
			return nil, fmt.Errorf("%s is not a suite result with format_version %d", path, formatVersion)
		}
		for _, run := range next.Runs {
			if otherPath, exists := sourcePaths[run.RunID]; exists {
				return nil, fmt.Errorf("%s: %v is also in %s, expected different shards", path, run.RunID, otherPath)
			}
			sourcePaths[run.RunID] = path
		}
		if merged == nil {
			merged = next
			continue
		}
		if next.Subject != merged.Subject || !reflect.DeepEqual(next.Plan, merged.Plan) {
			return nil, fmt.Errorf("%s has %+v with %v, expected %+v with %v as in %s",
				path, next.Plan, next.Subject, merged.Plan, merged.Subject, paths[0])
		}
		merged.Runs = append(merged.Runs, next.Runs...)
	}
	merged.sortRuns()
	return merged, nil
}
