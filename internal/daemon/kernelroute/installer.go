package kernelroute

import (
	"cmp"
	"context"
	"net/netip"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/daemon/kernelfilter"
	"pathmesh.example/pathmesh/internal/daemon/readiness"
	"pathmesh.example/pathmesh/internal/daemon/uplink"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/sys/rtnl"
	"pathmesh.example/pathmesh/internal/sys/wakeup"
)

// Options describes a gateway with a forwarder.
type Options struct {
	Site       mesh.SiteID
	DeviceName string
	GuardFile  string
	// LANs names the interfaces that lead to the site, in the default segment. It is nil if the settings lack the list.
	LANs []string
	// SegmentByLAN holds the lower-case name of the segment of each other LAN, and ImportTables a routing daemon's table for such a name.
	// The caller must run WatchImportTables for them.
	SegmentByLAN map[string]string
	ImportTables map[string]uint32
	// ListBindings returns the ports of the site's uplinks under a configuration. It must be safe for concurrent use.
	ListBindings func(active *config.Config) []uplink.Binding
	// BindUplink returns the port of one of them. Only a site with Internet breakout needs it.
	BindUplink func(entry *config.Uplink) uplink.Binding
	// CleartextPrefixes lists, by the name of an uplink's interface, the site's addresses whose decrypted packets may leave by it.
	CleartextPrefixes map[string][]netip.Prefix
}

// newHostState accepts nil for active and for previous.
func (o Options) newHostState(reading *hostReading, active *config.Config, previous *Guard) *hostState {
	var bindings []uplink.Binding
	if active != nil {
		bindings = o.ListBindings(active)
	}
	return newHostState(reading, o, bindings, o.resolveSegmentLANs(active, previous), previous)
}

// Handlers connects an Installer to the rest of the daemon. They are called from each pass, and SetProblem from CheckHost too.
type Handlers struct {
	// RepairDevice restores the TUN device, which another program may have changed or deleted.
	RepairDevice func() error
	SetDelivery  func(delivery *Delivery)
	// SetBreakout may be nil.
	SetBreakout func(Breakout)
	// SetApplications gets the segment of each LAN by the index of its interface. It may be nil.
	SetApplications func(applications *policy.Applications, segmentByLink map[int]mesh.SegmentID)
	SetProblem      func(cause readiness.Cause, err error)
}

// Installer keeps the kernel's rules and routes, and the guard file, in step with the configuration and the host.
//
// A pass computes the guard and applies its differences. Only a pass after a change of the host reads the kernel's
// tables, whose size grows with the mesh. A pass after an edit continues from that reading.
type Installer struct {
	options  Options
	handlers Handlers
	// inputChanges requests a pass, and hostChanges one that reads the kernel. peerChanges is as inputChanges, but less urgent.
	inputChanges, hostChanges, peerChanges chan struct{}
	importChanges                          chan struct{} // follows a change of an import table
	routeChanges                           chan struct{} // follows a change of routes

	routes atomic.Pointer[rib.Table] // nil before SetRoutes

	input  atomic.Pointer[installerInput]
	result atomic.Pointer[passResult] // nil before the first pass that read the kernel
	filter kernelfilter.Table

	mutex sync.Mutex
	// peerAddresses includes those that the inventory lacks, such as a NAT's.
	peerAddresses map[mesh.SiteID][]netip.Addr

	passMutex sync.Mutex // held by a pass, and taken before mutex
	conn      *rtnl.Conn
	kernel    *kernel // nil if the next pass must read the kernel
	file      guardFile

	// These belong to the caller of Reconcile or Run, and share a connection.
	announcer *announcer
	learned   rtnl.TableWriter[learnedPlan]
}

type installerInput struct {
	config       *config.Config
	isCatchingUp bool
}

// passResult is immutable.
type passResult struct {
	installerInput
	guard        *Guard
	host         *hostState
	filterSpec   kernelfilter.Spec
	segments     segmentPlan
	announcement *announcement
	// guarded holds the prefixes, other than default routes, within which a new address of a peer changes the guard.
	guarded    prefixSet
	isComplete bool // the pass had no problem
}

// NewInstaller returns an Installer that starts from genesis, or from the guard file if that is newer.
// It changes nothing yet. The caller must close it.
func NewInstaller(options Options, handlers Handlers, genesis *config.Config) (i *Installer, err error) {
	i = &Installer{
		options: options, handlers: handlers, peerAddresses: make(map[mesh.SiteID][]netip.Addr), file: guardFile{path: options.GuardFile},
		inputChanges: make(chan struct{}, 1), hostChanges: make(chan struct{}, 1), peerChanges: make(chan struct{}, 1),
		routeChanges: make(chan struct{}, 1), importChanges: make(chan struct{}, 1),
		learned: rtnl.TableWriter[learnedPlan]{Class: learnedClass},
	}
	if i.conn, err = rtnl.Dial(); err != nil {
		return nil, err
	}
	if i.learned.Conn, err = rtnl.Dial(); err != nil {
		i.conn.Close()
		return nil, err
	}
	i.announcer = newAnnouncer(i.learned.Conn)
	i.input.Store(&installerInput{config: genesis, isCatchingUp: true})
	i.file.saved, err = loadGuard(options.GuardFile)
	handlers.SetProblem(readiness.CauseGuardFile, err) // The first pass replaces a damaged file.
	return i, nil
}

// Close leaves the guard installed, but lets other programs change its filter again.
func (i *Installer) Close() {
	i.conn.Close()
	i.learned.Conn.Close()
	i.filter.Unlock()
}

// VisitLockDescriptor calls kernelfilter.Table.VisitLockDescriptor.
func (i *Installer) VisitLockDescriptor(visit func(descriptor uintptr)) {
	i.filter.VisitLockDescriptor(visit)
}

// SetOptions replaces the options, of which Site, DeviceName and GuardFile must stay the same. It returns once
// the guard follows them, or a pass has reported why not. It is safe for concurrent use.
func (i *Installer) SetOptions(options Options) {
	i.passMutex.Lock()
	i.options = options
	i.passMutex.Unlock()
	i.runPass(true)
	i.RequestPass() // for the announced routes
}

// SetConfig selects the configuration. While isCatchingUp is set, active may be older than
// one that was installed before, so no prefix is released. It does not block and is safe for concurrent use.
func (i *Installer) SetConfig(active *config.Config, isCatchingUp bool) {
	for {
		previous := i.input.Load()
		if i.replaceInput(previous, installerInput{config: active, isCatchingUp: isCatchingUp}) {
			return
		}
	}
}

// GuardVersion returns once the kernel and the guard file have the prefixes of next, or a pass has reported why not. A gateway
// applies next only afterwards, so a crash at any time leaves every prefix of its version guarded. It is safe for concurrent use.
func (i *Installer) GuardVersion(next *config.Config) {
	if result := i.result.Load(); result != nil && hasSameKernelState(result.config, next) {
		return
	}
	for {
		previous := i.input.Load()
		if i.replaceInput(previous, installerInput{config: next, isCatchingUp: previous.isCatchingUp}) {
			i.runPass(false)
			return
		}
	}
}

// hasSameKernelState reports whether two versions need the same rules, routes and filter. Policies matter only for shared services and breakout.
func hasSameKernelState(a, b *config.Config) bool {
	return a.HasSameInventory(b) &&
		(a.Policies.Digest() == b.Policies.Digest() || len(a.SharedServices()) == 0 && !a.Policies.HasBreakout() && !b.Policies.HasBreakout())
}

// replaceInput returns false if the input is no longer previous. It keeps a newer configuration, which GuardVersion has selected.
func (i *Installer) replaceInput(previous *installerInput, next installerInput) bool {
	if next.config.Version < previous.config.Version || hasSameKernelState(previous.config, next.config) {
		next.config = previous.config
	}
	if next == *previous {
		return true
	}
	defer wakeup.Send(i.inputChanges)
	return i.input.CompareAndSwap(previous, new(next))
}

// SetPeerAddresses reports where the tunnels to site end, so that none is routed into itself. It is safe for concurrent use.
func (i *Installer) SetPeerAddresses(site mesh.SiteID, addresses []netip.Addr) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.peerAddresses[site] = addresses
	result := i.result.Load()
	for _, address := range addresses {
		if result == nil || result.lacksEndpoint(newHostPrefix(address)) {
			wakeup.Send(i.peerChanges)
		}
	}
}

func (r *passResult) lacksEndpoint(endpoint netip.Prefix) bool {
	_, isListed := slices.BinarySearchFunc(r.guard.SharedEndpoints, endpoint, netip.Prefix.Compare)
	return !isListed && r.guarded.hasSpecificCover(endpoint)
}

// RequestPass makes Run read the host again, after a change that the kernel has not announced. It is safe for concurrent use.
func (i *Installer) RequestPass() { wakeup.Send(i.hostChanges) }

// CheckHost reports the routing rules and the firewall of other programs that keep the mesh's packets from passing.
// It also has a deleted guard file written again. It must be called periodically. It is safe for concurrent use.
func (i *Installer) CheckHost(delivery *Delivery) {
	if result := i.result.Load(); i.file.isMissing() || result != nil && len(result.segments.rules) > 0 && enableMarkReflection() != nil {
		i.RequestPass()
	}
	status := i.filter.ReadStatus(time.Now(), delivery.lanNames[rtnl.IPv4], delivery.lanNames[rtnl.IPv6])
	i.handlers.SetProblem(readiness.CauseHostFirewall, status.FirewallErr)
	if result := i.result.Load(); result != nil {
		i.handlers.SetProblem(readiness.CauseForeignRule, ruleChecker{result}.checkRules(status.IsDiscarding))
	}
}

// GetLANs returns the LANs of the last pass with their source, and the other interfaces.
func (i *Installer) GetLANs() (lanNames, otherNames []string, source LANSource) {
	result := i.result.Load()
	if result == nil {
		return nil, nil, LANSourceNone
	}
	return result.host.lanNames, result.host.listUplinkNames(), result.host.lanSource
}

// Reconcile makes a pass that reads the kernel, and updates the announced routes. It reports the problems
// to the handlers, and returns whether it had none. It must not be called concurrently with itself or with Run.
func (i *Installer) Reconcile() bool { return i.reconcile(context.Background(), true) }

// followInput is reconcile after a change of the input, whose pass GuardVersion has usually made.
func (i *Installer) followInput(ctx context.Context) bool {
	if result := i.result.Load(); result != nil && result.isComplete && result.installerInput == *i.input.Load() &&
		i.announcer.canUpdate(result.announcement) {
		return cmp.Or(i.followRoutes(ctx), i.announcer.updateRoutes(result.announcement)) == nil
	}
	return i.reconcile(ctx, false)
}

func (i *Installer) reconcile(ctx context.Context, readsKernel bool) bool {
	announced, hasRead, isComplete := i.runPass(readsKernel)
	result := i.result.Load()
	learnedErr := i.followRoutes(ctx)
	var err error
	switch {
	case result == nil:
	case readsKernel && hasRead:
		err = i.announcer.ReplaceEntries(ctx, announced, result.announcement)
	case i.announcer.canUpdate(result.announcement):
		err = i.announcer.updateRoutes(result.announcement)
	case !readsKernel:
		return i.reconcile(ctx, true)
	}
	if err = cmp.Or(learnedErr, err); err != nil && ctx.Err() == nil {
		i.handlers.SetProblem(readiness.CauseRouteInstallation, err)
	}
	return isComplete && err == nil
}

// runPass reports its problems to the handlers. If it has read the kernel, it returns the announced routes that it found.
func (i *Installer) runPass(readsKernel bool) (announced []rtnl.Entry, hasRead, isComplete bool) {
	i.passMutex.Lock()
	defer i.passMutex.Unlock()
	var deviceErr error
	if hasRead = readsKernel || i.kernel == nil; hasRead {
		var readErr error
		deviceErr = i.handlers.RepairDevice()
		if i.kernel, readErr = readKernel(i.conn, i.options.DeviceName); readErr == nil {
			readErr = i.kernel.readImportTables(i.options.ImportTables)
		}
		if readErr != nil {
			i.kernel = nil
			i.handlers.SetProblem(readiness.CauseRouteInstallation, readErr)
			return nil, false, false
		}
	}
	previous, result := i.result.Load(), i.planPass(*i.input.Load())
	announced, i.kernel.announced = i.kernel.announced, nil
	planner := newSegmentPlanner(result.installerInput, i.options.Site, result.host, i.kernel.importedRoutes)
	planner.retainTracking(result.guard.Tracking)
	segmentErr := i.kernel.prepareSegments(planner)
	if result.segments = planner.buildPlan(result.guard); !result.isCatchingUp {
		result.guard.Tracking = planner.describeTracking()
		segmentErr = cmp.Or(segmentErr, i.kernel.deleteAbandonedDevices(planner.segments))
	}

	// The file comes first, so that a boot guards every prefix that has carried a packet.
	fileErr := i.file.update(result.guard)
	i.handlers.SetProblem(readiness.CauseGuardFile, fileErr)
	var err error
	if hasRead || !reflect.DeepEqual(previous.guard, result.guard) || !reflect.DeepEqual(previous.segments, result.segments) {
		result.filterSpec = result.guard.newFilterSpec(result.host, result.segments)
		// Each layer is installed even if another fails.
		err = cmp.Or(deviceErr, segmentErr, i.kernel.applyRouting(result.guard, result.host, result.segments),
			i.filter.Install(result.filterSpec), i.filter.Lock(result.filterSpec))
		i.handlers.SetProblem(readiness.CauseRouteInstallation, err)
	} else {
		result.filterSpec = previous.filterSpec
	}
	if err != nil {
		i.kernel = nil
	}
	result.isComplete = err == nil && fileErr == nil
	i.result.Store(result)
	delivery := result.host.describeDelivery(result.config, result.guard.Inventory)
	planner.extendDelivery(delivery)
	i.handlers.SetDelivery(delivery)
	if i.handlers.SetApplications != nil {
		i.handlers.SetApplications(result.config.Policies.Applications(), planner.segmentByLink)
	}
	if i.handlers.SetBreakout != nil {
		i.handlers.SetBreakout(planner.breakout)
	}
	return announced, hasRead, result.isComplete
}

func (i *Installer) planPass(input installerInput) *passResult {
	endpoints := listEndpoints(input.config)
	i.mutex.Lock()
	for _, addresses := range i.peerAddresses {
		endpoints = append(endpoints, addresses...)
	}
	i.mutex.Unlock()

	previous := i.file.saved
	if result := i.result.Load(); result != nil {
		previous = result.guard // The file may be unwritable.
	}
	host := i.options.newHostState(i.kernel.reading, input.config, previous)
	guard := newGuard(input.config, selectInventory(input, i.options.Site, previous, endpoints, i.kernel, host), endpoints, host)
	if input.isCatchingUp {
		guard.withholdNewExemptions(previous, host)
		if previous != nil {
			guard.Tracking = previous.Tracking
		}
	}
	inventory := guard.Inventory
	return &passResult{
		installerInput: input, guard: guard, host: host,
		announcement: &announcement{
			config: input.config, site: i.options.Site, shared: newPrefixSet(guard.Shared), targets: guard.selectRouteTargets(host),
		},
		guarded: inventory.newDiscardedSet(inventory.AddressSpace, inventory.listOwnPrefixes()),
	}
}

// repairFilter installs the filter of the last pass again if another program has changed it.
func (i *Installer) repairFilter() bool {
	i.passMutex.Lock()
	defer i.passMutex.Unlock()
	result := i.result.Load()
	return result != nil && i.filter.Install(result.filterSpec) == nil
}
