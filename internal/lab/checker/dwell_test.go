package checker

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	fixture "pathmesh.example/pathmesh/internal/lab/history/historytest"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

func TestDwell(t *testing.T) {
	const violation = "from [east-1/isp > dc-west/isp] to [east-1/mpls > dc-west/mpls]"
	// The flow moves to isp at 2 s, and back at the given time.
	moveTwice := func(instant float64) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			b.OpenFlow(1, 90).Place(1, fixture.MPLSPath).
				Move(2, fixture.ISPPath, mesh.ReasonPathFailed).Move(instant, fixture.MPLSPath, mesh.ReasonPathFailed)
		}
	}
	moveTwiceWithDelay := func(instant float64) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			b.Run.ObservationDelay = 100 * time.Millisecond
			moveTwice(instant)(b)
		}
	}
	bindLate := func(b *fixture.Builder) {
		b.OpenFlow(1, 90).Place(1, fixture.MPLSPath).Bind(1.1, fixture.MPLSPath).
			Move(2, fixture.ISPPath, mesh.ReasonSLABreach).Bind(2.5, fixture.ISPPath).
			Move(32, fixture.MPLSPath, mesh.ReasonSLABreach).Bind(32.1, fixture.MPLSPath)
	}
	// The destination makes the second move at 20 s, and the source when it gets the acknowledgement.
	bindFirst := func(b *fixture.Builder) {
		b.OpenFlow(1, 90).Place(1, fixture.MPLSPath).Bind(1.1, fixture.MPLSPath).
			Bind(2, fixture.ISPPath).Move(2.1, fixture.ISPPath, mesh.ReasonSLABreach).
			Bind(20, fixture.MPLSPath).Move(21, fixture.MPLSPath, mesh.ReasonPathFailed)
	}
	restart := []string{"{at: 3s, for: 2s, action: kill, sites: {name: east-1}}"}
	restoreAt := func(instant float64, path mesh.Path) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			b.OpenFlow(1, 90).Place(1, fixture.MPLSPath).Move(2, fixture.ISPPath, mesh.ReasonSLABreach).
				AddEvent(fixture.EastBranch, instant, history.FlowEvent{Kind: history.FlowBound, Path: path})
		}
	}
	moveAfterRestoration := func(instant float64, restoredPath mesh.Path) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			b.OpenFlow(1, 90).Place(1, fixture.LTEPath).Move(2, restoredPath, mesh.ReasonSLABreach).
				AddEvent(fixture.EastBranch, instant, history.FlowEvent{Kind: history.FlowBound, Path: fixture.ISPPath}).
				Move(instant+1, fixture.MPLSPath, mesh.ReasonSLABreach)
		}
	}
	// The queue grows in five equal steps from 18 s on, and stays.
	fillQueue := func(rampSeconds float64, delay time.Duration) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			for step := range 5 {
				state := underlay.LinkState{Link: fixture.EastISPTrunkOut, QueueDelay: delay * time.Duration(step+1) / 5}
				b.SetLinkState(18+rampSeconds*float64(step)/5, state)
			}
			moveTwice(20)(b)
		}
	}
	pauseSource := []string{"{at: 17s, for: 2s, action: pause, sites: {name: east-1}}"}
	failSlowPath := []string{
		"{at: 0s, action: degrade, trunk: {region: east, carrier: isp}, delay: 2s}",
		"{at: 10s, for: 5s, action: fail, trunk: {region: east, carrier: isp}}",
	}
	restartOnSlowPath := func(delay string) []string {
		return []string{
			"{at: 0s, action: degrade, trunk: {region: east, carrier: isp}, direction: out, delay: " + delay + "}",
			"{at: 15s, for: 4s, action: kill, sites: {name: east-1}}",
		}
	}
	// The first site misses its close, and the source reports no second move.
	returnToSite := func(b *fixture.Builder) {
		b.OpenFlow(1, 90).Place(1, fixture.MPLSPath).Bind(1.1, fixture.MPLSPath).Bind(2, fixture.ISPPath).
			Move(2.1, fixture.ISPPath, mesh.ReasonSLABreach).
			Move(10, mesh.Path{Site: fixture.RelayedPath.Relay}, mesh.ReasonPathFailed).Bind(20, fixture.MPLSPath)
	}
	const failFirstPath = "{at: 9s, for: 1500ms, action: fail, trunk: {region: east, carrier: isp}}"
	const killSecondSite = "{at: 15s, action: kill, sites: {name: dc-north}}"
	faultISP := func(fields string) []string { return []string{"{trunk: {region: east, carrier: isp}, " + fields + "}"} }
	runPromiseCases(t, func(p Promises) Verdict { return p.Dwell }, map[string]promiseCase{
		"after 30 s":       {nil, moveTwice(32), ""},
		"just before 30 s": {nil, moveTwice(31.999), violation},
		"failover starts the dwell": {
			[]string{"{at: 1500ms, for: 2s, action: fail, trunk: {region: east, carrier: mpls}}"}, moveTwice(20), violation,
		},
		"failed at the move":            {faultISP("at: 20s, action: fail"), moveTwice(20), ""},
		"fails after the move":          {faultISP("at: 20001ms, action: fail"), moveTwice(20), violation},
		"failed for 100 ms":             {faultISP("at: 17s, for: 100ms, action: fail"), moveTwice(20), ""},
		"failed for 99 ms":              {faultISP("at: 18s, for: 99ms, action: fail"), moveTwice(20), violation},
		"failed over 3 s ago":           {faultISP("at: 10s, for: 7050ms, action: fail"), moveTwice(20), violation},
		"round-trip delivery of 49%":    {faultISP("at: 10s, action: degrade, loss: 30%"), moveTwice(20), ""},
		"round-trip delivery of 50.4%":  {faultISP("at: 10s, action: degrade, loss: 29%"), moveTwice(20), "round-trip delivery 50.4%"},
		"900 ms of delay":               {faultISP("at: 10s, action: degrade, delay: 900ms"), moveTwice(20), violation},
		"latency spike":                 {faultISP("at: 19s, action: degrade, delay: 499ms"), moveTwice(20), violation},
		"no round trip for 1.1 s":       {faultISP("at: 18900ms, action: degrade, delay: 550ms"), moveTwice(20), ""},
		"step under 1.1 s":              {faultISP("at: 18s, action: degrade, delay: 549ms"), moveTwice(20), violation},
		"step after the move":           {faultISP("at: 20001ms, action: degrade, delay: 6s"), moveTwice(20), violation},
		"step that ends within 1.1 s":   {faultISP("at: 18s, for: 750ms, action: degrade, delay: 550ms"), moveTwice(20), violation},
		"delay step for 99 ms":          {faultISP("at: 19s, for: 99ms, action: degrade, delay: 6s"), moveTwice(20), violation},
		"no arrival after a delay step": {faultISP("at: 10s, action: degrade, delay: 6s"), moveTwice(20), ""},
		"arrivals after a delay step":   {faultISP("at: 10s, action: degrade, delay: 6s, direction: out"), moveTwice(20), violation},
		"restored on its path":          {restart, restoreAt(6, fixture.ISPPath), ""},
		"restored on its earlier path":  {restart, restoreAt(6, fixture.MPLSPath), violation},
		"restored there after 30 s":     {restart, restoreAt(32, fixture.MPLSPath), ""},
		"restart keeps the dwell":       {restart, moveAfterRestoration(6, fixture.ISPPath), violation},
		"restoration starts the dwell":  {restart, moveAfterRestoration(40, fixture.MPLSPath), violation},
		"paused destination":            {[]string{"{at: 10s, for: 9s, action: pause, sites: {name: dc-west}}"}, moveTwice(20), ""},
		"paused source":                 {[]string{"{at: 10s, for: 9s, action: pause, sites: {name: east-1}}"}, moveTwice(20), violation},
		"within the observation delay":  {nil, moveTwiceWithDelay(31.9), ""},
		"beyond the observation delay":  {nil, moveTwiceWithDelay(31.8), violation},
		"notification held by a pause": {
			[]string{"{at: 1200ms, for: 750ms, action: pause, sites: {name: east-1}}"}, moveTwiceWithDelay(31.2), "",
		},
		"destination sees under 30 s":   {nil, bindLate, "29.6s after its previous change"},
		"destination mirrors a failure": {faultISP("at: 31s, action: fail"), bindLate, ""},
		"destination moves first":       {faultISP("at: 16s, for: 1500ms, action: fail"), bindFirst, violation},
		"queue of 1.1 s at once":        {nil, fillQueue(0, 1100*time.Millisecond), ""},
		"queue of 2 s within 100 ms":    {nil, fillQueue(0.1, 2*time.Second), violation},
		"queue of 1 s at once":          {nil, fillQueue(0, time.Second), violation},
		"1.1 s of queue during a pause": {pauseSource, fillQueue(1, 1100*time.Millisecond), ""},
		"1 s of queue during a pause":   {pauseSource, fillQueue(1, time.Second), violation},
		"30% of packets held for 15 s":  {faultISP("at: 18s, action: degrade, reorder: 30%, reorder_delay: 15s"), moveTwice(20), violation},
		"slow path after an outage":     {failSlowPath, moveTwice(21), ""},
		"slow path that answers again":  {failSlowPath, moveTwice(23), violation},
		"no round trip since a restart": {restartOnSlowPath("1100ms"), moveTwice(21), ""},
		"round trip after a restart":    {restartOnSlowPath("900ms"), moveTwice(21), violation},
		"slow path long after restart":  {restartOnSlowPath("1100ms"), moveTwice(24), violation},
		"return from a failed site":     {[]string{failFirstPath, killSecondSite}, returnToSite, ""},
		"return from a live site":       {[]string{failFirstPath}, returnToSite, "from [east-1/mpls > dc-north/mpls]"},
		"queue overflow of 60%": {nil, func(b *fixture.Builder) {
			b.SetLinkState(19, underlay.LinkState{Link: fixture.EastISPTrunkOut, OverflowLoss: 0.6})
			moveTwice(20)(b)
		}, ""},
	})
}
