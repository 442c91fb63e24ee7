package suite

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"pathmesh.example/pathmesh/internal/buildinfo"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/report"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/simulator"
)

// gatewaysPerCore bounds the memory for each core: a larger simulation gets several cores, so that fewer run at once.
// A smaller one runs on one thread, which wastes no time at the barriers between windows.
const gatewaysPerCore = 400

// Options configures Execute.
type Options struct {
	Plan       Plan
	Shard      Shard
	Simulation simulator.Options // WorkerCount is ignored
	CoreCount  int
	// OnProgress is called after each run, never concurrently.
	OnProgress func(run Run, finishedCount, totalCount int)
}

// Execute simulates the runs of options.Shard. A run that fails is recorded as such and does not stop the others.
// If ctx ends first, the result holds the runs that had finished.
func Execute(ctx context.Context, options Options) (*Result, error) {
	if err := options.Plan.Validate(); err != nil {
		return nil, err
	}
	if options.CoreCount < 1 {
		return nil, fmt.Errorf("core count %d is out of range, expected 1 or more", options.CoreCount)
	}
	simulation := options.Simulation
	simulation.WorkerCount = min(max(options.Plan.GatewayCount/gatewaysPerCore, 1), options.CoreCount)
	simulation.DataPlane = cmp.Or(simulation.DataPlane, history.DataPlaneModel)
	if simulation.DataPlane != history.DataPlaneModel && simulation.DataPlane != history.DataPlaneNone {
		return nil, fmt.Errorf("data plane %q cannot be simulated, expected %q or %q",
			simulation.DataPlane, history.DataPlaneModel, history.DataPlaneNone)
	}
	result := &Result{FormatVersion: formatVersion, Plan: options.Plan, Subject: describeSubject(simulation)}
	ids := options.Plan.listRuns(options.Shard)

	var mutex sync.Mutex // guards result.Runs
	var group errgroup.Group
	group.SetLimit(options.CoreCount / simulation.WorkerCount)
	for _, id := range ids {
		group.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			run, err := executeRun(ctx, options.Plan, id, simulation)
			if err != nil && ctx.Err() != nil {
				return ctx.Err()
			}
			if err != nil {
				run.Error = err.Error()
			}
			mutex.Lock()
			defer mutex.Unlock()
			result.Runs = append(result.Runs, run)
			options.OnProgress(run, len(result.Runs), len(ids))
			return nil
		})
	}
	err := group.Wait()
	result.sortRuns()
	return result, err
}

func describeSubject(options simulator.Options) Subject {
	return Subject{
		Version: buildinfo.Version(), Strategy: options.Strategy.String(), DataPlane: options.DataPlane,
		TickInterval: options.TickInterval, IdleProbeInterval: options.IdleProbeInterval,
		DisabledFeatures: options.DisabledFeatures.String(), CPUSpeed: options.CPUSpeed, HubLoad: options.HubLoad,
	}
}

func computeDigest(s *scenario.Scenario) string {
	digest := sha256.Sum256(fmt.Appendf(s.Source(), "%d", len(s.Topology.Sites)))
	return hex.EncodeToString(digest[:8])
}

func executeRun(ctx context.Context, plan Plan, id RunID, options simulator.Options) (Run, error) {
	run := Run{RunID: id}
	s, err := plan.LoadScenario(id)
	if err != nil {
		return run, err
	}
	run.ScenarioDigest = computeDigest(s)
	if plan.Builtin { // Some are small on purpose, so their hubs carry at most the load of their full size.
		options.HubLoad = min(options.HubLoad, int(float64(len(s.Topology.Sites))/s.Scale))
	}
	record, err := simulator.Run(ctx, s, options)
	if err != nil {
		return run, err
	}
	figures, err := report.Build(record)
	if err != nil {
		return run, err
	}
	run.copyFigures(figures)
	if !figures.Valid {
		return run, figures.Err()
	}
	return run, nil
}
