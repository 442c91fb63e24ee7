package runner

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/emulator"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/hosts"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

const maxLoggedHostCount = 20

// network carries the gateways' packets. Its methods are those of emulator.Emulator and packets.Network.
type network interface {
	AddressPlan() underlay.AddressPlan
	Run(ctx context.Context) error
	SetFault(event *scenario.Event, active bool)
	RebindUplink(id scenario.UplinkID)
	MarkSiteStopped(site mesh.SiteID)
	MarkSiteStarting(site mesh.SiteID)
	ReadUplinkBytes(site mesh.SiteID) [mesh.MaxUplinks]int64
	DrainStatistics() (emulator.Statistics, error)
	DrainDisturbances() []history.Disturbance
	ListLinkSamples() []history.LinkSample
	Close() error
}

// emulatedNetwork is the network of the runs in which flows are load and not packets.
type emulatedNetwork struct {
	*emulator.Emulator
	sockets *emulator.Sockets
	links   *linkFeedback
}

func (n emulatedNetwork) SetFault(event *scenario.Event, active bool) {
	n.links.setFault(event, active)
}

func (n emulatedNetwork) ListLinkSamples() []history.LinkSample { return n.links.samples }

func (n emulatedNetwork) Close() error {
	n.sockets.Close()
	return nil
}

// createNetwork creates this host's sites and the network between them.
func (c *Cluster) createNetwork() error {
	recorders := make([]history.Recorder, len(c.scenario.Topology.Sites)+1) // by site ID
	for index := range c.scenario.Topology.Sites {
		if spec := &c.scenario.Topology.Sites[index]; c.hostIndexes[spec.ID] == c.group.Index() {
			c.sites[spec.ID] = &site{cluster: c, spec: spec, recorder: &recorders[spec.ID]}
		}
	}
	recordDelivery := func(site mesh.SiteID, delivery history.Delivery) {
		recorders[site].RecordDelivery(delivery)
		c.dataModel.recordDelivery(site, delivery)
	}
	if c.options.DataPlane == history.DataPlaneModel {
		c.dataModel = newModelledDataPlane(c)
	}
	if c.options.DataPlane == history.DataPlanePackets {
		return c.createPacketNetwork(recordDelivery)
	}
	return c.createEmulatedNetwork(recordDelivery)
}

// createEmulatedNetwork creates this host's emulator and the feedback from load to link states.
func (c *Cluster) createEmulatedNetwork(recordDelivery func(mesh.SiteID, history.Delivery)) error {
	// The genesis file contains the public port, so all hosts need the same one.
	var ports emulator.Ports
	if c.group.HostCount() > 1 {
		basePort := c.options.Hosts[0].Address.Port()
		ports = emulator.Ports{Public: [2]uint16{basePort + 1, basePort + 2}, Gateway: basePort + 3}
	}
	sharding, err := c.allocateCPUs()
	if err != nil {
		return err
	}
	var sockets *emulator.Sockets
	if err := c.routes.namespace.Run(func() (err error) {
		sockets, err = emulator.Listen(ports, sharding)
		return err
	}); err != nil {
		return fmt.Errorf("start the emulator: %w", err)
	}
	options := emulator.Options{
		Topology: c.scenario.Topology, Sockets: sockets, ShardCPUs: c.cpus.shards,
		LocalSites: slices.Collect(maps.Keys(c.sites)), Now: c.group.Now,
		NewRandom: func(shardIndex int) *rand.Rand {
			return c.scenario.NewRandom("emulator shard", shardIndex*c.group.HostCount()+c.group.Index())
		},
		ForwardPacket: func(site mesh.SiteID, frame []byte, dueTime time.Duration) bool {
			return c.group.QueueFrame(c.hostIndexes[site], hosts.KindPacket, frame, dueTime)
		},
		FinishBatch: c.group.WriteDueBatches,
	}
	if !c.options.Interactive {
		options.RecordDelivery = recordDelivery
	}
	c.emulator = emulator.New(options)
	c.links = newLinkFeedback(c)
	c.network, c.gatewayPort = emulatedNetwork{Emulator: c.emulator, sockets: sockets, links: c.links}, sockets.Ports.Gateway
	return nil
}

// joinHosts waits for the other hosts and starts the network, which needs their common clock.
func (c *Cluster) joinHosts() error {
	if err := c.joinGroup(); err != nil {
		return err
	}
	c.startWorker(func() error { return c.network.Run(c.ctx) })
	if c.links != nil {
		c.startWorker(c.links.run)
	}
	return nil
}

func (c *Cluster) joinGroup() error {
	if c.group.HostCount() == 1 {
		return nil
	}
	c.options.Logf("host %d has %s, and is waiting for all %d hosts", c.group.Index(), c.describeHostSites(c.group.Index()), c.group.HostCount())
	ctx, stopProgress := context.WithCancel(c.ctx)
	defer stopProgress()
	c.workers.Go(func() {
		for c.group.IsRoot() && sleep(ctx, progressInterval) == nil {
			if missing := c.group.ListMissingHosts(); len(missing) > 0 {
				c.options.Logf("%d hosts have not connected yet, such as %v", len(missing), missing[:min(len(missing), maxLoggedHostCount)])
			} else {
				c.options.Logf("all hosts have connected to host 0, and are connecting to their neighbors")
			}
		}
	})
	return c.group.Join(c)
}

// HandleFrame implements hosts.Handler.
func (c *Cluster) HandleFrame(senderIndex int, kind hosts.Kind, payload []byte) error {
	switch kind {
	case hosts.KindPacket:
		return c.emulator.InjectPacket(payload)
	case hosts.KindDroppedPacket:
		return c.emulator.RecordDroppedFrame(payload)
	case hosts.KindLoad:
		return c.links.handleLoadFrame(payload)
	case hosts.KindLinkStates:
		return c.links.handleStateFrame(payload)
	case hosts.KindSchedules:
		return c.dataModel.handleScheduleFrame(payload)
	case hosts.KindLinkStateRequest:
		return c.links.handleStateRequest(senderIndex, payload)
	case hosts.KindRecords:
		return c.results.handleFrame(senderIndex, payload)
	default:
		return errors.New("unknown kind")
	}
}
