package announce_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// maxProbeSize separates the probes from an update with 70 routes.
const maxProbeSize = 400

// lossySender drops the datagrams above maxProbeSize to the second branch while *isLossy.
type lossySender struct {
	mesh.DatagramSender
	isLossy *bool
}

func (s lossySender) SendDatagram(datagram mesh.Datagram) {
	if !*s.isLossy || len(datagram.Payload) <= maxProbeSize || datagram.Remote.Addr().As4()[3] != byte(firstBranch+1) {
		s.DatagramSender.SendDatagram(datagram)
	}
}

// newLossyFixture gives each relay a lossySender.
func newLossyFixture(t *testing.T, isLossy *bool) *fixture {
	return newFixture(t, newInventory(8), func(options *gateway.Options) {
		if options.Site == 1 || options.Site == 2 {
			options.Sender = lossySender{options.Sender, isLossy}
		}
	})
}

// Only the short last fragment of each update arrives.
func TestBranchGetsRoutesElsewhereIfItsRelaysDoNotDeliverThem(t *testing.T) {
	t.Parallel()
	f := newLossyFixture(t, new(true))
	f.announce(firstBranch, newRoutes(0, 2*wire.FragmentSize/5))
	f.waitForConvergence(15 * time.Second)
}

// The relays' probes arrive throughout, so a branch sees no outage and sends no hello.
func TestUpdateArrivesSoonAfterALongLossOfUpdates(t *testing.T) {
	t.Parallel()
	isLossy := false
	f := newLossyFixture(t, &isLossy)
	f.announce(firstBranch, newRoutes(0, 1))
	f.waitForConvergence(time.Second)
	for round := range 3 { // The losses end in different phases of a backoff.
		isLossy = true
		f.announce(firstBranch, newRoutes(0, 70*(round+1)))
		if f.RunFor(time.Duration(30+7*round) * time.Second); f.hasAnnouncedRoutes(f.getNode(firstBranch + 1)) {
			t.Fatal("the other branch has the routes, expected their updates to be lost")
		}
		isLossy = false
		f.waitForConvergence(1500 * time.Millisecond)
	}
}

// The two sites share no flow and no region, and random draws among 120 sites rarely meet.
func TestTwoSitesOfASmallPartitionFindEachOther(t *testing.T) {
	t.Parallel()
	inventory := newInventory(120)
	for index := int(firstBranch) + 4; index < len(inventory.Sites); index++ {
		inventory.Sites[index].PermittedPrefixes = nil
	}
	f := newFixture(t, inventory)
	for round, observer := range []mesh.SiteID{118, 119, 120} {
		origin := firstBranch + mesh.SiteID(round)
		f.split(func(site mesh.SiteID) bool { return site == origin || site == observer })
		f.announce(origin, newRoutes(round, round+1))
		f.waitForConvergence(15*time.Second, f.getNode(observer))
		f.heal()
		f.waitForConvergence(15 * time.Second)
	}
}
