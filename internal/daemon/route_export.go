package daemon

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"pathmesh.example/pathmesh/internal/daemon/routeexport"
	"pathmesh.example/pathmesh/internal/daemon/settings"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/liveness"
	"pathmesh.example/pathmesh/internal/routing/rib"
)

// routeExporters maintains each export table.
type routeExporters struct {
	daemon    *daemon
	bySegment atomic.Pointer[map[string]*routeexport.Exporter] // by name; nil until the tasks run
	tracker   *liveness.Tracker                                // nil while there is no table; belongs to the core's goroutine
}

var noSiteReachable liveness.Snapshot

func (d *daemon) exportRoutes() error {
	exporters := &routeExporters{daemon: d}
	removeInherited := sync.OnceFunc(func() {
		for _, table := range d.inherited.state.ExportTables {
			if table != 0 {
				exporters.removeUnusedTable(table)
			}
		}
	})
	d.followRouteSettings(func(ctx context.Context, current *settings.Settings) {
		removeInherited()
		exporters.writeTables(ctx, current)
	})
	d.loop.SubscribeFlush(exporters.selectRoutes)
	return nil
}

func (e *routeExporters) newExporter(table uint32, current *settings.Settings) *routeexport.Exporter {
	return routeexport.New(routeexport.Options{
		Site: e.daemon.site, Table: table, DefaultDeviceName: current.Forwarder.Device,
		ReportError: func(err error) {
			e.daemon.logger.Warn("the exported routes may be out of date", "export_table", table, "error", err)
		},
	})
}

// removeUnusedTable deletes the routes of table unless the settings name it.
func (e *routeExporters) removeUnusedTable(table uint32) {
	if current := e.daemon.live.get(); !slices.ContainsFunc(current.Routes, func(next settings.RouteTables) bool { return next.ExportTable == table }) {
		e.newExporter(table, current).RemoveRoutes()
	}
}

func (e *routeExporters) writeTables(ctx context.Context, current *settings.Settings) {
	var writers sync.WaitGroup
	bySegment := map[string]*routeexport.Exporter{}
	for _, tables := range current.Routes {
		if tables.ExportTable == 0 {
			continue
		}
		exporter := e.newExporter(tables.ExportTable, current)
		bySegment[tables.Segment] = exporter
		writers.Go(func() {
			exporter.Run(ctx)
			e.removeUnusedTable(tables.ExportTable)
		})
	}
	e.bySegment.Store(&bySegment)
	writers.Wait()
}

// selectRoutes runs on the core's goroutine. A gateway that is catching up passes no packet, so it exports nothing.
func (e *routeExporters) selectRoutes(now mesh.Time, g *gateway.Gateway) {
	bySegment := e.bySegment.Load()
	if bySegment == nil || len(*bySegment) == 0 {
		e.tracker = nil
		return
	}
	if e.tracker == nil {
		e.tracker = liveness.NewTracker(e.daemon.site, g.Transport())
	}
	reachability := e.tracker.Advance(now, g.Config())
	if isCatchingUp(g) || g.YieldsToOtherMembers() {
		reachability = &noSiteReachable
	} else if reachability == nil {
		return // The routes of the previous process stay, if its device has.
	}
	for name, exporter := range *bySegment {
		segment, exists := g.Config().SegmentByName(name)
		if !exists {
			segment = rib.NoSegment
		}
		exporter.SetRoutes(g.Routes().Table(segment), reachability)
	}
}
