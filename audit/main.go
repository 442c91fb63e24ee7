// Command audit checks Pathmesh's promises from the outside (docs/lab/audit.md).
//
// It starts real gateways with "pathmesh-lab up", opens flows and submits edits through the public
// client while it injects seeded faults with "pathmesh-lab fault", and then checks the record of
// what its clients sent and received. It imports no internal package: in particular, it derives
// the state of the network from its own fault commands and not from the lab's link model.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"syscall"
)

// threadsAtFullScale is the number of additional threads that the clients of 3,000 gateways need.
const threadsAtFullScale = 4

func main() {
	o := options{scenario: scenarioText}
	flag.Uint64Var(&o.seed, "seed", 1, "seeds the topology, the load and the faults")
	flag.Float64Var(&o.scale, "scale", 0.01, "the share of Veltora's 2,990 branches to start, beside its 10 hubs")
	flag.Float64Var(&o.flowsPerSecond, "flows-per-second", 1.2, "the rate of new flows at each site; the default is Veltora's")
	flag.Float64Var(&o.editsPerSecond, "edits-per-second", 1.5, "the rate of edits in the whole mesh")
	flag.DurationVar(&o.duration, "duration", roundLength, "the length of the fault phase")
	flag.DurationVar(&o.quietDuration, "soak", 0,
		"add fault-free phases of this length (at least 11m) before and after the faults, and check resource usage and key rotation in them")
	flag.StringVar(&o.labBinary, "lab-binary", "bin/pathmesh-lab", "the `path` of pathmesh-lab")
	flag.StringVar(&o.labFlags, "lab-flags", "", "further `flags` of pathmesh-lab up, separated by spaces")
	flag.StringVar(&o.gatewayBinary, "gateway-binary", "bin/pathmesh", "the `path` of pathmesh")
	flag.StringVar(&o.directory, "output", "out/audit", "the `directory` for result.json, the record and the lab's files")
	flag.BoolVar(&o.hasSecondPaths, "second-paths", true, "let the clients support second paths")
	isRecheck := flag.Bool("recheck", false, "check the record in the output directory instead of running a cluster")
	flag.Parse()
	if err := runAudit(o, *isRecheck); err != nil {
		fmt.Fprintln(os.Stderr, "audit:", err)
		os.Exit(1)
	}
}

func runAudit(o options, isRecheck bool) error {
	r, err := obtainRecord(o, isRecheck)
	if err != nil {
		return err
	}
	result := checkRecord(r)
	fmt.Print(result)
	text, err := json.MarshalIndent(result, "", "  ")
	if err != nil {
		return err
	}
	return errors.Join(result.getFailure(), os.WriteFile(filepath.Join(o.directory, "result.json"), text, 0o644))
}

func obtainRecord(o options, isRecheck bool) (*record, error) {
	recordFile := filepath.Join(o.directory, "record.gob.gz")
	if isRecheck {
		return readRecord(recordFile)
	}
	if o.editsPerSecond <= 0 {
		return nil, fmt.Errorf("-edits-per-second is %v, expected a positive rate", o.editsPerSecond)
	}
	if err := os.MkdirAll(o.directory, 0o755); err != nil {
		return nil, err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	// Idle threads spin at every response, and take the CPU from the gateways.
	runtime.GOMAXPROCS(1 + int(o.scale*threadsAtFullScale))
	r, err := recordRun(ctx, o)
	runtime.SetDefaultGOMAXPROCS()
	if err != nil {
		return nil, err
	}
	return r, r.writeFile(recordFile)
}
