package history

import (
	"cmp"
	"fmt"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// StandbyChange records that the modelled data plane at one end of a flow started or stopped copies on a standby.
type StandbyChange struct {
	Time time.Duration `json:"time_ns"`
	FlowID
	// Path is the standby as the recording site sees it. It is zero when the copies end.
	Path mesh.Path `json:"path,omitzero"`
	// ResendDuration is the period before Time whose packets were sent again on Path at Time.
	ResendDuration time.Duration `json:"resend_ns,omitempty"`
}

// RecordStandbyChange records a change of the standby of a flow that starts or ends at the site.
func (r *Recorder) RecordStandbyChange(change StandbyChange) {
	appendRecord(r, &r.site.StandbyChanges, change)
}

func (v validator) validateStandbyChange(site mesh.SiteID, change *StandbyChange) error {
	if change.ResendDuration < 0 || change.ResendDuration > mesh.MaxResendDuration {
		return fmt.Errorf("resend_ns is %v, expected 0s to %v", change.ResendDuration, mesh.MaxResendDuration)
	}
	if change.Path == (mesh.Path{}) {
		return v.validateSiteID(change.Source)
	}
	return cmp.Or(v.validateSiteID(change.Source), v.validatePath(site, change.Path))
}
