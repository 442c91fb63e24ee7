package kernelroute

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/sys/rtnl"
)

const sysctlDirectory = "/proc/sys/net/"

// isSysctlOff reports false for a setting that the kernel lacks, as without IPv6.
func isSysctlOff(path string) bool {
	value, err := os.ReadFile(sysctlDirectory + path)
	return !errors.Is(err, fs.ErrNotExist) && (err != nil || string(bytes.TrimSpace(value)) == "0")
}

// enableMarkReflection makes the kernel route an ICMP reply by the mark of the packet that caused it.
// Without that, an error that quotes a packet of one segment would go to the host with the sender's address in the default one.
func enableMarkReflection() error {
	for _, family := range []string{"ipv4", "ipv6"} {
		if path := family + "/fwmark_reflect"; isSysctlOff(path) {
			if err := os.WriteFile(sysctlDirectory+path, []byte("1"), 0); err != nil {
				return fmt.Errorf("the segments pass no packet until net.%s.fwmark_reflect=1 is set: %w", family, err)
			}
		}
	}
	return nil
}

// segmentLinkSettings replace a value of 0. Without the first, reverse path filtering would look the client of a shared
// service up in the service's segment. Without the others, ARP would claim and reveal the addresses of other segments.
var segmentLinkSettings = []rtnl.LinkSetting{rtnl.SourceValidationMark, rtnl.ARPAnswersOwnAddresses, rtnl.ARPAnnouncesOwnAddresses}

// prepareSegments sets what the kernel needs besides rules, routes and the filter. If isolation depends on a setting that fails, it closes them.
func (k *kernel) prepareSegments(planner *segmentPlanner) (err error) {
	if !planner.hasSegments() {
		return nil
	}
	if err := enableMarkReflection(); err != nil {
		planner.closeSegments()
		return err
	}
	for _, segment := range planner.segments {
		for _, link := range append(slices.Clone(segment.lans.links), segment.device) {
			for _, setting := range segmentLinkSettings {
				if link.Index != 0 && isSysctlOff("ipv4/conf/"+link.Name+"/"+setting.Name) {
					err = cmp.Or(err, k.conn.SetLinkSetting(link.Index, setting))
				}
			}
		}
	}
	return err
}

// deleteAbandonedDevices deletes the devices that a crash has left, other than those of segments. They have no queue, and so no carrier.
func (k *kernel) deleteAbandonedDevices(segments []*segmentState) (err error) {
	for _, link := range k.reading.links {
		isNeeded := slices.ContainsFunc(segments, func(segment *segmentState) bool { return segment.device.Index == link.Index })
		if !isSegmentDevice(link) || link.IsUp || isNeeded {
			continue
		}
		deleteErr := netlink.LinkDel(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: link.Index}})
		if deleteErr != nil && !errors.Is(deleteErr, unix.ENODEV) {
			err = fmt.Errorf("delete interface %s, whose segment the site no longer has: %w", link.Name, deleteErr)
		}
	}
	return err
}

// readImportTables takes the value of Options.ImportTables.
func (k *kernel) readImportTables(tables map[string]uint32) error {
	k.importedRoutes = make(map[string][]rtnl.Route)
	for name, table := range tables {
		routes, err := k.conn.ListMatchingRoutes(table, func(route rtnl.Route) bool {
			return route.Protocol != routeProtocol && !isLinkScope(route.Prefix)
		})
		if k.importedRoutes[name] = routes; err != nil {
			return err
		}
	}
	return nil
}
