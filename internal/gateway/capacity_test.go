package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
	"pathmesh.example/pathmesh/internal/units"
)

// paddingPlane delivers one of every divisor packets of its padding to the plane of its peer. It carries nothing else.
type paddingPlane struct {
	peer               *paddingPlane
	divisor, sentCount int
}

func (p *paddingPlane) SendPadding(_ mesh.Path, packetCount int) { p.sentCount += packetCount }

func (p *paddingPlane) ReadCounters(path mesh.Path) (counters mesh.DataCounters) {
	if path.Local == mpls {
		counters.Received = uint32(p.peer.sentCount / p.peer.divisor)
		counters.Expected = counters.Received
	}
	return counters
}

func TestDownloadReturnsToAWiderLineOnlyIfThatCarriesItsRate(t *testing.T) {
	const downloadRate, stepDuration = 11 * units.Mbit, 250 * time.Millisecond
	for name, testCase := range map[string]struct {
		divisor        int
		expectedUplink mesh.UplinkIndex
	}{"idle": {1, mpls}, "throttled": {14, isp}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			f.applyEdit("update site site-6 uplinks.isp.capacity=12Mbit")
			forwarder, sender := f.attachForwarder(), &paddingPlane{divisor: testCase.divisor}
			sender.peer = &paddingPlane{peer: sender, divisor: 1}
			f.source.SetDataPlane(sender.peer)
			f.target.SetDataPlane(sender)
			f.source.Flows().RequestPlacement(f.Now, pathgroup.Class{Destination: toTarget, Policy: f.source.Config().Policies.ByName("wired").ID})
			f.waitUntil(time.Second, "a route", func() bool { return forwarder.route != nil })
			runDownload := func(duration time.Duration) mesh.UplinkIndex {
				for index := range duration / stepDuration {
					if forwarder.route.CountReceived(int(downloadRate / 8 / 4)); index%4 == 0 {
						forwarder.route.CountFlow()
					}
					f.RunFor(stepDuration)
				}
				return f.source.Flows().PathGroups().ListSiteGroups(f.target.Site.ID)[0].Paths.Primary.Local
			}
			failUplinks(f.source, mpls)
			if uplink := runDownload(5 * time.Second); uplink != isp {
				t.Fatalf("uplink %d after a failure of mpls, expected isp", uplink)
			}
			failUplinks(f.source)
			if uplink := runDownload(time.Minute); uplink != testCase.expectedUplink || sender.sentCount == 0 {
				t.Errorf("uplink %d after %d padding packets, expected uplink %d after a test", uplink, sender.sentCount, testCase.expectedUplink)
			}
		})
	}
}
