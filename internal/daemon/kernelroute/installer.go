package kernelroute

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"os"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/daemon/kernelfilter"
	"pathmesh.example/pathmesh/internal/daemon/readiness"
	"pathmesh.example/pathmesh/internal/daemon/uplink"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/rtnl"
	"pathmesh.example/pathmesh/internal/sys/wakeup"
)

const (
	// settleDelay merges the notifications of one command, such as the address and the routes of a new lease.
	settleDelay = 20 * time.Millisecond
	// A pass is followed by a pause of idleRatio times its duration, so that a routing daemon's
	// churn takes a bounded share of a core. maxPause keeps the repair within seconds.
	idleRatio = 10
	maxPause  = 3 * time.Second
	// retryInterval covers failures that no notification ends, such as a full disk.
	retryInterval = time.Second
)

// Options describes a gateway with a forwarder.
type Options struct {
	Site       mesh.SiteID
	DeviceName string
	GuardFile  string
	// ListBindings returns the ports of the site's uplinks under a configuration, first those of the inventory in its order.
	// It must be safe for concurrent use.
	ListBindings func(active *config.Config) []uplink.Binding
	// CleartextPrefixes lists, by the name of an uplink's interface, the site's addresses whose decrypted packets may leave by it.
	CleartextPrefixes map[string][]netip.Prefix
}

// getHostOptions accepts nil for active and for previous.
func (o Options) getHostOptions(active *config.Config, previous *Guard, isCatchingUp bool) hostOptions {
	options := hostOptions{deviceName: o.DeviceName, cleartextPrefixes: o.CleartextPrefixes, previous: previous, isCatchingUp: isCatchingUp}
	if active != nil {
		options.bindings = o.ListBindings(active)
		options.listPeerEndpoints = func(bindingIndex int) []netip.Addr { return listPeerEndpoints(active, o.Site, bindingIndex) }
		options.isSitePrefix = func(part netip.Prefix) bool {
			prefix, destination, _ := active.LookupRoute(newHostPrefix(part.Addr()))
			return !config.IsDefaultRoute(prefix) && prefix.Bits() <= part.Bits() && slices.Contains(active.ListDestinationSites(destination), o.Site)
		}
		options.isSiteAddress = func(address netip.Addr) bool { return options.isSitePrefix(newHostPrefix(address)) }
	}
	return options
}

// listPeerEndpoints returns the other sites' endpoints that the uplink of site with a binding's index can reach.
func listPeerEndpoints(active *config.Config, site mesh.SiteID, bindingIndex int) (endpoints []netip.Addr) {
	local := active.Site(site)
	if local == nil {
		return nil
	}
	uplinks := slices.DeleteFunc(slices.Clone(local.Uplinks), func(entry config.Uplink) bool { return entry.IsVacant() })
	if bindingIndex >= len(uplinks) {
		return nil
	}
	for peer := range active.Sites() {
		for index := range peer.Uplinks {
			if remote := &peer.Uplinks[index]; peer.ID != site && remote.Endpoint.IsValid() && uplinks[bindingIndex].CanReach(remote) {
				endpoints = append(endpoints, remote.Endpoint.Addr().Unmap())
			}
		}
	}
	return endpoints
}

// Handlers connects an Installer to the rest of the daemon. They are called from Reconcile, and SetProblem from CheckHost too.
type Handlers struct {
	// RepairDevice restores the TUN device, which another program may have changed or deleted.
	RepairDevice func() error
	SetDelivery  func(delivery *Delivery)
	SetProblem   func(cause readiness.Cause, err error)
}

// Installer keeps the kernel's rules and routes, and the guard file, in step with the configuration and the host.
type Installer struct {
	options   Options
	handlers  Handlers
	signal    chan struct{}
	input     atomic.Pointer[installerInput]
	installed atomic.Pointer[config.Config] // that of the last pass that reached the kernel, or nil
	// exclusive holds the prefixes of exclusiveTable and the site's own, in which a new peer address changes the guard.
	exclusive   atomic.Pointer[prefixSet]
	filter      kernelfilter.Table
	ruleChecker atomic.Pointer[ruleChecker] // nil before the first pass

	mutex sync.Mutex
	// peerAddresses includes those that the inventory lacks, such as a NAT's.
	peerAddresses map[mesh.SiteID][]netip.Addr

	passMutex sync.Mutex // held by Reconcile, and taken before mutex
	saved     *Guard     // the content of the guard file, or nil
}

type installerInput struct {
	config       *config.Config
	isCatchingUp bool
}

// NewInstaller returns an Installer that starts from genesis, or from the guard file if that is newer. It changes nothing yet.
func NewInstaller(options Options, handlers Handlers, genesis *config.Config) *Installer {
	i := &Installer{options: options, handlers: handlers, signal: make(chan struct{}, 1), peerAddresses: make(map[mesh.SiteID][]netip.Addr)}
	i.input.Store(&installerInput{config: genesis, isCatchingUp: true})
	i.exclusive.Store(new(prefixSet))
	saved, err := loadGuard(options.GuardFile)
	i.saved = saved
	handlers.SetProblem(readiness.CauseGuardFile, err) // The first Reconcile replaces a damaged file.
	return i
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
	if installed := i.installed.Load(); installed != nil && haveSamePrefixes(installed, next, i.options.Site) {
		return
	}
	for {
		previous := i.input.Load()
		if i.replaceInput(previous, installerInput{config: next, isCatchingUp: previous.isCatchingUp}) {
			i.Reconcile()
			return
		}
	}
}

// replaceInput returns false if the input is no longer previous. It keeps a newer configuration, which GuardVersion has selected.
func (i *Installer) replaceInput(previous *installerInput, next installerInput) bool {
	if next.config.Version < previous.config.Version || previous.config.HasSameInventory(next.config) {
		next.config = previous.config
	}
	if next == *previous {
		return true
	}
	defer wakeup.Send(i.signal)
	return i.input.CompareAndSwap(previous, new(next))
}

// SetPeerAddresses reports where the tunnels to site end, so that none is routed into itself. It is safe for concurrent use.
func (i *Installer) SetPeerAddresses(site mesh.SiteID, addresses []netip.Addr) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.peerAddresses[site] = addresses
	for _, address := range addresses {
		if i.exclusive.Load().findCovering(newHostPrefix(address)).IsValid() {
			wakeup.Send(i.signal)
		}
	}
}

// RequestPass makes Run read the host again, after a change that the kernel has not announced. It is safe for concurrent use.
func (i *Installer) RequestPass() { wakeup.Send(i.signal) }

// CheckHost reports the routing rules and the firewall of other programs that keep the mesh's packets from passing.
// It also has a deleted guard file written again. It must be called periodically. It is safe for concurrent use.
func (i *Installer) CheckHost(delivery *Delivery) {
	if i.isGuardFileMissing() {
		wakeup.Send(i.signal)
	}
	status := i.filter.ReadStatus(time.Now(), delivery.lanNames[rtnl.IPv4], delivery.lanNames[rtnl.IPv6])
	i.handlers.SetProblem(readiness.CauseHostFirewall, status.FirewallErr)
	if checker := i.ruleChecker.Load(); checker != nil {
		i.handlers.SetProblem(readiness.CauseForeignRule, checker.checkRules(status.IsDiscarding))
	}
}

// Run calls Reconcile after every change until ctx is done. It leaves the guard installed.
func (i *Installer) Run(ctx context.Context) {
	for ctx.Err() == nil {
		i.watchTables(ctx, i.listUsedTables())
	}
}

// watchTables is Run, until a pass uses other routing tables than tables.
func (i *Installer) watchTables(ctx context.Context, tables []uint32) {
	ctx, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	changes, filterChanges := rtnl.WatchChanges(ctx, tables...), rtnl.WatchFilterChanges(ctx)
	for ctx.Err() == nil {
		startTime := time.Now()
		isComplete := i.Reconcile()
		if !slices.Equal(tables, i.listUsedTables()) {
			return
		}
		resumeTime := time.Now().Add(min(idleRatio*time.Since(startTime), maxPause))
		var retryTimer <-chan time.Time
		if !isComplete {
			retryTimer = time.After(max(retryInterval, time.Until(resumeTime)))
		}
		select {
		case <-retryTimer:
			continue
		case <-i.signal:
			continue
		case <-changes:
		case <-filterChanges:
		}
		i.pausePasses(ctx, max(settleDelay, time.Until(resumeTime)))
		select {
		case <-changes: // The next pass reads the state after this change.
		default:
		}
	}
}

// listUsedTables returns the sorted IDs of the routing tables that the last pass has read.
func (i *Installer) listUsedTables() []uint32 {
	ids := append([]uint32{rtnl.MainTable}, ownTables...)
	if checker := i.ruleChecker.Load(); checker != nil {
		for _, tables := range checker.host.sourceTables {
			ids = slices.AppendSeq(ids, maps.Keys(tables))
		}
	}
	slices.Sort(ids)
	return ids
}

// pausePasses returns after timeout. A new configuration ends the pause, because its prefixes are not guarded yet.
func (i *Installer) pausePasses(ctx context.Context, timeout time.Duration) {
	select {
	case <-ctx.Done():
	case <-i.signal:
	case <-time.After(timeout):
	}
}

// Reconcile makes one pass, reports its problems to the handlers, and returns whether it had none. It is safe for concurrent use.
func (i *Installer) Reconcile() bool {
	i.passMutex.Lock()
	defer i.passMutex.Unlock()
	input, deviceErr := i.input.Load(), i.handlers.RepairDevice()
	kernel, err := openKernel(i.options.getHostOptions(input.config, i.saved, input.isCatchingUp))
	if err != nil {
		i.handlers.SetProblem(readiness.CauseRouteInstallation, err)
		return false
	}
	defer kernel.conn.Close()
	endpoints := listEndpoints(input.config)
	i.mutex.Lock()
	for _, addresses := range i.peerAddresses {
		endpoints = append(endpoints, addresses...)
	}
	i.mutex.Unlock()

	guard := newGuard(selectInventory(input, i.options.Site, i.saved, kernel.installed), endpoints, kernel.host)
	// The file comes first, so that a boot guards every prefix that has carried a packet.
	isSaved := i.updateGuardFile(guard)
	err = cmp.Or(deviceErr, kernel.applyGuard(guard, &i.filter))
	i.installed.Store(input.config)
	i.ruleChecker.Store(&ruleChecker{guard, kernel.host})
	ownPrefixes := slices.DeleteFunc(guard.Inventory.listOwnPrefixes(), config.IsDefaultRoute)
	i.exclusive.Store(new(newPrefixSet(append(ownPrefixes, guard.groupRemotePrefixes()[exclusiveTable]...))))
	i.handlers.SetDelivery(kernel.host.describeDelivery(guard.Inventory))
	i.handlers.SetProblem(readiness.CauseRouteInstallation, err)
	return err == nil && isSaved
}

// updateGuardFile reports whether the file holds guard afterwards.
func (i *Installer) updateGuardFile(guard *Guard) bool {
	var err error
	if !reflect.DeepEqual(guard, i.saved) || i.isGuardFileMissing() {
		err = saveGuard(i.options.GuardFile, guard)
	}
	if err == nil {
		i.saved = guard
	} else {
		// The error of the temporary file has a random name, which would log a new problem at each retry.
		err = fmt.Errorf("cannot save forwarder.guard_file %s, so a boot would not guard every prefix: %w",
			i.options.GuardFile, findRootCause(err))
	}
	i.handlers.SetProblem(readiness.CauseGuardFile, err)
	return err == nil
}

func (i *Installer) isGuardFileMissing() bool {
	_, err := os.Stat(i.options.GuardFile)
	return errors.Is(err, os.ErrNotExist)
}

func findRootCause(err error) error {
	for errors.Unwrap(err) != nil {
		err = errors.Unwrap(err)
	}
	return err
}

// selectInventory returns the prefixes to guard. One that was guarded before stays so until a release. saved may be nil.
func selectInventory(input *installerInput, site mesh.SiteID, saved *Guard, installed kernelState) Inventory {
	inventory := newInventory(input.config, site)
	var previous Inventory
	if saved != nil && saved.Inventory.isSameSite(inventory) {
		previous = saved.Inventory
	}
	if input.isCatchingUp && previous.Version >= inventory.Version {
		return previous
	}
	// A later version than input.config may have added a prefix again after its release.
	isNewestVersion := !input.isCatchingUp && inventory.Version >= previous.Version
	inventory.Removed = input.config.MergeRemovedPrefixes(previous.listAllPrefixes(), isNewestVersion)
	inventory.Absorbed = input.config.MergeAbsorbedPrefixes(previous.Absorbed, slices.Concat(previous.Remote, previous.Removed), isNewestVersion)
	if input.isCatchingUp {
		known := newPrefixSet(inventory.listAllPrefixes())
		for _, prefix := range installed.listRemotePrefixes() {
			if !known.members[prefix] {
				inventory.Remote = append(inventory.Remote, prefix)
			}
		}
	}
	if previous.hasSamePrefixes(inventory) {
		return previous
	}
	inventory.Version = max(inventory.Version, previous.Version)
	return inventory
}
