package announce_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/testing/slowtest"
)

// The first segment of a mesh has this ID.
const guestSegment mesh.SegmentID = 1

func (f *fixture) expectGuestRoute(site mesh.SiteID, index int, isExpected bool) {
	f.tb.Helper()
	if hasRoute := f.getNode(site).Routes().Table(guestSegment).OwnsAddress(6, newPrefix(index).Addr()); hasRoute != isExpected {
		f.tb.Errorf("at site %d, the presence of guest route %d is %v, expected %v", site, index, hasRoute, isExpected)
	}
}

func TestSiteGetsOnlyTheRoutesOfItsSegments(t *testing.T) {
	f := newFixture(t, newInventory(12))
	f.applyEdit("create segment guest; update site site-6 segments.guest.permitted_prefixes=100.0.0.0/8;" +
		"update site site-7 segments.guest.prefixes=10.0.7.0/24")
	f.announce(9, newRoutes(0, 10)) // The default segment has the same prefixes at another site.
	f.RunFor(time.Second)
	byteCount := f.getNode(8).Speaker().Counters().ReceivedBytes
	f.getNode(6).Speaker().SetLocalRoutes(f.Now, guestSegment, newRoutes(0, 1000))
	f.RunFor(2 * time.Second)
	f.waitForConvergence(0)
	f.expectGuestRoute(7, 0, true)
	f.expectGuestRoute(1, 0, false) // The relay only passes them on.
	if size := f.getNode(8).Speaker().Counters().ReceivedBytes - byteCount; size != 0 {
		t.Errorf("a site without the segment received %d bytes, expected 0", size)
	}

	f.applyEdit("update site site-8 segments.guest.prefixes=10.0.8.0/24; update site site-7 !segments.guest")
	f.expectGuestRoute(8, 0, true)
	f.expectGuestRoute(7, 0, false)

	// Without relays, the sites that lack the segment pass its routes on.
	f.setKilled(true, 1, 2)
	f.RunFor(8 * time.Second)
	for index := range 10 {
		f.getNode(6).Speaker().SetLocalRoutes(f.Now, guestSegment, newRoutes(index+1, 1000))
		f.RunFor(time.Second)
		f.expectGuestRoute(8, index, false)
	}
	f.expectGuestRoute(8, 10, true)
}

// A site that still had the routes would get only their summary.
func TestSiteForgetsTheRoutesOfASegmentThatItLacks(t *testing.T) {
	t.Parallel()
	slowtest.SkipIfShort(t)
	const addition, routeCount = "update site site-7 segments.guest.prefixes=10.0.7.0/24", 1000
	f := newFixture(t, newInventory(7))
	f.applyEdit("create segment guest; update site site-6 segments.guest.permitted_prefixes=100.0.0.0/8;" + addition)
	f.getNode(6).Speaker().SetLocalRoutes(f.Now, guestSegment, newRoutes(0, routeCount))
	for _, absence := range []time.Duration{time.Second, 11 * time.Minute} {
		f.RunFor(2 * time.Second)
		f.applyEdit("update site site-7 !segments.guest")
		f.RunFor(absence)
		byteCount := f.getNode(7).Speaker().Counters().ReceivedBytes
		f.applyEdit(addition)
		f.expectGuestRoute(7, 0, true)
		size := f.getNode(7).Speaker().Counters().ReceivedBytes - byteCount
		if hadForgotten := size > routeCount; hadForgotten != (absence > time.Minute) {
			t.Errorf("after %v without the segment, the site received %d bytes", absence, size)
		}
	}
}
