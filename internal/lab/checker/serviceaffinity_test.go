package checker

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	fixture "pathmesh.example/pathmesh/internal/lab/history/historytest"
	"pathmesh.example/pathmesh/internal/mesh"
)

func TestServiceAffinity(t *testing.T) {
	southPath := mesh.Path{Site: fixture.DCSouth}
	changePath := func(instant float64, kind history.FlowEventKind, path mesh.Path) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			b.OpenFlowTo(mesh.Destination{Service: 1}, "payment", 1, 90).Place(1, fixture.MPLSPath).
				AddEvent(fixture.EastBranch, instant, history.FlowEvent{Kind: kind, Path: path})
		}
	}
	leaveSite := func(instant float64) func(*fixture.Builder) { return changePath(instant, history.FlowMoved, southPath) }
	pauseSite := func(length string) []string {
		return []string{"{at: 10s, for: " + length + ", action: pause, sites: {name: dc-west}}"}
	}
	runPromiseCases(t, func(p Promises) Verdict { return p.ServiceAffinity }, map[string]promiseCase{
		"another path to the site":    {[]string{failUplink}, changePath(10.2, history.FlowMoved, fixture.ISPPath), ""},
		"another site for one uplink": {[]string{failUplink}, leaveSite(15), "unreachable for at most 0s"},
		"pause of 300 ms":             {pauseSite("300ms"), leaveSite(10.3), "unreachable for at most 300ms"},
		"unreachable for 3 s":         {pauseSite("20s"), leaveSite(13), ""},
		"1 ms earlier":                {pauseSite("20s"), leaveSite(12.999), "unreachable for at most 2.999s"},
		"site that has just returned": {pauseSite("3s"), leaveSite(13.1), ""},
		"site that returned long ago": {pauseSite("3s"), leaveSite(20), "unreachable for at most 0s"},
		"return for less than a round trip": {
			append(pauseSite("2s"), "{at: 12010ms, action: kill, sites: {name: dc-west}}"), leaveSite(13), "",
		},
		"return for 999 ms":        {append(pauseSite("1s"), "{at: 11999ms, action: kill, sites: {name: dc-west}}"), leaveSite(13), ""},
		"return for 1 s":           {append(pauseSite("1s"), "{at: 12s, action: kill, sites: {name: dc-west}}"), leaveSite(13), "at most 1s"},
		"move 1 s into a return":   {pauseSite("2500ms"), leaveSite(13.5), "at most 2.5s"},
		"restored at another site": {nil, changePath(40, history.FlowBound, southPath), "bound from"},
		"longer failover_delay": {pauseSite("20s"), func(b *fixture.Builder) {
			b.Scenario.Topology.Services[0].FailoverDelay = 10 * time.Second
			leaveSite(19)(b)
		}, "at most 9s, expected 10s"},
	})
}
