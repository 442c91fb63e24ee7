package daemon

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/daemon/settings"
	"pathmesh.example/pathmesh/internal/daemon/uplink"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/server/exporter"
	"pathmesh.example/pathmesh/internal/sys/clock"
	"pathmesh.example/pathmesh/internal/sys/rtnl"
	"pathmesh.example/pathmesh/internal/sys/wakeup"
)

// A pause after each read keeps a large table that changes constantly from taking a whole core.
// Announcements of such a table are batched for about as long anyway.
const (
	readPauseRatio = 3
	maxReadPause   = 300 * time.Millisecond
)

// routeImporter gives the core the routes of the setting routes.import_table to announce.
type routeImporter struct {
	daemon    *daemon
	startTime mesh.Time
	routes    atomic.Pointer[rib.Set] // nil until the table has been read
	applied   *rib.Set                // only for the core's goroutine

	settingChanges chan struct{}
}

// noRoutes is a value of routeImporter.routes.
var noRoutes rib.Set

func (d *daemon) importRoutes() error {
	importer := &routeImporter{daemon: d, startTime: clock.Read(), settingChanges: make(chan struct{}, 1)}
	if d.live.get().Routes.ImportTable == 0 {
		importer.routes.Store(&noRoutes) // It withdraws what the site announced under earlier settings.
	}
	d.live.subscribe(func(*settings.Settings) { wakeup.Send(importer.settingChanges) })
	d.addTask(func(ctx context.Context) error {
		for ctx.Err() == nil {
			importer.watchTable(ctx, d.live.get())
		}
		return nil
	})
	d.loop.SubscribeFlush(importer.applyRoutes)
	d.collectors = append(d.collectors, exporter.NewRouteCollector(d.loop))
	return nil
}

// applyRoutes runs on the core's goroutine. A forwarder that is catching up delivers nothing, so the site then withdraws
// its routes, but only after the time for which established flows would wait for a silent site: leaving resets them.
func (i *routeImporter) applyRoutes(now mesh.Time, g *gateway.Gateway) {
	routes := i.routes.Load()
	if i.daemon.settings.Forwarder.Enabled && isCatchingUp(g) {
		if now.Sub(i.startTime) < config.DefaultFailoverDelay {
			return
		}
		routes = &noRoutes
	}
	if routes != i.applied {
		i.applied = routes
		g.Speaker().SetLocalRoutes(now, *routes)
	}
}

// watchTable keeps the last routes that it could read. It returns when the settings change.
func (i *routeImporter) watchTable(ctx context.Context, current *settings.Settings) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	table := current.Routes.ImportTable
	var changes <-chan struct{}
	if table != 0 {
		changes = rtnl.WatchRoutingChanges(ctx, []uint32{table})
	}
	for {
		var retry <-chan time.Time
		startTime := time.Now()
		if routes, err := readImportTable(current); err != nil {
			i.daemon.logger.Warn("the site's announced routes may be out of date", "import_table", table, "error", err)
			retry = time.After(rtnl.RetryInterval)
		} else if previous := i.routes.Load(); previous == nil || *previous != routes {
			i.routes.Store(&routes)
			i.daemon.loop.Wake()
		}
		time.Sleep(min(readPauseRatio*time.Since(startTime), maxReadPause))
		select {
		case <-changes:
		case <-retry:
		case <-ctx.Done():
			return
		case <-i.settingChanges:
			return
		}
	}
}

// readImportTable returns the table's unicast routes. With a forwarder, a route counts only if it leads to a LAN interface, because
// decrypted packets leave by no other. That also excludes the mesh's own routes, which a routing daemon may pass back.
func readImportTable(local *settings.Settings) (rib.Set, error) {
	if local.Routes.ImportTable == 0 {
		return noRoutes, nil
	}
	links, err := uplink.ReadLinks()
	if err != nil {
		return "", err
	}
	segmentByLink := map[int]mesh.SegmentID{}
	for _, link := range links {
		index := slices.IndexFunc(local.LANs, func(lan settings.LAN) bool { return lan.Interface == link.Name })
		if index >= 0 && link.IsUp && local.LANs[index].Segment == "" {
			segmentByLink[link.Index] = mesh.DefaultSegment
		} else if !local.Forwarder.Enabled && link.IsUp {
			segmentByLink[link.Index] = mesh.DefaultSegment
		}
	}
	conn, err := rtnl.Dial()
	if err != nil {
		return "", err
	}
	defer conn.Close()
	entries, err := conn.ListRoutes(local.Routes.ImportTable)
	if err != nil {
		return "", fmt.Errorf("list routes: %w", err)
	}
	var routes []rib.Route
	for _, entry := range entries {
		for _, nextHop := range entry.NextHops {
			if segment, isLAN := segmentByLink[nextHop.LinkIndex]; isLAN && policy.ValidatePrefix(entry.Prefix) == nil {
				routes = append(routes, rib.Route{Prefix: entry.Prefix, Segment: segment})
			}
		}
	}
	return rib.NewSet(routes), nil
}
