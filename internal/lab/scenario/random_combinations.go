package scenario

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/units"
)

// combinationCount is the number of combinations in one random scenario. With all, little of the mesh would ever work.
const combinationCount = 3

// addCombinations adds faults that break a promise only together and in one order, which independent draws almost never give.
func (g *fileGenerator) addCombinations() {
	drawFunctions := []func(start units.Duration) []eventSpec{
		g.drawDiskLossInSplit, g.drawCrashAfterMove, g.drawPartialRepair,
		g.drawEditsInOneWaySplit, g.drawServicePauses, g.drawFailureAfterDelay,
	}
	for _, index := range g.random.Perm(len(drawFunctions))[:combinationCount] {
		g.file.Events = append(g.file.Events, drawFunctions[index](g.drawMilliseconds(0, 50_000))...)
	}
}

func newPeriodEvent(action Action, start, end units.Duration) eventSpec {
	return eventSpec{Action: action, At: start, For: new(end - start)}
}

// drawSiteNames returns up to count of candidates.
func (g *fileGenerator) drawSiteNames(candidates []string, count int) []string {
	var names []string
	for _, index := range g.random.Perm(len(candidates))[:min(count, len(candidates))] {
		names = append(names, candidates[index])
	}
	return names
}

func (g *fileGenerator) listNonReplicas() []string {
	return slices.DeleteFunc(slices.Clone(g.siteNames), func(name string) bool { return slices.Contains(g.file.Replicas, name) })
}

func (g *fileGenerator) hasDiskLoss() bool {
	return slices.ContainsFunc(g.file.Events, func(event eventSpec) bool { return event.Disk != "" })
}

func (g *fileGenerator) drawEditSeries(start units.Duration, via string, count int) eventSpec {
	edit := g.drawEdit()
	edit.At, edit.Via, edit.Repeat, edit.Every = start, via, &count, g.drawMilliseconds(200, 1000)
	return edit
}

// drawDiskLossInSplit commits edits that a minority misses. Gateways that applied them then lose
// their disks, and restart either among that minority or cut off from everybody else.
func (g *fileGenerator) drawDiskLossInSplit(start units.Duration) []eventSpec {
	replicas, others := g.drawSiteNames(g.file.Replicas, replicaCount), g.drawSiteNames(g.listNonReplicas(), 7)
	victims, lagging := slices.Clone(others[:3]), slices.Concat(replicas[:2], others[3:])
	if !g.hasDiskLoss() && g.drawBool(0.5) {
		victims = append(victims, replicas[2])
	}
	killTime := start + g.drawMilliseconds(4000, 6000)
	restartTime := killTime + g.drawMilliseconds(200, 2000)
	firstSplit, kill := newPeriodEvent(ActionPartition, start, restartTime), newPeriodEvent(ActionKill, killTime, restartTime)
	secondSplit := newPeriodEvent(ActionPartition, killTime, restartTime+g.drawMilliseconds(3000, 15_000))
	firstSplit.Side = &siteSelector{Names: lagging}
	kill.Sites, kill.Disk = &siteSelector{Names: victims}, drawElement(g, DiskOld, DiskEmpty)
	secondSplit.Side = &siteSelector{Names: drawElement(g, victims, slices.Concat(victims, lagging))}
	return []eventSpec{firstSplit, g.drawEditSeries(start+units.Duration(time.Second), replicas[3], 3), kill, secondSplit}
}

// drawCrashAfterMove fails one carrier of some sites, and kills them while their moves are in flight on the delayed others.
func (g *fileGenerator) drawCrashAfterMove(start units.Duration) []eventSpec {
	sites := siteSelector{Names: g.drawSiteNames(g.listNonReplicas(), 6)}
	failTime := start + g.drawMilliseconds(2000, 4000)
	killTime := failTime + g.drawMilliseconds(400, 1600)
	restartTime := killTime + g.drawMilliseconds(50, 2000)
	delay, fail := newPeriodEvent(ActionDegrade, start, restartTime), newPeriodEvent(ActionFail, failTime, restartTime)
	kill := newPeriodEvent(ActionKill, killTime, restartTime)
	delay.Uplinks, delay.Direction, delay.Delay = &uplinkSelector{siteSelector: sites}, DirectionOut, g.drawMilliseconds(100, 500)
	fail.Uplinks = &uplinkSelector{siteSelector: sites, Carrier: g.drawWiredCarrier()}
	kill.Sites, kill.Reboot = &sites, g.drawBool(0.5)
	return []eventSpec{delay, fail, kill}
}

func (g *fileGenerator) drawWiredCarrier() string { return drawElement(g, g.file.Carriers[:2]...).Name }

// drawPartialRepair isolates sites for long enough that they take the default path unchecked, and then repairs all but one carrier.
func (g *fileGenerator) drawPartialRepair(start units.Duration) []eventSpec {
	sites := siteSelector{Names: g.drawSiteNames(g.listNonReplicas(), 6)}
	repairTime := start + g.drawMilliseconds(11_000, 16_000)
	isolation := newPeriodEvent(ActionFail, start, repairTime)
	remainder := newPeriodEvent(ActionFail, start, repairTime+g.drawMilliseconds(3000, 8000))
	isolation.Uplinks = &uplinkSelector{siteSelector: sites}
	remainder.Uplinks = &uplinkSelector{siteSelector: sites, Carrier: g.drawWiredCarrier()}
	return []eventSpec{isolation, remainder}
}

// drawEditsInOneWaySplit submits edits on a minority side that can only send or only receive.
func (g *fileGenerator) drawEditsInOneWaySplit(start units.Duration) []eventSpec {
	side := slices.Concat(g.drawSiteNames(g.file.Replicas, drawInteger(g.random, 1, 2)), g.drawSiteNames(g.listNonReplicas(), 2))
	split := newPeriodEvent(ActionPartition, start, start+g.drawMilliseconds(8000, 15_000))
	split.Side, split.Direction = &siteSelector{Names: side}, drawElement(g, DirectionOut, DirectionOut, DirectionIn)
	return []eventSpec{split, g.drawEditSeries(start, drawElement(g, side...), 10)}
}

// drawServicePauses pauses sites of the service for less than its failover delay.
func (g *fileGenerator) drawServicePauses(start units.Duration) []eventSpec {
	var pauses []eventSpec
	for range 3 {
		pause := newPeriodEvent(ActionPause, start, start+g.drawMilliseconds(150, drawElement(g, 600, 2900)))
		pause.Sites = &siteSelector{Name: drawElement(g, g.file.Services[0].Sites...)}
		pauses, start = append(pauses, pause), start+*pause.For+g.drawMilliseconds(1000, 4000)
	}
	return pauses
}

// drawFailureAfterDelay fails one trunk of a hub's region just after the others gained delay, which resembles a queue.
func (g *fileGenerator) drawFailureAfterDelay(start units.Duration) []eventSpec {
	region, failedCarrier := drawElement(g, g.file.Sites...).Region, g.drawWiredCarrier()
	failTime, end := start+g.drawMilliseconds(200, 2000), start+g.drawMilliseconds(8000, 20_000)
	var events []eventSpec
	for _, carrier := range g.file.Carriers {
		event := newPeriodEvent(ActionFail, failTime, end)
		if carrier.Name != failedCarrier {
			event = newPeriodEvent(ActionDegrade, start, end)
			event.Delay = g.drawMilliseconds(10, 60)
		}
		event.Trunk = &trunkSelector{Region: region, Carrier: carrier.Name}
		events = append(events, event)
	}
	return events
}
