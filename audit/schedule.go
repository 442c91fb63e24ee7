package main

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// roundLength is the period in which every kind of fault begins once.
	roundLength      = 75 * time.Second
	maxFaultDuration = 40 * time.Second
	// processFaultGap separates the kills and pauses of one site, so that each affects a running process.
	processFaultGap = 4 * time.Second
	// soakSurvivor is a hub and replica that a soak never kills, so that a leak in either role accumulates.
	soakSurvivor = "dc-midwest"
)

// planner draws a fault schedule from a seed.
type planner struct {
	random *rand.Rand
	sites  []*site
	// Site indexes by role. Only the two erasableReplicas lose disks: the loss of a third may lose edits.
	all, branches, relays, replicas, erasableReplicas []int32
}

// planFaults returns overlapping faults that all end within o.duration.
func planFaults(o options, sites []*site) (faults []*fault) {
	p := &planner{random: rand.New(rand.NewPCG(o.seed, 0)), sites: sites}
	p.all = p.filterSites(func(*site) bool { return true })
	p.branches = p.filterSites(func(s *site) bool { return !s.IsRelay })
	p.relays = p.filterSites(func(s *site) bool { return s.IsRelay })
	p.replicas = p.filterSites(func(s *site) bool { return s.IsReplica })
	p.erasableReplicas = slices.Sorted(maps.Keys(p.drawSites(p.replicas, 2)))
	for roundStart := time.Duration(0); roundStart < o.duration; roundStart += roundLength {
		var round []*fault
		remainder := o.duration - roundStart
		// The combinations come first, so that no single fault takes a site from them.
		for _, combination := range p.drawCombinations() {
			var length time.Duration
			for _, f := range combination {
				length = max(length, f.Planned.End)
			}
			if length <= remainder {
				round = append(round, p.placeFaults(roundStart, remainder-length, combination...)...)
			}
		}
		for _, f := range slices.Concat(p.drawProcessFaults(), p.drawOutages(), p.drawDegradations()) {
			f.Planned.End = min(max(f.Planned.End, p.drawDuration(time.Second, maxFaultDuration)), remainder)
			round = append(round, p.placeFaults(roundStart, remainder-f.Planned.End, f)...)
		}
		if o.seed%2 == 0 {
			length := min(maxFaultDuration, remainder)
			round = append(round, p.placeFaults(roundStart, remainder-length, p.drawCongestion(length))...)
		}
		for _, f := range round {
			if f.Target == targetSites {
				maps.DeleteFunc(f.Sites, func(index int32, _ bool) bool {
					return hasProcessFault(faults, index, f.Planned) || o.isSoak() && f.Action == actionKill && sites[index].Name == soakSurvivor
				})
			}
			if f.Sites == nil || len(f.Sites) > 0 {
				faults = append(faults, f)
			}
		}
	}
	return faults
}

// placeFaults delays all of faults by roundStart and one random offset within the round, of at most maxOffset.
func (p *planner) placeFaults(roundStart, maxOffset time.Duration, faults ...*fault) []*fault {
	start := roundStart + time.Duration(p.random.Float64()*float64(min(roundLength, maxOffset)))
	for _, f := range faults {
		f.Planned = interval{start + f.Planned.Start, start + f.Planned.End}
	}
	return faults
}

func hasProcessFault(faults []*fault, siteIndex int32, period interval) bool {
	return slices.ContainsFunc(faults, func(f *fault) bool {
		return f.Target == targetSites && f.Sites[siteIndex] &&
			f.Planned.overlaps(interval{period.Start - processFaultGap, period.End + processFaultGap})
	})
}

// In the faults that the next three methods return, Planned.End is the minimum duration.

func (p *planner) drawProcessFaults() []*fault {
	faults := []*fault{
		{Action: actionKill, Sites: p.drawSites(p.erasableReplicas, 2), Disk: drawElement(p.random, "old", "empty")},
		{Action: actionKill, Sites: p.drawSites(p.replicas, 1+p.random.IntN(5)), Reboot: p.random.IntN(2) == 0},
		{Action: actionKill, Sites: p.drawSites(p.relays, 1)},
		{Action: actionKill, Sites: p.drawBranches(), Disk: "old"},
		{Action: actionKill, Sites: p.drawBranches(), Disk: "empty"},
		{Action: actionKill, Sites: p.drawBranches()},
		{Action: actionPause, Sites: p.drawSites(p.replicas, 1+p.random.IntN(2))},
		{Action: actionPause, Sites: p.drawSites(p.relays, 1)},
		{Action: actionPause, Sites: p.drawBranches()},
		{Action: actionPause, Sites: p.drawBranches(), Planned: interval{End: p.drawDuration(11*time.Second, maxFaultDuration)}},
	}
	for _, f := range faults {
		f.Target = targetSites
	}
	return faults
}

func (p *planner) drawOutages() []*fault {
	cellularSites := p.filterSites(func(s *site) bool { return slices.Contains(s.Uplinks, uplink{"lte", "cellular"}) })
	return []*fault{
		p.drawLink(targetUplinks, fault{Action: actionFail}),
		p.drawLink(targetTrunk, fault{Action: actionFail, Planned: interval{End: 12 * time.Second}}),
		p.drawLink(targetCore, fault{Action: actionFail}),
		p.addFlap(p.drawAnyLink(fault{Action: actionFail})),
		p.addFlap(&fault{Action: actionPartition, Target: targetSide, Sites: p.drawRegions(1)}),
		{Action: actionFail, Target: targetUplinks, Sites: p.drawBranches(), Planned: interval{End: 18 * time.Second}},
		{Action: actionPartition, Target: targetSide, Sites: p.drawRegions(1 + p.random.IntN(6))},
		{Action: actionPartition, Target: targetSide, Sites: p.drawRegions(1 + p.random.IntN(6)), Direction: drawElement(p.random, "in", "out")},
		{Action: actionRebind, Target: targetUplinks, Sites: p.drawSites(cellularSites, 1+len(cellularSites)/5)},
	}
}

func (p *planner) drawDegradations() (faults []*fault) {
	for _, f := range []fault{
		{Delay: p.drawDuration(20*time.Millisecond, 200*time.Millisecond), Jitter: p.drawDuration(time.Millisecond, 30*time.Millisecond)},
		{Delay: p.drawDuration(300*time.Millisecond, 450*time.Millisecond)},
		{Delay: p.drawDuration(time.Second, 15*time.Second), Planned: interval{End: 15 * time.Second}},
		{LossPercent: 1 + p.random.IntN(25), Planned: interval{End: 10 * time.Second}},
		{DuplicatePercent: 30, ReorderPercent: 20, ReorderDelay: p.drawDuration(10*time.Millisecond, time.Second)},
		{DuplicatePercent: 10, ReorderPercent: 1 + p.random.IntN(20), ReorderDelay: p.drawDuration(3*time.Second, 35*time.Second)},
	} {
		f.Action = actionDegrade
		faults = append(faults, p.drawAnyLink(f))
	}
	// Brownouts that alternate between the hubs' carriers give flows a reason to move again within the dwell time.
	for _, carrier := range []string{"mpls", "isp-a"} {
		faults = append(faults, p.addFlap(&fault{
			Action: actionDegrade, Target: targetUplinks, Sites: p.drawSites(p.replicas, 3), Carrier: carrier, Delay: 60 * time.Millisecond,
		}))
	}
	return faults
}

// drawCongestion lowers the capacity of uplinks until the gateways' own packets overflow their queues. The audit's flows offer no load.
func (p *planner) drawCongestion(length time.Duration) *fault {
	return p.drawLink(targetUplinks, fault{Action: actionDegrade, CapacityKbit: 10 + p.random.IntN(30), Planned: interval{End: length}})
}

func (p *planner) addFlap(f *fault) *fault {
	f.FlapDown, f.FlapUp = p.drawDuration(200*time.Millisecond, 6*time.Second), p.drawDuration(500*time.Millisecond, 6*time.Second)
	f.Planned.End = 15 * time.Second
	return f
}

func (p *planner) drawAnyLink(f fault) *fault {
	return p.drawLink(drawElement(p.random, targetUplinks, targetUplinks, targetTrunk, targetTrunk, targetCore), f)
}

func (p *planner) drawLink(target string, f fault) *fault {
	f.Target, f.Direction = target, drawElement(p.random, "", "", "in", "out")
	order := p.random.Perm(len(p.relays)) // Each region has one relay, which has all carriers but the cellular one.
	f.Regions = [2]string{p.sites[p.relays[order[0]]].Region, p.sites[p.relays[order[1]]].Region}
	if target != targetCore {
		f.Carrier = drawElement(p.random, "mpls", "mpls", "isp-a", "isp-b")
	}
	if target == targetUplinks {
		f.Sites = p.drawSites(p.all, len(p.all)/8)
		f.Sites[p.relays[order[0]]] = true
	}
	return &f
}

func (p *planner) drawRegions(count int) map[int32]bool {
	regions := map[string]bool{}
	for index := range p.drawSites(p.relays, count) {
		regions[p.sites[index].Region] = true
	}
	members := p.filterSites(func(s *site) bool { return regions[s.Region] })
	return p.drawSites(members, len(members))
}

func (p *planner) drawBranches() map[int32]bool {
	return p.drawSites(p.branches, 1+p.random.IntN(1+len(p.branches)/20))
}

func (p *planner) drawSites(candidates []int32, count int) map[int32]bool {
	selected := map[int32]bool{}
	for _, index := range p.random.Perm(len(candidates))[:min(count, len(candidates))] {
		selected[candidates[index]] = true
	}
	return selected
}

func (p *planner) filterSites(matches func(*site) bool) (indexes []int32) {
	for index, s := range p.sites {
		if matches(s) {
			indexes = append(indexes, int32(index))
		}
	}
	return indexes
}

// drawDuration draws from a log-uniform distribution.
func (p *planner) drawDuration(low, high time.Duration) time.Duration {
	return time.Duration(float64(low) * math.Pow(float64(high)/float64(low), p.random.Float64())).Round(time.Millisecond)
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}
