package history

import (
	"time"

	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
	"pathmesh.example/pathmesh/internal/wire"
)

// Site holds everything that was observed at one site. It is plain data, so hosts can exchange it with encoding/gob.
type Site struct {
	Flows          []Flow // the flows that the site's client opened, in order of Number
	FlowEvents     []FlowEvent
	StandbyChanges []StandbyChange
	RepairChanges  []RepairChange
	Versions       []AppliedVersion
	Edits          []Edit // in order of ReplyTime
	Configs        []ConfigSample
	ProcessChanges []ProcessChange
	Deliveries     []DeliveryPeriod // in order of Start
	Traffic        []TrafficSample
	Usage          []UsageSample
	Scheduler      []SchedulerSample
	Endpoints      []EndpointSample
	Routes         []RoutePeriod // in order of Start
}

// FlowID identifies a flow in a run.
type FlowID struct {
	Source mesh.SiteID `json:"source"`
	Number uint32      `json:"number"` // the index in the source's Site.Flows
}

// Flow is a client's request to open a flow. A flow that is due while its
// gateway is stopped is recorded too, followed by a FlowAborted event.
type Flow struct {
	Number      uint32                `json:"number"`
	Policy      string                `json:"policy"`
	Destination mesh.Destination      `json:"destination"`
	Rate        units.Rate            `json:"rate"`
	Elastic     bool                  `json:"elastic,omitempty"`
	Pattern     scenario.PatternIndex `json:"pattern,omitempty"`
	RequestTime time.Duration         `json:"request_ns"` // read before the request is sent
	EndTime     time.Duration         `json:"end_ns"`     // planned; the client does not close the flow earlier
	// IsRetry means that the request replaces that with PreviousNumber, which was refused, shed or lost.
	IsRetry        bool   `json:"retry,omitempty"`
	PreviousNumber uint32 `json:"previous_number,omitempty"`
}

// FlowEventKind states what happened to a flow at one of its ends.
type FlowEventKind string

// The kinds of flow events.
const (
	// FlowPlaced is the source's first decision with a path.
	FlowPlaced FlowEventKind = "placed"
	// FlowRefused is the source's decision that the flow is unreachable or shed, or an error reply.
	FlowRefused FlowEventKind = "refused"
	// FlowMoved is a later decision of the source.
	FlowMoved FlowEventKind = "moved"
	// FlowBound is a binding that the destination installed or changed, or that a restarted source got back.
	FlowBound FlowEventKind = "bound"
	// FlowSecondPathChanged means that either end added, replaced, dropped, paused or resumed the second path, and kept the first.
	FlowSecondPathChanged FlowEventKind = "second_path_changed"
	// FlowRemoved means that the gateway no longer holds the flow. It need not be recorded after the flow's EndTime.
	FlowRemoved FlowEventKind = "removed"
	// FlowAborted means that the client abandoned the request, because the source gateway was stopped.
	FlowAborted FlowEventKind = "aborted"
)

// FlowEvent is a reply or a notification that a client received about a flow.
type FlowEvent struct {
	Time time.Duration `json:"time_ns"` // read after it was received
	FlowID
	Kind           FlowEventKind   `json:"kind"`
	Path           mesh.Path       `json:"path,omitzero"`   // as the recording site sees it
	Second         mesh.SecondPath `json:"second,omitzero"` // likewise
	Reason         mesh.Reason     `json:"reason,omitzero"`
	Provisional    bool            `json:"provisional,omitempty"`
	Version        uint64          `json:"version,omitempty"`
	MeasurementAge time.Duration   `json:"measurement_age_ns,omitempty"`
	// IsPlacement marks a FlowBound of a rebooted source that chose the paths, and did not get them from its peer.
	IsPlacement bool `json:"placement,omitempty"`
}

// AppliedVersion is a gateway's report of its applied version: one after each
// start and one for each change. A provisional version is not applied.
type AppliedVersion struct {
	Time    time.Duration `json:"time_ns"`
	Version uint64        `json:"version"`
	Digest  string        `json:"digest"` // of the configuration's content, in hexadecimal
}

// EditOutcome is the result of an edit as its client saw it.
type EditOutcome string

// The outcomes of an edit. A request that failed or got no reply before the end of the run is unknown.
const (
	EditAcknowledged EditOutcome = "acknowledged"
	EditRefused      EditOutcome = "refused"
	EditUnknown      EditOutcome = "unknown"
)

// Edit is one edit that a client submitted through the site's gateway.
type Edit struct {
	ID          string        `json:"id"`    // the key that the edit adds to the policy's labels
	Event       int           `json:"event"` // the index in Scenario.Events
	RequestTime time.Duration `json:"request_ns"`
	ReplyTime   time.Duration `json:"reply_ns"`
	Outcome     EditOutcome   `json:"outcome"`
	Version     uint64        `json:"version,omitempty"` // of an acknowledged edit
	Detail      string        `json:"detail,omitempty"`  // the stated cause of any other outcome
}

// ConfigSample is the configuration that a client read from the gateway. A run
// with edits reads it at its end from every running replica, or from more gateways.
type ConfigSample struct {
	Time    time.Duration `json:"time_ns"`
	Version uint64        `json:"version"`
	Labels  []string      `json:"labels"` // the label keys of all policies
}

// ProcessState is the state of a gateway's process.
type ProcessState string

// The states of a process. A gateway is running until its first ProcessChange.
const (
	ProcessRunning ProcessState = "running"
	ProcessPaused  ProcessState = "paused"
	ProcessStopped ProcessState = "stopped"
)

// ProcessChange records that the gateway was killed, started, paused or resumed. Time is read before the action.
type ProcessChange struct {
	Time  time.Duration `json:"time_ns"`
	State ProcessState  `json:"state"`
}

// DeliveryPeriod is a period in which one tunnel delivered packets to the site,
// with no gap above MaxDeliveryGap, no NAT rebind and a similar delay.
type DeliveryPeriod struct {
	FromSite   mesh.SiteID      `json:"from_site"`
	FromUplink mesh.UplinkIndex `json:"from_uplink"`
	ToUplink   mesh.UplinkIndex `json:"to_uplink"`
	Start      time.Duration    `json:"start_ns"`     // the arrival of the first packet
	End        time.Duration    `json:"end_ns"`       // the arrival of the last packet
	MinDelay   time.Duration    `json:"min_delay_ns"` // the lowest one-way delay
}

// TrafficSample holds the site's byte counters. It is taken at every whole second of run time.
type TrafficSample struct {
	Time time.Duration `json:"time_ns"`
	// UplinkBytes is the total sent plus received so far, headers included, by uplink index.
	UplinkBytes [mesh.MaxUplinks]int64 `json:"uplink_bytes"`
}

// UsageSample holds the operating system's counters for the gateway's process.
// A process run takes one at the end of warmup, one at the end, and any number between.
type UsageSample struct {
	Time        time.Duration      `json:"time_ns"`
	CPUTime     time.Duration      `json:"cpu_ns"`             // user plus system, since the current process started
	MemoryBytes int64              `json:"memory_bytes"`       // PSS; 0 if it was not read
	Received    *ReceivedDatagrams `json:"received,omitempty"` // only at a named site
}

// SchedulerSample holds the kernel's account of the gateway's process. A process run takes
// several a second. The times are sums over all threads since the current process started.
type SchedulerSample struct {
	Time       time.Duration `json:"time_ns"`
	CPUTime    time.Duration `json:"cpu_ns"`
	KernelTime time.Duration `json:"kernel_ns"`    // a part of CPUTime, in steps of 10 ms
	QueueTime  time.Duration `json:"run_queue_ns"` // runnable without a CPU
	// StolenTime is the mean time for which the hypervisor has withheld the host's CPUs, since its boot.
	StolenTime time.Duration `json:"stolen_ns,omitempty"`
	IsOnDisk   bool          `json:"on_disk,omitempty"` // a thread is waiting for the disk at this instant
}

// ReceivedDatagrams counts the control datagrams that the current process has read.
type ReceivedDatagrams struct {
	Counts [wire.KindCount]uint64 `json:"counts"` // by wire.Kind
	// UrgentWaitTime is the total time for which UrgentCount urgent datagrams waited to be read.
	UrgentCount    uint64        `json:"urgent_count"`
	UrgentWaitTime time.Duration `json:"urgent_wait_ns"`
}
