package ratecontrol

import (
	"slices"

	"pathmesh.example/pathmesh/internal/mesh"
)

// LossCause is what rate control knows of why the inbound direction of a path loses packets. The zero value knows nothing.
type LossCause struct {
	// HasQueue means that the latest packets met a queue.
	HasQueue bool
	// IsPoliced means that the loss has fallen when the senders yielded, and IsRandom that it has not, or that their load cannot explain it.
	IsPoliced, IsRandom bool
}

// DescribeLoss returns the cause of the loss of the data packets that arrive on path.
func (c *Controller) DescribeLoss(now mesh.Time, path mesh.Path) LossCause {
	state := c.pathsByKey[path]
	if state == nil {
		return LossCause{}
	}
	d := &state.detector
	cause := LossCause{HasQueue: d.queueDelay > onsetDelay+d.toleratedDelay, IsPoliced: now < d.episode.policerEndTime}
	hasLineFault := c.options.HasLineFault != nil && c.options.HasLineFault(now, path.Local)
	cause.IsRandom = !cause.IsPoliced && (d.toleratedLoss > 0 || hasLineFault)
	// A thin path has too few packets for a verdict of its own.
	isGroupCongested := slices.ContainsFunc(state.groups, func(group membership) bool { return group.inboundState == groupCongested })
	cause.HasQueue = cause.HasQueue || isGroupCongested && !cause.IsRandom
	return cause
}
