package flow_test

import (
	"errors"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication/store"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
)

// runUntilMove returns in the step in which owner moves a flow, before the remote site has heard of it.
func (f *fixture) runUntilMove(timeout time.Duration) flow.Event {
	f.tb.Helper()
	f.events[f.owner] = nil
	for endTime := f.Now.Add(timeout); f.Now < endTime && len(f.listEvents(f.owner, flow.EventMoved)) == 0; {
		f.RunFor(gatewaytest.StepDuration)
	}
	return f.getOnlyEvent(f.owner, flow.EventMoved)
}

func TestRestartKeepsExactlyTheOpenFlowsWhateverTheDiskAndTheRemoteSiteHave(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	overriding := newRequest(f.owner, serviceAddress, 3)
	overriding.Destination = mesh.Destination{Site: f.remote.Site.ID}
	closed, kept := f.openFlow(f.newRequest(1)), []flow.Info{f.openFlow(f.newRequest(2)), f.openFlow(overriding)}
	f.owner.IsDiskStalled, f.remote.IsPaused = true, true
	f.expectNoError(f.owner.Flows().Close(f.Now, closed.ID))
	kept = append(kept, f.getInfo(f.startOpen(f.owner, f.newRequest(4))))
	f.owner.Restart(t)
	f.RunFor(time.Second)
	f.owner.Restart(t)
	f.owner.IsDiskStalled, f.remote.IsPaused = false, false
	f.RunFor(2 * time.Second)
	expectEqual(t, "restored flows", len(f.listEvents(f.owner, flow.EventRestored)), len(kept))
	for _, expected := range kept {
		info := f.getInfo(expected.ID)
		info.Decision.Time = expected.Decision.Time
		expectEqual(t, "restored flow", info, expected)
	}
	f.expectSymmetry(kept[2].ID)
	if err := f.owner.Flows().Renew(f.Now, closed.ID, flow.Lease{}); !errors.Is(err, flow.ErrNotFound) {
		t.Errorf("error %v for the closed flow, expected %v", err, flow.ErrNotFound)
	}
	f.expectNoError(f.owner.Flows().Renew(f.Now, kept[0].ID, flow.Lease{}))
	f.RunFor(pathgroup.OrphanTimeout + 2*time.Second)
	expectEqual(t, "flows after the lease of the unclaimed ones", [2]int{f.owner.Flows().OwnedCount(), f.remote.Flows().InboundCount()}, [2]int{1, 1})
}

func TestCrashKeepsAMoveThatTheRemoteSiteHasNotSeen(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	info := f.openFlow(f.newRequest(1))
	setCutOff(f.remote, true)
	f.remote.IsUplinkFailed[1-info.Decision.Path.Remote] = false
	move := f.runUntilMove(mesh.MaxFailoverTime)
	setCutOff(f.remote, true)
	f.RunFor(gatewaytest.StepDuration)
	f.owner.Restart(t)
	f.RunFor(2 * time.Second)
	expectEqual(t, "restorations before the remote site answers", len(f.listEvents(f.owner, flow.EventRestored)), 0)
	setCutOff(f.remote, false)
	f.RunFor(2 * time.Second)
	expectEqual(t, "restored path", f.getOnlyEvent(f.owner, flow.EventRestored).Decision.Path, move.Decision.Path)
	f.expectSymmetry(info.ID)
	if dwellEnd := f.owner.Flows().Find(info.ID).DwellEnd(); dwellEnd < f.Now.Add(mesh.MinDwellTime-2*time.Second) {
		t.Errorf("the dwell time ends in %v, expected it to count from the acknowledgement", dwellEnd.Sub(f.Now))
	}
}

func TestTupleKeepsItsPathAndPolicyAfterAReboot(t *testing.T) {
	t.Parallel()
	for _, address := range []string{"10.0.7.1", serviceAddress} {
		for _, crashesAfterwards := range []bool{false, true} {
			f := newFixture(t)
			request := newRequest(f.owner, address, 1)
			request.Policy = f.owner.Config().Policies.ByName("voice")
			original := f.openFlow(request)
			f.owner.IsUplinkFailed[original.Decision.Path.Local] = true
			path := f.runUntilMove(mesh.MaxFailoverTime).Decision.Path
			setCutOff(f.owner, false)
			f.RunFor(time.Second)
			if f.owner.Reboot(t); crashesAfterwards {
				f.RunFor(time.Second)
				f.owner.Restart(t)
			}
			info := f.openFlow(newRequest(f.owner, address, 1))
			expectEqual(t, "restoration", f.getOnlyEvent(f.owner, flow.EventDecided).IsRestored, true)
			expectEqual(t, "path", info.Decision.Path, path)
			expectEqual(t, "policy", info.Policy, original.Policy)
			expectEqual(t, "dwell", f.owner.Flows().Find(info.ID).DwellEnd() > f.Now.Add(mesh.MinDwellTime-2*time.Second), true)
			f.expectSymmetry(info.ID)
			expectEqual(t, "inbound flows", f.Nodes[path.Site-1].Flows().InboundCount(), 1)
		}
	}
}

func TestFlowsDoNotReturnAfterARebootUnlessAClientOpensThem(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.openFlow(f.newRequest(1))
	f.owner.Reboot(t)
	f.openFlow(newRequest(f.owner, getHostAddress(f.remote), 2))
	expectEqual(t, "restoration of a new tuple", f.listEvents(f.owner, flow.EventDecided)[1].IsRestored, false)
	f.RunFor(pathgroup.OrphanTimeout + 2*time.Second)
	expectEqual(t, "flow counts", [2]int{f.owner.Flows().OwnedCount(), f.remote.Flows().InboundCount()}, [2]int{1, 1})
}

func TestSiteWithoutForgottenFlowsIsAskedOnlyOnce(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.owner.Reboot(t)
	f.RunFor(time.Second)
	f.openFlow(f.newRequest(1))
	expectEqual(t, "site of the next flow, at once", f.getInfo(f.startOpen(f.owner, f.newRequest(2))).Decision.Path.Site, f.remote.Site.ID)
}

// answerTimeout is for how long a site that a rebooted gateway has not heard yet may have been reachable.
const answerTimeout = time.Second

func TestRebootKeepsATupleAtItsSilentSiteForTheFailoverDelay(t *testing.T) {
	t.Parallel()
	for _, silence := range []time.Duration{config.DefaultFailoverDelay - time.Second, time.Minute} {
		f := newFixture(t)
		site := f.openFlow(newRequest(f.owner, serviceAddress, 1)).Decision.Path.Site
		setCutOff(f.Nodes[site-1], true)
		f.owner.Reboot(t)
		id := f.startOpen(f.owner, newRequest(f.owner, serviceAddress, 1))
		f.RunFor(min(silence, config.DefaultFailoverDelay+answerTimeout+200*time.Millisecond))
		if silence > config.DefaultFailoverDelay {
			site = 3 - site
		} else {
			setCutOff(f.Nodes[site-1], false)
			f.RunFor(time.Second)
		}
		expectEqual(t, "site", f.getInfo(id).Decision.Path.Site, site)
		expectEqual(t, "dwell", f.owner.Flows().Find(id).DwellEnd() > f.Now, true)
	}
}

func TestRebootKeepsATupleOnAPathThatAnEditHasForbidden(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	original := f.openFlow(newRequest(f.owner, serviceAddress, 1)).Decision.Path
	setCutOff(f.owner, true)
	f.applyEdit("update policy default transports=[broadband,cellular]")
	setCutOff(f.Nodes[2-original.Site], true) // The other site's silence leaves the holder in doubt.
	f.owner.Reboot(t)
	setCutOff(f.owner, false)
	id := f.startOpen(f.owner, newRequest(f.owner, serviceAddress, 1))
	f.RunFor(5 * time.Second)
	expectEqual(t, "path within the dwell time", f.getInfo(id).Decision.Path, original)
	f.RunFor(mesh.MinDwellTime + 5*time.Second)
	expectEqual(t, "uplink afterwards", f.getInfo(id).Decision.Path.Local, 1)
}

// The older tuple is new, so only the second has a holder.
func TestReopenedTupleOnADeadPathWaitsOnlyOnceBesideASilentSite(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	original := f.openFlow(newRequest(f.owner, serviceAddress, 1)).Decision.Path
	setCutOff(f.Nodes[2-original.Site], true)
	f.owner.IsUplinkFailed[original.Local] = true
	f.owner.Reboot(t)
	f.startOpen(f.owner, newRequest(f.owner, serviceAddress, 2))
	id := f.startOpen(f.owner, newRequest(f.owner, serviceAddress, 1))
	f.RunFor(config.DefaultFailoverDelay + answerTimeout + 200*time.Millisecond)
	expectEqual(t, "site", f.getInfo(id).Decision.Path.Site, original.Site)
}

func TestPauseAfterARebootIsNoSilenceOfATuplesSite(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	current := f.Nodes[f.openFlow(newRequest(f.owner, serviceAddress, 1)).Decision.Path.Site-1]
	setCutOff(current, true)
	f.owner.Reboot(t)
	id := f.startOpen(f.owner, newRequest(f.owner, serviceAddress, 1))
	f.RunFor(time.Second)
	f.owner.IsPaused = true
	current.Impairments[0] = func(bool) (time.Duration, bool) { return 100 * time.Millisecond, false }
	current.IsUplinkFailed[0] = false
	f.RunFor(5 * time.Second)
	f.owner.IsPaused = false
	f.RunFor(3 * time.Second)
	expectEqual(t, "site", f.getInfo(id).Decision.Path.Site, current.Site.ID)
}

func TestReopenedTupleLeavesASiteThatOnlyForbiddenPathsReach(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.applyEdit("update policy default transports=[private] allow_relay=false")
	former := f.Nodes[f.openFlow(newRequest(f.owner, serviceAddress, 1)).Decision.Path.Site-1]
	other := f.Nodes[2-former.Site.ID] // Its late answer leaves the holder in doubt.
	former.IsUplinkFailed[0], other.IsPaused = true, true
	f.owner.Reboot(t)
	id := f.startOpen(f.owner, newRequest(f.owner, serviceAddress, 1))
	f.RunFor(1500 * time.Millisecond)
	other.IsPaused = false
	f.RunFor(3 * time.Second)
	expectEqual(t, "site", f.getInfo(id).Decision.Path.Site, other.Site.ID)
}

func TestTupleKeepsItsSiteAfterALongWaitForTheReplicas(t *testing.T) {
	t.Parallel()
	storage := &replaceableStorage{store.NewMemory()}
	f := newFixture(t, func(options *gateway.Options) {
		if options.Site == 6 {
			options.Storage = storage
		}
	})
	setCutOff(f.Nodes[0], true)
	id := f.startOpen(f.owner, newRequest(f.owner, serviceAddress, 1))
	f.RunFor(5 * time.Second)
	expectEqual(t, "first site", f.getInfo(id).Decision.Path.Site, 2)
	setCutOff(f.Nodes[0], false)
	setCutOff(f.owner, true)
	storage.Memory = store.NewMemory()
	f.owner.Reboot(t)
	id = f.startOpen(f.owner, newRequest(f.owner, serviceAddress, 1))
	f.RunFor(40 * time.Second)
	setCutOff(f.owner, false)
	f.RunFor(10 * time.Second)
	expectEqual(t, "site", f.getInfo(id).Decision.Path.Site, 2)
}

// The site that the flow has left names its group first. The other then takes that group over, on a path that has failed.
func TestReopenedTupleOnADeadPathStaysAtTheSiteThatItMovedTo(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.applyEdit("update service service-1 sites=[site-1,site-2,site-3]")
	setCutOff(f.Nodes[2], true) // Its silence leaves the holder in doubt.
	first := f.startOpen(f.owner, newRequest(f.owner, serviceAddress, 1))
	f.RunFor(5 * time.Second)
	former := f.Nodes[f.getInfo(first).Decision.Path.Site-1]
	setCutOff(former, true)
	path := f.runUntilMove(10 * time.Second).Decision.Path
	f.RunFor(time.Second)
	current := f.Nodes[path.Site-1]
	f.owner.Reboot(t)
	setCutOff(former, false)
	current.IsPaused, current.IsUplinkFailed[path.Remote] = true, true
	id := f.startOpen(f.owner, newRequest(f.owner, serviceAddress, 1))
	f.RunFor(2 * time.Second)
	current.IsPaused = false
	f.RunFor(5 * time.Second)
	expectEqual(t, "site", f.getInfo(id).Decision.Path.Site, path.Site)
}

// The first site misses the close, so both hold the flow.
func TestRebootReturnsATupleToTheSiteThatItMovedTo(t *testing.T) {
	t.Parallel()
	for _, isCurrentSiteLost := range []bool{false, true} {
		f := newFixture(t)
		former := f.Nodes[f.openFlow(newRequest(f.owner, serviceAddress, 1)).Decision.Path.Site-1]
		setCutOff(former, true)
		current := f.Nodes[f.runUntilMove(10*time.Second).Decision.Path.Site-1]
		f.applyEdit("update policy voice priority=2")
		f.owner.Reboot(t)
		setCutOff(former, false)
		current.IsPaused = true
		id := f.startOpen(f.owner, newRequest(f.owner, serviceAddress, 1))
		f.RunFor(time.Second)
		current.IsPaused = isCurrentSiteLost
		f.RunFor(2*time.Second + answerTimeout + 200*time.Millisecond)
		expected, other := current, former
		if isCurrentSiteLost { // That is a decision, which the other site's return must not undo.
			expected, other, current.IsPaused = former, current, false
			expectEqual(t, "version", f.getInfo(id).Decision.Version, 2)
		}
		f.RunFor(7 * time.Second)
		expectEqual(t, "site", f.getInfo(id).Decision.Path.Site, expected.Site.ID)
		expectEqual(t, "inbound flows of the other site", other.Flows().InboundCount(), 0)
		expectEqual(t, "moves", len(f.listEvents(f.owner, flow.EventMoved)), 1)
	}
}

func TestClosedFlowDoesNotFollowALaterMoveAtTheRemoteSite(t *testing.T) {
	t.Parallel()
	for _, restartsOwner := range []bool{false, true} {
		f := newFixture(t)
		f.openFlow(f.newRequest(1))
		f.owner.IsUplinkFailed[0] = true
		f.RunFor(3 * time.Second)
		closed, kept := f.openFlow(f.newRequest(2)), f.openFlow(f.newRequest(3))
		f.expectNoError(f.owner.Flows().Close(f.Now, f.owner.Flows().FindByTuple(f.newRequest(1).Tuple).ID()))
		f.RunFor(time.Second)
		setCutOff(f.owner, true)
		f.expectNoError(f.owner.Flows().Close(f.Now, closed.ID))
		expectEqual(t, "reason", f.runUntilMove(15*time.Second).Decision.Reason, mesh.ReasonDefaultPath)
		if f.events[f.remote] = nil; restartsOwner {
			f.owner.Restart(t)
		}
		setCutOff(f.owner, false)
		f.RunFor(2 * time.Second)
		expectEqual(t, "flow that moves at the remote site", f.getOnlyEvent(f.remote, flow.EventRebound).ID, kept.ID)
		f.expectSymmetry(kept.ID)
	}
}

// The first process after the reboot adopts the group from the site that the flow has left, and crashes before the present one answers.
func TestRestartAfterARebootReturnsATupleToTheSiteThatItMovedTo(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	former := f.Nodes[f.openFlow(newRequest(f.owner, serviceAddress, 1)).Decision.Path.Site-1]
	setCutOff(former, true)
	current := f.Nodes[f.runUntilMove(10*time.Second).Decision.Path.Site-1]
	f.RunFor(time.Second)
	f.owner.Reboot(t)
	setCutOff(former, false)
	current.IsPaused = true
	f.startOpen(f.owner, newRequest(f.owner, serviceAddress, 1))
	f.RunFor(2 * time.Second)
	f.owner.Restart(t)
	id := f.startOpen(f.owner, newRequest(f.owner, serviceAddress, 1))
	f.RunFor(500 * time.Millisecond)
	current.IsPaused = false
	f.RunFor(3 * time.Second)
	expectEqual(t, "site", f.getInfo(id).Decision.Path.Site, current.Site.ID)
}
