package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// The actions and the target flags of "pathmesh-lab fault".
const (
	actionFail      = "fail"
	actionDegrade   = "degrade"
	actionPartition = "partition"
	actionKill      = "kill"
	actionPause     = "pause"
	actionRebind    = "rebind"

	targetUplinks = "uplinks"
	targetTrunk   = "trunk"
	targetCore    = "core"
	targetSide    = "side"
	targetSites   = "sites"
)

// fault is one fault command and its heal command.
type fault struct {
	Action, Target string
	Sites          map[int32]bool // by site index, for targetUplinks, targetSide and targetSites
	Regions        [2]string      // the first for targetTrunk, both for targetCore
	Carrier        string         // empty with targetUplinks selects every uplink
	Direction      string         // empty for both

	FlapDown, FlapUp                              time.Duration
	Delay, Jitter, ReorderDelay                   time.Duration
	LossPercent, DuplicatePercent, ReorderPercent int
	CapacityKbit                                  int
	Disk                                          string
	Reboot                                        bool

	Planned      interval // from the start of the fault phase
	Inject, Heal interval // the run times of the two commands
	id           int      // in the lab
}

// isReboot reports whether f is a kill that clears the runtime directory.
func (f *fault) isReboot() bool { return f.Action == actionKill && (f.Reboot || f.Disk != "") }

func (f *fault) formatSelector(sites []*site) string {
	var fields []string
	switch f.Target {
	case targetTrunk:
		fields = append(fields, "region: "+f.Regions[0])
	case targetCore:
		fields = append(fields, fmt.Sprintf("between: [%s, %s]", f.Regions[0], f.Regions[1]))
	default:
		var names []string
		for _, index := range slices.Sorted(maps.Keys(f.Sites)) {
			names = append(names, sites[index].Name)
		}
		fields = append(fields, "names: ["+strings.Join(names, ", ")+"]")
	}
	if f.Carrier != "" {
		fields = append(fields, "carrier: "+f.Carrier)
	}
	return "{" + strings.Join(fields, ", ") + "}"
}

func (f *fault) formatArguments(sites []*site) []string {
	return slices.Concat(
		[]string{f.Action, "--" + f.Target + "=" + f.formatSelector(sites)},
		formatFlag("--direction=%s", f.Direction),
		formatFlag("--flap=down=%v,up="+f.FlapUp.String(), f.FlapDown),
		formatFlag("--delay=%v", f.Delay),
		formatFlag("--jitter=%v", f.Jitter),
		formatFlag("--loss=%d%%", f.LossPercent),
		formatFlag("--duplicate=%d%%", f.DuplicatePercent),
		formatFlag("--reorder=%d%%", f.ReorderPercent),
		formatFlag("--reorder-delay=%v", f.ReorderDelay),
		formatFlag("--capacity=%dkbit", f.CapacityKbit),
		formatFlag("--disk=%s", f.Disk),
		formatFlag("--reboot=%t", f.Reboot),
	)
}

// formatFlag returns no argument for a zero value.
func formatFlag[T comparable](format string, value T) []string {
	var zero T
	if value == zero {
		return nil
	}
	return []string{fmt.Sprintf(format, value)}
}

// playFault injects and heals f at its planned times.
func (l *lab) playFault(r *record, f *fault) error {
	sleep(l.ctx, r.FaultPhase.Start+f.Planned.Start-readClock())
	if err := l.injectFault(r, f); err != nil || f.Action == actionRebind {
		return err
	}
	sleep(l.ctx, r.FaultPhase.Start+f.Planned.End-readClock())
	return l.healFaults(f)
}

// injectFault records in f when it ran, and the lab's ID for it.
func (l *lab) injectFault(r *record, f *fault) error {
	f.Inject.Start = readClock()
	output, err := l.runFaultCommand(f.formatArguments(r.Sites)...)
	f.Inject.End = readClock()
	f.Heal = f.Inject
	if err != nil || f.Action == actionRebind {
		return err
	}
	if _, err := fmt.Sscanf(output, "added fault %d:", &f.id); err != nil {
		return fmt.Errorf("parse the fault ID in %q: %w", output, err)
	}
	return nil
}

// healFaults ends all of faults with one command, and records in each when it ran.
func (l *lab) healFaults(faults ...*fault) error {
	arguments := []string{"heal"}
	for _, f := range faults {
		arguments = append(arguments, fmt.Sprint(f.id))
	}
	start := readClock()
	_, err := l.runFaultCommand(arguments...)
	for _, f := range faults {
		f.Heal = interval{start, readClock()}
	}
	return err
}
