// Package routeexport writes the routes to reachable remote sites to a kernel table, from which a routing daemon announces them to the LAN.
//
// No packet consults that table. Each route leads to the forwarder's device, so the kernel deletes all of them when the process ends.
package routeexport

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/daemon/uplink"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/sys/rtnl"
	"pathmesh.example/pathmesh/internal/sys/wakeup"
)

const (
	// routeMetric equals that of the gateway's routes in the main table.
	routeMetric = 50
	// repairIdleRatio is the pause after a reading of the whole table, as a multiple of its duration. It bounds the cost of a busy host.
	repairIdleRatio = 10
	maxRepairPause  = 3 * time.Second
)

// Reachability is an immutable and comparable answer to which remote sites are reachable.
type Reachability interface{ IsReachable(site mesh.SiteID) bool }

// Options configures an Exporter.
type Options struct {
	Site  mesh.SiteID
	Table uint32
	// DefaultDeviceName is that of the default segment. The routes of every segment lead to it, because the other devices outlast a crash.
	DefaultDeviceName string
	// ReportError receives the failure of an update of the table, which is repeated.
	ReportError func(err error)
}

// Exporter maintains one kernel table.
type Exporter struct {
	options      Options
	input        atomic.Pointer[input] // nil before SetRoutes
	inputChanges chan struct{}
	writer       rtnl.TableWriter[plan]
}

type input struct {
	routes       *rib.Table
	reachability Reachability
}

// New returns an Exporter that has changed nothing yet.
func New(options Options) *Exporter {
	class := rtnl.RouteClass{Table: options.Table, Metric: routeMetric, Protocol: rtnl.OwnProtocol}
	return &Exporter{options: options, inputChanges: make(chan struct{}, 1), writer: rtnl.TableWriter[plan]{Class: class}}
}

// RemoveRoutes empties the table of the gateway's routes. It must not be called during Run.
func (e *Exporter) RemoveRoutes() {
	var err error
	if e.writer.Conn, err = rtnl.Dial(); err == nil {
		defer e.writer.Conn.Close()
		err = e.writer.ReplaceRoutes(context.Background(), plan{input: input{routes: rib.NewStaticTable(config.NewEmpty())}})
	}
	if err != nil {
		e.options.ReportError(err)
	}
}

// SetRoutes selects what the table should hold. It does not block. Its calls must be serialized, but may be concurrent with Run.
func (e *Exporter) SetRoutes(routes *rib.Table, reachability Reachability) {
	if previous, next := e.input.Load(), (input{routes, reachability}); previous == nil || *previous != next {
		e.input.Store(new(next))
		wakeup.Send(e.inputChanges)
	}
}

// Run follows SetRoutes until ctx is done, and undoes what other programs do to its routes.
func (e *Exporter) Run(ctx context.Context) {
	for ctx.Err() == nil {
		var err error
		if e.writer.Conn, err = rtnl.Dial(); err == nil {
			e.followChanges(ctx)
			e.writer.Conn.Close()
			return
		}
		e.options.ReportError(err)
		time.Sleep(rtnl.RetryInterval)
	}
}

func (e *Exporter) followChanges(ctx context.Context) {
	hostChanges := rtnl.WatchRoutingChanges(ctx, []uint32{e.options.Table}, e.writer.Conn)
	var repairTimer <-chan time.Time
	var resumeTime time.Time
	for {
		var err error
		needsRepair := false
		select {
		case <-ctx.Done():
			return
		case <-hostChanges:
			needsRepair = true
		case <-e.inputChanges:
			installed, isKnown := e.writer.GetInstalledPlan()
			if needsRepair = !isKnown; isKnown {
				err = e.updateRoutes(ctx, installed)
			}
		case <-repairTimer:
			startTime := time.Now()
			err = e.replaceRoutes(ctx)
			repairTimer, resumeTime = nil, time.Now().Add(min(repairIdleRatio*time.Since(startTime), maxRepairPause))
		}
		if err != nil && ctx.Err() == nil {
			e.options.ReportError(err)
			resumeTime = time.Now().Add(rtnl.RetryInterval)
		}
		if repairTimer == nil && (needsRepair || err != nil) {
			repairTimer = time.After(time.Until(resumeTime))
		}
	}
}

func (e *Exporter) updateRoutes(ctx context.Context, installed plan) error {
	next := installed
	if next.input = *e.input.Load(); next.routes.Segment != installed.routes.Segment {
		return e.replaceRoutes(ctx)
	}
	if next.reachability == installed.reachability && next.routes.SharesInventory(installed.routes.Config) {
		return e.writer.UpdateRoutes(next, next.routes.IterateChanges(installed.routes))
	}
	// No index leads from a site to its prefixes. This scan makes no system call, and takes about 10 ms for 100,000 routes.
	prefixes := slices.Collect(next.routes.IterateChanges(installed.routes))
	for prefix, destination := range installed.routes.IterateWithin(netip.Prefix{}) {
		if installed.isExported(destination) != next.isExported(destination) {
			prefixes = append(prefixes, prefix)
		}
	}
	return e.writer.UpdateRoutes(next, slices.Values(prefixes))
}

func (e *Exporter) replaceRoutes(ctx context.Context) error {
	current := e.input.Load()
	if current == nil {
		return nil
	}
	links, err := uplink.ReadLinks()
	if err != nil {
		return fmt.Errorf("find device %s: %w", e.options.DefaultDeviceName, err)
	}
	next := plan{input: *current, site: e.options.Site}
	if device, exists := (uplink.Binding{Interface: e.options.DefaultDeviceName}).SelectLink(links); exists && device.IsUp {
		next.target = rtnl.Target{Type: rtnl.RouteUnicast, LinkIndex: device.Index}
	}
	return e.writer.ReplaceRoutes(ctx, next)
}

// plan implements rtnl.Plan.
type plan struct {
	input
	site   mesh.SiteID
	target rtnl.Target // zero while the device is down
}

// isExported is false for a prefix that any gateway of the local site has. The routing daemon would otherwise get its own routes back.
func (p plan) isExported(destination mesh.Destination) (isReachable bool) {
	for _, site := range p.routes.ListDestinationSites(destination) {
		if p.routes.IsSameSite(site, p.site) {
			return false
		}
		isReachable = isReachable || p.routes.Site(site).IsInstalled() && p.reachability.IsReachable(site)
	}
	return isReachable
}

func (p plan) SelectTarget(prefix netip.Prefix) rtnl.Target {
	if destination, _ := p.routes.GetRoute(prefix); p.isExported(destination) {
		return p.target
	}
	return rtnl.Target{}
}

func (p plan) IteratePrefixes(yield func(netip.Prefix) bool) {
	p.routes.IterateWithin(netip.Prefix{})(func(prefix netip.Prefix, _ mesh.Destination) bool { return yield(prefix) })
}
