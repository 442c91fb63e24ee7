package main

import (
	"maps"
	"slices"
	"time"
)

// drawCombinations returns groups of faults that break a promise only together and in one order, which
// independent draws almost never give. Their Planned times count from the start of their group.
func (p *planner) drawCombinations() [][]*fault {
	return [][]*fault{
		p.drawDiskLossInSplit(), p.drawCrashAfterMove(), p.drawPartialRepair(),
		p.drawOneWayMinority(), p.drawServicePauses(), p.drawFailureAfterDelay(),
	}
}

// drawDiskLossInSplit makes a minority miss edits. Gateways that applied them then lose their
// disks, and restart either among that minority or cut off from everybody else.
func (p *planner) drawDiskLossInSplit() []*fault {
	victims := p.drawSites(p.branches, 2)
	if p.random.IntN(2) == 0 {
		victims[drawElement(p.random, p.erasableReplicas...)] = true
	}
	isVictim := func(index int32) bool { return victims[index] }
	lagging := p.drawSites(slices.DeleteFunc(slices.Clone(p.branches), isVictim), 3)
	maps.Copy(lagging, p.drawSites(slices.DeleteFunc(slices.Clone(p.replicas), isVictim), 1))
	side := maps.Clone(victims)
	if p.random.IntN(2) == 0 {
		maps.Copy(side, lagging)
	}
	killTime := p.drawDuration(4*time.Second, 6*time.Second)
	restartTime := killTime + p.drawDuration(time.Second, 2*time.Second)
	disk := drawElement(p.random, "old", "empty")
	return []*fault{
		{Action: actionPartition, Target: targetSide, Sites: lagging, Planned: interval{0, restartTime}},
		{Action: actionKill, Target: targetSites, Sites: victims, Disk: disk, Planned: interval{killTime, restartTime}},
		{Action: actionPartition, Target: targetSide, Sites: side, Planned: interval{killTime, restartTime + 8*time.Second}},
	}
}

// drawCrashAfterMove fails the mpls uplinks of some branches, and kills them while their moves are in flight on the delayed others.
func (p *planner) drawCrashAfterMove() []*fault {
	const failTime, delay = 3 * time.Second, 300 * time.Millisecond
	sites, reboots := p.drawSites(p.branches, 3), p.random.IntN(2) == 0
	killTime := failTime + p.drawDuration(500*time.Millisecond, 1500*time.Millisecond)
	restartTime := killTime + p.drawDuration(200*time.Millisecond, 2*time.Second)
	return []*fault{
		{Action: actionDegrade, Target: targetUplinks, Sites: sites, Direction: "out", Delay: delay, Planned: interval{0, restartTime}},
		{Action: actionFail, Target: targetUplinks, Sites: sites, Carrier: "mpls", Planned: interval{failTime, restartTime}},
		{Action: actionKill, Target: targetSites, Sites: maps.Clone(sites), Reboot: reboots, Planned: interval{killTime, restartTime}},
	}
}

// drawPartialRepair isolates branches for long enough that they take the default path unchecked, and then repairs all but that path.
func (p *planner) drawPartialRepair() []*fault {
	sites, repairTime := p.drawSites(p.branches, 3), p.drawDuration(12*time.Second, 16*time.Second)
	return []*fault{
		{Action: actionFail, Target: targetUplinks, Sites: sites, Planned: interval{0, repairTime}},
		{Action: actionFail, Target: targetUplinks, Sites: sites, Carrier: "mpls", Planned: interval{0, repairTime + 5*time.Second}},
	}
}

// drawOneWayMinority lets one replica and some branches only receive. The edit client submits through them too.
func (p *planner) drawOneWayMinority() []*fault {
	side := p.drawSites(p.branches, 1+len(p.branches)/4)
	maps.Copy(side, p.drawSites(p.replicas, 1))
	return []*fault{
		{Action: actionPartition, Target: targetSide, Sites: side, Direction: "out", Planned: interval{0, 12 * time.Second}},
	}
}

// drawServicePauses pauses sites of the services for less than failoverDelay.
func (p *planner) drawServicePauses() (faults []*fault) {
	var start time.Duration
	for _, index := range slices.Sorted(maps.Keys(p.drawSites(p.replicas, 3))) {
		end := start + p.drawDuration(200*time.Millisecond, 2*time.Second)
		sites := map[int32]bool{index: true}
		faults = append(faults, &fault{Action: actionPause, Target: targetSites, Sites: sites, Planned: interval{start, end}})
		start = end + time.Second
	}
	return faults
}

// drawFailureAfterDelay fails the mpls trunk of a data center's region just after the others gained delay, which resembles a queue.
func (p *planner) drawFailureAfterDelay() []*fault {
	const end = 12 * time.Second
	regions := [2]string{p.sites[drawElement(p.random, p.replicas...)].Region}
	delay, failTime := p.drawDuration(10*time.Millisecond, 60*time.Millisecond), p.drawDuration(200*time.Millisecond, 2*time.Second)
	return []*fault{
		{Action: actionDegrade, Target: targetTrunk, Regions: regions, Carrier: "isp-a", Delay: delay, Planned: interval{0, end}},
		{Action: actionDegrade, Target: targetTrunk, Regions: regions, Carrier: "isp-b", Delay: delay, Planned: interval{0, end}},
		{Action: actionFail, Target: targetTrunk, Regions: regions, Carrier: "mpls", Planned: interval{failTime, end}},
	}
}
