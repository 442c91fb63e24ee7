package flow_test

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication/store"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
)

func (f *fixture) checkSite(id flow.ID, expected mesh.SiteID) error {
	if site := f.getInfo(id).Decision.Path.Site; site != expected {
		return fmt.Errorf("the flow is at site %d, expected %d", site, expected)
	}
	return nil
}

func TestRebootKeepsATupleAtASiteThatIsSilentForLessThanALongFailoverDelay(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.applyEdit("update service service-1 failover_delay=10s")
	current := f.Nodes[f.openFlow(newRequest(f.owner, serviceAddress, 1)).Decision.Path.Site-1]
	f.owner.Reboot(t)
	current.IsPaused = true
	id := f.startOpen(f.owner, newRequest(f.owner, serviceAddress, 1))
	f.RunFor(5 * time.Second)
	current.IsPaused = false
	f.RunFor(2 * time.Second)
	knownbug.ExpectFailure(t, 78, f.checkSite(id, current.Site.ID))
}

func TestSiteThatFailsJustAfterARebootKeepsItsTupleForTheFailoverDelay(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	current := f.Nodes[f.openFlow(newRequest(f.owner, serviceAddress, 1)).Decision.Path.Site-1]
	addDelay := func(bool) (time.Duration, bool) { return 100 * time.Millisecond, false }
	current.Impairments = [mesh.MaxUplinks]gatewaytest.Impairment{addDelay, addDelay, addDelay}
	f.owner.Reboot(t)
	id := f.startOpen(f.owner, newRequest(f.owner, serviceAddress, 1))
	f.RunFor(100 * time.Millisecond)
	current.IsPaused = true
	f.RunFor(config.DefaultFailoverDelay - 100*time.Millisecond)
	current.IsPaused = false
	f.RunFor(2 * time.Second)
	if err := f.checkSite(id, current.Site.ID); err != nil {
		t.Error(err)
	}
}

type replaceableStorage struct{ *store.Memory }

// checkRecreatedService creates the service of a flow again while its owner is cut off and loses its disk. The flow's site then fails.
func checkRecreatedService(t *testing.T, hasTuple bool) error {
	const createService = "create service shop sites=[site-1,site-2] prefixes=172.17.0.0/24"
	storage := &replaceableStorage{store.NewMemory()}
	f := newFixture(t, func(options *gateway.Options) {
		if options.Site == 6 {
			options.Storage = storage
		}
	})
	f.applyEdit(createService)
	request := newRequest(f.owner, "172.17.0.2", 1)
	if !hasTuple {
		request.Tuple = policy.FiveTuple{}
	}
	info := f.openFlow(request)
	f.owner.IsPaused = true
	f.applyEdit("delete service shop")
	f.applyEdit(createService)
	storage.Memory, f.owner.IsPaused = store.NewMemory(), false
	f.owner.Restart(t)
	f.RunFor(5 * time.Second)
	setCutOff(f.Nodes[info.Decision.Path.Site-1], true)
	f.RunFor(7 * time.Second)
	return f.checkSite(info.ID, 3-info.Decision.Path.Site)
}

func TestFlowFollowsAServiceThatWasCreatedAgainWhileItsDiskWasLost(t *testing.T) {
	t.Parallel()
	if err := checkRecreatedService(t, true); err != nil {
		t.Error(err)
	}
	knownbug.ExpectFailure(t, 410, checkRecreatedService(t, false))
}

// checkSecondReboot silences the site of a tuple after the first reboot, so that two sites hold the tuple in different groups.
func checkSecondReboot(t *testing.T, hasEdit bool) error {
	f := newFixture(t)
	former := f.Nodes[f.openFlow(newRequest(f.owner, serviceAddress, 1)).Decision.Path.Site-1]
	if hasEdit {
		f.applyEdit("update policy voice priority=2")
	}
	setCutOff(former, true)
	f.owner.Reboot(t)
	f.startOpen(f.owner, newRequest(f.owner, serviceAddress, 1))
	f.RunFor(5 * time.Second)
	f.owner.Reboot(t)
	setCutOff(former, false)
	former.IsPaused = true
	id := f.startOpen(f.owner, newRequest(f.owner, serviceAddress, 1))
	f.RunFor(500 * time.Millisecond)
	former.IsPaused = false
	f.RunFor(3 * time.Second)
	return f.checkSite(id, 3-former.Site.ID)
}

func TestSecondRebootReturnsATupleToItsNewerGroup(t *testing.T) {
	t.Parallel()
	if err := checkSecondReboot(t, true); err != nil {
		t.Error(err)
	}
	knownbug.ExpectFailure(t, 801, checkSecondReboot(t, false))
}

// The site that the flow has left missed the close, and the present one is dead. The owner sees the
// same as in TestRebootKeepsATupleOnAPathThatAnEditHasForbidden, where P5 demands the forbidden path.
func TestRebootIsExpectedToReturnATupleToAnObsoleteBindingOnAForbiddenPath(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	obsolete := f.openFlow(newRequest(f.owner, serviceAddress, 1)).Decision.Path
	former := f.Nodes[obsolete.Site-1]
	setCutOff(former, true)
	current := f.Nodes[f.runUntilMove(10*time.Second).Decision.Path.Site-1]
	f.applyEdit("update policy default transports=[broadband,cellular]")
	setCutOff(current, true)
	f.owner.Reboot(t)
	setCutOff(former, false)
	id := f.startOpen(f.owner, newRequest(f.owner, serviceAddress, 1))
	f.RunFor(6 * time.Second)
	var violation error
	if decision := f.getInfo(id).Decision; decision.Path == obsolete {
		violation = fmt.Errorf("the flow is on %+v under version %d, expected a decision under version 2", decision.Path, decision.Version)
	}
	knownbug.ExpectFailure(t, 1021, violation)
}
