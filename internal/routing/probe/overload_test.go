package probe

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
)

func TestStreamingPathIsTestedOnlyAfterSeveralMissingProbes(t *testing.T) {
	for gap, expectsMiss := range map[time.Duration]bool{probeIntervals[RateStreaming]: false, 800 * time.Millisecond: true} {
		f := newTunnelFixture(t, mesh.DataCounters{})
		f.sender.dropsProbes = true
		f.streamFor(gap, 0)
		f.sender.dropsProbes = false
		f.streamFor(time.Second, 0)
		if hasMiss := f.missCount > 0; hasMiss != expectsMiss {
			t.Errorf("no probes for %v: miss %t, expected %t", gap, hasMiss, expectsMiss)
		}
	}
}

func TestNoticesBeyondBurstAreSpreadOverNoticePeriod(t *testing.T) {
	const peerCount = 4 * maxNoticeBurstSize
	hub, options := &tunnelEnd{}, newTunnelFixture(t, mesh.DataCounters{}).sender.prober.options
	options.Site, options.Config, options.Sender, options.Estimator = 1, configtest.New(t, peerCount+1), hub, estimator.New(true)
	prober := New(startTime, options)
	prober.budget.refill(0, peerCount)
	for site := range mesh.SiteID(peerCount) {
		monitor := prober.MonitorPath(mesh.Path{Site: site + 2})
		monitor.state, monitor.nextSendTime = StateAlive, mesh.Never
		monitor.demand = demand{flowRate: RateNormal, announcedRate: RateNormal, isInUseByPeer: true}
		monitor.samples.AddRoundTrip(startTime, startTime, 2*oneWayDelay)
		monitor.recordInboundLoss(startTime, startTime, 100, 50)
	}
	options.Estimator.Update(startTime)
	prober.sendNews(startTime)
	if len(hub.outbox) != maxNoticeBurstSize {
		t.Fatalf("%d immediate notices, expected %d", len(hub.outbox), maxNoticeBurstSize)
	}
	for now := startTime; now.Sub(startTime) <= noticePeriod; now = now.Add(tickInterval) {
		previousCount := len(hub.outbox)
		for index, monitor := range prober.monitors {
			if now >= prober.workTimes[index] {
				prober.serviceMonitor(now, monitor)
			}
		}
		if noticeCount := len(hub.outbox) - previousCount; noticeCount > maxNoticeBurstSize {
			t.Errorf("%d notices in one tick, expected at most %d", noticeCount, maxNoticeBurstSize)
		}
	}
	if len(hub.outbox) != peerCount {
		t.Errorf("%d notices within %v, expected %d", len(hub.outbox), noticePeriod, peerCount)
	}
}

func TestFailureTestOfLatePeerDefersRequests(t *testing.T) {
	f := newTunnelFixture(t, mesh.DataCounters{})
	monitor := f.receiver.monitor
	monitor.Peer.lateness.record(f.now, 150*time.Millisecond)
	f.sender.dropsProbes = true
	f.receiver.prober.Test(f.now, monitor)
	f.streamFor(failureSilence+tickInterval, 0)
	if monitor.test.requestCount == 0 || monitor.test.requestCount > burstSize {
		t.Errorf("%d requests after %v, expected 1 to %d", monitor.test.requestCount, failureSilence, burstSize)
	}
	f.streamFor(silentFailureAge-failureSilence, 0)
	if monitor.State() != StateFailed {
		t.Errorf("state %v after %v, expected %v", monitor.State(), silentFailureAge, StateFailed)
	}
}
