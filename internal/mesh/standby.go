package mesh

import (
	"slices"
	"time"
)

// MaxResendDuration is for how long a data plane retains the packets that it has sent, so that it can resend them on a standby.
const MaxResendDuration = 300 * time.Millisecond

// Standby is a path that carries a copy of the packets that some flows send on a suspect path. It is not their path (P5).
type Standby struct {
	// Path may lead to another gateway of the same site. That one cannot tell a copy from its original.
	Path Path
	// Policies holds the IDs of the policies whose flows are copied, in ascending order. It must not be modified.
	Policies []uint32
	// ResendTime, unless it is 0, asks for one copy of the packets that those flows have sent on the suspect path since then.
	// It applies when a flow gets this standby, and not when a later call repeats that.
	ResendTime Time
}

// FindStandby returns the element of standbys that has the policy with policyID, or the zero value.
func FindStandby(standbys []Standby, policyID uint32) Standby {
	for _, standby := range standbys {
		if _, isListed := slices.BinarySearch(standby.Policies, policyID); isListed {
			return standby
		}
	}
	return Standby{}
}

// StandbyCopier is a data plane that sends copies on standbys, and delivers only the first copy to arrive.
type StandbyCopier interface {
	// SetStandbys replaces the standbys of path, and may retain the slice. It must not block. The standbys apply to the flows whose
	// first path is path and that send no copies on a second path, whichever site owns them. The routing core ends them with nil.
	SetStandbys(path Path, standbys []Standby)
}

// PacketRetainer is a StandbyCopier that retains packets for a resend only on demand, because that has a cost.
type PacketRetainer interface {
	SetRetention(isEnabled bool)
}
