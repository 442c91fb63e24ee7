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
	Disk                                          string
	Reboot                                        bool

	Planned      interval // from the start of the fault phase
	Inject, Heal interval // the run times of the two commands
}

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

// playFault injects and heals f at its planned times, and records when it did.
func (l *lab) playFault(r *record, f *fault) error {
	sleep(l.ctx, r.FaultPhase.Start+f.Planned.Start-readClock())
	f.Inject.Start = readClock()
	output, err := l.runFaultCommand(f.formatArguments(r.Sites)...)
	f.Inject.End = readClock()
	if f.Heal = f.Inject; err != nil || f.Action == actionRebind {
		return err
	}
	var id int
	if _, err := fmt.Sscanf(output, "added fault %d:", &id); err != nil {
		return fmt.Errorf("parse the fault ID in %q: %w", output, err)
	}
	sleep(l.ctx, r.FaultPhase.Start+f.Planned.End-readClock())
	f.Heal.Start = readClock()
	_, err = l.runFaultCommand("heal", fmt.Sprint(id))
	f.Heal.End = readClock()
	return err
}
