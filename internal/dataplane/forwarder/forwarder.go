// Package forwarder is the built-in data plane. It carries IP packets between a
// TUN device and the paths of their flows' groups.
//
// Packets never pass through the routing core. Each goroutine takes a batch from input to output:
//
//	egress.go   one per queue:  read the device, track the connection, encrypt, send
//	ingress.go  one per socket: receive, decrypt, check the addresses, track the connection, write the device; or relay
//	uplink.go   one per uplink: send the packets that had to wait for the uplink or a rate limit, many through senderpool.go
//	hold.go     one goroutine:  send the packets that waited for a placement or a query
//	segment.go  one goroutine:  open and close the devices of the segments
//	standby.go  one goroutine:  send the packets of a silence again
//	repair.go   one goroutine:  send parity and requests on lossy paths, and deliver the packets that waited for a lost one
//	samples.go  one goroutine:  send padding on paths that seem to drop data
//	discovery.go one goroutine: send the probes that find each path's MTU
//	validation.go one goroutine: send the queries that validate each path's DSCPs and ECN
//
// None of them waits for an uplink: its scheduler queues or drops. They share a conntrack.Table, in which
// a new flow joins an open path group. Only if there is none does it wait for the core's goroutine (core.go).
package forwarder

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/dataplane/conntrack"
	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/dataplane/scheduler"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/sys/clock"
	"pathmesh.example/pathmesh/internal/sys/udp"
)

// DefaultMTU lets a numbered, relayed packet cross an IPv6 underlay with PPPoE unfragmented.
const DefaultMTU = 1372

// Options configures a Forwarder.
type Options struct {
	Site   mesh.SiteID
	Config *config.Config
	Codec  *datapath.Codec
	Device Device
	MTU    int // of Device
	// GetSegmentRoutes returns the core's table of a segment other than the default one, and OpenSegmentDevice a new
	// device like Device for it. Only Advance calls the first. If both are nil, such a segment passes no packet.
	GetSegmentRoutes  func(mesh.SegmentID) *rib.Table
	OpenSegmentDevice func(mesh.SegmentID) (Device, error)
	// OnDevicesOpened follows the last of one or more calls of OpenSegmentDevice, unless it is nil. It must not block.
	OnDevicesOpened func()
	// DeviceName is the network interface whose drops the Statistics include. It may be empty.
	DeviceName string
	Logger     *slog.Logger // nil discards the log
	// Adapter serves the sites whose wire version precedes wire.GroupVersion. It may be nil.
	Adapter PeerAdapter
	// OnEvent receives the decisions and moves of the forwarder's flows (events.go). Advance calls it, unless it is nil.
	OnEvent func(flow.Event)
	// OnStrayPacket receives the packets from peers for addresses that the local site lacks. Advance calls it, unless it is nil.
	OnStrayPacket func(now mesh.Time, packet StrayPacket)
	// StartReading, unless it is nil, delays the first read of each device and socket until it is closed, which must precede Close.
	StartReading <-chan struct{}
	// Wake asks for a call to Advance. It must not block.
	Wake func()
}

// Forwarder moves packets between a Device and the mesh. It owns the goroutines, and the parts that they share.
type Forwarder struct {
	counters
	routeTables
	uplinkSet
	copyLedger

	options  Options
	readTime func() mesh.Time // the core's clock, by which connections and groups age
	config   atomic.Pointer[config.Config]
	// connections is nil until Attach, which precedes isLANOpen.
	connections  atomic.Pointer[conntrack.Table]
	isLANOpen    atomic.Bool // see Advance
	defaultLAN   lan
	segments     segmentState
	ports        [mesh.MaxUplinks]atomic.Pointer[port]
	core         coreState
	held         heldFlows
	events       flowEvents
	refusals     refusalReporter
	strays       strayQueue
	standbys     standbyState
	repairs      repairState
	settings     liveSettings
	kernelDrops  kernelDrops
	deviceWriter deviceWriter
	validation   validationState

	requests        workQueue[request]    // for Advance
	activatedPaths  workQueue[activePath] // for the discovery goroutine
	discoverySignal chan struct{}
	paddingPaths    chan mesh.Path
	workers         sync.WaitGroup
	readerCount     atomic.Int32 // of the workers that read a device or a socket
	stopWorkers     context.CancelFunc
}

// Start returns a running Forwarder, which owns options.Device. It only relays until Attach and Advance permit more.
func Start(options Options) *Forwarder {
	f, ctx := startWorkers(options, clock.Read)
	f.workers.Go(func() { f.runExpiry(ctx) })
	return f
}

// startWorkers starts the goroutines that move packets. The context ends at Close.
func startWorkers(options Options, readTime func() mesh.Time) (*Forwarder, context.Context) {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	ctx, stopWorkers := context.WithCancel(context.Background())
	f := &Forwarder{
		options: options, readTime: readTime, defaultLAN: lan{segment: mesh.DefaultSegment, device: options.Device}, stopWorkers: stopWorkers,
		discoverySignal: make(chan struct{}, 1), paddingPaths: make(chan mesh.Path, maxQueuedPadding),
	}
	f.deviceWriter = deviceWriter{counters: &f.counters, logger: options.Logger, errorLog: rate.Sometimes{Interval: deviceErrorLogInterval}}
	f.kernelDrops = kernelDrops{counters: &f.counters, deviceName: options.DeviceName}
	f.validation.signal, f.validation.log.Interval = make(chan struct{}, 1), validationLogInterval
	f.standbys.signal = make(chan struct{}, 1)
	f.held.initialize()
	f.repairs.initialize()
	f.segments.initialize()
	f.refusals.totalLimiter, f.events.queued = rate.NewLimiter(totalErrorRate, totalErrorRate), make(chan flow.Event, maxQueuedEventCount)
	f.config.Store(options.Config)
	f.defaultTable.Store(rib.NewStaticTable(options.Config))
	f.segmentTables.Store(&map[mesh.SegmentID]*rib.Table{})
	for index := range mesh.UplinkIndex(mesh.MaxUplinks) {
		f.uplinks[index].scheduler, f.uplinks[index].signal = scheduler.New(f.getPathCapacity), make(chan struct{}, 1)
		f.workers.Go(func() { f.runScheduler(ctx, index) })
	}
	f.configureUplinks(options.Config)
	f.SetMTU(options.MTU)
	for _, queue := range options.Device.Queues() {
		f.startReader(func() { f.runEgress(&f.defaultLAN, queue) })
	}
	for _, run := range []func(context.Context){f.runRelease, f.runResends, f.runRepair, f.runPadding, f.runDiscovery, f.runValidation, f.runSegments} {
		f.workers.Go(func() { run(ctx) })
	}
	return f, ctx
}

// SetUplinkSockets sets the sockets for an uplink's data packets, or none. The Forwarder sends on the first, and reads each in its
// own goroutine until its owner closes it. To stay in order, the packets of one tunnel and urgency must all arrive at one.
func (f *Forwarder) SetUplinkSockets(uplink mesh.UplinkIndex, sockets []*udp.Socket) {
	f.kernelDrops.collectSocketDrops(f.ports[uplink].Swap(nil))
	if len(sockets) > 0 {
		f.ports[uplink].Store(newPort(sockets))
	}
	for _, socket := range sockets {
		if err := socket.EnableTrafficClass(); err != nil {
			f.options.Logger.Warn("the underlay's ECN marks are ignored", "uplink_index", uplink, "error", err)
		}
		f.startReader(func() { f.runIngress(uplink, socket) })
	}
}

// Close closes the device and waits for all goroutines. Every socket must
// be closed before, and no other method but ReadStatistics may be called meanwhile or afterwards.
func (f *Forwarder) Close() error {
	err := f.options.Device.Close()
	f.stopWorkers()
	f.workers.Wait()
	return err
}
