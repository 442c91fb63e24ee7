package checker

import (
	"testing"

	fixture "pathmesh.example/pathmesh/internal/lab/history/historytest"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

func TestStandbyMustBePermitted(t *testing.T) {
	record := func(policyName string, sender mesh.SiteID, standby mesh.Path) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			b.OpenFlowTo(mesh.Destination{Site: fixture.DCWest}, policyName, 0, 50).Place(0, fixture.MPLSPath).CopyOnStandby(sender, standby, 10, 11, 0)
		}
	}
	runPromiseCases(t, func(promises Promises) Verdict { return promises.PermittedPath }, map[string]promiseCase{
		"metered and critical":     {record: record("payment", fixture.EastBranch, fixture.LTEPath)},
		"forbidden transport":      {record: record("backup", fixture.EastBranch, fixture.ISPPath), expectedDetail: "does not permit"},
		"forbidden at the far end": {record: record("backup", fixture.DCWest, fixture.ISPPath), expectedDetail: "does not permit"},
		"metered and ordinary":     {record: record("default", fixture.EastBranch, fixture.LTEPath), expectedDetail: "neither critical nor interactive"},
		"metered and edited": {
			events: []string{"{at: 5s, action: edit, via: east-1, policy: {name: default, priority: 3}}"},
			record: record("default", fixture.EastBranch, fixture.LTEPath),
		},
	})
}

func TestStandbyNeedsAFreshMeasurement(t *testing.T) {
	record := func(lastDelivery float64) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			b.AddDeliveries(fixture.MPLSPath, -1, 50, 0)
			b.AddDeliveries(fixture.ISPPath, 0, lastDelivery, 0)
			b.OpenFlow(0, 50).Place(0, fixture.MPLSPath).CopyOnStandby(fixture.DCWest, fixture.ISPPath, 20, 21, 0)
		}
	}
	runPromiseCases(t, func(promises Promises) Verdict { return promises.MeasurementAge }, map[string]promiseCase{
		"9 s old":  {record: record(11)},
		"11 s old": {record: record(9), expectedDetail: "was sent 11s earlier"},
	})
}

func TestWorkingStandbyIsReplacedOnceInADwellTime(t *testing.T) {
	record := func(lastStart float64) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			b.OpenFlow(0, 90).Place(0, fixture.MPLSPath).CopyOnStandby(fixture.EastBranch, fixture.ISPPath, 10, 11, 0).
				CopyOnStandby(fixture.EastBranch, fixture.LTEPath, 20, 21, 0).CopyOnStandby(fixture.EastBranch, fixture.ISPPath, lastStart, lastStart+1, 0)
		}
	}
	recordBurst := func(hasOutage bool) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			b.SetLinkState(21.5, underlay.LinkState{Link: fixture.EastISPTrunkOut, Outage: hasOutage})
			b.SetLinkState(21.9, underlay.LinkState{Link: fixture.EastISPTrunkOut})
			b.OpenFlow(0, 90).Place(0, fixture.MPLSPath).CopyOnStandby(fixture.EastBranch, fixture.LTEPath, 10, 11, 0).
				CopyOnStandby(fixture.EastBranch, fixture.ISPPath, 20, 21, 0).CopyOnStandby(fixture.EastBranch, fixture.LTEPath, 22, 23, 0)
		}
	}
	degradeLTE := func(fault string) []string {
		return []string{"{at: 20400ms, action: degrade, uplinks: {name: east-1, carrier: lte}, " + fault + "}"}
	}
	bursts := []string{"{at: 15s, action: degrade, trunk: {region: east, carrier: isp}, loss: 3%, loss_burst: 300ms}"}
	runPromiseCases(t, func(promises Promises) Verdict { return promises.Dwell }, map[string]promiseCase{
		"it was in a loss burst":      {events: bursts, record: recordBurst(true)},
		"between loss bursts":         {events: bursts, record: recordBurst(false), expectedDetail: "in place of one that worked"},
		"after 30 s":                  {record: record(50)},
		"after 29 s":                  {record: record(49), expectedDetail: "in place of one that worked"},
		"it was down":                 {events: []string{"{at: 20500ms, action: fail, uplinks: {name: east-1, carrier: lte}}"}, record: record(22)},
		"it had 10% loss":             {events: degradeLTE("loss: 10%"), record: record(22), expectedDetail: "in place of one that worked"},
		"its delay rose":              {events: degradeLTE("delay: 60ms"), record: record(22)},
		"its delay rose 11 s earlier": {events: degradeLTE("delay: 60ms"), record: record(31.5), expectedDetail: "in place of one that worked"},
		"its far end was paused":      {events: []string{"{at: 20500ms, for: 1s, action: pause, sites: {name: dc-west}}"}, record: record(22)},
	})
}
