package history

import (
	"cmp"
	"fmt"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// RepairChange records how the modelled data plane at one end of a flow repairs the loss of the packets that it sends from now on.
type RepairChange struct {
	Time time.Duration `json:"time_ns"`
	FlowID
	// Path is the repaired path as the recording site sees it. It is zero when the repair ends, and so are the remaining fields.
	Path   mesh.Path         `json:"path,omitzero"`
	Method mesh.RepairMethod `json:"method,omitzero"`
	// RetryInterval is the time between two requests for one packet.
	RetryInterval time.Duration `json:"retry_interval_ns,omitempty"`
	// OtherPacketRate is that of the other flows that then shared the flow's stream, per second.
	OtherPacketRate float64 `json:"other_packet_rate,omitempty"`
}

// RecordRepairChange records a change of the repair of a flow that starts or ends at the site.
func (r *Recorder) RecordRepairChange(change RepairChange) {
	appendRecord(r, &r.site.RepairChanges, change)
}

func (v validator) validateRepairChange(site mesh.SiteID, change *RepairChange) error {
	if change.Path == (mesh.Path{}) {
		return v.validateSiteID(change.Source)
	}
	method := change.Method
	if method.CopyCount < 1 || method.CopyCount > mesh.MaxRepairCopyCount || method.MaxWait <= 0 || change.RetryInterval <= 0 ||
		method.MaxDelay < 0 || method.MaxDelay > mesh.MaxRepairDelay {
		return fmt.Errorf("copy_count is %d, max_wait_ns %v, retry_interval_ns %v and max_delay_ns %v; expected 1 to %d, two positive times and 0s to %v",
			method.CopyCount, method.MaxWait, change.RetryInterval, method.MaxDelay, mesh.MaxRepairCopyCount, mesh.MaxRepairDelay)
	}
	return cmp.Or(v.validateSiteID(change.Source), v.validatePath(site, change.Path))
}
