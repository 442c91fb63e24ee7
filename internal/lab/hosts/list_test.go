package hosts

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/lab/scenario"
)

func resolveTestName(name string) ([]netip.Addr, error) {
	if name != "a.example" {
		return nil, fmt.Errorf("lookup %s: no such host", name)
	}
	return []netip.Addr{netip.MustParseAddr("127.0.0.9"), netip.MustParseAddr("127.0.0.5")}, nil
}

func TestReadListAcceptsFileFromWindowsEditor(t *testing.T) {
	path := filepath.Join(t.TempDir(), "hosts")
	if err := os.WriteFile(path, []byte("\ufeff127.0.0.1\r\n\r\n# comment\r\n  127.0.0.2:9000 # second\r\n[::1]:80"), 0o600); err != nil {
		t.Fatal(err)
	}
	addresses, err := ReadList(t.Context(), path)
	if expected := "[127.0.0.1:7480 127.0.0.2:9000 [::1]:80]"; err != nil || fmt.Sprint(addresses) != expected {
		t.Errorf("addresses %v (error %v), expected %s", addresses, err, expected)
	}
}

func TestParseListNamesTheInvalidLine(t *testing.T) {
	for text, expected := range map[string]string{
		"# empty":                "hosts: no hosts",
		"a.example\nb.example":   "hosts:2: lookup b.example",
		"a.example\n\n127.0.0.5": "hosts:3: address 127.0.0.5:7480 is listed twice",
		"a.example:65535":        `hosts:1: port "65535", expected 1 to 65532`,
		"127.0.0.1 localhost":    "hosts:1: entry",
	} {
		if _, err := parseList("hosts", text, resolveTestName); err == nil || !strings.HasPrefix(err.Error(), expected) {
			t.Errorf("%q: error %v, expected prefix %q", text, err, expected)
		}
	}
}

func FuzzParseList(f *testing.F) {
	f.Add("a.example:80 # comment\n::1\n")
	f.Fuzz(func(t *testing.T, text string) {
		addresses, _ := parseList("hosts", text, resolveTestName)
		for _, address := range addresses {
			if !address.IsValid() || address.Port() == 0 {
				t.Errorf("%q: invalid address %s", text, address)
			}
		}
	})
}

func TestAssignSitesSeparatesReplicasAndBalancesHosts(t *testing.T) {
	s, err := scenario.Load("veltora", scenario.Options{Scale: 0.2})
	if err != nil {
		t.Fatal(err)
	}
	hostIndexes := AssignSites(s.Topology, 12)
	replicaHosts, siteCounts := map[int]bool{}, make([]int, 12)
	for _, replica := range s.Topology.Replicas {
		replicaHosts[hostIndexes[replica]] = true
	}
	for _, hostIndex := range hostIndexes[1:] {
		siteCounts[hostIndex]++
	}
	if len(replicaHosts) != 5 {
		t.Errorf("replicas on hosts %v, expected 5 hosts", replicaHosts)
	}
	// The replicas provide the services, and the other five hubs go to the first hosts.
	lowerBound := 0
	for _, counts := range [][]int{siteCounts[7:], siteCounts[:5], siteCounts[5:7]} {
		if slices.Min(counts) <= lowerBound || slices.Max(counts)-slices.Min(counts) > 4 {
			t.Errorf("site counts %v, expected equally few beside a service, more beside another hub and most without a hub", siteCounts)
		}
		lowerBound = slices.Max(counts) + 4
	}
}

func TestAssignSitesKeepsRegionsTogether(t *testing.T) {
	s, err := scenario.Load("veltora", scenario.Options{Scale: 0.2})
	if err != nil {
		t.Fatal(err)
	}
	const hostCount = 20
	hostIndexes, hostRegions := AssignSites(s.Topology, hostCount), map[[2]int]bool{}
	for _, site := range s.Topology.Sites {
		if !site.Named {
			hostRegions[[2]int{hostIndexes[site.ID], site.Region}] = true
		}
	}
	if limit := hostCount + len(s.Topology.Regions) - 1; len(hostRegions) > limit {
		t.Errorf("%d pairs of a host and a region, expected at most %d", len(hostRegions), limit)
	}
}
