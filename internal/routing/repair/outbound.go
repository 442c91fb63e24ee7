package repair

import (
	"maps"
	"math"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/units"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// maxLightRate is the rate of one priority on one path up to which wire.RepairLight covers it. TCP would answer
	// the repair of a policer's loss with a higher rate, so a faster class is covered only while the measured loss is at most
	// maxLightLoss. That bounds the excess at a policer until the verdict of rate control, and saves TCP's window on a lossy line.
	maxLightRate = 2 * units.Mbit
	maxLightLoss = 0.06
	// maxGrantAge is the longest wait in a socket buffer after which a grant still describes the present.
	maxGrantAge = 500 * time.Millisecond
	// Paths with equal conditions share a plan. The cache holds sparePlanCount more than there are grants.
	sparePlanCount = 2
	// Conditions are rounded up to a power of these factors, so that few plans exist and a path's plan seldom changes.
	lossStep, roundTripStep, jitterStep = 1.41, 1.15, 2
)

// heldGrant is the latest grant for the outbound direction of a path.
type heldGrant struct {
	wire.RepairGrant
	monitor    *probe.Monitor
	expiryTime mesh.Time
	conditions conditions
	rate       units.Rate       // an estimate of the repair's
	plan       *mesh.RepairPlan // as the data plane has it
}

// HandleGrant processes a wire.MessageRepairGrant that arrived on path at arrivalTime.
func (c *Controller) HandleGrant(now, arrivalTime mesh.Time, path mesh.Path, message []byte) {
	grant, err := wire.ParseRepairGrant(message)
	if err != nil || c.repairer == nil || grant.Level != wire.RepairNone && now.Sub(arrivalTime) > maxGrantAge {
		return
	}
	held := c.grantIndex.Get(path)
	if held == nil {
		monitor := c.options.Probes.MonitorPath(path)
		if monitor == nil || grant.Level == wire.RepairNone {
			return
		}
		held = &heldGrant{monitor: monitor}
		c.grantIndex.Set(path, held)
		c.grants = append(c.grants, held)
	}
	held.RepairGrant, held.expiryTime = grant, arrivalTime.Add(grantLifetime)
	c.applyGrant(now, held)
	c.answerGrant(now, path, grant.Evidence)
}

// applyGrant passes the plan for the present conditions of held to the data plane.
func (c *Controller) applyGrant(now mesh.Time, held *heldGrant) {
	rates := c.options.MeasureRates(held.monitor.Path)
	held.conditions, held.rate = c.measureConditions(now, held, &rates), estimateAddedRate(rates, held.RepairGrant)
	plan, isCached := c.plans[held.conditions]
	if !isCached {
		if len(c.plans) >= len(c.grants)+sparePlanCount {
			clear(c.plans)
		}
		plan = buildPlan(c.options.Config.Policies, held.conditions)
		c.plans[held.conditions] = plan
	}
	if plan != held.plan && !isSamePlan(plan, held.plan) {
		held.plan = plan
		c.repairer.SetRepairPlan(held.monitor.Path, plan)
	}
}

func isSamePlan(a, b *mesh.RepairPlan) bool {
	return a != nil && b != nil && a.RoundTrip == b.RoundTrip && maps.Equal(a.Methods, b.Methods)
}

// measureConditions returns the zero value if the path may have no repair.
func (c *Controller) measureConditions(now mesh.Time, held *heldGrant, rates *Rates) conditions {
	monitor := held.monitor
	isOverBudget := monitor.MeteredCount > 0 && c.options.Probes.GetCopyState(monitor) == mesh.CopiesRefused
	estimate := monitor.Estimate(now)
	if held.Level == wire.RepairNone || isOverBudget || estimate.SampleCount == 0 {
		return conditions{}
	}
	next := conditions{
		loss: roundUpLoss(held.Loss / math.Sqrt(lossStep)), isBursty: held.IsBursty,
		roundTrip: roundUpDuration(estimate.Mean.LatencyMs, roundTripStep), jitter: roundUpDuration(estimate.Mean.JitterMs, jitterStep),
	}
	if previous := held.conditions.roundTrip; previous > next.roundTrip && float64(previous) < 1.01*roundTripStep*float64(next.roundTrip) {
		next.roundTrip = previous
	}
	if previous := held.conditions.roundTrip; previous != 0 && held.Level == wire.RepairRetransmission {
		next.roundTrip = min(next.roundTrip, previous) // The receiver's hold must not grow with the queue.
	}
	deferred, _ := listDeferredPriorities(rates, &held.RepairGrant)
	hasLightLoss := held.Evidence == wire.EvidenceMeasured && !held.IsBursty && held.Loss <= maxLightLoss
	for priority, rate := range rates {
		if deferred.Contains(priority) {
			continue
		}
		isCritical := priority <= policy.LowestCriticalPriority
		if held.Level >= wire.RepairRetransmission || hasLightLoss || isCritical || rate <= maxLightRate {
			next.retransmitted = next.retransmitted.With(priority)
		}
		if isCritical || held.Level == wire.RepairFull && (monitor.MeteredCount == 0 || priority <= policy.LowestInteractivePriority) {
			next.coded = next.coded.With(priority)
		}
	}
	return next
}

func roundUp(value, minimum, step float64) float64 {
	return minimum * math.Pow(step, math.Ceil(math.Log(max(value/minimum, 1))/math.Log(step)))
}

func roundUpLoss(loss float64) float64 { return min(roundUp(loss, onsetLoss/2, lossStep), 1) }

func roundUpDuration(milliseconds, step float64) time.Duration {
	return time.Duration(roundUp(milliseconds, 1, step) * float64(time.Millisecond))
}

// deleteGrants ends the grants that hasEnded selects.
func (c *Controller) deleteGrants(hasEnded func(*heldGrant) bool) {
	c.grants = slices.DeleteFunc(c.grants, func(held *heldGrant) bool {
		if !hasEnded(held) {
			return false
		}
		if c.grantIndex.Delete(held.monitor.Path); held.plan != nil {
			c.repairer.SetRepairPlan(held.monitor.Path, nil)
		}
		return true
	})
}

// GetPlan returns the plan that the data plane has for path, or nil.
func (c *Controller) GetPlan(path mesh.Path) *mesh.RepairPlan {
	if held := c.grantIndex.Get(path); held != nil {
		return held.plan
	}
	return nil
}

// GetRates returns an estimate of the rate of the repair that each local uplink sends, as of the latest review.
func (c *Controller) GetRates() [mesh.MaxUplinks]units.Rate { return c.rates }

func (c *Controller) sumRepairRates() (rates [mesh.MaxUplinks]units.Rate) {
	for _, held := range c.grants {
		if held.plan != nil {
			rates[held.monitor.Path.Local] += held.rate
		}
	}
	return rates
}

// CountPlans returns the number of paths that have a plan.
func (c *Controller) CountPlans() (count int) {
	for _, held := range c.grants {
		if held.plan != nil {
			count++
		}
	}
	return count
}
