package forwarder

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// routeMetric loses to a static IPv4 route for the same prefix, and wins over those of DHCP clients.
	routeMetric = 50
	// routeProtocol marks the installed routes, so that an operator's routes to the device are left alone.
	routeProtocol netlink.RouteProtocol = 74
	// routeCheckInterval bounds the time to repair a deleted route or to follow a changed local address.
	routeCheckInterval = 5 * time.Second
)

// RouteInstaller keeps one route to the device in the main table for each remote prefix of the configuration.
type RouteInstaller struct {
	site         mesh.SiteID
	deviceName   string
	logger       *slog.Logger
	config       atomic.Pointer[config.Config]
	configSignal chan struct{}
}

// NewRouteInstaller returns a RouteInstaller that does nothing until Run and SetConfig are called.
func NewRouteInstaller(site mesh.SiteID, deviceName string, logger *slog.Logger) *RouteInstaller {
	return &RouteInstaller{site: site, deviceName: deviceName, logger: logger, configSignal: make(chan struct{}, 1)}
}

// SetConfig selects the configuration to install. It does not block and is safe for concurrent use.
func (r *RouteInstaller) SetConfig(active *config.Config) {
	if r.config.Swap(active) != active {
		sendSignal(r.configSignal)
	}
}

// Run maintains the routes until ctx is done. It logs and retries failures.
func (r *RouteInstaller) Run(ctx context.Context) {
	ticker := time.NewTicker(routeCheckInterval)
	defer ticker.Stop()
	var prefixes map[netip.Prefix]bool
	var lastFailure string
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		case <-r.configSignal:
			previous := prefixes
			if prefixes = listRemotePrefixes(r.config.Load(), r.site); maps.Equal(prefixes, previous) {
				continue
			}
		}
		if err := r.installRoutes(prefixes); err == nil {
			lastFailure = ""
		} else if err.Error() != lastFailure {
			lastFailure = err.Error()
			r.logger.Error("route installation failed", "device", r.deviceName, "error", err)
		}
	}
}

// listRemotePrefixes omits the prefixes of site and of the services that it serves.
func listRemotePrefixes(active *config.Config, site mesh.SiteID) map[netip.Prefix]bool {
	prefixes := make(map[netip.Prefix]bool)
	for prefix, destination := range active.Routes() {
		if destination.Site != site && (destination.Service == 0 || !slices.Contains(active.Service(destination.Service).Sites, site)) {
			prefixes[prefix] = true
		}
	}
	return prefixes
}

// installRoutes makes the kernel's routes match prefixes. It continues after a failed route and returns the first error.
func (r *RouteInstaller) installRoutes(prefixes map[netip.Prefix]bool) error {
	handle, err := netlink.NewHandle(unix.NETLINK_ROUTE)
	if err != nil {
		return fmt.Errorf("open netlink socket: %w", err)
	}
	defer handle.Close()
	link, err := handle.LinkByName(r.deviceName)
	if err != nil {
		return fmt.Errorf("find device: %w", err)
	}
	template := netlink.Route{LinkIndex: link.Attrs().Index, Protocol: routeProtocol, Priority: routeMetric}
	return cmp.Or(r.installFamily(handle, netlink.FAMILY_V4, template, prefixes), r.installFamily(handle, netlink.FAMILY_V6, template, prefixes))
}

func (r *RouteInstaller) installFamily(handle *netlink.Handle, family int, template netlink.Route, prefixes map[netip.Prefix]bool) (firstErr error) {
	addresses, addressErr := handle.AddrList(nil, family)
	installed, routeErr := handle.RouteListFiltered(family, &template, netlink.RT_FILTER_OIF|netlink.RT_FILTER_PROTOCOL)
	if err := cmp.Or(addressErr, routeErr); err != nil {
		return fmt.Errorf("list addresses and routes: %w", err)
	}
	template.Src = r.selectSource(addresses)
	isCurrent := make(map[netip.Prefix]bool, len(installed))
	for _, route := range installed {
		prefix, _ := netip.ParsePrefix(route.Dst.String())
		isCurrent[prefix] = route.Src.Equal(template.Src)
		if prefixes[prefix] {
			continue
		}
		if err := handle.RouteDel(&route); err != nil {
			firstErr = cmp.Or(firstErr, fmt.Errorf("delete route %v: %w", prefix, err))
		}
	}
	for prefix := range prefixes {
		hasSource, isInstalled := isCurrent[prefix]
		if hasSource || prefix.Addr().Is4() != (family == netlink.FAMILY_V4) {
			continue
		}
		// RouteAdd fails instead of replacing another program's route with the same metric.
		writeRoute := handle.RouteAdd
		if isInstalled {
			writeRoute = handle.RouteReplace
		}
		template.Dst = &net.IPNet{IP: prefix.Addr().AsSlice(), Mask: net.CIDRMask(prefix.Bits(), prefix.Addr().BitLen())}
		if err := writeRoute(&template); err != nil {
			firstErr = cmp.Or(firstErr, fmt.Errorf("add route %v: %w", prefix, err))
		}
	}
	return firstErr
}

// selectSource returns a local address within the site's prefixes, or nil. As the routes'
// preferred source it lets the gateway's own packets, such as ICMP errors, pass the source check.
func (r *RouteInstaller) selectSource(addresses []netlink.Addr) net.IP {
	active := r.config.Load()
	for _, candidate := range addresses {
		address, _ := netip.AddrFromSlice(candidate.IP)
		if active == nil || candidate.Flags&unix.IFA_F_TENTATIVE != 0 || candidate.Scope != unix.RT_SCOPE_UNIVERSE {
			continue
		}
		if destination, _ := active.LookupDestination(address); destination.Site == r.site {
			return candidate.IP
		}
	}
	return nil
}
