package scenario

import (
	"cmp"
	"slices"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/units"
)

// addEvents adds one event of each action, up to as many again of random actions, and some combinations.
func (g *fileGenerator) addEvents() {
	drawFunctions := []func() eventSpec{g.drawFail, g.drawDegrade, g.drawPartition, g.drawKill, g.drawPause, g.drawRebind, g.drawEdit}
	for range drawInteger(g.random, 0, len(drawFunctions)) {
		g.file.Events = append(g.file.Events, drawElement(g, drawFunctions...)())
	}
	for _, drawEvent := range drawFunctions {
		g.file.Events = append(g.file.Events, drawEvent())
	}
	slices.SortStableFunc(g.file.Events, func(a, b eventSpec) int { return cmp.Compare(a.At, b.At) })
	g.addCombinations()
}

// addHealedPeriod ends all faults and edits in time for the checker to judge every edit's durability, and adds an edit that must commit.
func (g *fileGenerator) addHealedPeriod() {
	for index := range g.file.Events {
		event := &g.file.Events[index]
		if event.Action == ActionEdit {
			event.Repeat = new(min(*event.Repeat, 1+int((randomLastEditTime-event.At)/event.Every)))
		} else if event.Action != ActionRebind && (event.For == nil || event.At+*event.For > randomHealTime) {
			event.For = new(randomHealTime - event.At)
		}
	}
	g.file.Events = append(g.file.Events, g.drawEditSeries(randomLastEditTime, drawElement(g, g.siteNames...), 1))
}

// drawFault returns an event that lasts under 4 s, up to 40 s or, rarely, until the healed period.
func (g *fileGenerator) drawFault(action Action) eventSpec {
	event := eventSpec{Action: action, At: g.drawMilliseconds(0, 55_000)}
	if g.drawBool(0.95) {
		event.For = new(g.drawMilliseconds(200, drawElement(g, 4000, 15_000, 40_000)))
	}
	return event
}

func (g *fileGenerator) drawDirection() Direction {
	return drawElement(g, DirectionBoth, DirectionBoth, DirectionIn, DirectionOut)
}

func (g *fileGenerator) drawSiteSelector() *siteSelector {
	return new(drawElement(g,
		siteSelector{Name: drawElement(g, g.siteNames...)},
		siteSelector{Region: drawElement(g, g.file.Regions...).Name},
		siteSelector{Profile: drawElement(g, g.file.Profiles...).Name, Fraction: new(units.Percent(50))},
		siteSelector{Fraction: new(units.Percent(drawInteger(g.random, 10, 50)))},
		siteSelector{Role: roleReplica, Count: new(drawInteger(g.random, 1, replicaCount))},
		siteSelector{Role: roleRelay, Count: new(1)},
		siteSelector{Role: roleLeader},
	))
}

func (g *fileGenerator) drawLinkFault(action Action) eventSpec {
	event := g.drawFault(action)
	event.Direction = g.drawDirection()
	if g.drawBool(0.3) {
		event.Flap = &flapSpec{Down: g.drawMilliseconds(50, 6000), Up: g.drawMilliseconds(200, 6000)}
	}
	carrier := drawElement(g, g.file.Carriers...)
	regions := g.drawRegionNames(2)
	switch g.random.IntN(4) {
	case 0:
		event.Trunk = &trunkSelector{Region: regions[0], Carrier: carrier.Name}
	case 1:
		event.Core = &coreSelector{Between: regions, Network: carrier.Network}
	default:
		event.Uplinks = &uplinkSelector{siteSelector: *g.drawSiteSelector(), Carrier: drawElement(g, carrier.Name, "")}
	}
	return event
}

func (g *fileGenerator) drawRegionNames(count int) []string {
	var names []string
	for _, index := range g.random.Perm(len(g.file.Regions))[:count] {
		names = append(names, g.file.Regions[index].Name)
	}
	return names
}

func (g *fileGenerator) drawFail() eventSpec { return g.drawLinkFault(ActionFail) }

func (g *fileGenerator) drawDegrade() eventSpec {
	event := g.drawLinkFault(ActionDegrade)
	for range drawInteger(g.random, 1, 2) {
		switch g.random.IntN(7) {
		case 0:
			event.Delay = g.drawMilliseconds(20, drawElement(g, 200, 1500, 15_000))
		case 1:
			event.Jitter = g.drawMilliseconds(5, 80)
		case 2:
			event.Loss = drawElement[units.Percent](g, 2, 10, 25, 45, 70)
		case 3:
			event.Loss, event.LossBurst = drawElement[units.Percent](g, 5, 20), g.drawMilliseconds(30, 1000)
		case 4:
			event.Capacity = new(drawElement(g, 200*units.Kbit, 2*units.Mbit))
		case 5:
			event.Duplicate = drawElement[units.Percent](g, 10, 100)
		default:
			event.Reorder, event.ReorderDelay = drawElement[units.Percent](g, 5, 30), g.drawMilliseconds(10, drawElement(g, 200, 15_000))
		}
	}
	return event
}

func (g *fileGenerator) drawPartition() eventSpec {
	event := g.drawFault(ActionPartition)
	event.Direction = g.drawDirection()
	event.Side = drawElement(g, &siteSelector{Regions: g.drawRegionNames(drawInteger(g.random, 1, 3))}, g.drawSiteSelector())
	return event
}

// drawKill lets only one event lose disks, and of at most two replicas, which is what the edit durability promise covers.
func (g *fileGenerator) drawKill() eventSpec {
	event := g.drawFault(ActionKill)
	event.Sites, event.Reboot = g.drawSiteSelector(), g.drawBool(0.3)
	if g.hasDiskLoss() || g.drawBool(0.4) {
		return event
	}
	event.Disk = drawElement(g, DiskOld, DiskEmpty)
	event.Sites = new(drawElement(g,
		siteSelector{Role: roleLeader},
		siteSelector{Role: roleReplica, Count: new(2)},
		siteSelector{Names: g.listNonReplicas(), Fraction: new(units.Percent(drawInteger(g.random, 10, 100)))},
	))
	return event
}

func (g *fileGenerator) drawPause() eventSpec {
	event := g.drawFault(ActionPause)
	event.Sites = g.drawSiteSelector()
	return event
}

func (g *fileGenerator) drawRebind() eventSpec {
	selector := siteSelector{Fraction: new(units.Percent(drawInteger(g.random, 10, 100)))}
	return eventSpec{Action: ActionRebind, At: g.drawMilliseconds(0, 65_000), Uplinks: &uplinkSelector{siteSelector: selector}}
}

func (g *fileGenerator) drawEdit() eventSpec {
	spec := drawElement(g,
		policy.Spec{SLA: g.drawSLA()},
		policy.Spec{Priority: new(g.random.IntN(policy.LowestPriority + 1))},
		policy.Spec{Transports: g.drawTransports()},
		policy.Spec{AllowRelay: new(g.drawBool(0.5))},
		policy.Spec{Cost: "latency_ms + 500 * loss_percent"},
	)
	spec.Name = drawElement(g, g.file.Policies...).Name
	return eventSpec{
		Action: ActionEdit, At: g.drawMilliseconds(0, 30_000), Via: drawElement(g, g.siteNames...),
		Policy: &spec, Repeat: new(drawInteger(g.random, 10, 60)), Every: g.drawMilliseconds(200, 2000),
	}
}
