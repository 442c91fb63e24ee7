package simulator

import (
	"time"

	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/rib"
)

// routeSampleInterval applies while a gateway's routes do not change.
const routeSampleInterval = 100 * time.Millisecond

// runStartDate is the wall clock at run time 0.
var runStartDate = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)

// SetRoutes implements player.Cluster. The routes stand for a kernel table, which outlasts the gateway's process.
func (s *simulation) SetRoutes(site mesh.SiteID, routes rib.Set) error {
	node := s.synchronizeNode(site)
	if node.localRoutes = routes; node.process != nil {
		node.process.importRoutes()
	}
	return nil
}

func (p *process) importRoutes() {
	p.queueCall(func(now mesh.Time, g *gateway.Gateway) {
		g.Speaker().SetLocalRoutes(now, mesh.DefaultSegment, p.node.localRoutes)
	})
}

// readWallClock gives a clock only to the sites that number their announcements by it.
func (n *node) readWallClock() time.Time {
	if !n.simulation.scenario.MayAnnounce(n.site.ID) {
		return time.Time{}
	}
	return runStartDate.Add(n.now)
}

// recordRoutes records what the status API would answer for the scenario's watched prefixes.
func (p *process) recordRoutes() {
	n, table := p.node, p.gateway.RouteTable()
	if table == p.recordedTable && n.now < p.routeSampleTime+routeSampleInterval {
		return
	}
	p.recordedTable, p.routeSampleTime = table, n.now
	for _, prefix := range n.simulation.scenario.WatchedPrefixes {
		n.recorder.RecordRoute(n.now, n.now, prefix, p.gateway.Routes().ListAnnouncingSites(rib.Route{Prefix: prefix}))
	}
}
