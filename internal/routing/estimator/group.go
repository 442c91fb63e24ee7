package estimator

import (
	"math"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// minSourceCount sites or regions must lose packets before a link that they share is blamed, and none
// has more than that share of the samples. One fault at the source is the simpler explanation for fewer.
const minSourceCount = 3

// maxReportedAge is the age of the oldest sample in a group's estimate. A peer can then use it until the next report arrives.
const maxReportedAge = WindowDuration - 2*time.Second

// groupEstimate is the loss or the queue delay of a risk group. The zero value means that it shows no fault.
type groupEstimate struct {
	Interval
	span       int
	oldestTime mesh.Time
}

func (e *groupEstimate) isValid(now mesh.Time) bool {
	return e.Lower > 0 && now.Sub(e.oldestTime) < WindowDuration
}

// member is a path or a group of paths within a lossGroup.
type member struct {
	source       uint32 // its site or region; members with one source may fail together
	series       *series
	lastLossTime mesh.Time // 0 unless it is in lossGroup.lossyMembers
}

// lossGroup estimates the loss of a shared link from the samples of all that crosses it.
type lossGroup struct {
	series       series
	lossyMembers []*member
	hasNewLoss   bool // since the last update; without one, a group that showed no fault cannot show one
	estimate     groupEstimate
	lossTime     mesh.Time // when the estimate was last valid
	recentCount  lossCount // since the latest group of this site began to show loss; zero while none does

	// When isSteady last called for an update, and the unattributed loss then.
	attributionTime mesh.Time
	attributedLoss  float64
}

func (g *lossGroup) addLoss(now mesh.Time, from *member, added *lossSamples) {
	g.series.addLoss(now, added)
	if added.countLoss().lostCount <= 0 {
		return
	}
	if from.lastLossTime == 0 {
		g.lossyMembers = append(g.lossyMembers, from)
	}
	from.lastLossTime, g.hasNewLoss = now, true
}

// memberLoss holds the packets of one member in each span.
type memberLoss struct {
	source uint32
	views  [spanCount]lossViews
}

// isSteady reports whether a large group may keep its estimate, because the loss of all its packets has hardly changed since.
// A hub on ordinary lossy lines would otherwise spend a quarter of its time on attributing the same loss again.
func (g *lossGroup) isSteady(now mesh.Time) bool {
	const minMemberCount, maxChange, maxAge = 8, 0.15, 500 * time.Millisecond
	if len(g.lossyMembers) < minMemberCount {
		return false
	}
	totals := g.series.sumRuns(now, maxReportedAge)
	loss := totals.boundUnattributedLoss().Lower
	if now.Sub(g.attributionTime) < maxAge && math.Abs(loss-g.attributedLoss) <= maxChange*g.attributedLoss {
		return true
	}
	g.attributionTime, g.attributedLoss = now, loss
	return false
}

func (r *runs) boundUnattributedLoss() Interval {
	interval, _ := selectRun(func(span int) Interval { return boundWorseLoss(r[span].listLossViews()) })
	return interval
}

// update recomputes the estimate. It returns scratch, which it may have grown.
func (g *lossGroup) update(now mesh.Time, scratch []memberLoss) []memberLoss {
	if g.isSteady(now) {
		return scratch
	}
	wasValid := g.estimate.Lower > 0
	g.estimate = groupEstimate{}
	if !wasValid && !g.hasNewLoss {
		return scratch
	}
	g.hasNewLoss = false
	g.lossyMembers = slices.DeleteFunc(g.lossyMembers, func(lossy *member) bool {
		if now.Sub(lossy.lastLossTime) >= WindowDuration {
			lossy.lastLossTime = 0
		}
		return lossy.lastLossTime == 0
	})
	if len(g.lossyMembers) < minSourceCount {
		return scratch
	}
	scratch = g.estimateLoss(now, maxReportedAge, scratch)
	if wasValid && !g.estimate.isValid(now) { // A burst of loss is likely to recur, so it counts for as long as it may.
		scratch = g.estimateLoss(now, WindowDuration, scratch)
	}
	return scratch
}

func (g *lossGroup) estimateLoss(now mesh.Time, maxAge time.Duration, scratch []memberLoss) []memberLoss {
	totals := g.series.sumRuns(now, maxAge)
	if totals.boundUnattributedLoss().Lower == 0 {
		return scratch
	}
	members := scratch[:0]
	for _, lossy := range g.lossyMembers {
		loss, memberRuns := memberLoss{source: lossy.source}, lossy.series.sumRuns(now, maxAge)
		for span := range memberRuns {
			loss.views[span] = memberRuns[span].listLossViews()
		}
		members = append(members, loss)
	}
	interval, span := selectRun(func(span int) Interval {
		views := totals[span].listLossViews()
		for view := range views {
			views[view] = extractSharedLoss(members, span, view, views[view].count)
		}
		return boundWorseLoss(views)
	})
	if interval.Lower > 0 {
		g.estimate = groupEstimate{interval, span, totals[span].oldestTime}
	}
	return members
}

// extractSharedLoss returns the packets of a group without the losses that only a minority of its members explains.
//
// Each member's losses are capped at one standard deviation above what the common rate predicts, and the rate is computed
// again. Loss that all members share survives this. Loss in a minority shrinks to about one packet for each member.
func extractSharedLoss(members []memberLoss, span, view int, packetCount float32) packetSum {
	const iterationCount = 4
	maxMemberCount, otherCount, shared := packetCount/minSourceCount, packetCount, packetSum{}
	sources := make([]uint32, 0, minSourceCount)
	for index := range members {
		packets := members[index].views[span][view]
		shared.count, otherCount = shared.count+min(packets.count, maxMemberCount), otherCount-packets.count
		if packets.total > 0 && len(sources) < minSourceCount && !slices.Contains(sources, members[index].source) {
			sources = append(sources, members[index].source)
		}
	}
	shared.count += max(0, otherCount) // A member's run can begin before the group's, and so have more packets.
	if len(sources) < minSourceCount || shared.count <= 0 {
		return packetSum{}
	}
	commonRate := float32(1)
	for range iterationCount + 1 {
		shared.total = 0
		for index := range members {
			if packets := members[index].views[span][view]; packets.total > 0 && packets.count > 0 {
				expected := commonRate * packets.count
				cappedCount := min(packets.total, max(1, expected+float32(math.Sqrt(float64(expected)))))
				shared.total += cappedCount * min(1, maxMemberCount/packets.count)
			}
		}
		commonRate = shared.total / shared.count
	}
	return shared
}
