package ratecontrol

import (
	"slices"

	"pathmesh.example/pathmesh/internal/mesh"
)

// LossCause is what rate control knows of why the inbound direction of a path loses packets. The zero value knows nothing.
type LossCause struct {
	// HasQueue means that the latest packets met a queue.
	HasQueue bool
	// IsPoliced means that the loss has fallen when the senders yielded.
	IsPoliced bool
	// RandomLoss is the loss that has not, from 0 to 1.
	RandomLoss float64
}

// DescribeLoss returns the cause of the loss of the data packets that arrive on path.
func (c *Controller) DescribeLoss(now mesh.Time, path mesh.Path) LossCause {
	state := c.pathsByKey.Get(path)
	if state == nil {
		return LossCause{}
	}
	d := &state.detector
	cause := LossCause{HasQueue: d.queueDelay > onsetDelay+d.toleratedDelay, IsPoliced: now < d.episode.policerEndTime, RandomLoss: d.toleratedLoss}
	// A thin path has too few packets for a verdict of its own. And a rejected queue has become the baseline, but may be a buffer that
	// critical or foreign traffic keeps full.
	isFullBuffer := func(r rejection) bool { return d.toleratedLoss > 0 && r.loss > 0 && r.queueDelay > onsetDelay }
	cause.HasQueue = cause.HasQueue || isFullBuffer(d.rejected) || slices.ContainsFunc(state.groups, func(group membership) bool {
		return group.inboundState == groupCongested && cause.RandomLoss == 0 || d.rejected.time == 0 && isFullBuffer(group.rejection)
	})
	return cause
}
