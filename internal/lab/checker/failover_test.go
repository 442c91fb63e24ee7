package checker

import (
	"testing"

	"pathmesh.example/pathmesh/internal/lab/history"
	fixture "pathmesh.example/pathmesh/internal/lab/history/historytest"
	"pathmesh.example/pathmesh/internal/mesh"
)

func TestFailover(t *testing.T) {
	const violation = "stayed on [east-1/mpls > dc-west/mpls], which delivered nothing from 20s"
	leaveAt := func(policyName string, instant float64) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			b.OpenFlowTo(mesh.Destination{Site: fixture.DCWest}, policyName, 1, 90).Place(1, fixture.MPLSPath).
				Move(instant, fixture.ISPPath, mesh.ReasonPathFailed)
		}
	}
	withUplinkFailure := func(fault string) []string { return []string{failUplink, fault} }
	failAlternatives := withUplinkFailure("{at: 5s, for: 15s, action: fail, uplinks: {name: dc-west}}")
	pauseSource := withUplinkFailure("{at: 11s, for: 9s, action: pause, sites: {name: east-1}}")
	loseDisk := withUplinkFailure("{at: 5s, for: 1s, action: kill, sites: {name: east-1}, disk: empty}")
	leaveAfterRead := func(instant float64) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			b.AddVersion(fixture.EastBranch, 20, 1, "11")
			leaveAt("payment", instant)(b)
		}
	}
	pauseBriefly := withUplinkFailure("{at: 12s, for: 1s, action: pause, sites: {name: east-1}}")
	delayAlternatives := func(delay string) []string {
		events := []string{failUplink}
		for _, carrier := range []string{"isp", "lte"} {
			events = append(events, "{at: 9s, action: degrade, uplinks: {name: east-1, carrier: "+carrier+"}, direction: out, delay: "+delay+"}")
		}
		return events
	}
	delayFailedPath := func(startTime, delay string) []string {
		return withUplinkFailure("{at: " + startTime + ", action: degrade, uplinks: {name: east-1, carrier: mpls}, direction: out, delay: " + delay + "}")
	}
	delayAllPaths := withUplinkFailure("{at: 9s, action: degrade, uplinks: {name: east-1}, direction: out, delay: 1970ms}")
	// Version 2 permits broadband for the policy backup.
	permitBroadband := []string{"{action: edit, via: east-1, policy: {name: backup, transports: [private, broadband]}}", failUplink}
	leaveAfterEdit := func(instant float64) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			b.AddEdit("a", 0, 0.1, history.EditAcknowledged, 2)
			b.AddVersion(fixture.EastBranch, 0, 1, "11")
			b.AddVersion(fixture.EastBranch, 20, 2, "22")
			leaveAt("backup", instant)(b)
		}
	}
	failWiredUplinks := func(selector string) []string {
		return []string{
			"{at: 10s, action: fail, uplinks: {carrier: mpls, " + selector + "}}", "{at: 10s, action: fail, uplinks: {carrier: isp, " + selector + "}}",
			"{action: kill, sites: {role: relay}}",
		}
	}
	stayOnPathToBranch := func(b *fixture.Builder) {
		b.OpenFlowTo(mesh.Destination{Site: fixture.WestBranch}, "payment", 1, 90).Place(1, mesh.Path{Site: fixture.WestBranch})
	}
	rebindTwice := []string{
		"{at: 10s, action: rebind, uplinks: {name: east-1, carrier: lte}}", "{at: 11s, action: rebind, uplinks: {name: east-1, carrier: lte}}",
		"{at: 30s, action: fail, uplinks: {name: east-1, carrier: lte}}",
	}
	stayOnCellular := func(resumeTime float64) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			b.AddDeliveries(fixture.LTEPath, 0, 10, 0)
			b.AddDeliveries(fixture.LTEPath, resumeTime, 30, 0)
			b.OpenFlowTo(mesh.Destination{Site: fixture.DCWest}, "payment", 1, 90).Place(1, fixture.LTEPath).
				Move(31, fixture.MPLSPath, mesh.ReasonPathFailed)
		}
	}
	runPromiseCases(t, func(p Promises) Verdict { return p.Failover }, map[string]promiseCase{
		"after 3 s":  {[]string{failUplink}, leaveAt("payment", 13), ""},
		"1 ms later": {[]string{failUplink}, leaveAt("payment", 13.001), violation},
		"one direction": {
			[]string{"{at: 10s, action: fail, trunk: {region: east, carrier: mpls}, direction: in}"}, leaveAt("payment", 14), violation,
		},
		"delayed alternatives": {
			withUplinkFailure("{at: 9s, action: degrade, uplinks: {name: east-1}, delay: 20ms}"), leaveAt("payment", 14), violation,
		},
		"3 s and a pause of 1 s":     {pauseBriefly, leaveAt("payment", 14), ""},
		"3.1 s and a pause of 1 s":   {pauseBriefly, leaveAt("payment", 14.1), violation},
		"4.2 s, round trip of 2 s":   {delayAlternatives("1970ms"), leaveAt("payment", 14.2), ""},
		"4.3 s, round trip of 2 s":   {delayAlternatives("1970ms"), leaveAt("payment", 14.3), violation},
		"round trip over 2.5 s":      {delayAlternatives("2471ms"), leaveAt("payment", 60), ""},
		"3 s after an edit":          {permitBroadband, leaveAfterEdit(23), ""},
		"4 s after an edit":          {permitBroadband, leaveAfterEdit(24), violation},
		"idle tunnel with one NAT":   {failWiredUplinks("name: west-1"), stayOnPathToBranch, "[east-1/isp > west-1/lte] delivered"},
		"idle tunnel with two NATs":  {failWiredUplinks("profile: branch"), stayOnPathToBranch, ""},
		"no permitted path":          {[]string{failUplink}, leaveAt("backup", 60), ""},
		"3 s after the first repair": {failAlternatives, leaveAt("payment", 23), ""},
		"4 s after the first repair": {failAlternatives, leaveAt("payment", 24), "delivered for 4s from 30s"},
		"3 s after the source wakes": {pauseSource, leaveAt("payment", 23), ""},
		"4 s after the source wakes": {pauseSource, leaveAt("payment", 24), violation},
		"3 s after a quorum's read":  {loseDisk, leaveAfterRead(23), ""},
		"4 s after a quorum's read":  {loseDisk, leaveAfterRead(24), violation},
		"only a relay delivers": {
			[]string{"{at: 10s, action: fail, core: {between: [east, west]}, for: 4s}"}, leaveAt("payment", 14), "dc-north",
		},
		"5 s on a path with a round trip of 2 s":     {delayFailedPath("5s", "2s"), leaveAt("payment", 15), ""},
		"5.1 s on a path with a round trip of 2 s":   {delayFailedPath("5s", "2s"), leaveAt("payment", 15.1), violation},
		"3.1 s on a path with a round trip of 1 s":   {delayFailedPath("5s", "1s"), leaveAt("payment", 13.1), violation},
		"3.1 s on a path that slows after its fault": {delayFailedPath("11s", "2s"), leaveAt("payment", 13.1), violation},
		"6.1 s, both round trips of 2 s":             {delayAllPaths, leaveAt("payment", 16.1), ""},
		"6.3 s, both round trips of 2 s":             {delayAllPaths, leaveAt("payment", 16.3), violation},
		"two rebinds, and a packet after 2.9 s":      {rebindTwice, stayOnCellular(12.9), ""},
		"two rebinds, and a packet after 3.1 s":      {rebindTwice, stayOnCellular(13.1), "which delivered nothing from 20s"},
		"lowest priority": {listEditEvents(failUplink), func(b *fixture.Builder) {
			b.Scenario.Events[0].Edit.Policy.Priority = new(7)
			b.AddEdit("a", 0, 0.1, history.EditAcknowledged, 2)
			leaveAt("payment", 14)(b)
		}, violation},
	})
}

func TestBaselineStrategyDoesNotPromiseFailover(t *testing.T) {
	for strategy, expectedCount := range map[string]int{"default": 1, "conventional": 0} {
		builder := fixture.NewBuilder(t, failUplink)
		builder.Run.Strategy = strategy
		builder.AddDeliveries(fixture.MPLSPath, 0, 10, 0)
		builder.OpenFlow(1, 90).Place(1, fixture.MPLSPath).Bind(1.1, fixture.MPLSPath)
		promises := checkHistory(t, builder)
		if promises.Failover.Violations != 1 || promises.CountViolations() != expectedCount {
			t.Errorf("strategy %s: %+v, expected one violation of failover, of which %d count", strategy, promises, expectedCount)
		}
	}
}
