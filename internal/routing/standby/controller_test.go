package standby_test

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/standby"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
	"pathmesh.example/pathmesh/internal/units"
)

var (
	lightRates = standby.Rates{session: 100 * units.Kbit, backup: 100 * units.Kbit}
	noStandby  mesh.Path
)

func TestBothEndsCopyToOneTunnelUntilThePathAnswers(t *testing.T) {
	for _, chooserSite := range []mesh.SiteID{hubSite, branchSite} {
		f := newFixture(t, chooserSite, lightRates)
		if noticeCount := len(f.owner.notices) + len(f.chooser.notices); noticeCount > 0 {
			t.Errorf("%d notices about a healthy path, expected none", noticeCount)
		}
		f.isTunnelFailed[mpls][mpls] = true
		f.waitForStandby(detectionTimeout, backup, f.newTunnel(isp))
		f.expectStandbyFor(5*time.Second, session, f.newTunnel(isp)) // The flows have moved by then.
		if rates := f.chooser.GetCopyRates(); rates != [mesh.MaxUplinks]units.Rate{isp: 200 * units.Kbit} {
			t.Errorf("copy rates %v, expected both priorities on isp", rates)
		}
		f.isTunnelFailed[mpls][mpls] = false
		f.waitForStandby(3*time.Second, session, noStandby)
		f.runFor(tickInterval)
		if rates := f.chooser.GetCopyRates(); rates != [mesh.MaxUplinks]units.Rate{} {
			t.Errorf("copy rates %v after the path has answered, expected none", rates)
		}
	}
}

func TestStallWithholdsAStandbyWhoseRoundTripHasExpired(t *testing.T) {
	f := newFixture(t, hubSite, lightRates)
	f.isTunnelFailed[mpls][mpls] = true
	f.waitForStandby(detectionTimeout, session, f.newTunnel(isp))
	if f.owner.HandleStall(f.now.Add(time.Second)); len(f.owner.standbys) == 0 {
		t.Error("no standby after a stall of 1 s, expected the previous one")
	}
	if f.owner.HandleStall(f.now.Add(mesh.MaxMeasurementAge)); len(f.owner.standbys) > 0 {
		t.Errorf("standbys %+v after a stall of %v, expected none", f.owner.standbys, mesh.MaxMeasurementAge)
	}
}

func TestLostNoticesAreRepeated(t *testing.T) {
	f := newFixture(t, hubSite, lightRates)
	f.isTunnelFailed[mpls][mpls], f.dropsNotices = true, true
	f.runFor(time.Second)
	if tunnel := f.findStandbys(session)[0]; tunnel != noStandby {
		t.Fatalf("standby %+v at the owner, expected none without the chooser's notice", tunnel)
	}
	f.dropsNotices = false
	f.waitForStandby(detectionTimeout, session, f.newTunnel(isp))
}

func TestOldOrMalformedNoticeStartsNoCopies(t *testing.T) {
	f := newFixture(t, hubSite, lightRates)
	f.isTunnelFailed[mpls][mpls] = true
	f.waitForStandby(detectionTimeout, session, f.newTunnel(isp))
	notice := f.chooser.notices[len(f.chooser.notices)-1]
	f.runFor(tickInterval)
	f.isTunnelFailed[mpls][mpls] = false
	f.waitForStandby(3*time.Second, session, noStandby)
	deliverNotice := func(age time.Duration, message []byte) bool {
		f.owner.HandleNotice(f.now, f.now.Add(-age), notice.path, message)
		f.owner.Advance(f.now)
		return len(f.owner.standbys) > 0
	}
	if deliverNotice(0, notice.message) {
		t.Error("a repeated notice started the copies again")
	}
	f.runFor(2 * mesh.MaxMeasurementAge)
	if deliverNotice(0, notice.message) {
		t.Error("a notice that the network had held for 20 s started the copies again")
	}
	f.runFor(mesh.MinDwellTime - 2*mesh.MaxMeasurementAge)
	if deliverNotice(time.Second, notice.message) {
		t.Error("a notice that waited 1s in a socket buffer started copies")
	}
	if deliverNotice(0, notice.message[:len(notice.message)-1]) {
		t.Error("a truncated notice started copies")
	}
	if !deliverNotice(0, notice.message) {
		t.Error("the intact notice started no copies once the previous one had expired")
	}
}

func TestPeerWithoutStandbysGetsNoCopiesAndFewNotices(t *testing.T) {
	for name, testCase := range map[string]struct {
		modify         func(*fixture)
		maxNoticeCount int
	}{
		"feature level 4": {func(f *fixture) { f.featureLevel = 4 }, 0},
		"no data plane":   {func(f *fixture) { f.chooser.SetDataPlane(nil) }, 2},
	} {
		f := newFixture(t, hubSite, lightRates)
		testCase.modify(f)
		f.isTunnelFailed[mpls][mpls] = true
		if f.expectStandbyFor(5*time.Second, session, noStandby); len(f.owner.notices) > testCase.maxNoticeCount {
			t.Errorf("%s: %d notices, expected at most %d", name, len(f.owner.notices), testCase.maxNoticeCount)
		}
	}
}

func TestFailedStandbyIsReplacedAndAWorkingOneIsKept(t *testing.T) {
	f := newFixture(t, hubSite, lightRates)
	f.isTunnelFailed = [mesh.MaxUplinks][mesh.MaxUplinks]bool{mpls: {mpls: true}, isp: {lte: true}, lte: {lte: true}}
	f.waitForStandby(detectionTimeout, backup, f.newTunnel(isp))
	f.isTunnelFailed[isp][isp] = true
	f.waitForStandby(3*time.Second, session, f.newTunnel(lte))
	f.expectStandbyFor(time.Second, backup, noStandby) // The only tunnel is metered.

	// The unmetered tunnel returns, but a standby that works may be replaced only once in a dwell time (P5).
	f.isTunnelFailed[isp][isp] = false
	f.expectStandbyFor(5*time.Second, session, f.newTunnel(lte))
	f.isTunnelFailed[mpls][mpls] = false
	f.waitForStandby(3*time.Second, session, noStandby)
	f.runFor(2 * time.Second)
	f.isTunnelFailed[mpls][mpls] = true
	f.runFor(detectionTimeout)
	if tunnels := f.findStandbys(session); tunnels[0] == f.newTunnel(isp) || tunnels[1] == f.newTunnel(isp) {
		t.Errorf("standbys %+v in the next outage, expected the previous one or none", tunnels)
	}
}

// Every test of such a tunnel times out, so it would be replaced and chosen again and again (P5).
func TestTunnelThatIsSlowerThanItsTestsIsNoStandby(t *testing.T) {
	f := newFixture(t, hubSite, lightRates)
	f.ispDelay = 1300 * time.Millisecond
	f.runFor(mesh.MaxMeasurementAge)
	f.isTunnelFailed[mpls][mpls] = true
	f.waitForStandby(mesh.MaxFailoverTime, session, f.newTunnel(lte))
	f.expectStandbyFor(2*mesh.MaxMeasurementAge, backup, noStandby)
}

// No other site has the same reason to copy, so no grant is needed.
func TestBranchesCopyAllFlowsOfASilentUplink(t *testing.T) {
	f := newFixture(t, branchSite, standby.Rates{session: 5 * units.Mbit, backup: 5 * units.Mbit})
	f.isTunnelFailed[mpls][mpls] = true
	f.waitForStandby(detectionTimeout, session, f.newTunnel(isp))
	f.waitForStandby(tickInterval, backup, f.newTunnel(isp))
}

func TestHubAdmitsTheHigherPriorityFirstAndCountsWaitingLoadOnce(t *testing.T) {
	f := newFixture(t, hubSite, standby.Rates{session: 5 * units.Mbit, backup: 5 * units.Mbit})
	if f.chooser.IsCopied(f.now, ownerSite, backup) {
		t.Error("the flows of a healthy path count as copied")
	}
	f.isTunnelFailed[mpls][mpls] = true
	f.waitForStandby(detectionTimeout, session, f.newTunnel(isp))
	if tunnel, isWaiting := f.owner.FindStandby(f.now, f.owner.getPath(), backup); tunnel != noStandby || !isWaiting {
		t.Errorf("standby %+v and waiting %t for priority %d, expected that it waits for room", tunnel, isWaiting, backup)
	}
	for priority := range mesh.PriorityCount {
		if isCopied := f.chooser.IsCopied(f.now, ownerSite, priority); isCopied != (f.rates[priority] > 0) {
			t.Errorf("priority %d with rate %v counts as copied: %t, expected that only for one with flows", priority, f.rates[priority], isCopied)
		}
	}
	f.waitForStandby(time.Second, backup, f.newTunnel(isp))
}

// The standby of an outage long ago has been replaced, so a short silence of the present one permits no second replacement (P5).
func TestSecondReplacementInADwellTimeNeedsALongSilence(t *testing.T) {
	f := newFixture(t, hubSite, lightRates)
	f.isTunnelFailed = [mesh.MaxUplinks][mesh.MaxUplinks]bool{mpls: {mpls: true}, isp: {isp: true, lte: true}, lte: {lte: true}}
	f.waitForStandby(3*time.Second, session, f.newTunnel(lte))
	f.isTunnelFailed[mpls][mpls], f.isTunnelFailed[isp][isp] = false, false
	f.runFor(3 * mesh.MinDwellTime)
	f.isTunnelFailed[mpls][mpls] = true
	f.waitForStandby(detectionTimeout, session, f.newTunnel(isp))

	f.isTunnelFailed[isp][isp] = true
	for endTime := f.now.Add(mesh.MaxRoundTripAge - time.Second); f.now < endTime; f.runFor(tickInterval) {
		if tunnels := f.findStandbys(session); tunnels[1] == f.newTunnel(lte) {
			t.Fatalf("standbys %+v, expected the previous one or none", tunnels)
		}
	}
	f.waitForStandby(2*time.Second, session, f.newTunnel(lte))
}

// Both ends have told each other that the standby has answered, and each believes that over its own timeouts.
func TestStandbyThatFailsAfterItsAnswerIsExpectedToBeKept(t *testing.T) {
	f := newFixture(t, hubSite, lightRates)
	f.isTunnelFailed = [mesh.MaxUplinks][mesh.MaxUplinks]bool{mpls: {mpls: true}, isp: {isp: true, lte: true}, lte: {lte: true}}
	f.waitForStandby(3*time.Second, session, f.newTunnel(lte))
	f.isTunnelFailed[isp][isp] = false
	f.runFor(3 * time.Second)
	f.isTunnelFailed[lte][isp] = true
	f.runFor(3 * time.Second)
	var violation error
	if tunnels := f.findStandbys(session); tunnels[0] != f.newTunnel(isp) {
		violation = fmt.Errorf("standbys %+v 3 s after the failure of one, expected %+v", tunnels, f.newTunnel(isp))
	}
	knownbug.ExpectFailure(t, 1000, violation)
}
