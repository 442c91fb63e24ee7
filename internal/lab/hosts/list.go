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

	"pathmesh.example/pathmesh/internal/lab/scenario"
)

const (
	// DefaultPort is the TCP port of a host whose line gives none. It is below every common ephemeral port range.
	DefaultPort = 7480
	// MaxHosts is the maximum length of a host list.
	MaxHosts = 4096

	// The unit of a host's cost is one peer of a branch. A site that provides a service has every
	// site as a peer, with critical flows. Any other hub has only those that use it as a relay.
	idleGatewayCost    = 40
	hubCostPerSite     = 1
	serviceCostPerSite = 5

	maxListSize = 2 << 20
	// maxPort leaves room for the emulator's ports, which follow the first host's port.
	maxPort = 65532
)

// ReadList reads a host list: one HOST or HOST:PORT per line, with comments from "#". It resolves names.
func ReadList(ctx context.Context, path string) ([]netip.AddrPort, error) {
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

func parseList(path, text string, resolveName resolveFunc) ([]netip.AddrPort, error) {
	var addresses []netip.AddrPort
	for index, line := range strings.Split(text, "\n") {
		entry, _, _ := strings.Cut(line, "#")
		entry = strings.TrimSpace(entry)
		if entry == "" {
			continue
		}
		address, err := parseEntry(entry, resolveName)
		switch {
		case err != nil:
			return nil, fmt.Errorf("%s:%d: %w", path, index+1, err)
		case slices.Contains(addresses, address):
			return nil, fmt.Errorf("%s:%d: address %s is listed twice", path, index+1, address)
		case len(addresses) == MaxHosts:
			return nil, fmt.Errorf("%s:%d: more than %d hosts", path, index+1, MaxHosts)
		}
		addresses = append(addresses, address)
	}
	if len(addresses) == 0 {
		return nil, fmt.Errorf("%s: no hosts, expected one HOST or HOST:PORT per line", path)
	}
	return addresses, nil
}

func parseEntry(entry string, resolveName resolveFunc) (netip.AddrPort, error) {
	if len(strings.Fields(entry)) > 1 {
		return netip.AddrPort{}, fmt.Errorf("entry %q contains a space, expected HOST or HOST:PORT", entry)
	}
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

// AssignSites returns the host index of each site, by site ID. The replicas go to
// different hosts if there are enough, and every other site to the host with the least work.
func AssignSites(topology *scenario.Topology, hostCount int) []int {
	hostIndexes, hostCosts := make([]int, len(topology.Sites)+1), make([]int, hostCount)
	assignSite := func(site *scenario.Site, hostIndex int) {
		hostIndexes[site.ID] = hostIndex
		hostCosts[hostIndex] += computeBranchCost(site)
		switch {
		case slices.ContainsFunc(topology.Services, func(service scenario.Service) bool { return slices.Contains(service.Sites, site.ID) }):
			hostCosts[hostIndex] += serviceCostPerSite * len(topology.Sites)
		case site.Named:
			hostCosts[hostIndex] += hubCostPerSite * len(topology.Sites)
		}
	}
	for replicaIndex, id := range topology.Replicas {
		assignSite(topology.Site(id), hostCount-1-replicaIndex%hostCount) // host 0 has other work
	}
	for index := range topology.Sites {
		if site := &topology.Sites[index]; !slices.Contains(topology.Replicas, site.ID) {
			assignSite(site, slices.Index(hostCosts, slices.Min(hostCosts)))
		}
	}
	groupBranchesByRegion(topology, hostIndexes, hostCount)
	return hostIndexes
}

// groupBranchesByRegion reassigns the branches so that each region is on as few hosts as possible, and each host
// keeps its cost. Only the frames within a region are urgent, and all others have time to form batches.
func groupBranchesByRegion(topology *scenario.Topology, hostIndexes []int, hostCount int) {
	var branches []*scenario.Site
	branchCosts := make([]int, hostCount)
	for index := range topology.Sites {
		if site := &topology.Sites[index]; !site.Named && !slices.Contains(topology.Replicas, site.ID) {
			branches = append(branches, site)
			branchCosts[hostIndexes[site.ID]] += computeBranchCost(site)
		}
	}
	slices.SortStableFunc(branches, func(a, b *scenario.Site) int { return a.Region - b.Region })
	unassignedCost := 0
	for hostIndex, cost := range branchCosts {
		for unassignedCost += cost; unassignedCost > 0; branches = branches[1:] {
			hostIndexes[branches[0].ID] = hostIndex
			unassignedCost -= computeBranchCost(branches[0])
		}
	}
}

func computeBranchCost(site *scenario.Site) int { return idleGatewayCost + len(site.Peers) }
