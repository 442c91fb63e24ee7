// Package history defines the record of a lab run: what the lab's clients sent
// and received, the underlay's ground truth and the operating system's counters.
// The simulator and the process runner produce it; the checker and the metrics
// read nothing else.
//
// Every time is a run time, the duration since the start of warmup. It is
// negative while the cluster starts.
package history

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

// History is the complete record of one run. Each slice of records is in time order.
type History struct {
	Run       Run
	Scenario  *scenario.Scenario
	Faults    []Fault
	Links     []LinkSample
	Leaders   []LeaderSample
	Throttles []Throttle
	// Disturbances is in order of Start. It is empty in a simulation.
	Disturbances []Disturbance
	Sites        []Site // Sites[i] belongs to site ID i+1
}

// Site returns the records of the site with the given ID, which must exist.
func (h *History) Site(id mesh.SiteID) *Site { return &h.Sites[id-1] }

// Mode states what executed the gateways.
type Mode string

// The modes of a run.
const (
	ModeProcess   Mode = "process"
	ModeSimulated Mode = "simulated"
)

// DataPlane states what carried the flows' packets.
type DataPlane string

// The data planes of a run.
const (
	// DataPlaneModel gives the gateways packet counts and delay samples that are drawn from the link model.
	DataPlaneModel DataPlane = "model"
	// DataPlaneNone leaves the gateways with their probes alone.
	DataPlaneNone DataPlane = "none"
	// DataPlanePackets is the real forwarder.
	DataPlanePackets DataPlane = "packets"
)

// MarshalText implements encoding.TextMarshaler.
func (d DataPlane) MarshalText() ([]byte, error) { return []byte(d), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *DataPlane) UnmarshalText(text []byte) error {
	known := []DataPlane{DataPlaneModel, DataPlaneNone, DataPlanePackets}
	if !slices.Contains(known, DataPlane(text)) {
		return fmt.Errorf("unknown data plane %q, expected one of %q", text, known)
	}
	*d = DataPlane(text)
	return nil
}

// Run describes how a scenario was executed.
type Run struct {
	Mode     Mode   `json:"mode"`
	Strategy string `json:"strategy"`
	// DataPlane is empty in a history from before there was a choice, which means DataPlaneNone.
	DataPlane DataPlane `json:"data_plane,omitempty"`
	// DisabledFeatures names the features that were switched off in the gateways.
	DisabledFeatures Features `json:"disabled_features,omitempty"`
	HostCount        int      `json:"host_count"`
	// InvalidReasons is empty unless the lab fell behind, dropped packets or lost a host.
	InvalidReasons []string `json:"invalid_reasons,omitempty"`
	// Failures are the InvalidReasons that no Disturbance describes: gateways that crashed, and records that are missing.
	Failures []string `json:"failures,omitempty"`
	// HostFaults is in order of Start. Each is also an event of the history's scenario, after those of its file.
	HostFaults []HostFault `json:"host_faults,omitempty"`
	// StartupTime is the time from the launch of the first gateway until all were ready.
	StartupTime time.Duration `json:"startup_ns"`
	// RampPeriod is the longest Scenario.RampPeriod of any host.
	RampPeriod time.Duration `json:"ramp_ns,omitzero"`
	// ObservationDelay is the maximum time from an event in a running gateway to
	// its record, in a valid run. It is 0 in a simulation.
	ObservationDelay time.Duration `json:"observation_delay_ns"`
	// ClockUncertainty is the maximum difference between two hosts' run times. It is 0 on one host.
	ClockUncertainty time.Duration `json:"clock_uncertainty_ns"`
}

// Fault records that a scenario event other than an edit, or one flap of it,
// began or ended. A rebind only begins. The beginning of a kill or pause is
// recorded before the ProcessChange records that it causes.
type Fault struct {
	Time   time.Duration `json:"time_ns"`
	Event  int           `json:"event"` // the index in Scenario.Events
	Active bool          `json:"active"`
	Leader mesh.SiteID   `json:"leader,omitempty"` // the argument of ResolveLeader, if the event targets the leader
	// RampStep, if not 0, means that the event was already active and advanced to this step of its ramp.
	RampStep int `json:"ramp_step,omitempty"`
}

// ResolveEvent returns the event of fault at its ramp step, restricted to the leader if it targets the leader.
func (h *History) ResolveEvent(fault Fault) scenario.Event {
	event := h.Scenario.Events[fault.Event].AtRampStep(fault.RampStep)
	if event.TargetsLeader {
		return event.ResolveLeader(fault.Leader)
	}
	return event
}

// LinkSample records one call of underlay.Network.SetLinkState.
type LinkSample struct {
	Time time.Duration `json:"time_ns"`
	underlay.LinkState
}

// LeaderSample records which replica claimed to lead. Only the commit floor uses it; no verdict does.
type LeaderSample struct {
	Time   time.Duration `json:"time_ns"`
	Leader mesh.SiteID   `json:"leader"` // 0 if there was none
}

// ListSiteIDs returns the IDs of all sites in ascending order.
func (h *History) ListSiteIDs() []mesh.SiteID {
	ids := make([]mesh.SiteID, len(h.Sites))
	for index := range ids {
		ids[index] = mesh.SiteID(index + 1)
	}
	return ids
}

// SiteEdit is an edit and the site that took it.
type SiteEdit struct {
	Site mesh.SiteID
	*Edit
}

// ListEdits returns the edits of all sites in order of ReplyTime.
func (h *History) ListEdits() []SiteEdit {
	var edits []SiteEdit
	for _, site := range h.ListSiteIDs() {
		for index := range h.Site(site).Edits {
			edits = append(edits, SiteEdit{Site: site, Edit: &h.Site(site).Edits[index]})
		}
	}
	slices.SortStableFunc(edits, func(a, b SiteEdit) int { return cmp.Compare(a.ReplyTime, b.ReplyTime) })
	return edits
}

// FindFinalConfig returns the ConfigSample with the highest version, or the zero value if there is none.
func (h *History) FindFinalConfig() ConfigSample {
	var final ConfigSample
	for index := range h.Sites {
		for _, sample := range h.Sites[index].Configs {
			if sample.Version > final.Version {
				final = sample
			}
		}
	}
	return final
}
