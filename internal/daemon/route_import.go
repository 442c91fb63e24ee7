package daemon

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/daemon/routeimport"
	"pathmesh.example/pathmesh/internal/daemon/settings"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/server/exporter"
	"pathmesh.example/pathmesh/internal/sys/clock"
	"pathmesh.example/pathmesh/internal/sys/wakeup"
)

// followRouteSettings calls run with the settings in effect, and again whenever their tables or LANs change.
// run must return when its context is done.
func (d *daemon) followRouteSettings(run func(ctx context.Context, current *settings.Settings)) {
	changes := make(chan struct{}, 1)
	d.live.subscribe(func(*settings.Settings) { wakeup.Send(changes) })
	d.addTask(func(ctx context.Context) error {
		for ctx.Err() == nil {
			current := d.live.get()
			runCtx, cancel := context.WithCancel(ctx)
			var running sync.WaitGroup
			running.Go(func() { run(runCtx, current) })
			for ctx.Err() == nil && slices.Equal(current.Routes, d.live.get().Routes) && slices.Equal(current.LANs, d.live.get().LANs) {
				select {
				case <-changes:
				case <-ctx.Done():
				}
			}
			cancel()
			running.Wait()
		}
		return nil
	})
}

// importedRoutes holds the routes of each import table by the name of its segment. A value is nil until its table has been read.
type importedRoutes map[string]*atomic.Pointer[rib.Set]

// routeImporter gives the core those routes to announce.
type routeImporter struct {
	daemon     *daemon
	startTime  mesh.Time
	routes     atomic.Pointer[importedRoutes] // nil until the tasks run
	isModified atomic.Bool

	// These belong to the core's goroutine.
	appliedConfig *config.Config
	isWithdrawn   bool
}

func (d *daemon) importRoutes() error {
	importer := &routeImporter{daemon: d, startTime: clock.Read()}
	d.followRouteSettings(importer.watchTables)
	d.loop.SubscribeFlush(importer.applyRoutes)
	d.collectors = append(d.collectors, exporter.NewRouteCollector(d.loop))
	return nil
}

// watchTables accepts, with a forwarder, only the routes through a LAN of the table's segment, because decrypted
// packets leave by no other interface. That also excludes the mesh's own routes, which a routing daemon may pass back.
func (i *routeImporter) watchTables(ctx context.Context, current *settings.Settings) {
	var watchers sync.WaitGroup
	bySegment := importedRoutes{}
	for _, tables := range current.Routes {
		if tables.ImportTable == 0 {
			continue
		}
		routes := new(atomic.Pointer[rib.Set])
		bySegment[tables.Segment] = routes
		options := routeimport.Options{
			Table: tables.ImportTable,
			AcceptsInterface: func(name string) bool {
				return !current.Forwarder.Enabled ||
					slices.ContainsFunc(current.LANs, func(lan settings.LAN) bool { return lan.Interface == name && lan.Segment == tables.Segment })
			},
			SetRoutes: func(next rib.Set) {
				routes.Store(&next)
				i.markModified()
			},
			ReportError: func(err error) {
				i.daemon.logger.Warn("the site's announced routes may be out of date", "import_table", tables.ImportTable, "error", err)
			},
		}
		watchers.Go(func() { routeimport.Run(ctx, options) })
	}
	i.routes.Store(&bySegment)
	i.markModified()
	watchers.Wait()
}

func (i *routeImporter) markModified() {
	i.isModified.Store(true)
	i.daemon.loop.Wake()
}

// applyRoutes runs on the core's goroutine. A forwarder that is catching up delivers nothing, so the site then withdraws
// its routes, but only after the time for which established flows would wait for a silent site: leaving resets them.
func (i *routeImporter) applyRoutes(now mesh.Time, g *gateway.Gateway) {
	isWithdrawn := i.daemon.settings.Forwarder.Enabled && isCatchingUp(g)
	if i.routes.Load() == nil || isWithdrawn && now.Sub(i.startTime) < config.DefaultFailoverDelay {
		return
	}
	if !i.isModified.Swap(false) && g.Config() == i.appliedConfig && isWithdrawn == i.isWithdrawn {
		return
	}
	i.appliedConfig, i.isWithdrawn = g.Config(), isWithdrawn
	// A segment without a table withdraws what the site announced under earlier settings.
	routesBySegment := map[mesh.SegmentID]*rib.Set{}
	for _, segment := range rib.ListSegments(g.Config(), i.daemon.site) {
		routesBySegment[segment] = new(rib.Set)
	}
	for name, routes := range *i.routes.Load() {
		if segment, exists := g.Config().SegmentByName(name); exists && !isWithdrawn {
			routesBySegment[segment] = routes.Load()
		}
	}
	for segment, routes := range routesBySegment {
		if routes != nil {
			g.Speaker().SetLocalRoutes(now, segment, *routes)
		}
	}
}
