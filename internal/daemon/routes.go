package daemon

import (
	"context"
	"maps"
	"net/netip"

	"pathmesh.example/pathmesh/internal/daemon/kernelroute"
	"pathmesh.example/pathmesh/internal/daemon/settings"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
	"pathmesh.example/pathmesh/internal/transport"
)

// startRouteInstaller installs the kernel's routes, and maintains them once the tasks run.
// It returns an observer that must receive the state of every peer.
func (d *daemon) startRouteInstaller(repairDevice func() error) (transport.PeerObserver, error) {
	watcher, names := d.startNameLearning()
	installer, err := kernelroute.NewInstaller(d.getRouteOptions(), kernelroute.Handlers{
		RepairDevice: repairDevice, SetProblem: d.problems.SetProblem, SetDelivery: d.delivery.Store,
		SetBreakout: d.createBreakout(names).SetBreakout, SetApplications: watcher.SetInput,
	}, d.genesis)
	if err != nil {
		return nil, err
	}
	d.addCleanup(installer.Close)
	if !d.inherited.hasGuard {
		installer.GuardVersion(d.genesis)
		d.logMigratedLANs(installer)
	}
	d.addTask(func(ctx context.Context) error {
		d.inherited.waitForFilter()
		installer.Run(ctx)
		return nil
	})
	d.routeInstaller = installer
	// It subscribes before the uplinks do, so that an interface stops being a LAN before a port is bound to it.
	applied := d.settings
	d.live.subscribe(func(next *settings.Settings) {
		if !next.HasSameInterfaces(applied) || !maps.Equal(getSegmentImportTables(next), getSegmentImportTables(applied)) {
			applied = next
			installer.SetOptions(newRouteOptions(d.site, next))
		}
	})
	d.followRouteSettings(func(ctx context.Context, current *settings.Settings) {
		installer.WatchImportTables(ctx, getSegmentImportTables(current))
	})
	d.loop.SubscribeFlush(func(_ mesh.Time, g *gateway.Gateway) {
		installer.SetConfig(g.Config(), g.ConfigPlane().State() == replication.StateCatchingUp)
		installer.SetRoutes(g.RouteTable())
	})
	return func(site mesh.SiteID, state *transport.PeerState) {
		var addresses []netip.Addr
		for _, endpoints := range state.Endpoints {
			for _, endpoint := range endpoints {
				if endpoint.IsValid() {
					addresses = append(addresses, endpoint.Addr().Unmap())
				}
			}
		}
		installer.SetPeerAddresses(site, addresses)
	}, nil
}

func (d *daemon) logMigratedLANs(installer *kernelroute.Installer) {
	if lanNames, otherNames, source := installer.GetLANs(); source == kernelroute.LANSourceMigration {
		d.logger.Warn("the settings lack lan, so the LANs are those that the upgrade found; copy them to that setting, with any that it missed",
			"lan", lanNames, "untrusted", otherNames)
	}
}
