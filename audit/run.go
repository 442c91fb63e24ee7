package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/client"
)

const (
	// settleDuration is the time for which the load continues after the last fault.
	settleDuration = 5 * time.Second
	// recoveryTimeout limits the wait, after the load, for an edit to commit, and then for all gateways to converge.
	recoveryTimeout = 45 * time.Second
)

type options struct {
	seed                     uint64
	scale, flowsPerSecond    float64
	editsPerSecond           float64
	duration                 time.Duration // of the fault phase
	quietDuration            time.Duration // of the fault-free phases before and after it
	labBinary, gatewayBinary string
	scenario                 []byte
	labFlags                 string
	directory                string
	hasSecondPaths           bool
}

func (o options) isSoak() bool { return o.quietDuration > 0 }

// recordRun starts a cluster, plays the load and the faults of o.seed on it, and stops it.
func recordRun(ctx context.Context, o options) (*record, error) {
	l, err := startLab(ctx, o)
	if err != nil {
		return nil, err
	}
	r, err := l.playRun(o)
	l.stop()
	if err != nil {
		return nil, err
	}
	l.recordStalls(r)
	return r, nil
}

// recordStalls adds the stalls in the logs to r. The lab must have stopped.
func (l *lab) recordStalls(r *record) {
	r.HostStalls = mergeIntervals(append(r.HostStalls, l.emulatorStalls...))
	for _, s := range r.Sites {
		s.LoggedStalls = l.parseLoggedStalls(l.readSiteLog(s.Name))
	}
}

func (l *lab) playRun(o options) (*record, error) {
	operator, err := client.LoadOperator(filepath.Join(l.directory, "operator.key"))
	if err != nil {
		return nil, err
	}
	sites, err := l.discoverSites()
	if err != nil {
		return nil, err
	}
	r := &record{Seed: o.seed, FlowsPerSecond: o.flowsPerSecond, EditsPerSecond: o.editsPerSecond, Sites: sites, Faults: planFaults(o, sites)}
	r.Load.Start = readClock()
	r.FaultPhase.Start = r.Load.Start + rampDuration + o.quietDuration
	r.FaultPhase.End = r.FaultPhase.Start + o.duration
	r.Load.End = r.FaultPhase.End + settleDuration + o.quietDuration

	var observers sync.WaitGroup
	defer observers.Wait()
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	observers.Go(func() { r.HostStalls = measureHostStalls(ctx) })
	observers.Go(func() { l.sampleCPUWaits(ctx, r) })
	observers.Go(func() { l.sampleWindows(r, rand.New(rand.NewPCG(^o.seed, 0))) })
	if o.isSoak() {
		observers.Go(func() { l.sampleUsage(r) })
	}
	for index := range sites {
		flows := newFlowClient(l.clients[index], newWorkload(o, r, index))
		delay := time.Duration(flows.workload.random.Int64N(int64(4 * batchInterval))) // spreads the clients' batches
		observers.Go(func() { flows.run(ctx, delay) })
	}
	var faults errgroup.Group
	for _, f := range r.Faults {
		faults.Go(func() error { return l.playFault(r, f) })
	}
	edits := &editClient{lab: l, operator: operator, random: rand.New(rand.NewPCG(^o.seed, 1)), record: r}
	edits.run(o.editsPerSecond)
	edits.recordFinalConfig()
	l.recordFinalStatus(r)
	return r, errors.Join(context.Cause(l.ctx), faults.Wait())
}

// recordFinalStatus waits until each gateway runs the final version and has no flow left.
func (l *lab) recordFinalStatus(r *record) {
	sleep(l.ctx, r.Load.End+settleDuration-readClock()) // The last opens may wait for probes.
	var queries sync.WaitGroup
	for index, s := range r.Sites {
		queries.Go(func() {
			pollUntil(l.ctx, recoveryTimeout, func() bool {
				status, _ := l.clients[index].Status.GetStatus(l.ctx, &pathmeshv1.GetStatusRequest{}) // An error reads as version 0.
				s.FinalVersion, s.FinalFlowCount = status.GetVersion(), int(status.GetOwnedFlowCount()+status.GetInboundFlowCount())
				return s.FinalVersion >= r.Final.Version && s.FinalFlowCount == 0
			})
		})
	}
	queries.Wait()
}
