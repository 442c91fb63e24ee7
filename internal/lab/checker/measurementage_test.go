package checker

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	fixture "pathmesh.example/pathmesh/internal/lab/history/historytest"
	"pathmesh.example/pathmesh/internal/mesh"
)

func TestMeasurementAge(t *testing.T) {
	// The decision is made at 30 s.
	placeFlow := func(path mesh.Path, reason mesh.Reason, statedAge time.Duration) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			b.OpenFlow(30, 90).AddEvent(fixture.EastBranch, 30,
				history.FlowEvent{Kind: history.FlowPlaced, Path: path, Reason: reason, MeasurementAge: statedAge})
		}
	}
	placeAfterDeliveries := func(lastArrival float64, delay, statedAge time.Duration) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			b.AddDeliveries(fixture.MPLSPath, 0, lastArrival, delay)
			b.AddDeliveries(fixture.MPLSPath, 40, 90, 0)
			b.AddDeliveries(fixture.ISPPath, 0, 90, 0)
			placeFlow(fixture.MPLSPath, mesh.ReasonWithinSLA, statedAge)(b)
		}
	}
	const isolation = "{at: 10s, action: fail, uplinks: {name: east-1}}"
	placeUnchecked := func(lastArrival float64) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			b.AddDeliveries(fixture.ISPPath, 0, lastArrival, 0)
			placeFlow(fixture.MPLSPath, mesh.ReasonDefaultPath, 0)(b)
		}
	}
	removeFlow := func(b *fixture.Builder) {
		b.AddDeliveries(fixture.MPLSPath, 0, 90, 0)
		b.OpenFlow(1, 90).Place(1, fixture.MPLSPath).AddEvent(fixture.EastBranch, 20, history.FlowEvent{Kind: history.FlowRemoved})
	}
	const pause = "{at: 10s, for: 15s, action: pause, sites: {name: east-1}}"
	moveAroundPause := func(bindingTime float64) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			b.AddDeliveries(fixture.MPLSPath, 0, 90, 0)
			b.AddDeliveries(fixture.ISPPath, 0, 10, 0)
			b.OpenFlow(1, 90).Place(1, fixture.MPLSPath).Bind(bindingTime, fixture.ISPPath).Move(25, fixture.ISPPath, mesh.ReasonLowerCost)
		}
	}
	moveAt := func(instant float64, reason mesh.Reason) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			b.AddDeliveries(fixture.ISPPath, 0, 10, 0)
			b.AddDeliveries(fixture.MPLSPath, 0, 10, 0)
			b.OpenFlow(1, 90).Place(1, fixture.ISPPath).Move(instant, fixture.MPLSPath, reason)
		}
	}
	degradeMPLS := func(fields string) []string {
		return []string{"{action: degrade, trunk: {region: east, carrier: mpls}, " + fields + "}"}
	}
	placeOnSecondDefault := placeFlow(fixture.ISPPath, mesh.ReasonDefaultPath, 0)
	placeAfterWait := func(requestTime float64, path mesh.Path) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			b.OpenFlowTo(mesh.Destination{Site: path.Site}, "payment", requestTime, 90).
				AddEvent(fixture.EastBranch, 30, history.FlowEvent{Kind: history.FlowPlaced, Path: path, Reason: mesh.ReasonDefaultPath})
		}
	}
	failUntil := func(end, carrier string) string {
		return "{at: 0s, for: " + end + ", action: fail, uplinks: {name: east-1, carrier: " + carrier + "}}"
	}
	cellularTunnel := mesh.Path{Site: fixture.WestBranch, Local: fixture.LTE, Remote: fixture.LTE}
	delayTunnelIntoNAT := func(delay string) []string {
		return []string{
			"{action: fail, uplinks: {name: west-1, carrier: mpls}}", "{action: fail, uplinks: {name: west-1, carrier: isp}}",
			"{action: degrade, uplinks: {name: east-1, carrier: isp}, delay: " + delay + "}",
		}
	}
	placeAfterRestart := func(requestTime float64) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			b.AddDeliveries(fixture.ISPPath, 28.1, 90, 0)
			b.AddDeliveries(fixture.MPLSPath, 28.1, 90, 0)
			b.OpenFlow(requestTime, 90).AddEvent(fixture.EastBranch, 30,
				history.FlowEvent{Kind: history.FlowPlaced, Path: fixture.ISPPath, Reason: mesh.ReasonDefaultPath})
		}
	}
	runPromiseCases(t, func(p Promises) Verdict { return p.MeasurementAge }, map[string]promiseCase{
		"destination restarts during the wait": {
			[]string{"{at: 10s, for: 18s, action: kill, sites: {name: dc-west}}"}, placeAfterRestart(27), "default_path prefers",
		},
		"request during the source's startup": {
			[]string{"{at: 10s, for: 18s, action: kill, sites: {name: east-1}}"}, placeAfterRestart(28.05), "default_path prefers",
		},
		"stated age of 10 s":          {nil, placeAfterDeliveries(20, 0, 10*time.Second), ""},
		"stated age over 10 s":        {nil, placeAfterDeliveries(30, 0, 10*time.Second+1), "exceeds 10s"},
		"last delivery over 10 s ago": {nil, placeAfterDeliveries(19, 0, 9*time.Second), "was sent 11s earlier"},
		"packets held for 12 s":       {nil, placeAfterDeliveries(35, 12*time.Second, time.Second), "was sent 12s earlier"},
		"understated age":             {nil, placeAfterDeliveries(25, 0, time.Second), "last delivered a packet to east-1 5s earlier"},
		"no delivery":                 {nil, placeFlow(fixture.MPLSPath, mesh.ReasonBestEffort, 0), "never delivered a packet to east-1"},
		"default path":                {nil, placeFlow(fixture.MPLSPath, mesh.ReasonDefaultPath, 0), ""},
		"default path out of order":   {nil, placeFlow(fixture.ISPPath, mesh.ReasonDefaultPath, 0), "prefers [east-1/mpls > dc-west/mpls]"},
		"first default path is dead":  {[]string{failUplink}, placeFlow(fixture.ISPPath, mesh.ReasonDefaultPath, 0), ""},
		"unchecked after 10 s":        {[]string{isolation}, placeUnchecked(20), ""},
		"unchecked after 9 s":         {[]string{isolation}, placeUnchecked(21), "had heard dc-west"},
		"unchecked after a pause": {
			[]string{isolation, "{at: 20s, for: 1s, action: pause, sites: {name: east-1}}"}, placeUnchecked(10), "run for only 9s",
		},
		"slower first default path": {degradeMPLS("delay: 19ms"), placeOnSecondDefault, "default_path prefers"},
		"lossy first default path":  {degradeMPLS("loss: 5%"), placeOnSecondDefault, "default_path prefers"},
		"over twice as slow":        {degradeMPLS("delay: 20ms"), placeOnSecondDefault, "default_path prefers"},
		"round trip of 2.4 s":       {degradeMPLS("delay: 1190ms"), placeOnSecondDefault, "default_path prefers"},
		"round trip of 2.6 s":       {degradeMPLS("delay: 1290ms"), placeOnSecondDefault, ""},
		"first default path is behind a closed NAT": {[]string{
			"{action: fail, uplinks: {name: west-1, carrier: mpls}}", "{action: fail, uplinks: {name: west-1, carrier: isp}}",
		}, func(b *fixture.Builder) {
			b.OpenFlowTo(mesh.Destination{Site: fixture.WestBranch}, "payment", 30, 90).AddEvent(fixture.EastBranch, 30, history.FlowEvent{
				Kind: history.FlowPlaced, Reason: mesh.ReasonDefaultPath,
				Path: mesh.Path{Site: fixture.WestBranch, Local: fixture.LTE, Remote: fixture.LTE},
			})
		}, "prefers [east-1/isp > west-1/lte]"},
		"slow tunnel into a closed NAT, whole check": {delayTunnelIntoNAT("1s"), placeAfterWait(27.4, cellularTunnel), ""},
		"slow tunnel into a closed NAT, short check": {delayTunnelIntoNAT("1s"), placeAfterWait(27.6, cellularTunnel), "default_path prefers"},
		"fast tunnel into a closed NAT, whole check": {delayTunnelIntoNAT("300ms"), placeAfterWait(27.4, cellularTunnel), "default_path prefers"},
		"two tunnels recover during the check": {
			[]string{failUntil("29s", "mpls"), failUntil("29s", "isp")}, placeAfterWait(27, fixture.ISPPath), "",
		},
		"all tunnels recover during the wait": {
			[]string{failUntil("29s", "mpls"), failUntil("29s", "isp"), failUntil("29s", "lte")}, placeAfterWait(27, fixture.ISPPath),
			"default_path prefers",
		},
		"over twice as slow, after a wait": {degradeMPLS("delay: 100ms"), func(b *fixture.Builder) {
			b.AddDeliveries(fixture.ISPPath, 29, 90, 0)
			b.OpenFlow(29, 90).AddEvent(fixture.EastBranch, 30,
				history.FlowEvent{Kind: history.FlowPlaced, Path: fixture.ISPPath, Reason: mesh.ReasonDefaultPath})
		}, "default_path prefers"},
		"first default path was just repaired": {
			[]string{"{at: 10s, for: 19s, action: fail, uplinks: {name: east-1, carrier: mpls}}"}, placeOnSecondDefault, "default_path prefers",
		},
		"default move after a return of 2 s": {
			[]string{"{at: 10s, for: 3s, action: fail, uplinks: {name: east-1}}", "{at: 15s, action: fail, uplinks: {name: east-1}}"},
			moveAt(21, mesh.ReasonDefaultPath), "delivered for 2s",
		},
		"default move beside a live second path": {[]string{"{at: 10s, action: fail, uplinks: {name: east-1, carrier: isp}}"}, func(b *fixture.Builder) {
			b.AddDeliveries(fixture.ISPPath, 0, 10, 0)
			b.AddDeliveries(fixture.LTEPath, 0, 90, 0)
			b.OpenFlow(1, 90).PlacePair(1, fixture.ISPPath, mesh.SecondPath{Path: fixture.LTEPath}).Move(21, fixture.MPLSPath, mesh.ReasonDefaultPath)
		}, "[east-1/lte"},
		"move understates its age":     {nil, moveAt(11, mesh.ReasonLowerCost), "last delivered a packet to east-1 1s earlier"},
		"default move after 10 s":      {[]string{isolation}, moveAt(20, mesh.ReasonDefaultPath), ""},
		"default move after 6 s":       {[]string{isolation}, moveAt(16, mesh.ReasonDefaultPath), "delivered for"},
		"default move after a pause":   {[]string{isolation, pause}, moveAt(26, mesh.ReasonDefaultPath), "delivered for"},
		"flow dropped":                 {nil, removeFlow, "dropped by its gateway"},
		"flow lost in a source's kill": {[]string{"{at: 20s, action: kill, sites: {name: east-1}}"}, removeFlow, ""},
		"no delivery on the second leg": {nil, func(b *fixture.Builder) {
			b.AddDeliveries(fixture.RelayedPath.FirstLeg(), 0, 90, 0)
			placeFlow(fixture.RelayedPath, mesh.ReasonWithinSLA, time.Second)(b)
		}, "never delivered a packet to dc-north"},
		"acknowledgement read after a pause": {[]string{pause}, moveAroundPause(10.1), "was sent 15s earlier"},
		"move decided after a pause":         {[]string{pause}, moveAroundPause(25), "was sent 15s earlier"},
		"move on stale measurements": {nil, func(b *fixture.Builder) {
			b.AddDeliveries(fixture.MPLSPath, 0, 90, 0)
			b.AddDeliveries(fixture.ISPPath, 0, 10, 0)
			b.OpenFlow(1, 90).Place(1, fixture.MPLSPath).Move(25, fixture.ISPPath, mesh.ReasonLowerCost)
		}, "was sent 15s earlier"},
	})
}
