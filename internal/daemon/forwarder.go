package daemon

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/daemon/settings"
	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/dataplane/forwarder"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
	"pathmesh.example/pathmesh/internal/server/exporter"
	"pathmesh.example/pathmesh/internal/transport"
)

// startForwarder creates the TUN device and connects the data plane to the loop, if the settings enable it.
func (d *daemon) startForwarder(settingsPath string) error {
	settings := d.settings.Forwarder
	if !settings.Enabled {
		d.removeUnusedGuard()
		return nil
	}
	d.adoptGuardFile(settingsPath)
	mtu := cmp.Or(settings.MTU, forwarder.DefaultMTU)
	device, err := forwarder.OpenDevice(settings.Device, mtu)
	if err != nil {
		return fmt.Errorf("forwarder: %w", err)
	}
	observePeer, err := d.startRouteInstaller(device.Repair)
	if err != nil {
		return fmt.Errorf("forwarder: %w", errors.Join(err, device.Close()))
	}
	codec := datapath.NewCodec(d.site)
	dataPlane := forwarder.Start(forwarder.Options{
		Site: d.site, Config: d.genesis, Codec: codec, Device: device, MTU: mtu, DeviceName: settings.Device, Logger: d.logger,
		DSCPRules: convertDSCPRules(settings.DSCP), Wake: d.loop.Wake, OnDenial: d.loop.PublishDenial, IsNewMesh: d.isNewMesh,
		CutOffFile:        filepath.Join(d.settings.DataDirectory, "denied-flows.bin"),
		ConnectionFile:    filepath.Join(d.settings.DataDirectory, "connections.bin"),
		InitiatorFile:     filepath.Join(d.settings.DataDirectory, "initiators.bin"),
		InitiatorCopyFile: filepath.Join(d.settings.RuntimeDirectory, "initiators.bin"),
		HasLeftService: func(now mesh.Time, site mesh.SiteID, service *config.Service) bool {
			return d.gateway.Shards().HasLeftService(now, site, service)
		},
		FindUnhealthyTime: func(now mesh.Time, site mesh.SiteID, service *config.Service) mesh.Time {
			return d.gateway.Shards().FindUnhealthyTime(now, site, service)
		},
		SelectPath: func(now mesh.Time, site mesh.SiteID) (mesh.Path, bool) {
			return d.gateway.Shards().SelectWatchedPath(now, now.Add(mesh.MaxMeasurementAge), site)
		},
	})
	d.addCleanup(func() { _ = dataPlane.Close() })
	d.pathMTUs, d.forwarderCopies = dataPlane, dataPlane
	d.portOptions.SetDataSockets, d.portOptions.DataShardCount = dataPlane.SetUplinkSockets, len(device.Queues())
	d.portOptions.SelectTrafficClass, d.portOptions.DeferTransfer = dataPlane.SelectControlClass, dataPlane.DeferTransfer
	d.collectors = append(d.collectors, exporter.NewForwarderCollector(dataPlane.ReadStatistics))

	d.loop.Post(func(_ mesh.Time, g *gateway.Gateway) {
		g.Transport().SetPeerObserver(func(site mesh.SiteID, state *transport.PeerState) {
			codec.SetPeerState(site, state)
			observePeer(site, state)
		})
		g.SetDataPlane(dataPlane)
		g.SetAcceptsCopies(true)
		g.Flows().SetHasForwarder(true)
	})
	d.loop.SubscribeFlowEvents(dataPlane.HandleFlowEvent)
	d.loop.SubscribeFlush(func(now mesh.Time, g *gateway.Gateway) {
		dataPlane.Advance(now, g.Flows(), g.RouteTable(), isCatchingUp(g))
		for _, site := range codec.TakeRekeyRequests() {
			g.Transport().RequestRekey(now, site)
		}
	})
	return nil
}

func convertDSCPRules(specs []settings.DSCPRule) (rules []forwarder.DSCPRule) {
	for _, spec := range specs {
		rules = append(rules, forwarder.DSCPRule{Carrier: spec.Carrier, Priorities: spec.Priorities, DSCP: *spec.Value})
	}
	return rules
}

func isCatchingUp(g *gateway.Gateway) bool {
	return g.ConfigPlane().State() == replication.StateCatchingUp
}
