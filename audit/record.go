package main

import (
	"compress/gzip"
	"encoding/gob"
	"errors"
	"os"
	"slices"
	"time"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
)

// record is everything that the audit's clients sent and received. The checks read nothing else.
// All times are readings of CLOCK_BOOTTIME, the clock of the API's timestamps.
type record struct {
	Seed                           uint64
	FlowsPerSecond, EditsPerSecond float64
	Sites                          []*site // by site index, which is the site ID minus 1
	// Load is the period in which the clients opened flows. It contains FaultPhase.
	Load, FaultPhase interval
	Faults           []*fault
	HostStalls       []interval
	Edits            []*edit
	Final            finalConfig
}

// site is one gateway's inventory entry, and what its client observed.
type site struct {
	Name, Region       string
	IsRelay, IsReplica bool
	Uplinks            []uplink

	Sessions     []interval // from the first to the last response of each flow stream
	Stalls       []interval // each encloses a period in which the gateway did not answer
	LoggedStalls []interval // of 100 ms or more, as the gateway reported them
	CPUWaits     []cpuWait  // as the kernel reported them
	Events       []flowEvent
	Versions     []appliedVersion
	Windows      []windowSample
	Usage        []usageSample

	UnansweredOpenCount int // of the last session
	FinalVersion        uint64
	FinalFlowCount      int // owned and inbound, after all clients closed their flows
}

type uplink struct{ Carrier, Transport string }

// flowEvent is an event of a flow stream. It has no pointer, so that the garbage collector does not scan the gigabytes of a soak.
type flowEvent struct {
	Kind                     pathmeshv1.FlowEventKind
	ID                       uint64 // the number in the flow's tuple, which outlasts a reboot
	IsInbound, IsProvisional bool
	Time, ReceiveTime        time.Duration
	Path, PreviousPath       path
	Version                  uint64
	Reason                   reason
	MeasurementAge           time.Duration
	Request                  openRequest // DECIDED only

	SecondPath, PreviousSecondPath path
	IsSecondPathPaused             bool

	restoration restoration // derived by collectFlows
}

// reason is the reason of a decision or the cause of a close, as an index into reasonNames.
type reason uint8

const (
	reasonWithinSLA reason = 1 + iota
	reasonDefaultPath
	reasonPathFailed
)

var reasonNames = []string{
	"undocumented", reasonWithinSLA: "within_sla", reasonDefaultPath: "default_path", reasonPathFailed: "path_failed",
	"best_effort", "pending", "unreachable", "shed", "sla_breach", "congestion", "lower_cost", "policy_change", "drain",
	"closed", "expired", "site_revoked", "peer_table_full", "superseded", "denied",
}

func parseReason(name string) reason { return reason(max(0, slices.Index(reasonNames, name))) }

func (r reason) String() string { return reasonNames[r] }

type openRequest struct {
	Time        time.Duration
	IsCritical  bool
	IsReopening bool // the gateway had forgotten the flow's ID
	Destination int  // a site index; for a service, one of its sites
}

type appliedVersion struct {
	Time    time.Duration
	Version uint64
	Digest  string
}

// windowSample summarizes a gateway's measurements of one tunnel.
type windowSample struct {
	Call        interval
	Path        path
	MaxLatency  time.Duration
	SampleCount uint32
}

// edit sets the label editLabel of each of Policies to its ID.
type edit struct {
	ID       string
	Policies []string
	Attempts []editAttempt
}

type editAttempt struct {
	Via     int // site index
	Call    interval
	Outcome pathmeshv1.EditOutcome
	Version uint64
}

// finalConfig is the configuration after the last fault and the last edit.
type finalConfig struct {
	Error   string // why it could not be read
	Version uint64
	History map[uint64]string // edit ID by version
	Labels  map[string]string // the value of editLabel by policy
}

func (r *record) writeFile(name string) error {
	file, err := os.Create(name)
	if err != nil {
		return err
	}
	compressor, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // fails only for an invalid level
	return errors.Join(gob.NewEncoder(compressor).Encode(r), compressor.Close(), file.Close())
}

func readRecord(name string) (*record, error) {
	file, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	r := new(record)
	return r, gob.NewDecoder(decompressor).Decode(r)
}
