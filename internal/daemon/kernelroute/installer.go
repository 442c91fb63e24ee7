package kernelroute

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/daemon/readiness"
	"pathmesh.example/pathmesh/internal/daemon/uplink"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/rtnl"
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
	// ListBindings returns the ports of the site's uplinks under a configuration. It must be safe for concurrent use.
	ListBindings func(active *config.Config) []uplink.Binding
}

// Handlers connects an Installer to the rest of the daemon. They are called from Reconcile.
type Handlers struct {
	// RepairDevice restores the TUN device, which another program may have changed or deleted.
	RepairDevice func() error
	SetDelivery  func(delivery *Delivery)
	SetProblem   func(cause readiness.Cause, err error)
}

// Installer keeps the kernel's rules and routes, and the guard file, in step with the configuration and the host.
type Installer struct {
	options  Options
	handlers Handlers
	signal   chan struct{}
	input    atomic.Pointer[installerInput]
	// exclusive holds the prefixes of exclusiveTable.
	exclusive atomic.Pointer[prefixSet]

	mutex sync.Mutex
	// peerAddresses includes those that the inventory lacks, such as a NAT's.
	peerAddresses map[mesh.SiteID][]netip.Addr

	saved *Guard // the content of the guard file, or nil; only Reconcile uses it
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
// one that was installed before, so no prefix is forgotten. It does not block and is safe for concurrent use.
func (i *Installer) SetConfig(active *config.Config, isCatchingUp bool) {
	previous := i.input.Load()
	if previous.isCatchingUp != isCatchingUp || previous.config != active && !previous.config.HasSameInventory(active) {
		i.input.Store(&installerInput{config: active, isCatchingUp: isCatchingUp})
		i.sendSignal()
	}
}

// SetPeerAddresses reports where the tunnels to site end, so that none is routed into itself. It is safe for concurrent use.
func (i *Installer) SetPeerAddresses(site mesh.SiteID, addresses []netip.Addr) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.peerAddresses[site] = addresses
	for _, address := range addresses {
		if i.exclusive.Load().findCovering(newHostPrefix(address)).IsValid() {
			i.sendSignal()
		}
	}
}

func (i *Installer) sendSignal() {
	select {
	case i.signal <- struct{}{}:
	default:
	}
}

// Run calls Reconcile after every change until ctx is done. It leaves the guard installed.
func (i *Installer) Run(ctx context.Context) error {
	changes, err := rtnl.WatchChanges(ctx, append([]uint32{rtnl.MainTable}, ownTables...)...)
	if err != nil {
		return err
	}
	for ctx.Err() == nil {
		startTime := time.Now()
		isComplete := i.Reconcile()
		resumeTime := time.Now().Add(min(idleRatio*time.Since(startTime), maxPause))
		var retryTimer <-chan time.Time
		if !isComplete {
			retryTimer = time.After(max(retryInterval, time.Until(resumeTime)))
		}
		select {
		case <-retryTimer:
		case <-i.signal:
		case _, isOpen := <-changes:
			if !isOpen && ctx.Err() == nil {
				return errors.New("the netlink socket for route notifications failed")
			}
			i.pausePasses(ctx, max(settleDelay, time.Until(resumeTime)))
		}
		select {
		case <-changes: // The next pass reads the state after this change.
		default:
		}
	}
	return nil
}

// pausePasses returns after timeout. A new configuration ends the pause, because its prefixes are not guarded yet.
func (i *Installer) pausePasses(ctx context.Context, timeout time.Duration) {
	select {
	case <-ctx.Done():
	case <-i.signal:
	case <-time.After(timeout):
	}
}

// Reconcile makes one pass, reports its problems to the handlers, and returns whether it had none. Calls must be serialized.
func (i *Installer) Reconcile() bool {
	guard, installErr := i.installGuard()
	i.handlers.SetProblem(readiness.CauseRouteInstallation, installErr)
	if guard == nil || reflect.DeepEqual(guard, i.saved) {
		return installErr == nil
	}
	saveErr := saveGuard(i.options.GuardFile, guard)
	if saveErr == nil {
		i.saved = guard
	} else {
		// The error of the temporary file has a random name, which would log a new problem at each retry.
		saveErr = fmt.Errorf("cannot save forwarder.guard_file %s, so a boot would not guard every prefix: %w",
			i.options.GuardFile, findRootCause(saveErr))
	}
	i.handlers.SetProblem(readiness.CauseGuardFile, saveErr)
	return installErr == nil && saveErr == nil
}

func findRootCause(err error) error {
	for errors.Unwrap(err) != nil {
		err = errors.Unwrap(err)
	}
	return err
}

// installGuard returns the expected Guard even if it could not be installed completely.
func (i *Installer) installGuard() (*Guard, error) {
	input, deviceErr := i.input.Load(), i.handlers.RepairDevice()
	kernel, err := openKernel(i.options.DeviceName, i.options.ListBindings(input.config))
	if err != nil {
		return nil, err
	}
	defer kernel.conn.Close()
	endpoints := listEndpoints(input.config)
	i.mutex.Lock()
	for _, addresses := range i.peerAddresses {
		endpoints = append(endpoints, addresses...)
	}
	i.mutex.Unlock()

	guard := newGuard(selectInventory(input, i.options.Site, i.saved, kernel.installed), endpoints, kernel.host)
	err = cmp.Or(deviceErr, kernel.applyGuard(guard))
	i.exclusive.Store(new(newPrefixSet(guard.groupRemotePrefixes()[exclusiveTable])))
	i.handlers.SetDelivery(kernel.host.describeDelivery(guard.Inventory))
	return guard, err
}

// selectInventory returns the prefixes to guard. saved may be nil.
func selectInventory(input *installerInput, site mesh.SiteID, saved *Guard, installed kernelState) Inventory {
	inventory := newInventory(input.config, site)
	if saved != nil && saved.Inventory.isSameSite(inventory) {
		if input.isCatchingUp && saved.Inventory.Version >= inventory.Version || saved.Inventory.hasSamePrefixes(inventory) {
			return saved.Inventory
		}
	}
	if input.isCatchingUp {
		known := newPrefixSet(slices.Concat(inventory.Remote, inventory.listOwnPrefixes()))
		for _, prefix := range installed.listRemotePrefixes() {
			if !known.members[prefix] {
				inventory.Remote = append(inventory.Remote, prefix)
			}
		}
	}
	return inventory
}
