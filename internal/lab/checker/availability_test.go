package checker

import (
	"testing"

	"pathmesh.example/pathmesh/internal/lab/history"
	fixture "pathmesh.example/pathmesh/internal/lab/history/historytest"
	"pathmesh.example/pathmesh/internal/mesh"
)

func TestAvailability(t *testing.T) {
	const undecided, refused = "got no decision while [east-1/mpls > dc-west/mpls]", "refused with reason"
	placeAt := func(instant float64) func(*fixture.Builder) {
		return func(b *fixture.Builder) { b.OpenFlow(20, 21).Place(instant, fixture.MPLSPath) }
	}
	placeByDefaultOrder := func(instant float64, path mesh.Path) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			b.OpenFlow(20, 21).AddEvent(fixture.EastBranch, instant, history.FlowEvent{Kind: history.FlowPlaced, Path: path, Reason: mesh.ReasonDefaultPath})
		}
	}
	abandon := func(deliveryEnd float64) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			b.AddDeliveries(fixture.ISPPath, 0, deliveryEnd, 0)
			b.Site(fixture.DCWest).Deliveries = []history.DeliveryPeriod{{FromSite: fixture.EastBranch, End: fixture.At(deliveryEnd)}}
			b.OpenFlow(20, 90).AddEvent(fixture.EastBranch, 25, history.FlowEvent{Kind: history.FlowAborted})
		}
	}
	refuseAt := func(instant float64, reason mesh.Reason) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			b.OpenFlow(instant-1, 90).AddEvent(fixture.EastBranch, instant, history.FlowEvent{Kind: history.FlowRefused, Reason: reason})
		}
	}
	refuse := refuseAt(30, mesh.ReasonUnreachable)
	refuseService := func(b *fixture.Builder) { b.OpenFlowTo(mesh.Destination{Service: 1}, "payment", 29, 90).Refuse(30) }
	cutOffUntil := func(end string) []string {
		return []string{"{at: 0s, for: " + end + ", action: fail, uplinks: {name: dc-west}}"}
	}
	delayUplinks := func(delay string) []string {
		return []string{"{action: degrade, uplinks: {name: dc-west}, delay: " + delay + "}"}
	}
	loseDisk := func(site string) []string {
		return []string{"{at: 5s, for: 1s, action: kill, sites: {name: " + site + "}, disk: empty}"}
	}
	runPromiseCases(t, func(p Promises) Verdict { return p.Availability }, map[string]promiseCase{
		"placed within 3 s and 4 round trips": {nil, placeAt(23.088), ""},
		"placed 1 ms later":                   {nil, placeAt(23.089), undecided},
		"second default path, 2.5 s later":    {nil, placeByDefaultOrder(25.588, fixture.ISPPath), ""},
		"second default path, 1 ms more":      {nil, placeByDefaultOrder(25.589, fixture.ISPPath), undecided},
		"first default path, once it is repaired": {
			[]string{"{at: 10s, for: 14s, action: fail, uplinks: {name: east-1, carrier: mpls}}"}, placeByDefaultOrder(25, fixture.MPLSPath), "",
		},
		"first default path, 1 ms late":        {nil, placeByDefaultOrder(23.089, fixture.MPLSPath), undecided},
		"abandoned while it may wait for mpls": {[]string{failUplink}, abandon(0), ""},
		"abandoned at a measured destination":  {[]string{failUplink}, abandon(90), "got no decision"},
		"never decided":                        {nil, func(b *fixture.Builder) { b.OpenFlow(20, 21) }, undecided},
		"waits for a repair":                   {cutOffUntil("30s"), placeAt(33), ""},
		"waits beyond a repair":                {cutOffUntil("30s"), placeAt(34), undecided},
		"waits in a paused source":             {[]string{"{at: 20s, for: 9s, action: pause, sites: {name: east-1}}"}, placeAt(31), ""},
		"refused on a healthy network":         {nil, refuse, refused},
		"refused with a round trip of 2 s":     {delayUplinks("1s"), refuse, refused},
		"refused with a round trip of 3 s":     {delayUplinks("1500ms"), refuse, ""},
		"refused with an error":                {nil, refuseAt(30, 0), refused},
		"refused during an outage":             {[]string{"{at: 29s, action: fail, uplinks: {name: dc-west}}"}, refuse, ""},
		"refused 3 s after a repair":           {cutOffUntil("27s"), refuse, ""},
		"refused 4 s after a repair":           {cutOffUntil("26s"), refuse, refused},
		"another site of the service":          {cutOffUntil("90s"), refuseService, "dc-south"},
		"source waits for a quorum":            {loseDisk("east-1"), refuse, ""},
		"destination waits for a quorum":       {loseDisk("dc-west"), refuse, ""},
		"shed without allow_shed":              {nil, refuseAt(30, mesh.ReasonShed), refused},
		"denied without a denial":              {nil, refuseAt(30, mesh.ReasonDenied), refused},
		"shed with allow_shed": {listEditEvents(), func(b *fixture.Builder) {
			b.Scenario.Events[0].Edit.Policy.AllowShed = new(true)
			b.AddEdit("a", 0, 0.1, history.EditAcknowledged, 2)
			refuseAt(30, mesh.ReasonShed)(b)
		}, ""},
	})
}
