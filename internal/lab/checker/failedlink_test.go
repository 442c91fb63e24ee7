package checker

import (
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	fixture "pathmesh.example/pathmesh/internal/lab/history/historytest"
	"pathmesh.example/pathmesh/internal/mesh"
)

const failUplink = "{at: 10s, action: fail, uplinks: {name: east-1, carrier: mpls}}"

func TestFailedLink(t *testing.T) {
	const violation = "has delivered no round trip since 20s"
	placeFlow := func(request, reply float64, path mesh.Path) func(*fixture.Builder) {
		return func(b *fixture.Builder) { b.OpenFlow(request, 90).Place(reply, path) }
	}
	placeAtDeadline := placeFlow(13, 13, fixture.MPLSPath)
	placeOnDefault := func(instant float64) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			b.OpenFlow(instant, 90).AddEvent(fixture.EastBranch, instant,
				history.FlowEvent{Kind: history.FlowPlaced, Path: fixture.MPLSPath, Reason: mesh.ReasonDefaultPath})
		}
	}
	isolation := []string{failUplink, "{at: 10s, for: 20s, action: fail, uplinks: {name: east-1}}"}
	moveAt := func(instant float64, reason mesh.Reason) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			b.OpenFlow(1, 90).Place(1, fixture.ISPPath).Move(instant, fixture.MPLSPath, reason)
		}
	}
	runPromiseCases(t, func(p Promises) Verdict { return p.FailedLink }, map[string]promiseCase{
		"just before 3 s":           {[]string{failUplink}, placeFlow(12.999, 12.999, fixture.MPLSPath), ""},
		"at 3 s":                    {[]string{failUplink}, placeAtDeadline, violation},
		"requested before 3 s":      {[]string{failUplink}, placeFlow(12.9, 15, fixture.MPLSPath), ""},
		"move just before 3 s":      {[]string{failUplink}, moveAt(12.999, mesh.ReasonLowerCost), ""},
		"move at 3 s":               {[]string{failUplink}, moveAt(13, mesh.ReasonLowerCost), violation},
		"move to the default":       {isolation, moveAt(20, mesh.ReasonDefaultPath), ""},
		"early move to the default": {isolation, moveAt(16, mesh.ReasonDefaultPath), violation},
		"another uplink":            {[]string{failUplink}, placeFlow(15, 15, fixture.ISPPath), ""},
		"repaired before the reply": {
			[]string{"{at: 10s, for: 5s, action: fail, trunk: {region: east, carrier: mpls}}"}, placeFlow(14, 15, fixture.MPLSPath), "",
		},
		"two links in succession": {
			[]string{failUplink, "{at: 7s, for: 4s, action: fail, trunk: {region: west, carrier: mpls}}"}, placeFlow(12, 12, fixture.MPLSPath), "",
		},
		"two faults of one link": {[]string{
			failUplink, "{at: 8s, for: 3s, action: fail, uplinks: {name: east-1, carrier: mpls}}",
		}, placeFlow(12, 12, fixture.MPLSPath), "since 18s"},
		"only a branch is reachable": {[]string{"{at: 10s, action: partition, side: {profile: branch}}"}, func(b *fixture.Builder) {
			b.AddDeliveries(mesh.Path{Site: fixture.WestBranch}, 0, 90, 0)
			placeOnDefault(25)(b)
		}, violation},
		"only a branch behind a closed NAT is reachable": {[]string{
			"{at: 10s, action: partition, side: {profile: branch}}",
			"{action: fail, uplinks: {name: west-1, carrier: mpls}}", "{action: fail, uplinks: {name: west-1, carrier: isp}}",
		}, func(b *fixture.Builder) {
			b.AddDeliveries(mesh.Path{Site: fixture.WestBranch, Local: fixture.ISP, Remote: fixture.LTE}, 0, 20, 0)
			placeOnDefault(25)(b)
		}, violation},
		"a rebind has closed the only tunnel between two NATs": {[]string{
			"{at: 10s, action: partition, side: {profile: branch}}", "{at: 20s, action: rebind, uplinks: {name: west-1, carrier: lte}}",
			"{action: fail, uplinks: {profile: branch, carrier: mpls}}", "{action: fail, uplinks: {profile: branch, carrier: isp}}",
		}, func(b *fixture.Builder) {
			b.AddDeliveries(mesh.Path{Site: fixture.WestBranch, Local: fixture.LTE, Remote: fixture.LTE}, 0, 20, 0)
			b.Site(fixture.WestBranch).Deliveries = []history.DeliveryPeriod{{
				FromSite: fixture.EastBranch, FromUplink: fixture.LTE, ToUplink: fixture.LTE, Start: fixture.At(0), End: fixture.At(20),
			}}
			placeOnDefault(25)(b)
		}, ""},
		"every answer takes 20 s": {
			[]string{failUplink, "{at: 10s, action: degrade, uplinks: {name: east-1}, delay: 10s}"}, placeOnDefault(25), "",
		},
		"two rebinds": {slices.Repeat([]string{
			"{at: 10s, action: rebind, uplinks: {name: east-1, carrier: lte}}",
		}, 2), func(b *fixture.Builder) {
			b.AddDeliveries(fixture.LTEPath, 0, 10, 0)
			b.AddDeliveries(fixture.LTEPath, 12.5, 90, 0)
			placeFlow(13, 13, fixture.LTEPath)(b)
		}, ""},
		"99% loss": {
			[]string{"{at: 10s, action: degrade, trunk: {region: east, carrier: mpls}, loss: 99%}"}, placeAtDeadline, "",
		},
		"remote uplink, one way": {
			[]string{"{at: 10s, action: fail, uplinks: {name: dc-west, carrier: mpls}, direction: out}"}, placeAtDeadline, violation,
		},
		"trunk": {
			[]string{"{at: 10s, action: fail, trunk: {region: west, carrier: mpls}, direction: in}"}, placeAtDeadline, violation,
		},
		"core": {
			[]string{"{at: 10s, action: fail, core: {between: [east, west], network: private}}"}, placeAtDeadline, violation,
		},
		"minority side of a split": {[]string{"{at: 10s, action: partition, side: {region: east}}"}, placeAtDeadline, violation},
		"stopped relay": {
			[]string{"{at: 10s, action: kill, sites: {name: dc-north}}"}, placeFlow(13, 13, fixture.RelayedPath), violation,
		},
		"paused destination": {[]string{"{at: 10s, action: pause, sites: {name: dc-west}}"}, placeAtDeadline, violation},
		"source that just resumed": {
			[]string{failUplink, "{at: 5s, for: 8s, action: pause, sites: {name: east-1}}"}, placeAtDeadline, violation,
		},
		"default path":               {[]string{failUplink}, placeOnDefault(25), violation},
		"isolated gateway":           {isolation, placeOnDefault(25), ""},
		"just before isolation ends": {isolation, placeOnDefault(29.999), ""},
		"as isolation ends":          {isolation, placeOnDefault(30), violation},
		"only a replica is reachable": {
			[]string{failUplink, "{at: 10s, action: partition, side: {region: east}}"}, placeOnDefault(25), violation,
		},
		"NAT mapping never restored": {
			[]string{"{at: 10s, action: rebind, uplinks: {name: east-1, carrier: lte}}"}, placeFlow(13, 13, fixture.LTEPath), violation,
		},
		"within clock uncertainty": {[]string{failUplink}, func(b *fixture.Builder) {
			b.Run.ClockUncertainty = time.Millisecond
			placeAtDeadline(b)
		}, ""},
	})
}
