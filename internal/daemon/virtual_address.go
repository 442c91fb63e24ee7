package daemon

import (
	"context"
	"fmt"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/daemon/settings"
	"pathmesh.example/pathmesh/internal/daemon/uplink"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
)

const carrierPollInterval = 50 * time.Millisecond

// applyLinks follows a change of m.links.
func (m *serviceManager) applyLinks(now mesh.Time, g *gateway.Gateway) {
	var addressLinks []uplink.Link
	for _, link := range m.links {
		if slices.ContainsFunc(m.settings, func(service settings.Service) bool { return link.HasAddress(service.VirtualAddress) }) {
			addressLinks = append(addressLinks, link)
		}
	}
	m.addressLinks.Store(&addressLinks)
	m.Reconcile(now, g)
}

// pollCarriers makes the loss of a master's LAN port known in time, so that it withdraws its services.
func (m *serviceManager) pollCarriers(ctx context.Context) {
	var poller uplink.CarrierPoller
	for ticks := time.Tick(carrierPollInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if links := m.addressLinks.Load(); links != nil && poller.PollLinks(*links) && m.daemon.routeInstaller != nil {
			m.daemon.routeInstaller.RequestPass()
		}
	}
}

// checkVirtualAddresses returns an error if the host has the virtual address of a service to which it lacks a route, and another
// site is healthy. Replies still come to that address, and rp_filter drops them. If no site is healthy, one must keep the address.
func (m *serviceManager) checkVirtualAddresses(now mesh.Time, g *gateway.Gateway) error {
	for service := range g.Config().Services() {
		entry := m.findSettings(service.Name)
		if !slices.Contains(service.Sites, m.daemon.site) || !entry.VirtualAddress.IsValid() || m.findMissingAddress(entry.Name).IsValid() {
			continue
		}
		for _, prefix := range service.Prefixes {
			err := m.delivery.CheckSegmentPrefix(service.Segment, prefix, m.forwardingFaults)
			for _, site := range service.Sites {
				if err != nil && site != m.daemon.site && g.Shards().WatchServiceSite(now, now.Add(2*readinessInterval), site, service.ID) {
					return fmt.Errorf("%s should take the virtual address %v: %w", g.Config().Site(site).Name, entry.VirtualAddress, err)
				}
			}
		}
	}
	return nil
}
