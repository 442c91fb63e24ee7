package flow_test

import (
	"errors"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/units"
)

const addDenial = "create policy blocked action=deny match.dst_ports=[23]"

func TestOpenIsDecidedByAnEventOnlyIfItHasToWait(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	first := f.openFlow(f.newRequest(1))
	expectEqual(t, "decided flow", f.getOnlyEvent(f.owner, flow.EventDecided).ID, first.ID)
	second, err := f.owner.Flows().Open(f.Now, f.newRequest(2))
	f.expectNoError(err)
	expectEqual(t, "event of the second open", f.getOnlyEvent(f.owner, flow.EventOpened).Info, second)
	expectEqual(t, "version", second.Decision.Version, 1)
	expectEqual(t, "flow of a known tuple", f.startOpen(f.owner, f.newRequest(2)), second.ID)
	f.RunFor(time.Second)
	f.expectSymmetry(second.ID)
	expectEqual(t, "flow of the reverse tuple", f.startOpen(f.remote, newRequest(f.remote, getHostAddress(f.owner), 2)), second.ID)
}

func TestOpenRejectsInvalidRequests(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for name, modify := range map[string]func(*flow.Request){
		"local site":      func(request *flow.Request) { request.Destination.Site = f.owner.Site.ID },
		"unknown site":    func(request *flow.Request) { request.Destination.Site = 99 },
		"unknown service": func(request *flow.Request) { request.Destination = mesh.Destination{Service: 99} },
		"negative rate":   func(request *flow.Request) { request.Rate = -1 },
		"excessive rate":  func(request *flow.Request) { request.Rate = flow.MaxRate + 1 },
	} {
		request := f.newRequest(1)
		modify(&request)
		if _, err := f.owner.Flows().Open(f.Now, request); !errors.Is(err, flow.ErrInvalidRequest) {
			t.Errorf("%s: error %v, expected %v", name, err, flow.ErrInvalidRequest)
		}
	}
}

func TestEachEndLimitsItsFlows(t *testing.T) {
	t.Parallel()
	const ownerLimit, remoteLimit = 20, 18
	f := newFixture(t, func(options *gateway.Options) {
		options.MaxFlows = map[mesh.SiteID]int{6: ownerLimit, 7: remoteLimit}[options.Site]
	})
	for port := range uint16(ownerLimit) {
		f.startOpen(f.owner, f.newRequest(port))
	}
	if _, err := f.owner.Flows().Open(f.Now, f.newRequest(ownerLimit)); !errors.Is(err, flow.ErrTableFull) {
		t.Errorf("error %v, expected %v", err, flow.ErrTableFull)
	}
	f.RunFor(2 * time.Second)
	const siteLimit = remoteLimit * 8 / 9
	expectEqual(t, "flow counts", [2]int{f.owner.Flows().OwnedCount(), f.remote.Flows().InboundCount()}, [2]int{siteLimit, siteLimit})
	expectEqual(t, "close cause", f.listEvents(f.owner, flow.EventClosed)[0].Cause, flow.CausePeerTableFull)
	f.startOpen(f.Nodes[0], newRequest(f.Nodes[0], getHostAddress(f.remote), 1))
	f.RunFor(time.Second)
	expectEqual(t, "inbound flows with those of another site", f.remote.Flows().InboundCount(), siteLimit+1)
}

func TestFlowsExpireWithTheirLeases(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	table, unary, streamed := f.owner.Flows(), f.newRequest(1), f.newRequest(2)
	unary.Lease.Duration, streamed.Lease.Client = 5*time.Second, table.AddClient()
	unaryID, streamedID := f.startOpen(f.owner, unary), f.startOpen(f.owner, streamed)
	streamed = f.newRequest(3)
	streamed.Lease.Client = table.AddClient()
	outlastingID := f.startOpen(f.owner, streamed)
	f.expectNoError(table.Renew(f.Now, outlastingID, flow.Lease{Duration: time.Minute}))
	f.RunFor(4 * time.Second)
	table.RemoveClient(f.getInfo(streamedID).Client)
	table.RemoveClient(streamed.Lease.Client)
	for _, step := range []struct {
		id       flow.ID
		lifetime time.Duration
	}{{unaryID, time.Second}, {streamedID, flow.OrphanTimeout - 4*time.Second}, {outlastingID, 22 * time.Second}} {
		f.RunFor(step.lifetime - 100*time.Millisecond)
		f.getInfo(step.id)
		f.RunFor(3100 * time.Millisecond)
		if step.id == outlastingID {
			f.RunFor(time.Second)
		}
		expectEqual(t, "expired flow", table.Find(step.id), nil)
	}
	expectEqual(t, "close cause", f.listEvents(f.owner, flow.EventClosed)[0].Cause, flow.CauseExpired)
	expectEqual(t, "inbound flows", f.remote.Flows().InboundCount(), 0)
}

func TestPendingFlowOutlastsTheLeaseOfItsWaitingClient(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	setCutOff(f.remote, true)
	request := f.newRequest(1)
	request.Lease.Duration = time.Second
	f.startOpen(f.owner, request)
	f.RunFor(5 * time.Second)
	expectEqual(t, "reason", f.getOnlyEvent(f.owner, flow.EventDecided).Decision.Reason, mesh.ReasonUnreachable)
}

func TestPendingFlowsFollowTheVersionThatDecidesThem(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	setCutOff(f.remote, true)
	request := f.newRequest(1)
	request.Classify = func(active *rib.Table) (mesh.Destination, *policy.Policy) {
		if active.Version == 1 {
			return request.Destination, request.Policy
		}
		return mesh.Destination{Site: 1}, active.Policies.ByName("voice")
	}
	redirectedID, deniedID := f.startOpen(f.owner, request), f.startOpen(f.owner, f.newRequest(23))
	f.applyEdit(addDenial)
	info, policies := f.getInfo(redirectedID), f.owner.Config().Policies
	expectEqual(t, "site", info.Decision.Path.Site, 1)
	expectEqual(t, "policy", info.Policy, policies.ByName("voice").ID)
	for _, event := range f.listEvents(f.owner, flow.EventDecided) {
		expectEqual(t, "denial", event.Decision.Reason == mesh.ReasonDenied && event.Policy == policies.ByName("blocked").ID, event.ID == deniedID)
	}
	expectEqual(t, "decisions", len(f.listEvents(f.owner, flow.EventDecided)), 2)
}

func TestOwnerLearnsOfADenialThatItSkipped(t *testing.T) {
	t.Parallel()
	for _, outageDuration := range []time.Duration{time.Second, 4 * time.Minute} {
		f := newFixture(t)
		f.openFlow(f.newRequest(23))
		permitted := f.openFlow(f.newRequest(24))
		setCutOff(f.owner, true)
		f.applyEdit(addDenial)
		f.RunFor(outageDuration)
		f.applyEdit("delete policy blocked")
		setCutOff(f.owner, false)
		f.RunFor(3 * time.Second)
		expectEqual(t, "close cause", f.getOnlyEvent(f.owner, flow.EventClosed).Cause, flow.CauseDenied)
		f.expectSymmetry(permitted.ID)
	}
}

func TestRemoteSiteDeniesAFlowOfAnOwnerThatLags(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.owner.IsDiskStalled = true
	f.applyEdit(addDenial)
	f.startOpen(f.owner, f.newRequest(23))
	f.RunFor(time.Second)
	closed := f.getOnlyEvent(f.owner, flow.EventClosed)
	expectEqual(t, "close cause", closed.Cause, flow.CauseDenied)
	expectEqual(t, "version", closed.Decision.Version, 1)
	expectEqual(t, "events at the remote site", len(f.events[f.remote]), 0)
}

func TestSimultaneousOpenIsOwnedByTheLowerSiteID(t *testing.T) {
	t.Parallel()
	for _, restartsHigherSite := range []bool{false, true} {
		f := newFixture(t)
		f.openFlow(f.newRequest(1))
		f.startOpen(f.remote, newRequest(f.remote, getHostAddress(f.owner), 2))
		f.RunFor(time.Second)
		id := f.startOpen(f.owner, f.newRequest(80))
		if f.startOpen(f.remote, newRequest(f.remote, getHostAddress(f.owner), 80)); restartsHigherSite {
			f.remote.Restart(t)
		}
		f.RunFor(2 * time.Second)
		expectEqual(t, "successor", f.getOnlyEvent(f.remote, flow.EventClosed).Successor, id)
		f.expectSymmetry(id)
		expectEqual(t, "inbound flows of the lower site", f.owner.Flows().InboundCount(), 1)
	}
}

func TestSiteCannotBindAnotherSitesAddress(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	setCutOff(f.remote, true)
	request := f.newRequest(1)
	id := f.startOpen(f.owner, request)
	f.startOpen(f.Nodes[0], newRequest(f.remote, getHostAddress(f.owner), 1))
	f.RunFor(time.Second)
	expectEqual(t, "flow of the tuple", f.owner.Flows().FindByTuple(request.Tuple).ID(), id)
	expectEqual(t, "tuple of the inbound flow", f.getOnlyEvent(f.owner, flow.EventBound).Tuple, flow.TupleKey{})
}

func TestEditsKeepOrEndFlows(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	request := newRequest(f.owner, serviceAddress, 1)
	request.Policy = f.owner.Config().Policies.ByName("voice")
	kept, revoked := f.openFlow(request), f.openFlow(f.newRequest(2))
	for _, operation := range []string{"delete policy voice", "delete service service-1", "delete site site-7"} {
		f.applyEdit(operation)
	}
	info := f.getInfo(kept.ID)
	expectEqual(t, "path", info.Decision.Path, kept.Decision.Path)
	expectEqual(t, "policy", info.Policy, f.owner.Config().Policies.Default().ID)
	expectEqual(t, "service", info.Service, 0)
	closed := f.getOnlyEvent(f.owner, flow.EventClosed)
	expectEqual(t, "closed flow", closed.ID, revoked.ID)
	expectEqual(t, "close cause", closed.Cause, flow.CauseSiteRevoked)
}

func TestBothEndsMeasureTheLoadOfAPath(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.openFlow(f.newRequest(1))
	info := f.openFlow(f.newRequest(2))
	f.expectNoError(f.owner.Flows().SetRate(f.Now, info.ID, 256*units.Kbit))
	f.RunFor(time.Second)
	path := info.Decision.Path
	for _, load := range []flow.Load{f.owner.Flows().MeasureLoad(path), f.remote.Flows().MeasureLoad(path.Reverse(f.owner.Site.ID))} {
		expectEqual(t, "rate", load.Rates[policy.DefaultPriority], 320*units.Kbit)
		expectEqual(t, "presence", load.HasFlows && load.HasNonCriticalFlows, true)
	}
	path.Remote++
	expectEqual(t, "another path's load", f.owner.Flows().MeasureLoad(path), flow.Load{})
}
