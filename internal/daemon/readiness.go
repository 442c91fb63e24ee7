package daemon

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"pathmesh.example/pathmesh/internal/daemon/kernelroute"
	"pathmesh.example/pathmesh/internal/daemon/readiness"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/clock"
	"pathmesh.example/pathmesh/internal/sys/durable"
	"pathmesh.example/pathmesh/internal/sys/rtnl"
)

// readinessInterval is how often the conditions that send no notification are read.
const readinessInterval = 2 * time.Second

// readinessMonitor finds the faults that keep a running gateway from doing its job.
type readinessMonitor struct {
	*daemon
	nextCheckTime mesh.Time
	// hostChecks passes the uplinks to checkHost, which may block on the disk and so cannot run on the loop's goroutine.
	hostChecks       chan uplinkInterfaces
	forwardingFaults kernelroute.ForwardingFaults // as last passed to the serviceManager
	masterError      atomic.Pointer[error]        // from checkCore to checkDelivery
	// diskStall only logs, because the core reports a stalled disk itself.
	diskStall *readiness.Tracker
}

// uplinkInterfaces names the interfaces of the bound uplinks.
type uplinkInterfaces struct{ all, down []string }

func (d *daemon) monitorReadiness() error {
	m := &readinessMonitor{daemon: d, hostChecks: make(chan uplinkInterfaces, 1), diskStall: readiness.NewTracker(d.logger)}
	m.checkCore(clock.Read(), d.gateway)
	m.checkHost(<-m.hostChecks)
	hadDelivery := d.delivery.Load() != nil // After a restart in place, the installer's first pass comes later.
	d.loop.SubscribeFlush(func(now mesh.Time, g *gateway.Gateway) {
		if hasDelivery := d.delivery.Load() != nil; now >= m.nextCheckTime || hasDelivery != hadDelivery {
			hadDelivery = hasDelivery
			m.checkCore(now, g)
		}
	})
	d.addTask(func(ctx context.Context) error {
		for {
			select {
			case <-ctx.Done():
				return nil
			case interfaces := <-m.hostChecks:
				m.checkHost(interfaces)
			}
		}
	})
	return nil
}

func (m *readinessMonitor) checkCore(now mesh.Time, g *gateway.Gateway) {
	m.nextCheckTime = now.Add(readinessInterval)
	m.problems.SetProblem(readiness.CauseEndpointMismatch, m.checkEndpoints(now, g))
	m.problems.SetProblem(readiness.CauseDuplicateKey, checkKeyUse(now, g))
	m.logDiskStall(g)
	m.masterError.Store(new(m.services.checkVirtualAddresses(now, g)))
	if len(m.hostChecks) == 0 {
		m.hostChecks <- m.uplinks.listInterfaces(now, g)
	}
}

// logDiskStall logs the start of a stall, and its end once the disk has no other problem.
func (m *readinessMonitor) logDiskStall(g *gateway.Gateway) {
	if err := g.ConfigPlane().CheckDisk(); err != nil || !slices.Contains(m.listProblemCauses(), string(readiness.CauseDisk)) {
		m.diskStall.SetProblem(readiness.CauseDisk, err)
	}
}

func (m *readinessMonitor) checkEndpoints(now mesh.Time, g *gateway.Gateway) error {
	for index := range mesh.UplinkIndex(mesh.MaxUplinks) {
		entry := g.Config().Site(m.site).Uplink(index)
		// An interface with several addresses starts its tunnels from the primary one, although peers can reach each.
		observed, isMismatch := g.Transport().FindEndpointMismatch(now, index)
		if isMismatch && entry != nil && !m.uplinks.receivesAt(index, entry.Endpoint, observed) {
			return fmt.Errorf("uplink %s has the endpoint %v in the inventory, but peers see %v; correct the endpoint, or set nat: true",
				entry.Name, entry.Endpoint, observed)
		}
	}
	return nil
}

func checkKeyUse(now mesh.Time, g *gateway.Gateway) error {
	if reporter, ok := g.Transport().FindDuplicateKeyReporter(now); ok {
		return fmt.Errorf("a second machine uses this site's key, as %s reports; stop the duplicate, or give it its own site", reporter.Name)
	}
	return nil
}

func (m *readinessMonitor) checkHost(interfaces uplinkInterfaces) {
	sysctls := readiness.Sysctls{FS: os.DirFS("/proc/sys")}
	m.problems.SetProblem(readiness.CauseStrictRPFilter, sysctls.CheckRPFilter(interfaces.all))
	if delivery := m.delivery.Load(); delivery != nil {
		m.checkDelivery(sysctls, delivery, interfaces.down)
		m.routeInstaller.CheckHost(delivery)
	}
	m.problems.SetProblem(readiness.CauseDisk, cmp.Or(
		readiness.CheckDirectory("data_directory", m.settings.DataDirectory),
		readiness.CheckDirectory("runtime_directory", m.settings.RuntimeDirectory),
		m.restoreVersionDirectory(),
		m.storage.checkWrites(m.settings.DataDirectory)))
}

// restoreVersionDirectory creates the directory of version_file if it was deleted, and returns why no version can be written there.
func (m *readinessMonitor) restoreVersionDirectory() error {
	directory := filepath.Dir(m.settings.VersionFile)
	if err := durable.MakeDirectories(directory, 0o750); err != nil {
		return fmt.Errorf("the directory of version_file is unusable: %w", err)
	}
	return readiness.CheckDirectory("the directory of version_file", directory)
}

func (m *readinessMonitor) checkDelivery(sysctls readiness.Sysctls, delivery *kernelroute.Delivery, downInterfaces []string) {
	ipv4Err := sysctls.CheckIPv4Forwarding(delivery.ForwardingInterfaces[rtnl.IPv4])
	ipv6Err := sysctls.CheckIPv6Forwarding(delivery.ForwardingInterfaces[rtnl.IPv6])
	m.problems.SetProblem(readiness.CauseForwardingDisabled, cmp.Or(ipv4Err, ipv6Err))
	if faults := (kernelroute.ForwardingFaults{IPv4: ipv4Err != nil, IPv6: ipv6Err != nil}); faults != m.forwardingFaults {
		m.forwardingFaults = faults
		m.loop.Post(func(now mesh.Time, g *gateway.Gateway) {
			m.services.forwardingFaults = faults
			m.services.Reconcile(now, g)
		})
	}
	m.problems.SetProblem(readiness.CauseLANSetting, delivery.SettingErr)
	m.problems.SetProblem(readiness.CauseAddressOverlap, delivery.OverlapErr)
	m.problems.SetProblem(readiness.CauseLANUnreachable, cmp.Or(delivery.CheckSitePrefixes(), *m.masterError.Load()))
	// An IPv6 uplink that works without a router has its peers on its link.
	m.problems.SetProblem(readiness.CauseAcceptRA, sysctls.CheckAcceptRA(slices.DeleteFunc(downInterfaces, func(name string) bool {
		return !slices.Contains(delivery.UplinksWithoutIPv6Router, name)
	})))
}
