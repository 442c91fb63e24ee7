// Package forwarder is the built-in data plane. It carries IP packets between a
// TUN device and the paths that the flow table assigns to their flows.
//
// Packets never pass through the routing core. Each goroutine takes a batch from input to output:
//
//	egress.go   one per queue:  read the device, look up the flow, encrypt, send
//	ingress.go  one per socket: receive, decrypt, check the addresses, write the device; or relay
//	uplink.go   one per uplink: send the packets that had to wait for the uplink or a rate limit, many through senderpool.go
//	release.go  one goroutine:  send the packets that waited for their flow's first decision
//	samples.go  one goroutine:  send padding on paths that seem to drop data
//	discovery.go one goroutine: send the probes that find each path's MTU
//	validation.go one goroutine: send the queries that validate each path's DSCPs and ECN
//
// None of them waits for an uplink: its scheduler queues or drops. They share a cache of the flow
// table (cache.go), which the core's goroutine keeps current (control.go) and hosts divide (quota.go).
package forwarder

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/dataplane/scheduler"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/sys/udp"
)

const (
	// DefaultMTU lets a relayed packet cross an IPv6 underlay with PPPoE unfragmented.
	DefaultMTU = 1380
	// DefaultMaxFlows is the default of Options.MaxFlows.
	DefaultMaxFlows = 1 << 18
)

// Options configures a Forwarder.
type Options struct {
	Site   mesh.SiteID
	Config *config.Config
	Codec  *datapath.Codec
	Device Device
	MTU    int // of Device
	// DeviceName is the network interface whose drops the Statistics include. It may be empty.
	DeviceName string
	Logger     *slog.Logger // nil discards the log
	// MaxFlows limits the flows that the Forwarder tracks. 0 selects DefaultMaxFlows.
	MaxFlows int
	// DSCPRules override the outer DSCP. The first that matches a packet applies.
	DSCPRules []DSCPRule
	// CutOffFile is the path at which the flows that an edit has denied outlast a restart. It may be empty.
	CutOffFile string
	// ConnectionFile is the same for the initiators of open TCP connections.
	ConnectionFile string
	// InitiatorFile is the same for the initiators of current flows.
	InitiatorFile string
	// InitiatorCopyFile is a copy of it on a tmpfs, for a restart beside a full or stalled disk. It may be empty.
	InitiatorCopyFile string
	// IsNewMesh means that the mesh has just been created, so a missing InitiatorFile has not been lost.
	IsNewMesh bool
	// HasLeftService reports whether a remote site has stopped delivering to the hosts of service. Advance calls it, unless it is nil.
	HasLeftService func(now mesh.Time, site mesh.SiteID, service *config.Service) bool
	// FindUnhealthyTime returns since when a remote site is unhealthy for service, unlike another, or 0. Advance calls it, unless it is nil.
	FindUnhealthyTime func(now mesh.Time, site mesh.SiteID, service *config.Service) mesh.Time
	// SelectPath returns a live path to site, or has one found for a later call. Advance calls it, unless it is nil.
	SelectPath func(now mesh.Time, site mesh.SiteID) (mesh.Path, bool)
	// OnDenial receives the refusal of a new flow that a policy denies, which the table never has. Advance calls it, unless it is nil.
	OnDenial func(flow.Event)
	// Wake asks for a call to Advance. It must not block.
	Wake func()
}

// Forwarder moves packets between a Device and the mesh.
type Forwarder struct {
	options        Options
	config         atomic.Pointer[rib.Table]
	isLANOpen      atomic.Bool // see Advance
	hasLostRecords atomic.Bool // see originDoubt
	ports          [mesh.MaxUplinks]atomic.Pointer[port]
	uplinks        [mesh.MaxUplinks]uplinkState
	cache          *flowCache
	connections    *connectionSet
	control        controlState
	counters       counters
	kernelDrops    kernelDrops
	deviceOutput   deviceOutput
	validation     validationState

	newEntries         workQueue[*entry]       // for Advance
	divertedEntries    workQueue[*entry]       // for Advance; see entry.otherSender
	establishedEntries workQueue[*entry]       // for Advance; see reportHandshake
	contestedEntries   workQueue[*entry]       // for Advance; see reportLocalPacket
	originAnswers      workQueue[originAnswer] // for Advance
	cutOffNotices      workQueue[cutOffNotice] // for Advance
	decidedEntries     workQueue[*entry]       // for the release goroutine
	activatedPaths     workQueue[activePath]   // for the discovery goroutine
	discoverySignal    chan struct{}
	releaseSignal      chan struct{}
	paddingPaths       chan mesh.Path
	workers            sync.WaitGroup
	stopWorkers        context.CancelFunc
}

// Start returns a running Forwarder, which owns options.Device. It only relays until Advance permits more.
func Start(options Options) *Forwarder {
	options.MaxFlows = cmp.Or(options.MaxFlows, DefaultMaxFlows)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	ctx, stopWorkers := context.WithCancel(context.Background())
	f := &Forwarder{
		options: options, cache: newFlowCache(options.MaxFlows), stopWorkers: stopWorkers,
		releaseSignal: make(chan struct{}, 1), discoverySignal: make(chan struct{}, 1),
		paddingPaths: make(chan mesh.Path, maxQueuedPadding),
	}
	f.deviceOutput.errorLog.Interval = deviceErrorLogInterval
	f.validation.signal, f.validation.log.Interval = make(chan struct{}, 1), validationLogInterval
	f.initializeControl()
	f.loadConnections()
	f.loadInitiators()
	f.config.Store(rib.NewStaticTable(options.Config))
	for index := range mesh.UplinkIndex(mesh.MaxUplinks) {
		f.uplinks[index].scheduler, f.uplinks[index].signal = scheduler.New(f.getPathCapacity), make(chan struct{}, 1)
		f.workers.Go(func() { f.runScheduler(ctx, index) })
	}
	f.configureUplinks(options.Config)
	f.reportUnusedDSCPRules()
	for _, queue := range options.Device.Queues() {
		f.workers.Go(func() { f.runEgress(queue) })
	}
	for _, run := range []func(context.Context){
		f.runRelease, f.runPadding, f.runDiscovery, f.runValidation, f.runCutOffWriter, f.runConnectionWriter, f.runConnectionSync,
		f.runInitiatorWriter, f.runInitiatorCopier, f.runInitiatorSync,
	} {
		f.workers.Go(func() { run(ctx) })
	}
	return f
}

// SetUplinkSockets sets the sockets for an uplink's data packets, or none. The Forwarder sends on the first, and reads each in its
// own goroutine until its owner closes it. To stay in order, the packets of one tunnel and urgency must all arrive at one.
func (f *Forwarder) SetUplinkSockets(uplink mesh.UplinkIndex, sockets []*udp.Socket) {
	f.collectSocketDrops(f.ports[uplink].Swap(nil))
	if len(sockets) > 0 {
		f.ports[uplink].Store(newPort(sockets))
	}
	for _, socket := range sockets {
		if err := socket.EnableTrafficClass(); err != nil {
			f.options.Logger.Warn("the underlay's ECN marks are ignored", "uplink_index", uplink, "error", err)
		}
		f.workers.Go(func() { f.runIngress(uplink, socket) })
	}
}

// Close closes the device and waits for all goroutines. Every socket must
// be closed before, and no other method but ReadStatistics may be called meanwhile or afterwards.
func (f *Forwarder) Close() error {
	err := f.options.Device.Close()
	f.recordConnections(f.control.sweepQueue, f.newEntries.takeAll())
	f.stopWorkers()
	f.workers.Wait()
	f.saveFinalCutOffs()
	f.closeInitiatorFile()
	return err
}
