// Package kernelroute makes the kernel send the mesh's prefixes to the TUN device, and never to an uplink.
//
// The rules, the routes and the filter that discard packets are called the guard. They need neither the device nor the
// process, so they stay after a crash, and a file restores them at boot. Data flows one way:
//
//	inventory.go  the prefixes of a configuration, as one site sees them
//	host.go       the host's interfaces and main routing table
//	guard.go      both combined into a Guard, which is what the file stores
//	layout.go     a Guard as kernel rules and routes
//	filter.go     a Guard as the packet filter that backs them up against other programs' rules
//	apply.go      changes the kernel to match, in an order that opens no gap
//	kernel.go     does all that once, at boot
//	installer.go  repeats it after every change of the configuration or the host
//
// foreign_rules.go and delivery.go report what keeps packets from passing.
package kernelroute

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"path/filepath"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/encoding/limitedfile"
	"pathmesh.example/pathmesh/internal/sys/durable"
)

const (
	guardFileFormat = 1
	// maxGuardFileSize holds the prefixes of the largest snapshot, whose text is at most four times their encoding.
	maxGuardFileSize = 4 * config.MaxSnapshotSize
)

// Guard is everything that determines the rules and the discarding routes.
type Guard struct {
	Format    int       `json:"format"`
	Inventory Inventory `json:"inventory"`
	// Shared lists the remote prefixes that also contain addresses of the underlay.
	Shared   []netip.Prefix `json:"shared"`
	Local    []LocalPrefix  `json:"local"`
	Underlay Underlay       `json:"underlay"`
	// SharedLocal lists the prefixes of the site and its services that contain addresses of the underlay.
	SharedLocal []netip.Prefix `json:"shared_local,omitempty"`
	// SharedEndpoints lists the addresses of uplinks, of any site, within Shared or SharedLocal.
	SharedEndpoints []netip.Prefix `json:"shared_endpoints,omitempty"`
	// SharedResolvers lists the addresses within those that have a host route through an uplink, as DHCP clients give a carrier's resolvers.
	SharedResolvers []netip.Prefix `json:"shared_resolvers,omitempty"`
	// LANInterfaces are those that lead to the site and are no uplink, and those of listRetainedLANs.
	LANInterfaces []string `json:"lan_interfaces,omitempty"`
	// LoopbackAddresses are those of the loopback ports, which stay such ports while no interface has their address.
	LoopbackAddresses []netip.Addr `json:"loopback_addresses,omitempty"`
}

// LocalPrefix is a part of the mesh's address space that the main table delivers.
type LocalPrefix struct {
	Prefix netip.Prefix `json:"prefix"`
	// MinRouteLength excludes the shorter routes that remain when the LAN is down, such as an uplink's default route.
	MinRouteLength int `json:"min_route_length"`
	// Interfaces are the only ones by which a part of a remote or removed prefix may leave: those of its routes.
	// It is nil, which permits any but an uplink, for the site's own prefixes and in a file of the previous release.
	Interfaces []string `json:"interfaces,omitzero"`
}

// Underlay identifies the host's own traffic on its uplinks.
type Underlay struct {
	Interfaces  []string       `json:"interfaces"`
	Subnets     []netip.Prefix `json:"subnets"`
	TunnelPorts []uint16       `json:"tunnel_ports"`
	// AmbiguousSubnets may be a LAN's. Unlike Subnets, they exempt only the packets to them.
	AmbiguousSubnets []netip.Prefix `json:"ambiguous_subnets,omitempty"`
}

// newGuard returns the Guard for inventory on host. endpoints are the underlay addresses of all sites.
func newGuard(inventory Inventory, endpoints []netip.Addr, host *hostState) *Guard {
	inventory.Exposed = inventory.listExposedPrefixes(host.cleartextPrefixes)
	remote, own := newPrefixSet(inventory.listDiscardedPrefixes()), newPrefixSet(inventory.listOwnPrefixes())
	guard := &Guard{Format: guardFileFormat, Inventory: inventory, Underlay: host.describeUnderlay(own), LANInterfaces: host.listLANInterfaces(own)}
	for _, index := range host.loopbackPorts {
		guard.LoopbackAddresses = append(guard.LoopbackAddresses, host.bindings[index].Address.Addr())
	}
	for _, address := range slices.Concat(endpoints, host.listUplinkAddresses()) {
		if prefix := newHostPrefix(address); own.hasSpecificCover(prefix) {
			guard.SharedLocal, guard.SharedEndpoints = append(guard.SharedLocal, own.findCovering(prefix)), append(guard.SharedEndpoints, prefix)
		}
		for prefix := range remote.iterateCovering(newHostPrefix(address)) {
			if !config.IsDefaultRoute(prefix) {
				guard.Shared = append(guard.Shared, prefix)
				guard.SharedEndpoints = append(guard.SharedEndpoints, newHostPrefix(address))
			}
		}
	}
	guard.SharedLocal = config.SortPrefixes(guard.SharedLocal)
	guard.Shared, guard.SharedEndpoints = config.SortPrefixes(guard.Shared), config.SortPrefixes(guard.SharedEndpoints)
	guard.SharedResolvers = host.listUplinkHostRoutes(newPrefixSet(slices.Concat(guard.Shared, guard.SharedLocal)))

	for _, prefix := range inventory.listOwnPrefixes() {
		if config.IsDefaultRoute(prefix) {
			continue // The site is the mesh's exit to the Internet.
		}
		local := LocalPrefix{Prefix: prefix, MinRouteLength: prefix.Bits()}
		if route, ok := host.findCoveringRoute(prefix, own); ok && !config.IsDefaultRoute(route.Prefix) {
			local.MinRouteLength = route.Prefix.Bits()
		}
		guard.Local = append(guard.Local, local)
	}
	overrides := host.listOverrides(remote, own)
	for _, prefix := range overrides {
		guard.Local = append(guard.Local, LocalPrefix{Prefix: prefix, MinRouteLength: prefix.Bits(), Interfaces: host.listRouteInterfaces(prefix)})
	}
	// A removed prefix may still be the site's LAN, from which an operator must be able to reach the gateway.
	for _, prefix := range slices.Concat(inventory.Removed, inventory.Exposed) {
		route, ok := host.findCoveringRoute(prefix, own)
		if ok && !host.usesUplink(route) && !config.IsDefaultRoute(route.Prefix) && !slices.Contains(overrides, prefix) {
			local := LocalPrefix{Prefix: prefix, MinRouteLength: route.Prefix.Bits(), Interfaces: host.listRouteInterfaces(route.Prefix)}
			guard.Local = append(guard.Local, local)
		}
	}
	return guard
}

// loadGuard returns nil if the file at path does not exist.
func loadGuard(path string) (*Guard, error) {
	data, err := limitedfile.Read(path, maxGuardFileSize)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	guard, err := parseGuard(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return guard, nil
}

func parseGuard(data []byte) (*Guard, error) {
	guard := new(Guard)
	if err := json.Unmarshal(data, guard); err != nil {
		return nil, err
	}
	if guard.Format != guardFileFormat {
		return nil, fmt.Errorf("format %d, expected %d", guard.Format, guardFileFormat)
	}
	prefixes := slices.Concat(guard.Inventory.listAllPrefixes(), guard.Shared, guard.SharedEndpoints, guard.SharedResolvers,
		guard.SharedLocal, guard.Inventory.Exposed, guard.Underlay.Subnets, guard.Underlay.AmbiguousSubnets)
	for _, local := range guard.Local {
		prefixes = append(prefixes, local.Prefix)
	}
	for _, prefix := range prefixes {
		if !prefix.IsValid() || prefix != prefix.Masked() {
			return nil, fmt.Errorf("invalid prefix %q", prefix)
		}
	}
	return guard, nil
}

func saveGuard(path string, guard *Guard) error {
	data, err := json.Marshal(guard)
	if err != nil {
		return err
	}
	if err := durable.MakeDirectories(filepath.Dir(path), 0o750); err != nil {
		return err
	}
	return durable.ReplaceFile(path, data, 0o640)
}

// CopyGuardFile replaces the guard file at path with the one at sourcePath, if that exists and is valid.
func CopyGuardFile(sourcePath, path string) error {
	guard, err := loadGuard(sourcePath)
	if guard == nil {
		return err
	}
	return saveGuard(path, guard)
}
