package probe

import (
	"math/rand/v2"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

const testStartTime = mesh.Time(time.Hour)

var testPath = mesh.Path{Site: 2}

// testProber counts the messages that it sends, and pools nothing.
type testProber struct {
	*Prober
	PathObserver
	sentCount int
}

func newTestProber(t *testing.T) *testProber {
	p := new(testProber)
	p.Prober = New(testStartTime, Options{
		Site: 1, Config: configtest.New(t, 5), TickInterval: 50 * time.Millisecond, Random: rand.New(rand.NewPCG(1, 1)), Sender: p,
		NewObserver:   func(*Monitor) PathObserver { return p },
		OnPeerVersion: func(mesh.Time, mesh.SiteID, uint64) {},
	})
	return p
}

func (p *testProber) BuildReport(mesh.Time) wire.Report { return wire.Report{} }

func (p *testProber) Send(mesh.Time, mesh.Path, mesh.Urgency, []byte) bool {
	p.sentCount++
	return true
}

func TestPeerStallExtendsTimeouts(t *testing.T) {
	const interval = 150 * time.Millisecond
	for name, testCase := range map[string]struct {
		lateness, networkDelay, expectedMargin time.Duration
		lostCount                              uint16
	}{
		"late tick":     {lateness: minPeerStall},
		"stall":         {lateness: 200 * time.Millisecond, expectedMargin: 300 * time.Millisecond},
		"long stall":    {lateness: 900 * time.Millisecond, expectedMargin: maxStallMargin},
		"pause":         {lateness: 2 * time.Second},
		"network delay": {networkDelay: 200 * time.Millisecond},
		"lost probe":    {lateness: interval, lostCount: 1},
	} {
		p := newTestProber(t)
		first := wire.Probe{SequenceNumber: 1, SendTime: wire.NewTimestamp(testStartTime), NextInterval: interval}
		p.HandleMessage(testStartTime, testStartTime, testPath, first.Append(nil))
		sendTime := testStartTime.Add(interval + testCase.lateness)
		now := sendTime.Add(testCase.networkDelay)
		second := wire.Probe{SequenceNumber: 2 + testCase.lostCount, SendTime: wire.NewTimestamp(sendTime)}
		p.HandleMessage(now, now, testPath, second.Append(nil))

		sibling := p.MonitorPath(mesh.Path{Site: testPath.Site, Local: 1, Remote: 1})
		// The wire format rounds the announced interval up.
		if margin := sibling.delayMargin(now) - schedulingMargin; (margin - testCase.expectedMargin).Abs() > testCase.expectedMargin/20 {
			t.Errorf("%s: margin %v, expected %v", name, margin, testCase.expectedMargin)
		}
		if margin := sibling.delayMargin(now.Add(WindowDuration)) - schedulingMargin; margin != 0 {
			t.Errorf("%s: margin %v after WindowDuration, expected 0", name, margin)
		}
	}
}

func TestQueuedRequestsShareTwoReplies(t *testing.T) {
	for queueTime, expectedCount := range map[time.Duration]int{schedulingMargin: 3, schedulingMargin + 1: 2, maxReplyDelay: 0} {
		p := newTestProber(t)
		for index := range uint16(3) {
			request := wire.Probe{IsRequest: true, SequenceNumber: index + 1, SendTime: wire.NewTimestamp(testStartTime)}
			p.HandleMessage(testStartTime.Add(queueTime), testStartTime, testPath, request.Append(nil))
		}
		if p.sentCount != expectedCount {
			t.Errorf("%d replies to requests queued for %v, expected %d", p.sentCount, queueTime, expectedCount)
		}
	}
}
