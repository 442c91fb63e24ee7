package checker

import (
	"testing"

	"pathmesh.example/pathmesh/internal/lab/history"
	fixture "pathmesh.example/pathmesh/internal/lab/history/historytest"
)

func TestVersionOrder(t *testing.T) {
	applyAfterVersion3 := func(version uint64, digest string) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			b.AddVersion(fixture.DCEast, 1, 5, "55")
			b.AddVersion(fixture.EastBranch, 1, 3, "33")
			b.AddVersion(fixture.EastBranch, 20, version, digest)
		}
	}
	placeUnderVersion := func(b *fixture.Builder, request, reply float64, version uint64, isProvisional bool) {
		b.OpenFlow(request, 90).AddEvent(fixture.EastBranch, reply,
			history.FlowEvent{Kind: history.FlowPlaced, Path: fixture.MPLSPath, Version: version, Provisional: isProvisional})
	}
	// Version 3 is applied at 10 s, and a decision under version 2 arrives at 12 s.
	placeUnderOldVersion := func(request float64, isProvisional bool) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			b.AddVersion(fixture.EastBranch, 10, 3, "33")
			placeUnderVersion(b, request, 12, 2, isProvisional)
		}
	}
	commitAfterVersion3 := func(request float64, version uint64) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			b.AddEdit("a", 10, 11, history.EditAcknowledged, 3)
			b.AddEdit("b", request, 13, history.EditAcknowledged, version)
		}
	}
	rollback := []string{"{at: 5s, for: 5s, action: kill, sites: {name: east-1}, disk: old}"}
	runPromiseCases(t, func(p Promises) Verdict { return p.VersionOrder }, map[string]promiseCase{
		"skips ahead":                    {nil, applyAfterVersion3(5, "55"), ""},
		"same version after a restart":   {rollback, applyAfterVersion3(3, "33"), ""},
		"older version after a restart":  {rollback, applyAfterVersion3(2, "22"), "applied version 2 after it applied version 3"},
		"two contents":                   {nil, applyAfterVersion3(5, "ff"), "version 5 has digest ff, but digest 55 at dc-east"},
		"decision under an old version":  {nil, placeUnderOldVersion(11, false), "placed under version 2, but the gateway reported version 3"},
		"decision concurrent with apply": {nil, placeUnderOldVersion(9, false), ""},
		"provisional decision":           {nil, placeUnderOldVersion(11, true), "placed under version 2, but the gateway reported version 3"},
		"concurrent edits in any order":  {listEditEvents(), commitAfterVersion3(10.5, 2), ""},
		"sequential edits reordered":     {listEditEvents(), commitAfterVersion3(12, 2), "became version 2, but version 3 was acknowledged"},
		"two edits with one version":     {listEditEvents(), commitAfterVersion3(10.5, 3), "both acknowledged as version 3"},
		"decision older than a decision": {nil, func(b *fixture.Builder) {
			placeUnderVersion(b, 1, 1, 3, false)
			placeUnderVersion(b, 2, 2, 2, false)
		}, "placed under version 2"},
	})
}

func TestLostDisk(t *testing.T) {
	// Version 2 is acknowledged at 11 s. The gateway, which never applied it, restarts at 20 s and decides at 25 s.
	placeUnderVersion := func(version uint64) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			b.AddEdit("a", 10, 11, history.EditAcknowledged, 2)
			b.OpenFlow(25, 90).AddEvent(fixture.EastBranch, 25,
				history.FlowEvent{Kind: history.FlowPlaced, Path: fixture.MPLSPath, Version: version})
		}
	}
	restart := func(fields string, faults ...string) []string {
		return listEditEvents(append(faults, "{at: 15s, for: 5s, action: kill, sites: {name: east-1}, "+fields+"}")...)
	}
	const split = "{at: 12s, action: partition, side: {regions: [east, west]}}"
	runPromiseCases(t, func(p Promises) Verdict { return p.VersionOrder }, map[string]promiseCase{
		"caught up":               {restart("disk: old"), placeUnderVersion(2), ""},
		"old disk":                {restart("disk: old"), placeUnderVersion(1), "version 2 was acknowledged before"},
		"empty disk":              {restart("disk: empty"), placeUnderVersion(1), "version 2 was acknowledged before"},
		"confirmed by a minority": {restart("disk: empty", split), placeUnderVersion(2), "only 2 replicas were reachable"},
		"reboot in a minority":    {restart("reboot: true", split), placeUnderVersion(1), ""},
	})
}
