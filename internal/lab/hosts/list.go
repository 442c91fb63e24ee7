package hosts

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// DefaultPort is the TCP port of a host whose line gives none. It is below every common ephemeral port range.
	DefaultPort = 7480
	// MaxHosts is the maximum length of a host list.
	MaxHosts = 4096

	// defaultCoreCount applies to a host whose line gives none. Only the ratios of the counts affect a run.
	defaultCoreCount = 8
	maxCoreCount     = 1024

	maxListSize = 2 << 20
	// maxPort leaves room for the emulator's ports, which follow the first host's port.
	maxPort = 65532
)

// Host is one line of a host list.
type Host struct {
	Address   netip.AddrPort
	CoreCount int
}

// ReadList reads a host list: one HOST[:PORT] [cores=COUNT] per line, with comments from "#". It resolves names.
func ReadList(ctx context.Context, path string) ([]Host, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read host list: %w", err)
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), maxListSize+1))
	if err != nil {
		return nil, fmt.Errorf("read host list: %w", err)
	}
	if len(text) > maxListSize {
		return nil, fmt.Errorf("%s: host list is larger than %d bytes", path, maxListSize)
	}
	return parseList(path, string(text), func(name string) ([]netip.Addr, error) {
		return net.DefaultResolver.LookupNetIP(ctx, "ip4", name)
	})
}

type resolveFunc func(name string) ([]netip.Addr, error)

func parseList(path, text string, resolveName resolveFunc) ([]Host, error) {
	var list []Host
	for index, line := range strings.Split(text, "\n") {
		entry, _, _ := strings.Cut(line, "#")
		entry = strings.TrimSpace(entry)
		if entry == "" {
			continue
		}
		host, err := parseEntry(entry, resolveName)
		switch {
		case err != nil:
			return nil, fmt.Errorf("%s:%d: %w", path, index+1, err)
		case slices.ContainsFunc(list, func(listed Host) bool { return listed.Address == host.Address }):
			return nil, fmt.Errorf("%s:%d: address %s is listed twice", path, index+1, host.Address)
		case len(list) == MaxHosts:
			return nil, fmt.Errorf("%s:%d: more than %d hosts", path, index+1, MaxHosts)
		}
		list = append(list, host)
	}
	if len(list) == 0 {
		return nil, fmt.Errorf("%s: no hosts, expected one HOST or HOST:PORT per line", path)
	}
	return list, nil
}

func parseEntry(entry string, resolveName resolveFunc) (host Host, err error) {
	fields := strings.Fields(entry)
	host.CoreCount = defaultCoreCount
	if len(fields) > 1 {
		countText, isCoreCount := strings.CutPrefix(fields[1], "cores=")
		if !isCoreCount || len(fields) > 2 {
			return Host{}, fmt.Errorf("entry %q, expected HOST[:PORT] [cores=COUNT]", entry)
		}
		host.CoreCount, err = strconv.Atoi(countText)
		if err != nil || host.CoreCount < 1 || host.CoreCount > maxCoreCount {
			return Host{}, fmt.Errorf("core count %q, expected 1 to %d", countText, maxCoreCount)
		}
	}
	host.Address, err = parseAddress(fields[0], resolveName)
	return host, err
}

func parseAddress(entry string, resolveName resolveFunc) (netip.AddrPort, error) {
	name, port := entry, uint64(DefaultPort)
	if hostText, portText, err := net.SplitHostPort(entry); err == nil {
		name = hostText
		port, err = strconv.ParseUint(portText, 10, 16)
		if err != nil || port == 0 || port > maxPort {
			return netip.AddrPort{}, fmt.Errorf("port %q, expected 1 to %d", portText, maxPort)
		}
	}
	address, err := netip.ParseAddr(name)
	if err != nil {
		candidates, err := resolveName(name)
		if err != nil {
			return netip.AddrPort{}, err
		}
		address = slices.MinFunc(candidates, netip.Addr.Compare) // the same on every host
	}
	return netip.AddrPortFrom(address.Unmap(), uint16(port)), nil
}
