package liveness_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/liveness"
)

// trackedMesh has a Tracker at its last site. Site 1 is a home relay of that site, and site 7 exchanges nothing with it.
type trackedMesh struct {
	*gatewaytest.Mesh
	t       *testing.T
	local   *gatewaytest.Node
	tracker *liveness.Tracker
}

func newTrackedMesh(t *testing.T) *trackedMesh {
	inventory := configtest.NewInventory(8)
	inventory.Sites[6].Uplinks, inventory.Sites[7].Uplinks = inventory.Sites[6].Uplinks[:1], inventory.Sites[7].Uplinks[1:] // They need a relay.
	genesis, err := config.NewGenesis(inventory, nil)
	if err != nil {
		t.Fatal(err)
	}
	m := &trackedMesh{Mesh: gatewaytest.NewMesh(t, genesis), t: t}
	m.local = m.Nodes[7]
	m.tracker = liveness.NewTracker(m.local.Site.ID, m.local.Transport())
	return m
}

func (m *trackedMesh) setFailed(site mesh.SiteID, isFailed bool) {
	m.Nodes[site-1].IsUplinkFailed = [mesh.MaxUplinks]bool{isFailed, isFailed, isFailed}
}

// listUnreachable runs the mesh for one step.
func (m *trackedMesh) listUnreachable() (sites string) {
	m.RunFor(gatewaytest.StepDuration)
	snapshot := m.tracker.Advance(m.Now, m.local.Config())
	if snapshot == nil {
		return "unknown"
	}
	for site := mesh.SiteID(1); site <= 7; site++ {
		if !snapshot.IsReachable(site) {
			sites += string(rune('0' + site))
		}
	}
	return sites
}

// expectUnreachable requires that the unreachable sites, as digits, become expected within timeout, and stay so for 20 s.
func (m *trackedMesh) expectUnreachable(expected string, timeout time.Duration) {
	m.t.Helper()
	for deadline := m.Now.Add(timeout); m.Now < deadline; {
		if m.listUnreachable() == expected {
			break
		}
	}
	for deadline := m.Now.Add(20 * time.Second); m.Now < deadline; {
		if actual := m.listUnreachable(); actual != expected {
			m.t.Fatalf("unreachable sites %q, expected %q", actual, expected)
		}
	}
}

func TestReachabilityFollowsFaults(t *testing.T) {
	m := newTrackedMesh(t)
	m.expectUnreachable("", 2*time.Second)
	m.setFailed(7, true)
	m.expectUnreachable("7", 12*time.Second)
	m.setFailed(7, false)
	m.expectUnreachable("", 9*time.Second)
	m.setFailed(1, true)
	m.expectUnreachable("1", 6500*time.Millisecond)
	m.setFailed(8, true)
	m.expectUnreachable("1234567", 6500*time.Millisecond)
	m.setFailed(8, false)
	m.expectUnreachable("1", 4*time.Second)
}

func TestNothingIsKnownUntilASiteAnswersOrTheChecksEnd(t *testing.T) {
	m := newTrackedMesh(t)
	m.setFailed(8, true)
	if actual := m.listUnreachable(); actual != "unknown" {
		t.Errorf("unreachable sites %q at the start, expected no verdict", actual)
	}
	m.expectUnreachable("1234567", 4*time.Second)
}

// silentNetwork hears only site 1.
type silentNetwork struct{ pingCount int }

func (n *silentNetwork) SendToSite(mesh.Time, mesh.SiteID, mesh.Urgency, []byte) { n.pingCount++ }

func (n *silentNetwork) ListHeardSites(mesh.Time) []mesh.SiteID { return []mesh.SiteID{1} }

func TestPingRateDoesNotGrowWithTheMesh(t *testing.T) {
	const siteCount, secondCount = 1000, 110
	active, network := configtest.New(t, siteCount), new(silentNetwork)
	tracker := liveness.NewTracker(2, network)
	var snapshot *liveness.Snapshot
	for step := range 20 * secondCount {
		snapshot = tracker.Advance(mesh.Time(0).Add(time.Duration(step)*50*time.Millisecond), active)
	}
	for site := mesh.SiteID(3); site <= siteCount; site++ {
		if snapshot.IsReachable(site) {
			t.Fatalf("site %d is reachable after %d s of silence", site, secondCount)
		}
	}
	if rate := network.pingCount / secondCount; rate > 84 {
		t.Errorf("%d pings a second, expected at most 84", rate)
	}
}
