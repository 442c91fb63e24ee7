package daemon

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"time"

	"pathmesh.example/pathmesh/internal/dataplane/conntrack"
	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/dataplane/forwarder"
	"pathmesh.example/pathmesh/internal/dataplane/tundevice"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/legacy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/server/exporter"
	"pathmesh.example/pathmesh/internal/sys/clock"
	"pathmesh.example/pathmesh/internal/transport"
)

// segmentDeviceTimeout bounds the time for which the first packets wait for the devices of the segments.
const segmentDeviceTimeout = 20 * time.Millisecond

// startForwarder creates the TUN device and connects the data plane to the loop, if the settings enable it.
func (d *daemon) startForwarder(settingsPath string) error {
	settings := d.settings.Forwarder
	if !settings.Enabled {
		d.removeUnusedGuard()
		return nil
	}
	d.adoptGuardFile(settingsPath)
	mtu := cmp.Or(settings.MTU, forwarder.DefaultMTU)
	device, err := tundevice.Open(settings.Device, mtu, d.inherited.queues)
	if err != nil {
		return fmt.Errorf("forwarder: %w", err)
	}
	devices := tundevice.NewSet(device, d.inherited.queues)
	d.devices = devices
	observePeer, err := d.startRouteInstaller(devices.Repair)
	if err != nil {
		return fmt.Errorf("forwarder: %w", errors.Join(err, device.Close()))
	}
	connections, err := d.openConnectionMemory()
	if err != nil {
		return fmt.Errorf("forwarder: %w", errors.Join(err, device.Close()))
	}
	connections.HasLostState = connections.HasLostState && !d.legacyFiles.HasAllConnections()
	codec, adapter := datapath.NewCodec(d.site), legacy.NewPacketAdapter(clock.Read, d.loop.Wake)
	// The packets that the kernel has queued during a restart wait there until the core has restored the sessions, groups and devices.
	canRead := make(chan struct{})
	startReading := sync.OnceFunc(func() { close(canRead) })
	dataPlane := forwarder.Start(forwarder.Options{
		Site: d.site, Config: d.genesis, Codec: codec, Device: device, MTU: mtu, DeviceName: settings.Device, Logger: d.logger,
		Wake: d.loop.Wake, OnEvent: d.loop.PublishForwarderEvent, Adapter: adapter,
		GetSegmentRoutes:  func(segment mesh.SegmentID) *rib.Table { return d.gateway.Routes().Table(segment) },
		OpenSegmentDevice: func(segment mesh.SegmentID) (forwarder.Device, error) { return devices.OpenSegmentDevice(segment) },
		OnStrayPacket: func(now mesh.Time, packet forwarder.StrayPacket) {
			d.gateway.Speaker().HandleStrayPacket(now, packet.Sender, packet.Segment, packet.Destination)
		},
		OnDevicesOpened: func() {
			startReading()
			d.routeInstaller.RequestPass()
		},
		StartReading: canRead,
	})
	d.addCleanup(func() { _ = dataPlane.Close() })
	d.addCleanup(startReading)
	d.dataPlane, d.codec = dataPlane, codec
	d.pathMTUs, d.forwarderCopies = dataPlane, dataPlane
	d.portOptions.SetDataSockets, d.portOptions.DataShardCount = dataPlane.SetUplinkSockets, len(device.Queues())
	d.portOptions.SelectTrafficClass, d.portOptions.DeferTransfer = dataPlane.SelectControlClass, dataPlane.DeferTransfer
	d.startBreakout(dataPlane)
	d.followForwarderSettings(dataPlane, devices)
	d.collectors = append(d.collectors, exporter.NewForwarderCollector(dataPlane.ReadStatistics))
	d.attachForwarder(adapter, connections, observePeer)
	d.advanceForwarderWithCore(startReading)
	return nil
}

// attachForwarder connects the data plane and the core, in the core's first step.
func (d *daemon) attachForwarder(adapter *legacy.PacketAdapter, connections conntrack.Options, observePeer transport.PeerObserver) {
	dataPlane, codec := d.dataPlane, d.codec
	d.loop.Post(func(now mesh.Time, g *gateway.Gateway) {
		// A first start in a new mesh has had no connection to lose.
		connections.HasLostState = connections.HasLostState && (!d.isNewMesh || !g.ConfigPlane().HasLostData())
		dataPlane.Attach(now, g.Flows(), g.Shards(), connections)
		d.importLegacyConnections(now, dataPlane.Connections())
		g.Flows().SetForwarder(dataPlane)
		g.LegacyAdapter().SetForwarder(adapter, dataPlane)
		g.Transport().SetPeerObserver(func(site mesh.SiteID, state *transport.PeerState) {
			adapter.SetPeerState(site, state)
			codec.SetPeerState(site, state)
			observePeer(site, state)
		})
		g.SetDataPlane(dataPlane)
		g.SetAcceptsCopies(true)
	})
}

// advanceForwarderWithCore gives the data plane the result of each step of the core. After the first, it calls startReading.
func (d *daemon) advanceForwarderWithCore(startReading func()) {
	dataPlane, codec := d.dataPlane, d.codec
	finishStart := sync.OnceFunc(func() {
		if len(d.gateway.Config().ListSiteSegments(d.site)) > 1 {
			time.AfterFunc(segmentDeviceTimeout, startReading)
		} else {
			startReading()
		}
	})
	d.loop.SubscribeFlush(func(now mesh.Time, g *gateway.Gateway) {
		dataPlane.Advance(now, g.RouteTable(), isCatchingUp(g))
		finishStart()
		for _, site := range codec.TakeRekeyRequests() {
			g.Transport().RequestRekey(now, site)
		}
	})
}

func isCatchingUp(g *gateway.Gateway) bool {
	return g.ConfigPlane().State() == replication.StateCatchingUp
}
