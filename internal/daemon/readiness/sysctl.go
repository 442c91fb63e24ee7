package readiness

import (
	"bytes"
	"fmt"
	"io/fs"
	"strconv"
	"strings"
)

// Sysctls reads kernel settings from a file system with the layout of /proc/sys.
// A setting that cannot be read is no problem: its interface has gone, or the kernel lacks IPv6.
type Sysctls struct{ fs.FS }

const (
	unreadable     = -1
	strictRPFilter = 1
	// acceptRAUnlessForwarding is the kernel's default for accept_ra.
	acceptRAUnlessForwarding = 1
)

func (s Sysctls) readSetting(family, interfaceName, name string) int {
	data, _ := fs.ReadFile(s, "net/"+family+"/conf/"+interfaceName+"/"+name)
	value, err := strconv.Atoi(string(bytes.TrimSpace(data)))
	if err != nil {
		return unreadable
	}
	return value
}

// formatSetting returns the name that sysctl(8) accepts, in which a dot of an interface's name is a slash.
func formatSetting(family, interfaceName, name string) string {
	return "net." + family + ".conf." + strings.ReplaceAll(interfaceName, ".", "/") + "." + name
}

// CheckIPv4Forwarding returns an error unless the kernel forwards the packets that arrive on each of interfaceNames.
func (s Sysctls) CheckIPv4Forwarding(interfaceNames []string) error {
	for _, name := range interfaceNames {
		if s.readSetting("ipv4", name, "forwarding") != 0 {
			continue
		}
		setting := formatSetting("ipv4", name, "forwarding")
		if s.readSetting("ipv4", "all", "forwarding") == 0 {
			setting = "net.ipv4.ip_forward"
		}
		return fmt.Errorf("IPv4 forwarding is off; set %s=1", setting)
	}
	return nil
}

// CheckIPv6Forwarding is CheckIPv4Forwarding for IPv6.
func (s Sysctls) CheckIPv6Forwarding(interfaceNames []string) error {
	for _, name := range interfaceNames {
		if s.readSetting("ipv6", name, "disable_ipv6") > 0 {
			return fmt.Errorf("IPv6 forwarding is off; set %s=0", formatSetting("ipv6", name, "disable_ipv6"))
		}
		if s.readSetting("ipv6", "all", "forwarding") == 0 && s.readSetting("ipv6", name, "force_forwarding") <= 0 {
			return fmt.Errorf("IPv6 forwarding is off; set %s=1", formatSetting("ipv6", "all", "forwarding"))
		}
	}
	return nil
}

// CheckRPFilter returns an error if reverse path filtering is strict on one of interfaceNames.
func (s Sysctls) CheckRPFilter(interfaceNames []string) error {
	for _, name := range interfaceNames {
		if max(s.readSetting("ipv4", "all", "rp_filter"), s.readSetting("ipv4", name, "rp_filter")) == strictRPFilter {
			return fmt.Errorf("rp_filter is strict on interface %s, so the kernel drops packets from peers; set net.ipv4.conf.all.rp_filter=2", name)
		}
	}
	return nil
}

// CheckAcceptRA returns an error if forwarding makes one of interfaceNames ignore IPv6 router advertisements.
func (s Sysctls) CheckAcceptRA(interfaceNames []string) error {
	for _, name := range interfaceNames {
		if s.readSetting("ipv6", name, "forwarding") > 0 && s.readSetting("ipv6", name, "accept_ra") == acceptRAUnlessForwarding {
			return fmt.Errorf("interface %s has no IPv6 router, and ignores router advertisements because forwarding is on; set %s=2",
				name, formatSetting("ipv6", name, "accept_ra"))
		}
	}
	return nil
}
