package linkstate

import (
	"math"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// maxDetectionLag bounds the age of a sample when it enters a pool.
	maxDetectionLag = 2500 * time.Millisecond
	// bucketDuration is the time over which a pool sums samples into one entry.
	bucketDuration = 100 * time.Millisecond
	// minSourceCount is the number of different peers or regions that must show loss before a shared link is blamed.
	minSourceCount = 3
	// backgroundLossPercent is the loss of a healthy path. A pool reports only loss that is significantly higher.
	backgroundLossPercent = 0.25
)

// lossSpans are the trailing periods that a pool tests. Heavy loss is significant in a short one, light loss in a long one.
var lossSpans = [...]time.Duration{350 * time.Millisecond, time.Second, 2500 * time.Millisecond, 5 * time.Second}

// lossAssessment is a loss rate with the time of its oldest sample. The zero value means no finding.
type lossAssessment struct {
	wire.LossEstimate
	oldestTime mesh.Time
}

func (a lossAssessment) isValid(now mesh.Time) bool {
	return a.Percent > 0 && now.Sub(a.oldestTime) < probe.WindowDuration
}

// selectWorse returns the valid assessment with the higher lower bound, or the zero value.
func selectWorse(now mesh.Time, a, b lossAssessment) lossAssessment {
	switch {
	case b.isValid(now) && (!a.isValid(now) || b.MinPercent > a.MinPercent):
		return b
	case a.isValid(now):
		return a
	}
	return lossAssessment{}
}

// lossMember is a path within a corridor, or a corridor within a trunk.
type lossMember struct {
	source       uint32 // the member's site or region; members with one source may fail together
	isListed     bool   // in lossPool.lossyMembers
	lastLossTime mesh.Time
	samples      *probe.Window[probe.LossSample]
}

// lossPool estimates the loss of a link from the samples of all members that cross it.
type lossPool struct {
	samples      probe.Window[probe.LossSample]
	lossyMembers []*lossMember
	assessment   lossAssessment
}

func (p *lossPool) addSample(member *lossMember, sample probe.LossSample) {
	now := sample.DetectionTime
	if last := p.samples.Last(); last != nil && now.Sub(last.DetectionTime) < bucketDuration {
		last.Add(sample)
	} else {
		p.samples.Add(now, now.Add(-maxDetectionLag), sample)
	}
	if sample.HasLoss() {
		member.lastLossTime = now
		if !member.isListed {
			member.isListed = true
			p.lossyMembers = append(p.lossyMembers, member)
		}
	}
}

// assess updates the assessment, and reports whether it is a finding.
func (p *lossPool) assess(now mesh.Time) bool {
	p.assessment = lossAssessment{}
	p.lossyMembers = slices.DeleteFunc(p.lossyMembers, func(member *lossMember) bool {
		member.isListed = now.Sub(member.lastLossTime) < lossSpans[len(lossSpans)-1]
		return !member.isListed
	})
	if len(p.lossyMembers) < minSourceCount {
		return false
	}
	members := make([]memberLoss, 0, 32)
	for _, span := range lossSpans {
		startTime := now.Add(-span)
		members = members[:0]
		for _, member := range p.lossyMembers {
			if member.lastLossTime >= startTime {
				members = append(members, memberLoss{member.source, sumLoss(member.samples.Entries(now), startTime)})
			}
		}
		total := sumLoss(p.samples.Entries(now), startTime.Add(-bucketDuration))
		for direction := range total {
			// A longer span ages the finding, so it must be clearly stronger.
			if estimate := estimateSharedLoss(members, direction, total[direction].Sent); estimate.MinPercent > 1.2*p.assessment.MinPercent {
				p.assessment = lossAssessment{estimate, startTime.Add(-bucketDuration - maxDetectionLag)}
			}
		}
	}
	return p.assessment.Percent > 0
}

// directionalLoss holds the counts of the inbound direction, the outbound direction and both.
type directionalLoss [3]probe.LossCount

type memberLoss struct {
	source uint32
	counts directionalLoss
}

// sumLoss sums the samples detected at or after startTime.
func sumLoss(entries []probe.Entry[probe.LossSample], startTime mesh.Time) directionalLoss {
	var sum probe.LossSample
	for index := len(entries) - 1; index >= 0 && entries[index].Sample.DetectionTime >= startTime; index-- {
		sum.Add(entries[index].Sample)
	}
	return directionalLoss{sum.Inbound, sum.Outbound, sum.Inbound.Plus(sum.Outbound)}
}

// estimateSharedLoss estimates the loss that all members of a pool have in common, in one direction.
//
// Each member's losses are capped at one standard deviation above what the common
// rate predicts, and the rate is computed again. Loss that all members share
// survives this. Loss in a minority of them shrinks to one packet each.
func estimateSharedLoss(members []memberLoss, direction int, sentCount uint32) wire.LossEstimate {
	sources := make([]uint32, 0, minSourceCount)
	lostCount := 0.0
	for _, member := range members {
		lost := member.counts[direction].Lost
		lostCount += float64(lost)
		if lost > 0 && len(sources) < minSourceCount && !slices.Contains(sources, member.source) {
			sources = append(sources, member.source)
		}
	}
	if len(sources) < minSourceCount || sentCount == 0 {
		return wire.LossEstimate{}
	}
	percentPerPacket := 100 / float64(sentCount)
	for range 4 {
		commonRate := lostCount / float64(sentCount)
		lostCount = 0
		for _, member := range members {
			counts := member.counts[direction]
			expected := commonRate * float64(counts.Sent)
			lostCount += min(float64(counts.Lost), max(1, expected+math.Sqrt(expected)))
		}
		if boundPoissonMean(lostCount, findingScore)*percentPerPacket < backgroundLossPercent {
			return wire.LossEstimate{}
		}
	}
	return wire.LossEstimate{
		Percent:    float32(lostCount * percentPerPacket),
		MinPercent: float32(boundPoissonMean(lostCount, confirmedScore) * percentPerPacket),
	}
}

// Confidence levels, as standard normal scores.
const (
	// findingScore separates a pool's loss from backgroundLossPercent.
	findingScore = 3.3
	// confirmedScore bounds a value that is known not to come from one outlier.
	confirmedScore = 1.3
	// singlePathScore bounds a value from the few samples of one path.
	singlePathScore = 3.0
)

// boundPoissonMean returns the lower confidence bound, at the standard normal score z,
// of the mean of a Poisson variable that was observed as count (Wilson-Hilferty approximation).
func boundPoissonMean(count, z float64) float64 {
	if count <= 0 {
		return 0
	}
	root := max(0, 1-1/(9*count)-z/(3*math.Sqrt(count)))
	return count * root * root * root
}
