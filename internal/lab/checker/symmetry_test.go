package checker

import (
	"testing"

	"pathmesh.example/pathmesh/internal/lab/history"
	fixture "pathmesh.example/pathmesh/internal/lab/history/historytest"
	"pathmesh.example/pathmesh/internal/mesh"
)

func TestSymmetry(t *testing.T) {
	const (
		unbound  = "the destination followed [no path]"
		outdated = "the destination followed [east-1/mpls > dc-west/mpls]"
	)
	placeFlow := func(b *fixture.Builder) fixture.Flow { return b.OpenFlow(1, 90).Place(1, fixture.MPLSPath) }
	// The source moves the flow at 10 s to a path with a round trip of 30 ms.
	bindMove := func(instant float64) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			placeFlow(b).Bind(1.1, fixture.MPLSPath).Move(10, fixture.ISPPath, mesh.ReasonLowerCost).Bind(instant, fixture.ISPPath)
		}
	}
	restart := []string{"{at: 10s, for: 5s, action: kill, sites: {name: dc-west}}"}
	bindAfterRestart := func(instant float64) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			b.AddDeliveries(fixture.MPLSPath, 0, 10, 0)
			b.AddDeliveries(fixture.MPLSPath, 16, 90, 0)
			placeFlow(b).Bind(1.1, fixture.MPLSPath).Bind(instant, fixture.MPLSPath)
		}
	}
	// The one-way delay is 511 ms, and the history joins the deliveries of the two processes.
	slowRestart := []string{
		"{at: 10s, for: 1s, action: kill, sites: {name: dc-west}}", "{at: 5s, action: degrade, uplinks: {name: dc-west}, delay: 500ms}",
	}
	bindAfterShortRestart := func(instant float64) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			b.AddDeliveries(fixture.MPLSPath, 0, 90, 0)
			placeFlow(b).Bind(1.1, fixture.MPLSPath).Bind(instant, fixture.MPLSPath)
		}
	}
	// The path enters the NAT of the destination's cellular uplink, and first delivers at 10 s.
	bindBehindNAT := func(local mesh.UplinkIndex, instant float64) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			path, destination := mesh.Path{Site: fixture.WestBranch, Local: local, Remote: fixture.LTE}, b.Site(fixture.WestBranch)
			destination.Deliveries = []history.DeliveryPeriod{
				{FromSite: fixture.EastBranch, FromUplink: path.Local, ToUplink: path.Remote, Start: fixture.At(10), End: fixture.At(90)},
			}
			b.OpenFlowTo(mesh.Destination{Site: path.Site}, "payment", 1, 90).Place(1, path).Bind(instant, path)
		}
	}
	restartBranch := []string{"{at: 1s, for: 1s, action: kill, sites: {name: west-1}}"}
	delayISP := func(delay string) []string {
		return []string{"{at: 5s, action: degrade, trunk: {region: east, carrier: isp}, delay: " + delay + "}"}
	}
	degradeISP := func(loss string) []string {
		return []string{"{at: 5s, for: 15s, action: degrade, trunk: {region: east, carrier: isp}, loss: " + loss + "}"}
	}
	runPromiseCases(t, func(p Promises) Verdict { return p.Symmetry }, map[string]promiseCase{
		"after 1 s and a round trip":       {nil, bindMove(11.03), ""},
		"1 ms later":                       {nil, bindMove(11.031), outdated},
		"recorded before the move":         {nil, bindMove(9.99), ""},
		"never bound":                      {nil, func(b *fixture.Builder) { placeFlow(b) }, unbound},
		"heavy loss":                       {degradeISP("10%"), bindMove(21), ""},
		"too long after heavy loss":        {degradeISP("10%"), bindMove(21.1), outdated},
		"round trip of 2.5 s":              {delayISP("1235ms"), bindMove(20), outdated},
		"round trip over 2.5 s":            {delayISP("1236ms"), bindMove(20), ""},
		"light loss":                       {degradeISP("5%"), bindMove(12), outdated},
		"paused source":                    {[]string{"{at: 10001ms, for: 10s, action: pause, sites: {name: east-1}}"}, bindMove(21), ""},
		"paused destination":               {[]string{"{at: 9s, for: 11s, action: pause, sites: {name: dc-west}}"}, bindMove(21), ""},
		"1 s after a restart's first send": {restart, bindAfterRestart(17), ""},
		"2 s after a restart's first send": {restart, bindAfterRestart(18), unbound},
		"in time after a short restart":    {slowRestart, bindAfterShortRestart(13.5), ""},
		"late after a short restart":       {slowRestart, bindAfterShortRestart(13.6), unbound},
		"1 s after one NAT opens":          {nil, bindBehindNAT(fixture.ISP, 11), unbound},
		"1 s after two NATs open":          {nil, bindBehindNAT(fixture.LTE, 11), ""},
		"2 s after two NATs open":          {nil, bindBehindNAT(fixture.LTE, 12), unbound},
		"3 s after a restart behind a NAT": {restartBranch, bindBehindNAT(fixture.LTE, 5), ""},
		"4 s after a restart behind a NAT": {restartBranch, bindBehindNAT(fixture.LTE, 6), unbound},
		"another version": {nil, func(b *fixture.Builder) {
			placeFlow(b).AddEvent(fixture.DCWest, 1.1, history.FlowEvent{
				Kind: history.FlowBound, Path: fixture.MPLSPath.Reverse(fixture.EastBranch), Version: 2,
			})
		}, "under version 2"},
		"another site of the service": {nil, func(b *fixture.Builder) {
			southPath := mesh.Path{Site: fixture.DCSouth}
			b.OpenFlowTo(mesh.Destination{Service: 1}, "payment", 1, 90).Place(1, fixture.MPLSPath).
				Move(1.1, southPath, mesh.ReasonPathFailed).Bind(1.2, southPath).Bind(1.3, fixture.MPLSPath)
		}, ""},
	})
}
