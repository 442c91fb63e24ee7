package checker

import (
	"testing"

	"pathmesh.example/pathmesh/internal/lab/history"
	fixture "pathmesh.example/pathmesh/internal/lab/history/historytest"
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	crashSource    = "{at: 11s, for: 9s, action: kill, sites: {name: east-1}}"
	rebootSource   = "{at: 11s, for: 9s, action: kill, sites: {name: east-1}, reboot: true}"
	loseSourceDisk = "{at: 11s, for: 9s, action: kill, sites: {name: east-1}, disk: empty}"
)

// restoreFlow records that the source got flow back just after its restart.
func restoreFlow(flow fixture.Flow, path mesh.Path, reason mesh.Reason) fixture.Flow {
	return flow.AddEvent(fixture.EastBranch, 20.1, history.FlowEvent{Kind: history.FlowBound, Path: path, Reason: reason})
}

func TestRestorationIsDecisionUnlessPeerUsesItsPath(t *testing.T) {
	restoreOnMPLS := func(peerPath mesh.Path) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			b.AddDeliveries(peerPath, 0, 10, 0)
			restoreFlow(b.OpenFlow(1, 90).Place(1, peerPath).Bind(1.1, peerPath), fixture.MPLSPath, mesh.ReasonDefaultPath)
		}
	}
	onPeerPath, elsewhere := restoreOnMPLS(fixture.MPLSPath), restoreOnMPLS(fixture.ISPPath)
	runPromiseCases(t, func(p Promises) Verdict { return p.VersionOrder }, map[string]promiseCase{
		"P2 on the peer's path": {[]string{loseSourceDisk}, onPeerPath, ""},
		"P2 elsewhere":          {[]string{loseSourceDisk}, elsewhere, "had lost its disk"},
	})
	runPromiseCases(t, func(p Promises) Verdict { return p.FailedLink }, map[string]promiseCase{
		"P3 on the peer's path": {[]string{crashSource, failUplink}, onPeerPath, ""},
		"P3 elsewhere":          {[]string{crashSource, failUplink}, elsewhere, "delivered no round trip"},
	})
	runPromiseCases(t, func(p Promises) Verdict { return p.MeasurementAge }, map[string]promiseCase{
		"P4 on the peer's path": {[]string{crashSource}, onPeerPath, ""},
		"P4 elsewhere":          {[]string{crashSource}, elsewhere, "had probed for less than 10s"},
	})
}

func TestPlacementOnThePeersPathIsADecisionAndNoChange(t *testing.T) {
	reopen := func(isPlacement bool) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			b.AddDeliveries(fixture.MPLSPath, 0, 10, 0)
			b.OpenFlow(1, 90).Place(1, fixture.ISPPath).Move(2, fixture.MPLSPath, mesh.ReasonLowerCost).Bind(2.1, fixture.MPLSPath).
				AddEvent(fixture.EastBranch, 20.1, history.FlowEvent{
					Kind: history.FlowBound, Path: fixture.MPLSPath, Reason: mesh.ReasonWithinSLA, IsPlacement: isPlacement,
				})
		}
	}
	runPromiseCases(t, func(p Promises) Verdict { return p.VersionOrder }, map[string]promiseCase{
		"P2 restored": {[]string{loseSourceDisk}, reopen(false), ""},
		"P2 placed":   {[]string{loseSourceDisk}, reopen(true), "had lost its disk"},
	})
	runPromiseCases(t, func(p Promises) Verdict { return p.FailedLink }, map[string]promiseCase{
		"P3 restored": {[]string{rebootSource, failUplink}, reopen(false), ""},
		"P3 placed":   {[]string{rebootSource, failUplink}, reopen(true), "delivered no round trip"},
	})
	runPromiseCases(t, func(p Promises) Verdict { return p.Dwell }, map[string]promiseCase{
		"P5 placed": {[]string{rebootSource}, reopen(true), ""},
	})
}

func TestDefaultOrderOfAReopenedTupleCountsFromItsRequest(t *testing.T) {
	reopen := func(b *fixture.Builder) {
		b.AddDeliveries(fixture.MPLSPath, 0, 10, 0)
		b.AddDeliveries(fixture.ISPPath, 20, 90, 0)
		b.OpenFlow(1, 90).Place(1, fixture.MPLSPath).AddEvent(fixture.EastBranch, 22, history.FlowEvent{
			Kind: history.FlowBound, Path: fixture.ISPPath, Reason: mesh.ReasonDefaultPath, IsPlacement: true,
		})
	}
	failFor := func(duration string) []string {
		return []string{rebootSource, "{at: 11s, for: " + duration + ", action: fail, uplinks: {name: east-1, carrier: mpls}}"}
	}
	runPromiseCases(t, func(p Promises) Verdict { return p.MeasurementAge }, map[string]promiseCase{
		"repaired before the request": {failFor("8s"), reopen, "default_path prefers"},
		"repaired during the wait":    {failFor("10800ms"), reopen, ""},
	})
}

func TestMoveThatOnlyPeerAppliedCountsFromThen(t *testing.T) {
	moveAgainAt := func(instant float64) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			flow := b.OpenFlow(1, 90).Place(1, fixture.LTEPath).Move(2, fixture.MPLSPath, mesh.ReasonLowerCost).
				Bind(2, fixture.MPLSPath).Bind(11, fixture.ISPPath)
			restoreFlow(flow, fixture.ISPPath, mesh.ReasonPathFailed).Move(instant, fixture.MPLSPath, mesh.ReasonLowerCost)
		}
	}
	events := []string{crashSource, "{at: 10s, for: 1s, action: fail, uplinks: {name: east-1, carrier: mpls}}"}
	runPromiseCases(t, func(p Promises) Verdict { return p.Dwell }, map[string]promiseCase{
		"30 s after the peer's move": {events, moveAgainAt(41), ""},
		"29 s after the peer's move": {events, moveAgainAt(40), "29s after its previous change"},
		"no failure before it":       {events[:1], moveAgainAt(41), "9s after its previous change"},
	})
}

func TestOnlyRebootMayUndoMove(t *testing.T) {
	undoMove := func(b *fixture.Builder) {
		flow := b.OpenFlow(1, 90).Place(1, fixture.MPLSPath).Bind(1.1, fixture.MPLSPath).Move(10.99, fixture.ISPPath, mesh.ReasonLowerCost)
		restoreFlow(flow, fixture.MPLSPath, mesh.ReasonWithinSLA)
	}
	runPromiseCases(t, func(p Promises) Verdict { return p.Dwell }, map[string]promiseCase{
		"crash":  {[]string{crashSource}, undoMove, "after its previous change"},
		"reboot": {[]string{rebootSource}, undoMove, ""},
		"reboot after the peer got the move": {[]string{rebootSource}, func(b *fixture.Builder) {
			flow := b.OpenFlow(1, 90).Place(1, fixture.MPLSPath).Bind(1.1, fixture.MPLSPath).Move(10.9, fixture.ISPPath, mesh.ReasonLowerCost)
			restoreFlow(flow.Bind(10.95, fixture.ISPPath), fixture.MPLSPath, mesh.ReasonWithinSLA)
		}, "after its previous change"},
		"lost disk": {[]string{loseSourceDisk}, undoMove, ""},
		"drop undone after 30 s": {[]string{"{at: 40s, for: 1s, action: kill, sites: {name: east-1}}"}, func(b *fixture.Builder) {
			b.OpenFlow(1, 90).PlacePair(1, fixture.ISPPath, noSecond).
				DecidePair(2, history.FlowSecondPathChanged, fixture.ISPPath, secondMPLS).BindPair(2.1, fixture.ISPPath, secondMPLS).
				DecidePair(39.99, history.FlowSecondPathChanged, fixture.ISPPath, noSecond).DecidePair(42, history.FlowBound, fixture.ISPPath, secondMPLS)
		}, ""},
	})
}

func TestFlowIsNewAgainOnlyIfNobodyHoldsIt(t *testing.T) {
	// The first site misses its close, and returns the flow.
	leaveFirstSite := func(b *fixture.Builder) fixture.Flow {
		southPath := mesh.Path{Site: fixture.DCSouth}
		flow := b.OpenFlowTo(mesh.Destination{Service: 1}, "payment", 1, 90).Place(1, fixture.MPLSPath).Bind(1.1, fixture.MPLSPath)
		return flow.Bind(6, southPath).Move(6.1, southPath, mesh.ReasonPathFailed)
	}
	restoreAtFirstSite := func(b *fixture.Builder) { restoreFlow(leaveFirstSite(b), fixture.MPLSPath, mesh.ReasonWithinSLA) }
	const (
		cutFirstSite      = "{at: 2s, for: 10s, action: partition, side: {name: dc-west}}"
		restartSecondSite = "{at: 12s, for: 1s, action: kill, sites: {name: dc-south}}"
	)
	runPromiseCases(t, func(p Promises) Verdict { return p.ServiceAffinity }, map[string]promiseCase{
		"nobody holds it":              {[]string{cutFirstSite, rebootSource, restartSecondSite}, restoreAtFirstSite, ""},
		"the peer holds it":            {[]string{cutFirstSite, loseSourceDisk}, restoreAtFirstSite, "bound from"},
		"the source's memory holds it": {[]string{cutFirstSite, crashSource, restartSecondSite}, restoreAtFirstSite, "bound from"},
	})
	runPromiseCases(t, func(p Promises) Verdict { return p.VersionOrder }, map[string]promiseCase{
		"a new flow is a decision": {[]string{cutFirstSite, loseSourceDisk, restartSecondSite}, restoreAtFirstSite, "had lost its disk"},
	})
}

func TestChangeOfSiteThatNeverArrivedBeforeARebootDidNotHappen(t *testing.T) {
	restoreAtFirstSite := func(b *fixture.Builder) {
		flow := b.OpenFlowTo(mesh.Destination{Service: 1}, "payment", 1, 90).Place(1, fixture.MPLSPath).Bind(1.1, fixture.MPLSPath)
		restoreFlow(flow.Move(10.99, mesh.Path{Site: fixture.DCSouth}, mesh.ReasonPathFailed), fixture.MPLSPath, mesh.ReasonWithinSLA)
	}
	const cutFirstSite = "{at: 2s, for: 10s, action: partition, side: {name: dc-west}}"
	runPromiseCases(t, func(p Promises) Verdict { return p.VersionOrder }, map[string]promiseCase{
		"lost disk": {[]string{cutFirstSite, loseSourceDisk}, restoreAtFirstSite, ""},
	})
	runPromiseCases(t, func(p Promises) Verdict { return p.Dwell }, map[string]promiseCase{
		"reboot": {[]string{cutFirstSite, rebootSource}, restoreAtFirstSite, ""},
		"crash":  {[]string{cutFirstSite, crashSource}, restoreAtFirstSite, "after its previous change"},
	})
}

func TestBindingCountsForARoundTripAfterItsSiteStops(t *testing.T) {
	restore := func(b *fixture.Builder) {
		restoreFlow(b.OpenFlow(1, 90).Place(1, fixture.MPLSPath).Bind(1.1, fixture.MPLSPath), fixture.MPLSPath, mesh.ReasonWithinSLA)
	}
	listEvents := func(killTime, slowCarrier string) []string {
		return []string{
			loseSourceDisk, "{at: 15s, for: 9s, action: degrade, uplinks: {name: east-1, carrier: " + slowCarrier + "}, delay: 200ms}",
			"{at: " + killTime + ", for: 9s, action: kill, sites: {name: dc-west}}",
		}
	}
	runPromiseCases(t, func(p Promises) Verdict { return p.VersionOrder }, map[string]promiseCase{
		"0.2 s before the restoration": {listEvents("19.9s", "mpls"), restore, ""},
		"answer on another path":       {listEvents("19.9s", "lte"), restore, ""},
		"1.1 s before the restoration": {listEvents("19s", "mpls"), restore, "had lost its disk"},
	})
}

func TestFlowThatIsNewAgainHasNoDwellTimeAtEitherEnd(t *testing.T) {
	moveAfterRestoration := func(b *fixture.Builder) fixture.Flow {
		flow := b.OpenFlow(1, 90).Place(1, fixture.MPLSPath).Bind(1.1, fixture.MPLSPath)
		return restoreFlow(flow, fixture.ISPPath, mesh.ReasonWithinSLA).Bind(20.2, fixture.ISPPath).Move(25, fixture.MPLSPath, mesh.ReasonLowerCost)
	}
	const restartPeer = "{at: 12s, for: 1s, action: kill, sites: {name: dc-west}}"
	runPromiseCases(t, func(p Promises) Verdict { return p.Dwell }, map[string]promiseCase{
		"nobody holds it":   {[]string{rebootSource, restartPeer}, func(b *fixture.Builder) { moveAfterRestoration(b).Bind(25.1, fixture.MPLSPath) }, ""},
		"the peer holds it": {[]string{rebootSource}, func(b *fixture.Builder) { moveAfterRestoration(b) }, "after its previous change"},
	})
}

func TestReopenedFlowNeedsDecision(t *testing.T) {
	reopenAt := func(instant float64) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			b.OpenFlow(1, 90).Place(1, fixture.MPLSPath).AddEvent(fixture.EastBranch, 11, history.FlowEvent{Kind: history.FlowRemoved}).
				AddEvent(fixture.EastBranch, instant, history.FlowEvent{Kind: history.FlowBound, Path: fixture.MPLSPath, Reason: mesh.ReasonWithinSLA})
		}
	}
	runPromiseCases(t, func(p Promises) Verdict { return p.Availability }, map[string]promiseCase{
		"2 s after the reboot":  {[]string{rebootSource}, reopenAt(22), ""},
		"10 s after the reboot": {[]string{rebootSource}, reopenAt(30), "got no decision"},
	})
}

func TestReopenedFlowMayWaitTheFailoverDelayOnlyForItsSilentSite(t *testing.T) {
	reopenAt := func(instant float64) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			b.OpenFlowTo(mesh.Destination{Service: 1}, "payment", 1, 90).Place(1, fixture.MPLSPath).
				AddEvent(fixture.EastBranch, 11, history.FlowEvent{Kind: history.FlowRemoved}).
				AddEvent(fixture.EastBranch, instant, history.FlowEvent{Kind: history.FlowBound, Path: mesh.Path{Site: fixture.DCSouth}})
		}
	}
	openNewFlow := func(requestTime, instant float64) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			b.OpenFlowTo(mesh.Destination{Service: 1}, "payment", requestTime, 90).Place(instant, mesh.Path{Site: fixture.DCSouth})
		}
	}
	openSecondFlow := func(b *fixture.Builder) {
		openNewFlow(1, 1)(b)
		openNewFlow(15, 19)(b)
	}
	restartAt := func(instant string) string {
		return "{at: " + instant + ", for: 1s, action: kill, sites: {name: east-1}}"
	}
	const cutSiteLong = "{at: 12s, action: partition, side: {name: dc-west}}"
	const pauseSourceLong = "{at: 5s, for: 25s, action: pause, sites: {name: east-1}}"
	const pauseSource = "{at: 21s, for: 9s, action: pause, sites: {name: east-1}}"
	const delaySite = "{at: 12s, action: degrade, uplinks: {name: dc-west}, delay: 600ms}"
	const cutSiteLater = "{at: 23s, for: 30s, action: partition, side: {name: dc-west}}"
	const cutSite = "{at: 12s, for: 30s, action: partition, side: {name: dc-west}}"
	runPromiseCases(t, func(p Promises) Verdict { return p.Availability }, map[string]promiseCase{
		"3 s for a silent site":                {[]string{rebootSource, cutSite}, reopenAt(23), ""},
		"9 s for a site that fails after 3 s":  {[]string{rebootSource, cutSiteLater}, reopenAt(29), ""},
		"10 s for a site that fails after 3 s": {[]string{rebootSource, cutSiteLater}, reopenAt(30), "got no decision"},
		"4 s for a new flow":                   {[]string{rebootSource, cutSite}, openNewFlow(25, 29), ""},
		"5 s for a new flow":                   {[]string{rebootSource, cutSite}, openNewFlow(25, 30), "got no decision"},
		"4 s for a new flow without a reboot":  {[]string{cutSite}, openNewFlow(35, 39), "got no decision"},
		"4 s after a pause":                    {[]string{rebootSource, cutSite, pauseSource}, reopenAt(34), ""},
		"6 s for a slow site":                  {[]string{rebootSource, delaySite}, reopenAt(26), ""},
		"4 s after the first boot":             {[]string{cutSite}, openNewFlow(15, 19), ""},
		"4 s for a site that has answered":     {[]string{cutSite}, openSecondFlow, "got no decision"},
		"4 s after a restart in doubt":         {[]string{restartAt("20s"), cutSiteLong}, openNewFlow(40, 44), ""},
		"4 s after a restart in a pause":       {[]string{pauseSourceLong, restartAt("30s"), cutSiteLong}, openNewFlow(40, 44), ""},
		"4 s after a later restart":            {[]string{restartAt("30s"), cutSiteLong}, openNewFlow(40, 44), "got no decision"},
		"6 s for a silent site":                {[]string{rebootSource, cutSite}, reopenAt(26), "got no decision"},
		"6 s for a live site":                  {[]string{rebootSource}, reopenAt(26), "got no decision"},
	})
}

func TestPeerMayLeaveRestoredPathWithinTheObservationDelay(t *testing.T) {
	leaveAt := func(instant float64) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			b.Run.ObservationDelay = fixture.At(0.05) - fixture.At(0)
			flow := b.OpenFlow(1, 90).Place(1, fixture.MPLSPath).Bind(1.1, fixture.MPLSPath).Bind(instant, fixture.ISPPath)
			restoreFlow(flow, fixture.MPLSPath, mesh.ReasonWithinSLA)
		}
	}
	runPromiseCases(t, func(p Promises) Verdict { return p.VersionOrder }, map[string]promiseCase{
		"just after":       {[]string{loseSourceDisk}, leaveAt(20.13), ""},
		"certainly before": {[]string{loseSourceDisk}, leaveAt(20.04), "had lost its disk"},
	})
}
