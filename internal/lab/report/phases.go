package report

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"pathmesh.example/pathmesh/internal/lab/metrics"
)

var traitDescriptions = map[metrics.Trait]string{
	metrics.TraitDwellTime:     "within the dwell time",
	metrics.TraitSecondPath:    "had a second path",
	metrics.TraitLatePlacement: "placed after the onset",
	metrics.TraitRelay:         "moved to a relay",
	metrics.TraitMetered:       "moved to a metered uplink",
	metrics.TraitOtherSite:     "changed site",
	metrics.TraitSlowBinding:   "the binding took longer than the move",
	metrics.TraitUnmeasured:    "no recent packet on the path",
	metrics.TraitFault:         "a fault in the region",
	metrics.TraitLateHost:      "the host was late",
	metrics.TraitRegion:        "in ",
}

const (
	// maxTraitCount traits fit into a line.
	maxTraitCount = 3
	// A figure of the tail is mentioned from minTailRatio times that of all gateways, and a wait only from minTailWaitPercent.
	minTailRatio       = 1.5
	minTailWaitPercent = 10
)

func (r *Report) buildPhaseTable() table {
	result := table{Title: "Where the time goes (ms)", Columns: []string{"phase", "count", "limit of last", "half", "90%", "99%", "last"}}
	hasSplits := slices.ContainsFunc(r.Phases, func(phase metrics.Phase) bool { return phase.Split != nil })
	if hasSplits {
		result.Columns = append(result.Columns, "user/kernel/disk/run queue/asleep (stolen) %")
	}
	result.Columns = append(result.Columns, "why the last were last (their share, and that of all)")
	for _, phase := range r.Phases {
		label := phase.Name
		if phase.Event != nil {
			label = fmt.Sprintf("event %d: %s", *phase.Event+1, label)
		}
		row := []string{
			label, strconv.Itoa(phase.Count) + " " + string(phase.Unit), FormatNumber(phase.LimitMs),
			FormatNumber(phase.P50Ms), FormatNumber(phase.P90Ms), FormatNumber(phase.P99Ms), FormatNumber(phase.LastMs),
		}
		if hasSplits {
			row = append(row, formatSplit(phase.Split))
		}
		result.addRow(append(row, describeTail(&phase))...)
	}
	return result
}

func formatSplit(split *metrics.TimeSplit) string {
	if split == nil {
		return "-"
	}
	return fmt.Sprintf("%.1f/%.1f/%.1f/%.1f/%.0f (%.0f)",
		split.UserPercent, split.KernelPercent, split.DiskPercent, split.RunQueuePercent, split.AsleepPercent, split.StolenPercent)
}

// describeTail names what sets the last gateways or requests of phase apart: their machines, their work and their traits.
func describeTail(phase *metrics.Phase) string {
	var reasons []string
	addShare := func(description string, tailPercent, overallPercent float64) {
		reasons = append(reasons, fmt.Sprintf("%s (%.0f%%, %.0f%%)", description, tailPercent, overallPercent))
	}
	tail := &phase.Tail
	if tail.Split != nil && phase.Split != nil {
		addWait := func(description string, tailPercent, overallPercent float64) {
			if tailPercent >= max(minTailWaitPercent, minTailRatio*overallPercent) {
				addShare(description, tailPercent, overallPercent)
			}
		}
		addWait("time computing", tail.Split.UserPercent+tail.Split.KernelPercent, phase.Split.UserPercent+phase.Split.KernelPercent)
		addWait("time on disk", tail.Split.DiskPercent, phase.Split.DiskPercent)
		addWait("time waiting for a core", tail.Split.RunQueuePercent, phase.Split.RunQueuePercent)
		addWait("time stolen", tail.Split.StolenPercent, phase.Split.StolenPercent)
	}
	if tail.MedianFlowCount > 0 && float64(tail.MedianFlowCount) >= minTailRatio*float64(tail.OverallMedianFlowCount) {
		reasons = append(reasons, fmt.Sprintf("more flows (a median of %d, %d)", tail.MedianFlowCount, tail.OverallMedianFlowCount))
	}
	for _, share := range tail.Traits[:min(len(tail.Traits), maxTraitCount)] {
		addShare(traitDescriptions[share.Trait]+share.Region, share.TailPercent, share.OverallPercent)
	}
	return cmp.Or(strings.Join(reasons, "; "), "nothing sets them apart") + "; last at " + tail.LastSite
}
