// Package kernelroute makes the kernel send the mesh's prefixes to the TUN device, and never to an uplink.
//
// The rules and the routes that discard packets are called the guard. They need neither the device nor the
// process, so they stay after a crash, and a file restores them at boot. Data flows one way:
//
//	inventory.go  the prefixes of a configuration, as one site sees them
//	host.go       the host's interfaces and main routing table
//	guard.go      both combined into a Guard, which is what the file stores
//	layout.go     a Guard as kernel rules and routes
//	apply.go      changes the kernel to match, in an order that opens no gap
//	kernel.go     does all that once, at boot
//	installer.go  repeats it after every change of the configuration or the host
package kernelroute

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"

	"pathmesh.example/pathmesh/internal/sys/durable"
)

const guardFileFormat = 1

// Guard is everything that determines the rules and the discarding routes.
type Guard struct {
	Format    int       `json:"format"`
	Inventory Inventory `json:"inventory"`
	// Shared lists the remote prefixes that also contain addresses of the underlay.
	Shared   []netip.Prefix `json:"shared"`
	Local    []LocalPrefix  `json:"local"`
	Underlay Underlay       `json:"underlay"`
}

// LocalPrefix is a part of the mesh's address space that the main table delivers.
type LocalPrefix struct {
	Prefix netip.Prefix `json:"prefix"`
	// MinRouteLength excludes the shorter routes that remain when the LAN is down, such as an uplink's default route.
	MinRouteLength int `json:"min_route_length"`
}

// Underlay identifies the host's own traffic on its uplinks.
type Underlay struct {
	Interfaces  []string       `json:"interfaces"`
	Subnets     []netip.Prefix `json:"subnets"`
	TunnelPorts []uint16       `json:"tunnel_ports"`
}

// newGuard returns the Guard for inventory on host. endpoints are the underlay addresses of all sites.
func newGuard(inventory Inventory, endpoints []netip.Addr, host *hostState) *Guard {
	guard := &Guard{Format: guardFileFormat, Inventory: inventory, Underlay: host.describeUnderlay()}
	remote, own := newPrefixSet(inventory.Remote), newPrefixSet(inventory.listOwnPrefixes())
	for _, address := range slices.Concat(endpoints, host.listUplinkAddresses()) {
		for prefix := range remote.iterateCovering(newHostPrefix(address)) {
			if !isDefaultRoute(prefix) {
				guard.Shared = append(guard.Shared, prefix)
			}
		}
	}
	guard.Shared = sortPrefixes(guard.Shared)

	for _, prefix := range inventory.listOwnPrefixes() {
		if isDefaultRoute(prefix) {
			continue // The site is the mesh's exit to the Internet.
		}
		local := LocalPrefix{Prefix: prefix, MinRouteLength: prefix.Bits()}
		if route, ok := host.findCoveringRoute(prefix, own); ok && !isDefaultRoute(route.Prefix) {
			local.MinRouteLength = route.Prefix.Bits()
		}
		guard.Local = append(guard.Local, local)
	}
	for _, prefix := range host.listOverrides(remote, own) {
		guard.Local = append(guard.Local, LocalPrefix{Prefix: prefix, MinRouteLength: prefix.Bits()})
	}
	return guard
}

// loadGuard returns nil if the file at path does not exist.
func loadGuard(path string) (*Guard, error) {
	data, err := os.ReadFile(path)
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
	prefixes := slices.Concat(guard.Inventory.Remote, guard.Inventory.listOwnPrefixes(), guard.Shared, guard.Underlay.Subnets)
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
