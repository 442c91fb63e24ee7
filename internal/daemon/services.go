package daemon

import (
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/daemon/kernelroute"
	"pathmesh.example/pathmesh/internal/daemon/settings"
	"pathmesh.example/pathmesh/internal/daemon/uplink"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/server/apiserver"
	"pathmesh.example/pathmesh/internal/sys/clock"
)

// catchUpReviewInterval is the resolution with which a failover delay ends during a catch-up.
const catchUpReviewInterval = 100 * time.Millisecond

// serviceManager decides whether the site can serve each of its services, and tells the core.
// It implements apiserver.Services. Except for SaveDrain, its methods run on the loop's goroutine.
type serviceManager struct {
	*drainFile
	daemon    *daemon
	startTime mesh.Time

	// The inputs of the last Reconcile.
	reconcileTime    mesh.Time
	isLANClosed      bool // the forwarder passes no packet, because the gateway is catching up
	config           *config.Config
	delivery         *kernelroute.Delivery // nil without a forwarder
	forwardingFaults kernelroute.ForwardingFaults
	settings         []settings.Service
	links            []uplink.Link // nil unless a service has a virtual address

	addressLinks atomic.Pointer[[]uplink.Link] // the interfaces with a virtual address, for pollCarriers

	startAddressWatcher func()

	checks map[mesh.ServiceID]*runningCheck
	states map[mesh.ServiceID]apiserver.ServiceStatus
}

func (d *daemon) manageServices() error {
	drains, err := loadDrainFile(d.settings.DataDirectory, drainedServices)
	if err != nil {
		d.logger.Warn("all services are undrained", "error", err)
	}
	m := &serviceManager{drainFile: drains, daemon: d, startTime: clock.Read(), checks: map[mesh.ServiceID]*runningCheck{}}
	d.services = m
	d.addCleanup(m.stopChecks)
	m.startAddressWatcher = d.addLinkWatcher(&m.links, m.applyLinks, m.pollCarriers)
	m.applySettings(m.startTime, d.gateway, d.live.get())
	d.subscribeOnLoop(m.applySettings)
	d.loop.SubscribeFlush(func(now mesh.Time, g *gateway.Gateway) {
		isReviewDue := m.isLANClosed && (!isCatchingUp(g) || now.Sub(m.reconcileTime) >= catchUpReviewInterval)
		if g.Config() != m.config || d.delivery.Load() != m.delivery || isReviewDue {
			m.Reconcile(now, g)
		}
	})
	for _, service := range d.settings.Services {
		if entry := m.config.ServiceByName(service.Name); entry == nil || !slices.Contains(entry.Sites, d.site) {
			d.logger.Warn("the settings name a service that the inventory does not give this site", "service", service.Name)
		}
	}
	return nil
}

func (m *serviceManager) applySettings(now mesh.Time, g *gateway.Gateway, next *settings.Settings) {
	m.settings = next.Services
	if slices.ContainsFunc(m.settings, func(service settings.Service) bool { return service.VirtualAddress.IsValid() }) {
		m.startAddressWatcher()
	}
	m.applyLinks(now, g)
}

// findSettings returns the settings of a service, which may be the zero value.
func (m *serviceManager) findSettings(serviceName string) settings.Service {
	for _, service := range m.settings {
		if service.AppliesTo(serviceName) {
			return service
		}
	}
	return settings.Service{}
}

// findMissingAddress returns the virtual address of the service if it has one that the host lacks, and else an invalid one.
func (m *serviceManager) findMissingAddress(serviceName string) netip.Addr {
	address := m.findSettings(serviceName).VirtualAddress
	if slices.ContainsFunc(m.links, func(link uplink.Link) bool { return link.HasAddress(address) }) {
		return netip.Addr{}
	}
	return address
}

// Reconcile implements apiserver.Services.
func (m *serviceManager) Reconcile(now mesh.Time, g *gateway.Gateway) {
	m.config, m.delivery = g.Config(), m.daemon.delivery.Load()
	m.reconcileTime, m.isLANClosed = now, m.daemon.settings.Forwarder.Enabled && isCatchingUp(g)
	previousStates := m.states
	m.states = make(map[mesh.ServiceID]apiserver.ServiceStatus)
	// An implicit service has no name and no prefixes, so only a gateway that is catching up withdraws from it, or a member of a cluster.
	for _, service := range slices.AppendSeq(slices.Collect(m.config.Services()), m.config.ImplicitServices().All()) {
		if !slices.Contains(service.Sites, m.daemon.site) {
			continue
		}
		status := m.decideStatus(service)
		m.states[service.ID] = status
		if status.State != previousStates[service.ID].State {
			m.daemon.logger.Info("service state changed", "service", service.Name, "state", status.State.String(), "reason", status.Reason)
			g.SetServiceState(now, service.ID, status.State)
		}
		delete(previousStates, service.ID)
	}
	for id := range previousStates {
		m.stopCheck(id)
		g.SetServiceState(now, id, mesh.ServiceAvailable) // The site no longer serves it, so there is nothing to announce.
	}
}

// GetServiceStatus implements apiserver.Services.
func (m *serviceManager) GetServiceStatus(service mesh.ServiceID) (apiserver.ServiceStatus, bool) {
	status, isServed := m.states[service]
	return status, isServed
}

// decideStatus returns the strongest withdrawal that applies. A drain precedes a failed check, which peers may ignore.
func (m *serviceManager) decideStatus(service *config.Service) apiserver.ServiceStatus {
	var routeErrors []error
	var segmentErr error
	prefixes := service.Prefixes
	if service.ID == m.config.GetSiteDestination(m.daemon.site).Service { // The other members may still have the LAN.
		prefixes, segmentErr = m.config.Site(m.daemon.site).Prefixes, m.delivery.CheckSegments()
	}
	for _, prefix := range prefixes {
		if err := m.delivery.CheckSegmentPrefix(service.Segment, prefix, m.forwardingFaults); err != nil {
			routeErrors = append(routeErrors, err)
		}
	}
	status, healthErr := apiserver.ServiceStatus{IsDrained: m.isDrained(service.Name)}, m.checkHealth(service.ID, m.findSettings(service.Name))
	switch missingAddress := m.findMissingAddress(service.Name); {
	case len(routeErrors) > 0 && len(routeErrors) == len(prefixes):
		status.State, status.Reason = mesh.ServiceUnroutable, routeErrors[0].Error()
	case m.isLANClosed:
		// Established flows wait as long as they would for a silent site, because leaving resets them.
		status.State, status.Reason = mesh.ServiceDraining, "the gateway is catching up"
		if m.reconcileTime.Sub(m.startTime) >= service.FailoverDelay || m.config.HasOtherMember(service.Sites, m.daemon.site) {
			status.State = mesh.ServiceUnroutable
		}
	case status.IsDrained:
		status.State, status.Reason = mesh.ServiceDraining, "drained by an operator"
	case len(routeErrors) > 0:
		// The site may still be the best one, for example if no site has a route to that prefix.
		status.State, status.Reason = mesh.ServiceUnhealthy, routeErrors[0].Error()
	case segmentErr != nil: // All segments of a cluster share one service, which the other members may still serve whole.
		status.State, status.Reason = mesh.ServiceUnhealthy, segmentErr.Error()
	case healthErr != nil:
		status.State, status.Reason = mesh.ServiceUnhealthy, fmt.Sprintf("health check failed: %v", healthErr)
	case missingAddress.IsValid():
		status.State, status.Reason = mesh.ServiceStandby, fmt.Sprintf("no interface has the virtual address %v", missingAddress)
	}
	return status
}
