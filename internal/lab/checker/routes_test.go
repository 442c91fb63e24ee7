package checker

import (
	"net/netip"
	"testing"

	"pathmesh.example/pathmesh/internal/lab/history"
	fixture "pathmesh.example/pathmesh/internal/lab/history/historytest"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	announceRoute = "{at: 0s, action: announce, sites: {name: dc-west}, prefixes: [100.64.0.0/24]}"
	withdrawRoute = "{at: 20s, action: withdraw, sites: {name: dc-west}, prefixes: [100.64.0.0/24]}"
)

// recordRoute returns a history in which EastBranch lacks the first watched prefix, and gains or loses it at each of changeTimes.
// Its samples last until 90 s.
func recordRoute(changeTimes ...float64) func(*fixture.Builder) {
	return func(b *fixture.Builder) {
		times := append(append([]float64{-5}, changeTimes...), 90)
		for index := range len(times) - 1 {
			b.Site(fixture.EastBranch).Routes = append(b.Site(fixture.EastBranch).Routes, history.RoutePeriod{
				Prefix: b.Scenario.WatchedPrefixes[0], Sites: []mesh.SiteID{fixture.DCWest}[:index%2],
				Start: fixture.At(times[index]), End: fixture.At(times[index+1] - 0.01), IsFirst: index == 0,
			})
		}
	}
}

func TestRoutes(t *testing.T) {
	events := []string{announceRoute, withdrawRoute}
	withEvent := func(event string) []string { return []string{announceRoute, withdrawRoute, event} }
	split := withEvent("{at: 10s, for: 30s, action: partition, side: {name: east-1}}")
	flapping := []string{
		announceRoute, "{at: 20s, for: 7s, action: withdraw, sites: {name: dc-west}, prefixes: [100.64.0.0/24], flap: {down: 1s, up: 1s}}",
	}
	// The sites that selector matches have only their uplinks behind a NAT, and no relay can open those.
	announceBehindNAT := func(selector string) []string {
		return []string{
			"{at: 1s, action: announce, sites: {name: west-1}, prefixes: [100.64.0.0/24]}", "{action: kill, sites: {role: relay}}",
			"{action: fail, uplinks: {carrier: mpls, " + selector + "}}", "{action: fail, uplinks: {carrier: isp, " + selector + "}}",
		}
	}
	runPromiseCases(t, func(p Promises) Verdict { return p.Routes }, map[string]promiseCase{
		"idle tunnel with one NAT":      {announceBehindNAT("name: west-1"), recordRoute(), "connected for over 15s"},
		"idle tunnel with two NATs":     {announceBehindNAT("profile: branch"), recordRoute(), ""},
		"timely changes":                {events, recordRoute(0.9, 20.9), ""},
		"late announcement":             {events, recordRoute(1.1, 20.9), "lacks 100.64.0.0/24 of dc-west, which changed at 10s"},
		"late withdrawal":               {events, recordRoute(0.9, 21.1), "connected for over 1s"},
		"late with the replicas dead":   {withEvent("{at: 2s, action: kill, sites: {names: [dc-east, dc-north]}}"), recordRoute(0.9, 21.1), "over 1s"},
		"older announcement returns":    {events, recordRoute(0.5, 20.2, 20.4, 20.6), "has 100.64.0.0/24 of dc-west, although that site has made no"},
		"route is lost in a split":      {split, recordRoute(0.5, 15), "lacks 100.64.0.0/24 of dc-west, although that site has made no"},
		"withdrawal waits for the heal": {split, recordRoute(0.5, 41), ""},
		"split never converges":         {split, recordRoute(0.5, 56), "connected for over 15s"},
		"flapping route is damped":      {flapping, recordRoute(0.5, 20.5, 21.5, 22.5, 23.5, 24.5, 25.5, 26.5, 86), ""},
		"damping never ends":            {flapping, recordRoute(0.5, 20.5, 21.5, 22.5, 23.5, 24.5, 25.5, 26.5), "lacks 100.64.0.0/24"},
		"overloaded link": {events, func(b *fixture.Builder) {
			recordRoute(0.9, 22)(b)
			b.SetLinkState(19, underlay.LinkState{Link: fixture.EastMPLSTrunkOut, Overloaded: true})
		}, ""},
		"overloaded uplink of another branch": {events, func(b *fixture.Builder) {
			recordRoute(0.9, 22)(b)
			links := underlay.NewNetwork(b.Scenario.Topology).AppendPathLinks(nil, fixture.WestBranch, fixture.MPLSPath)
			b.SetLinkState(19, underlay.LinkState{Link: links[0], Overloaded: true})
		}, "connected for over 1s"},
		"route is not permitted": {
			[]string{"{action: announce, sites: {name: dc-west}, prefixes: [100.0.0.0/8]}"}, recordRoute(0.5), "outside that site's permitted prefixes",
		},
		"restart with a stored copy": {withEvent("{at: 21s, for: 1s, action: kill, sites: {name: east-1}}"), func(b *fixture.Builder) {
			recordRoute(0.5, 20.5, 22.1, 22.5)(b)
			routes := b.Site(fixture.EastBranch).Routes
			routes[2].End, routes[3].IsFirst = fixture.At(20.9), true
		}, ""},
	})
}

func TestRecorderStartsNewRoutePeriodsWithEachProcess(t *testing.T) {
	var recorder history.Recorder
	prefix, sites := netip.MustParsePrefix("100.64.0.0/24"), []mesh.SiteID{1}
	recorder.RecordRoute(1, 2, prefix, sites)
	recorder.RecordRoute(3, 4, prefix, sites)
	recorder.RecordProcessChange(history.ProcessChange{Time: 5, State: history.ProcessStopped})
	recorder.RecordRoute(6, 7, prefix, sites)
	recorder.RecordRoute(8, 9, prefix, nil)
	if routes := recorder.Finish().Routes; len(routes) != 3 || routes[0].Start != 2 || routes[0].End != 3 || !routes[1].IsFirst || routes[2].IsFirst {
		t.Errorf("periods %+v, expected one from 2 to 3, a first one, and another", routes)
	}
}
