package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// A data plane is likeliest to report late while it follows a failover.
func TestStandbyOutlastsLateCounters(t *testing.T) {
	const site = 2
	f := newStandbyFixture(t)
	f.openStreams(streamSites, 100*units.Kbit, "session")
	failUplinks(f.source, mpls)
	expected := mesh.Path{Site: site, Local: isp, Remote: isp}
	f.waitForStandby(time.Second, "session", expected)
	f.Nodes[site-1].SetCountersStale(true)
	f.RunFor(100 * time.Millisecond)
	if standbys := f.findStandbys(site, "session"); standbys[0].Path != expected || standbys[1].Path != expected {
		t.Errorf("standbys %+v, expected %+v at both ends", standbys, expected)
	}
}
