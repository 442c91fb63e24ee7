package checker

import (
	"testing"

	"pathmesh.example/pathmesh/internal/lab/history"
	fixture "pathmesh.example/pathmesh/internal/lab/history/historytest"
)

// listEditEvents returns an edit event, to which recorded edits refer, followed by faults.
func listEditEvents(faults ...string) []string {
	return append([]string{"{at: 10s, action: edit, via: east-1, policy: {name: payment, priority: 1}}"}, faults...)
}

func TestEditDurability(t *testing.T) {
	// The edit is requested at 10 s and, if acknowledged, becomes version 2.
	recordEdit := func(outcome history.EditOutcome, reply float64, finalVersion uint64, finalLabels ...string) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			b.AddEdit("a", 10, reply, outcome, 2)
			b.AddFinalConfig(fixture.DCEast, finalVersion, finalLabels...)
			b.AddFinalConfig(fixture.DCFar, 1)
		}
	}
	const reboot = "{at: 11s, for: 1s, action: kill, sites: {names: [dc-west, dc-north, dc-south]}, reboot: true}"
	splitAt := func(fields string) []string {
		return listEditEvents("{action: partition, side: {regions: [east, west]}, " + fields + "}")
	}
	refuseAt := func(instant float64) func(*fixture.Builder) {
		return func(b *fixture.Builder) { b.AddEdit("a", instant, instant+1, history.EditRefused, 0) }
	}
	const expectedRefusal = "expected a refusal"
	timeOut := recordEdit(history.EditUnknown, 14.5, 1)
	commitEdit := recordEdit(history.EditAcknowledged, 11, 2, "a")
	runPromiseCases(t, func(p Promises) Verdict { return p.EditDurability }, map[string]promiseCase{
		"acknowledged and present":  {listEditEvents(), commitEdit, ""},
		"acknowledged, overwritten": {listEditEvents(), recordEdit(history.EditAcknowledged, 11, 2, "b"), "version 2 at dc-east lacks it"},
		"acknowledged, truncated":   {listEditEvents(), recordEdit(history.EditAcknowledged, 11, 1), "the final configuration has version 1"},
		"refused and absent":        {listEditEvents(), recordEdit(history.EditRefused, 11, 1), ""},
		"refused but applied":       {listEditEvents(), recordEdit(history.EditRefused, 11, 2, "a"), "version 2 at dc-east holds it"},
		"unknown and absent":        {splitAt("at: 10100ms"), recordEdit(history.EditUnknown, 15, 1), ""},
		"unknown and present":       {splitAt("at: 10100ms"), recordEdit(history.EditUnknown, 15, 2, "a"), ""},
		"reply after 5 s":           {splitAt("at: 10100ms"), recordEdit(history.EditUnknown, 15.001, 1), "it took 5.001s"},
		"reply held by a pause": {
			listEditEvents("{at: 11s, for: 9s, action: pause, sites: {name: east-1}}"), recordEdit(history.EditUnknown, 20, 1), "",
		},
		"three replicas reachable": {
			listEditEvents("{at: 5s, for: 20s, action: partition, side: {regions: [east, west, south]}}"), commitEdit, "",
		},
		"two replicas reachable": {
			listEditEvents("{at: 5s, for: 20s, action: partition, side: {regions: [east, west]}}"), commitEdit, "only 2 replicas",
		},
		"split heals before reply": {
			listEditEvents("{at: 5s, for: 5500ms, action: partition, side: {regions: [east, west]}}"), commitEdit, "",
		},
		"unknown without a fault":      {listEditEvents(), timeOut, "stayed connected throughout"},
		"refused on a minority side":   {splitAt("at: 9s"), recordEdit(history.EditRefused, 11, 1), ""},
		"unknown 1 s after a split":    {splitAt("at: 9s"), timeOut, expectedRefusal},
		"unknown sooner after it":      {splitAt("at: 9001ms"), timeOut, ""},
		"unknown in an outbound split": {splitAt("at: 5s, direction: out"), timeOut, expectedRefusal},
		"unknown in an inbound split":  {splitAt("at: 5s, direction: in"), timeOut, expectedRefusal},
		"acknowledged, inbound split":  {splitAt("at: 5s, direction: in"), commitEdit, "only 2 replicas"},
		"three replicas stopped": {
			listEditEvents("{at: 5s, for: 20s, action: kill, sites: {role: replica, count: 3}}"), commitEdit, "only 2 replicas",
		},
		"lost in three reboots": {
			listEditEvents(reboot), recordEdit(history.EditAcknowledged, 11, 1), "the final configuration has version 1",
		},
		"rebooted replicas unproven": {
			listEditEvents(reboot, "{at: 11s, action: pause, sites: {name: dc-far}}"), recordEdit(history.EditAcknowledged, 11, 1), "",
		},
		"three replicas cut off until the end": {
			listEditEvents("{at: 11s, action: fail, uplinks: {names: [dc-west, dc-north, dc-south]}}"),
			recordEdit(history.EditAcknowledged, 11, 1), "",
		},
		"refused 30 s after a split": {splitAt("at: 1s, for: 9s"), refuseAt(40), "edits had not resumed"},
		"refused 29 s after a split": {splitAt("at: 1s, for: 9s"), refuseAt(39), ""},
		"no quorum at the end": {
			listEditEvents("{at: 12s, action: kill, sites: {names: [dc-west, dc-north, dc-south]}}"),
			recordEdit(history.EditAcknowledged, 11, 1), "",
		},
	})
}
