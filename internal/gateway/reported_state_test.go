package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/probe"
)

func TestSitesThatOnlyConfirmAFailureAreNoUnreachablePeers(t *testing.T) {
	f := newFixture(t)
	expectedCount, hasTestedOthers := f.source.GetStatus(f.Now).PeerCount, false
	failUplinks(f.source, isp)
	for range 24 {
		f.RunFor(500 * time.Millisecond)
		hasTestedOthers = hasTestedOthers || f.source.Prober().FindPeer(f.target.Site.ID) != nil
		status, peers := f.source.GetStatus(f.Now), f.source.ListPeers(f.Now)
		if status.PeerCount != expectedCount || status.ReachablePeerCount != expectedCount || len(peers) != expectedCount {
			t.Fatalf("%d of %d peers are reachable and %d are listed, expected %d", status.ReachablePeerCount, status.PeerCount, len(peers), expectedCount)
		}
	}
	if !hasTestedOthers {
		t.Error("no other site was tested, so the test has not covered its case")
	}
	failUplinks(f.Nodes[0], mpls, isp, lte)
	f.RunFor(5 * time.Second)
	if status := f.source.GetStatus(f.Now); status.PeerCount != expectedCount || status.ReachablePeerCount != expectedCount-1 {
		t.Errorf("%d of %d peers are reachable, expected all of %d but one relay", status.ReachablePeerCount, status.PeerCount, expectedCount)
	}
}

func TestNoPathToASilentPeerIsReportedAlive(t *testing.T) {
	for name, prepare := range map[string]func(f *fixture){
		"tested on demand": func(f *fixture) {
			f.source.Prober().Test(f.Now, f.source.Prober().MonitorPath(mesh.Path{Site: 1, Local: lte, Remote: lte}))
			f.RunFor(500 * time.Millisecond)
		},
		"idle at a late host": func(f *fixture) {
			for probes := range f.source.Shards().Probes {
				probes.HandleLateWakeup(f.Now, 300*time.Millisecond)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			prepare(f)
			failUplinks(f.Nodes[0], mpls, isp, lte)
			f.RunFor(3100 * time.Millisecond)
			for _, path := range f.source.ListPaths(f.Now, 1) {
				if quality := f.source.GetPathQuality(f.Now, path.Path); path.State == probe.StateAlive || quality.IsMeasured {
					t.Errorf("path %+v is %v with quality %+v, expected neither alive nor measured", path.Path, path.State, quality)
				}
			}
		})
	}
}
