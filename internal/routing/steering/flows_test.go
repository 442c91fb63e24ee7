package steering

import (
	"math/rand/v2"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication/store"
	"pathmesh.example/pathmesh/internal/routing/budget"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/grant"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/units"
)

// Sites 1 and 2 serve the service.
var toService, toMeasuredSite = mesh.Destination{Service: 1}, mesh.Destination{Site: measuredSite}

// flowFixture runs a Steering with a flow table. No remote site acknowledges a record.
type flowFixture struct {
	*fixture
	t      *testing.T
	routes *rib.Table
	moves  []flow.Event
}

func (f *flowFixture) GetLastRoundTripTime(site mesh.SiteID) mesh.Time {
	return f.prober.FindPeer(site).LastRoundTripTime()
}

func (f *flowFixture) SelectControlPath(now mesh.Time, site mesh.SiteID, attempt int) (mesh.Path, time.Duration, bool) {
	return f.prober.SelectControlPath(now, site, attempt)
}

func (*flowFixture) GetMaxFeatureLevel(mesh.SiteID) config.FeatureLevel { return 0 }

func (*flowFixture) FindStandby(mesh.Time, mesh.Path, int) (standby mesh.Path, isWaiting bool) {
	return mesh.Path{}, false
}

func newFlowFixture(t *testing.T) *flowFixture {
	t.Helper()
	f := &flowFixture{fixture: newEnabledFixture(t), t: t}
	f.routes, f.standbys, f.budget = rib.NewStaticTable(f.config), f, budget.New(f.now, budget.Options{Storage: store.NewMemory()})
	f.SetGrantHolder(grant.NewHolder(f, f.config, testTickInterval))
	f.SetFlowTable(flow.NewTable(f.now, flow.Options{
		Site: localSite, GetRoutes: func(mesh.SegmentID) *rib.Table { return f.routes }, Random: rand.NewPCG(1, 2),
		Selector: f, Sender: f, HasSession: func(mesh.SiteID) bool { return true }, Memory: new(mesh.HeapMemory),
		OnPathUse: func(mesh.Time, *mesh.PathSet) {},
		OnEvent: func(event flow.Event) {
			if event.Kind == flow.EventMoved {
				f.moves = append(f.moves, event)
			}
		},
	}))
	f.table.Start(f.now, false)
	return f
}

// steerFor is runFor with the Steering and the flow table.
func (f *flowFixture) steerFor(duration time.Duration) {
	for end := f.now.Add(duration); f.now < end; {
		if f.runFor(probe.DeadlineGranularity); time.Duration(f.now)%testTickInterval == 0 {
			f.Tick(f.now)
		}
		f.Advance(f.now)
		f.table.Advance(f.now)
	}
}

func (f *flowFixture) openFlow(destination mesh.Destination, flowPolicy *policy.Policy) flow.ID {
	f.t.Helper()
	info, err := f.table.Open(f.now, flow.Request{Destination: destination, Policy: flowPolicy, Rate: 64 * units.Kbit})
	if err != nil {
		f.t.Fatal(err)
	}
	f.steerFor(time.Second)
	return info.ID
}

func (f *flowFixture) getPath(id flow.ID) mesh.Path { return f.table.Find(id).Info().Decision.Path }

func (f *flowFixture) applyEdit(text string) {
	next := configtest.ApplyText(f.t, f.config, text)
	f.routes = rib.NewStaticTable(next)
	for _, shard := range f.shards {
		shard.SetConfig(f.now, next)
	}
	f.SetConfig(f.now, next)
	f.table.SetConfig(f.now)
}

// failUplinks makes the given local uplinks, and no others, drop every probe.
func (f *flowFixture) failUplinks(uplinks ...mesh.UplinkIndex) {
	var failed mesh.UplinkSet
	for _, uplink := range uplinks {
		failed = failed.With(uplink, true)
	}
	f.dropsProbe = func(path mesh.Path) bool { return failed.Contains(path.Local) }
}

func (f *flowFixture) silenceSite(site mesh.SiteID) {
	f.dropsProbe = func(path mesh.Path) bool { return path.Site == site }
}

func (f *flowFixture) expectMoveCount(expected int, description string) {
	f.t.Helper()
	if len(f.moves) != expected {
		f.t.Fatalf("moves %+v %s, expected %d", f.moves, description, expected)
	}
}

func TestSuspicionMovesAFlowOnlyOutsideItsDwellTime(t *testing.T) {
	f := newFlowFixture(t)
	id := f.openFlow(toMeasuredSite, f.voice)
	first := f.getPath(id)
	f.failUplinks(first.Local)
	f.steerFor(time.Second)
	f.expectMoveCount(1, "1 s after the first failure")

	f.failUplinks(f.getPath(id).Local)
	f.steerFor(2 * time.Second)
	f.expectMoveCount(1, "before the verdict on the second failure")
	f.steerFor(mesh.MaxFailoverTime - 2*time.Second)
	f.expectMoveCount(2, "after that verdict")
	if move := f.moves[1].Decision; move.Reason != mesh.ReasonPathFailed || move.Path != first {
		t.Errorf("second move %+v, expected one to %+v for a failed path", move, first)
	}
}

func TestPendingMoveEndsWithItsGroupAndWithTheOutage(t *testing.T) {
	for name, end := range map[string]func(*flowFixture, flow.ID){
		"the path recovers": func(f *flowFixture, _ flow.ID) { f.failUplinks() },
		"the flow ends":     func(f *flowFixture, id flow.ID) { _ = f.table.Close(f.now, id) },
	} {
		f := newFlowFixture(t)
		id := f.openFlow(toMeasuredSite, f.voice)
		f.failUplinks(f.getPath(id).Local)
		f.steerFor(time.Second)
		f.failUplinks(f.getPath(id).Local)
		f.steerFor(1200 * time.Millisecond)
		if len(f.pendingMoves.byGroup) != 1 {
			t.Fatalf("%s: %d pending moves before the verdict, expected 1", name, len(f.pendingMoves.byGroup))
		}
		end(f, id)
		f.steerFor(2 * mesh.MaxFailoverTime)
		if count := len(f.pendingMoves.byGroup) + len(f.pendingMoves.list); count != 0 || len(f.moves) != 1 {
			t.Errorf("%s: %d entries of pending moves and %d moves, expected 0 and 1", name, count, len(f.moves))
		}
	}
}

func TestOnlyNewFlowsLeaveASilentSiteBeforeTheFailoverDelay(t *testing.T) {
	f := newFlowFixture(t)
	established := f.openFlow(toService, f.voice)
	site := f.getPath(established).Site
	f.silenceSite(site)
	f.steerFor(config.DefaultFailoverDelay - time.Second)
	if newSite := f.getPath(f.openFlow(toService, f.bulk)).Site; newSite == site || newSite == 0 {
		t.Errorf("a new flow is at site %d, expected another than the silent %d", newSite, site)
	}
	f.expectMoveCount(0, "at the end of the failover delay")
	f.steerFor(time.Second)
	if f.getPath(established).Site == site {
		t.Errorf("the established flow is still at site %d, 1 s after the failover delay", site)
	}
}

func TestRoutePreferenceSelectsTheSiteOfNewFlowsAndMovesNone(t *testing.T) {
	f := newFlowFixture(t)
	f.applyEdit("update site site-1 route_preference=200")
	established := f.openFlow(toService, f.bulk)
	f.applyEdit("update site site-2 route_preference=300")
	f.steerFor(mesh.MinDwellTime)
	if oldSite, newSite := f.getPath(established).Site, f.getPath(f.openFlow(toService, f.bulk)).Site; oldSite != 1 || newSite != 2 {
		t.Errorf("the established flow is at site %d and a new one at %d, expected 1 and 2", oldSite, newSite)
	}
	statuses := f.ExplainSites(f.now, toService, f.bulk)
	if len(statuses) != 2 || statuses[0].Site != 2 || statuses[0].Verdict != SiteChosen || statuses[1].Verdict != SiteLessPreferred {
		t.Errorf("sites %+v, expected that site 2 is chosen and site 1 less preferred", statuses)
	}
}

func TestEditThatForbidsAPathMovesItsFlowAsPreviewed(t *testing.T) {
	f := newFlowFixture(t)
	f.applyEdit("update policy voice transports=[private]")
	id := f.openFlow(toMeasuredSite, f.voice)
	const edit = "update policy voice transports=[broadband]"
	edited := configtest.ApplyText(t, f.config, edit).Policies.ByName("voice")
	previewed, wouldMove := f.PreviewMove(f.now, f.inUseByPath[f.getPath(id)].groups[0], edited)
	f.steerFor(time.Second)
	f.expectMoveCount(0, "after a preview")

	f.applyEdit(edit)
	f.steerFor(2 * time.Second)
	f.expectMoveCount(1, "after the edit")
	if move := f.moves[0].Decision; !wouldMove || move.Path != previewed.Path || move.Reason != mesh.ReasonPolicyChange {
		t.Errorf("move %+v, expected the previewed %+v (%t) for a policy change", move, previewed, wouldMove)
	}
}

func TestSteeringKeepsNothingOfAnEndedFlow(t *testing.T) {
	f := newFlowFixture(t)
	id := f.openFlow(toService, f.voice)
	f.silenceSite(f.getPath(id).Site)
	f.steerFor(2 * config.DefaultFailoverDelay)
	if err := f.table.Close(f.now, id); err != nil {
		t.Fatal(err)
	}
	f.steerFor(2 * time.Minute)
	for name, count := range map[string]int{
		"groups": f.groupCount, "paths in use": len(f.pathsInUse) + len(f.inUseByPath), "failing paths": len(f.failing),
		"searches": len(f.searcher.searches), "attempts": len(f.backoff.sites), "waits": len(f.alternativeWaits),
	} {
		if count != 0 {
			t.Errorf("%d %s, expected none", count, name)
		}
	}
}
