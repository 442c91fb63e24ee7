package repair

import (
	"math"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// A method must bring the loss to targetShare of the SLA's limit, because the loss is an estimate.
	targetShare = 0.6
	// defaultTargetLoss applies without such a limit. It lets one TCP connection fill an access line.
	defaultTargetLoss = 0.001
	// The bounds of mesh.RepairMethod.MaxWait. A call's next packet arrives within the longest of a flow with a jitter limit, and needs no marker.
	minWait, maxParityWait, maxJitterWait, maxMarkerWait = 2 * time.Millisecond, 40 * time.Millisecond, 30 * time.Millisecond, 150 * time.Millisecond
	// minIdleWait is the shortest wait whose markers are worth their bytes on a path that is only suspect. It exceeds a call's packet interval.
	minIdleWait = 25 * time.Millisecond
	heavyLoss   = 0.04
	// maxGroupSize packets share a parity packet at most. More would rarely arrive within its wait.
	maxGroupSize = 8
	// maxCost is the highest number of repair packets for each original.
	maxCost = 2
)

// conditions is all that a plan depends on besides the policies. The zero value permits no repair.
type conditions struct {
	loss              float64 // outside outages
	isBursty          bool
	roundTrip, jitter time.Duration
	// The priorities that may have retransmissions, and those that may have parity.
	retransmitted, coded wire.PrioritySet
}

// buildPlan returns nil if no policy has a method.
func buildPlan(policies *policy.Set, c conditions) *mesh.RepairPlan {
	if c == (conditions{}) {
		return nil
	}
	plan := &mesh.RepairPlan{RoundTrip: c.roundTrip, Methods: make(map[uint32]mesh.RepairMethod, len(policies.All()))}
	for _, flowPolicy := range policies.All() {
		if method := selectMethod(flowPolicy, c); !method.IsZero() {
			plan.Methods[uint32(flowPolicy.ID)] = method
		}
	}
	if len(plan.Methods) == 0 {
		return nil
	}
	return plan
}

// needsSameMethod reports whether a and b agree in all that selectMethod reads.
func needsSameMethod(a, b *policy.Policy) bool {
	return a == b || a.ID == b.ID && a.Priority == b.Priority && a.SLA == b.SLA && a.Repair == b.Repair
}

// outcome is the expected result of a method.
type outcome struct {
	loss   float64 // the share of the packets that are lost or late
	cost   float64 // repair packets for each original
	jitter time.Duration
}

// selectMethod returns the cheapest method that meets the SLA of flowPolicy, or else the one with the least loss that keeps its jitter limit.
func selectMethod(flowPolicy *policy.Policy, c conditions) (selected mesh.RepairMethod) {
	if flowPolicy.Repair == policy.RepairNone || !c.retransmitted.Contains(flowPolicy.Priority) {
		return selected
	}
	// Without a loss limit the method serves TCP, which takes a packet for lost once the receiver's hold has ended.
	sla, targetLoss, roundCount := flowPolicy.SLA, defaultTargetLoss, mesh.RepairHoldRoundCount
	if sla.LossPercent != policy.NoLossLimit {
		targetLoss, roundCount = targetShare*sla.LossPercent/100, mesh.MaxRepairRequestCount
	}
	slack := min(sla.Latency-c.roundTrip, mesh.MaxRepairDelay)
	if slack < minWait { // The path is too slow in any case, but its users still gain.
		slack = min(3*mesh.GetRepairRetryInterval(c.roundTrip), mesh.MaxRepairDelay)
	}
	// Retransmission costs almost nothing without loss, so it stands by even while the loss is within the limit.
	best := outcome{loss: 1}
	for method := range listMethods(flowPolicy, c, slack) {
		next := predictOutcome(method, c, slack, roundCount)
		isUseless := method.MaxDelay == 0 && (c.loss <= targetLoss || next.loss > c.loss/2)
		if isUseless || next.cost > maxCost || next.jitter > max(sla.Jitter, c.jitter+c.jitter/8) {
			continue
		}
		if next.loss <= targetLoss && (best.loss > targetLoss || next.cost < best.cost) || best.loss > targetLoss && next.loss < best.loss/2 {
			selected, best = method, next
		}
		if best.loss <= targetLoss && best.cost < 1.0/maxGroupSize { // No later method is cheaper.
			break
		}
	}
	return selected
}

// listMethods yields the methods that c permits for flowPolicy, roughly the cheapest first. slack is the delay that its SLA has room for.
func listMethods(flowPolicy *policy.Policy, c conditions, slack time.Duration) func(yield func(mesh.RepairMethod) bool) {
	hasJitterLimit := flowPolicy.SLA.Jitter != policy.NoDurationLimit
	// Markers cost more than the retransmissions do, so the first waits as long as it can. Heavy loss and outages need room for the others.
	waitShare := 0.6
	if c.loss > heavyLoss || c.isBursty {
		waitShare = 1.0 / (mesh.RepairMarkerCount + 1)
	}
	base := mesh.RepairMethod{KeepsOrder: !hasJitterLimit, MaxWait: min(time.Duration(waitShare*float64(slack-c.roundTrip-c.jitter)), maxMarkerWait)}
	if hasJitterLimit {
		base.MaxWait = min(base.MaxWait, maxJitterWait)
	}
	if base.MaxWait >= minWait && (base.MaxWait >= minIdleWait || c.loss >= onsetLoss || c.isBursty) {
		base.MaxDelay = slack
	}
	// A transaction of the highest priority waits for each of its few packets, so even a retransmission within its limit is felt.
	needsParity := flowPolicy.Priority == 0 && c.coded.Contains(0) && c.loss >= 2*onsetLoss
	parityWait := max(min(slack/2, c.roundTrip/2, maxParityWait), minWait)
	return func(yield func(mesh.RepairMethod) bool) {
		for _, groupSize := range [...]uint8{0, maxGroupSize, 4, 2, 1} {
			if groupSize == 0 && (base.MaxDelay == 0 || needsParity) || groupSize > 0 && !c.coded.Contains(flowPolicy.Priority) {
				continue
			}
			method := base
			if method.ParityGroupSize = groupSize; groupSize > 0 {
				method.MaxWait = parityWait
			}
			for method.CopyCount = 1; method.CopyCount <= mesh.MaxRepairCopyCount; method.CopyCount++ {
				if !yield(method) {
					return
				}
			}
		}
	}
}

// predictOutcome assumes independent loss that is equal in both directions, and full parity groups. It counts roundCount requests.
func predictOutcome(method mesh.RepairMethod, c conditions, slack time.Duration, roundCount int) outcome {
	copyCount := float64(method.CopyCount)
	delivery := 1 - math.Pow(c.loss, copyCount) // of one parity packet, request or retransmission
	result, delaySum := outcome{loss: c.loss}, 0.0
	if groupSize := float64(method.ParityGroupSize); groupSize > 0 {
		restored := c.loss * delivery * math.Pow(1-c.loss, groupSize-1)
		result.loss, result.cost, delaySum = c.loss-restored, copyCount/groupSize, restored*float64(method.MaxWait)
	}
	// Heavy loss also takes the packets that would reveal a gap.
	delay := time.Duration(float64(method.MaxWait)*(1+2*c.loss)) + c.roundTrip + c.jitter
	for round := 0; round < roundCount && delay <= min(method.MaxDelay, slack); round++ {
		restored := result.loss * delivery * delivery
		result.cost += result.loss * delivery * copyCount
		result.loss, delaySum = result.loss-restored, delaySum+restored*float64(delay)
		delay += mesh.GetRepairRetryInterval(c.roundTrip)
	}
	// A late packet differs from the one before it and from the one after it.
	result.jitter = c.jitter + time.Duration(2*delaySum)
	return result
}
