package history

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
)

// hostFaultLeadTime before a host fault's Start, a packet may have been sent that was still in the lab's queues when the host failed.
const hostFaultLeadTime = 250 * time.Millisecond

// HostFaultKind states what happened to a machine, as far as the lab can tell.
type HostFaultKind string

// The kinds of a HostFault.
const (
	// HostCutOff means that the host's processes ran on, and that its records are complete.
	HostCutOff HostFaultKind = "cut_off"
	// HostLost means that the host delivered no record after Start. It may be destroyed, without power or cut off for good.
	HostLost HostFaultKind = "lost"
	// HostRebooted means that new processes started at End, with the disks of the old ones.
	HostRebooted HostFaultKind = "rebooted"
	// HostReplaced means that new processes started at End, with empty disks.
	HostReplaced HostFaultKind = "replaced"
)

// HostFault is a fault of a machine that the scenario lacks. It began between Start and NoticeTime.
// From NoticeTime the lab itself let no packet pass between the host's sites and others, so End is exact.
type HostFault struct {
	Host       int           `json:"host"`
	Kind       HostFaultKind `json:"kind"`
	Sites      []mesh.SiteID `json:"sites"`
	Start      time.Duration `json:"start_ns"`
	NoticeTime time.Duration `json:"notice_ns"`
	End        time.Duration `json:"end_ns"` // scenario.Forever if the host did not return
}

func (f HostFault) String() string {
	text := fmt.Sprintf("host %d with %d gateways was %s at %.2f s to %.2f s", f.Host, len(f.Sites), map[HostFaultKind]string{
		HostCutOff: "cut off", HostLost: "lost", HostRebooted: "rebooted", HostReplaced: "replaced",
	}[f.Kind], f.Start.Seconds(), f.NoticeTime.Seconds())
	if f.End == scenario.Forever {
		return text
	}
	return fmt.Sprintf("%s, and returned at %.2f s", text, f.End.Seconds())
}

// AddHostFaults makes each of faults an event, after those of the scenario, that is active from Start.
// Disturbances cover the uncertainty of that onset, so a check that depends on it is undecided.
// The caller records the stops of the gateways' processes.
func (h *History) AddHostFaults(faults []HostFault) {
	firstIndex := len(h.Scenario.Events)
	h.Run.HostFaults = faults
	h.appendHostEvents()
	for index, fault := range faults {
		h.Faults = append(h.Faults, Fault{Time: fault.Start, Event: firstIndex + index, Active: true})
		if fault.End != scenario.Forever {
			h.Faults = append(h.Faults, Fault{Time: fault.End, Event: firstIndex + index})
		}
		for _, site := range fault.Sites {
			h.Disturbances = append(h.Disturbances,
				Disturbance{Start: fault.Start - hostFaultLeadTime, End: fault.Start, Kind: DisturbanceLoss, Site: site},
				Disturbance{Start: fault.Start, End: fault.NoticeTime, Kind: DisturbanceClient, Site: site, Delay: fault.NoticeTime - fault.Start})
		}
	}
	slices.SortStableFunc(h.Faults, func(a, b Fault) int { return cmp.Compare(a.Time, b.Time) })
	slices.SortStableFunc(h.Disturbances, func(a, b Disturbance) int { return cmp.Compare(a.Start, b.Start) })
}

// appendHostEvents replaces h.Scenario with a copy that also has an event for each of h.Run.HostFaults.
func (h *History) appendHostEvents() {
	extended := *h.Scenario
	extended.Events = slices.Clone(extended.Events)
	for _, fault := range h.Run.HostFaults {
		// Only reports use these times. The checker uses those of h.Faults.
		start, end := fault.Start.Truncate(time.Millisecond), fault.End
		if end != scenario.Forever {
			end = end.Truncate(time.Millisecond)
		}
		event := scenario.Event{Index: len(extended.Events), Start: start, End: end, Sites: fault.Sites}
		switch fault.Kind {
		case HostCutOff:
			event.Action, event.Direction = scenario.ActionPartition, scenario.DirectionBoth
		case HostLost, HostRebooted:
			event.Action, event.Reboot, event.Disk = scenario.ActionKill, true, scenario.DiskIntact
		case HostReplaced:
			event.Action, event.Reboot, event.Disk = scenario.ActionKill, true, scenario.DiskEmpty
		}
		extended.Events = append(extended.Events, event)
	}
	h.Scenario = &extended
}

func (v validator) validateHostFault(fault *HostFault) (time.Duration, error) {
	if fault.NoticeTime < fault.Start || fault.End < fault.NoticeTime {
		return fault.Start, fmt.Errorf("notice is at %v and end at %v, expected them in that order after the start", fault.NoticeTime, fault.End)
	}
	err := validateChoice("kind", fault.Kind, HostCutOff, HostLost, HostRebooted, HostReplaced)
	for _, site := range fault.Sites {
		err = cmp.Or(err, v.validateSiteID(site))
	}
	return fault.Start, err
}
