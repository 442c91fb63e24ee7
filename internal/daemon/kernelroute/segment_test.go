package kernelroute

import (
	"cmp"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/testing/netnstest"
)

// createSegmentHost is createHost with the LAN "guest" of that segment, which has guestAddress, and the segment's device.
func createSegmentHost(tb testing.TB, guestAddress string) Options {
	options := createHost(tb)
	for _, name := range []string{"guest", "pmseg1"} {
		netnstest.RunCommands(tb,
			fmt.Sprintf("link add name %[1]s up type veth peer name peer-%[1]s\nlink set dev peer-%[1]s up\nlink show dev %[1]s", name))
	}
	// The default LAN's route comes last, so that the main table prefers the other.
	netnstest.RunCommands(tb, "address flush dev lan scope global\naddress add "+guestAddress+" dev guest\naddress add 10.0.6.1/24 dev lan")
	options.SegmentByLAN = map[string]string{"guest": "guest"}
	return options
}

func addGuestSegment(tb testing.TB, edits string) *config.Config {
	return configtest.ApplyText(tb, declareAddressSpace(tb, configtest.New(tb, 6)), "create segment guest; "+edits)
}

func installActive(tb testing.TB, options Options, active *config.Config) *Installer {
	installer := newTestInstaller(tb, options, active)
	installer.SetConfig(active, false)
	installer.Reconcile()
	return installer
}

// These lookups have no mark, so they show what holds without the packet filter.
func TestSegmentLookups(t *testing.T) {
	const fromGuest, fromOtherGuest, fromMesh = " from 10.0.6.2 iif guest", " from 192.168.1.2 iif guest", " from 10.0.1.2 iif pmseg1"
	for name, testCase := range map[string]struct {
		guestAddress, edits, commands string
		expectedByQuery               map[string]string
	}{
		"the default LAN's subnet": {"10.0.6.1/24", "update site site-6 segments.guest.prefixes=10.0.6.0/24", "", map[string]string{
			"10.0.6.2" + fromMesh: "guest", "10.0.6.2 from 10.0.1.2 iif device": "lan", "10.0.6.2": "lan", "10.0.6.2 oif guest": "guest",
			"10.0.1.2" + fromGuest: "pmseg1", "203.0.113.1" + fromGuest: "pmseg1", "198.18.6.1" + fromGuest: "pmseg1", "10.0.1.2" + fromLAN: "device",
		}},
		"a part of it": {"10.0.6.1/25", "update site site-6 segments.guest={}", "", map[string]string{
			"10.0.6.2 from 10.0.1.2 iif device": "lan", "10.0.6.200" + fromGuest: "pmseg1",
		}},
		"its subnet while it is down": {"10.0.6.1/24", "update site site-6 segments.guest={}", "link set dev lan down", map[string]string{
			"10.0.6.2 from 10.0.1.2 iif device": "none",
		}},
		"another subnet": {"192.168.1.1/24", "update site site-6 segments.guest={}", "", map[string]string{
			"192.168.1.2" + fromLAN: "isp", "10.0.6.2" + fromOtherGuest: "pmseg1", "192.168.1.2 from 192.168.1.1": "guest",
		}},
		"the uplink's subnet": {"198.18.6.3/24", "update site site-6 segments.guest={}",
			"route replace 198.18.6.0/24 dev guest\nroute append 198.18.6.0/24 dev isp",
			map[string]string{"198.18.6.1": "isp", "198.18.6.1" + fromMesh: "guest"}},
		"a default route to a firewall": {"192.168.1.1/24",
			"update site site-6 segments.guest.prefixes=10.1.1.0/25; update site site-1 segments.guest.prefixes=10.1.0.0/16;" +
				"update site site-2 segments.guest.permitted_prefixes=10.2.0.0/16",
			"route prepend default via 192.168.1.9 dev guest", map[string]string{
				"203.0.113.1" + fromOtherGuest: "guest", "10.1.2.2" + fromOtherGuest: "pmseg1", "10.2.2.2" + fromOtherGuest: "pmseg1",
				"10.1.1.2" + fromMesh: "guest", "203.0.113.1" + fromLAN: "isp", "203.0.113.1": "isp",
			}},
		"an import table": {"10.0.6.1/24", "update site site-6 segments.guest={}", "route add 10.7.0.0/16 via 10.0.6.9 dev guest table 110\n" +
			"route add 10.8.0.0/16 via 10.0.6.9 dev lan table 110", map[string]string{"10.7.0.1" + fromMesh: "guest", "10.8.0.1" + fromGuest: "pmseg1"}},
		"a shared service": {"192.168.1.1/24",
			"update site site-6 segments.guest={}; create service dns sites=site-6 shared_with=guest prefixes=10.0.6.53/32,10.0.99.53/32", "",
			map[string]string{"10.0.6.53" + fromOtherGuest: "lan", "10.0.6.54" + fromOtherGuest: "pmseg1", "10.0.99.53" + fromOtherGuest: "none"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := createSegmentHost(t, testCase.guestAddress)
			options.ImportTables = map[string]uint32{"guest": 110}
			netnstest.RunCommands(t, testCase.commands)
			installActive(t, options, addGuestSegment(t, testCase.edits))
			checkLookups(t, testCase.expectedByQuery)
		})
	}
}

func TestSegmentsAreGuardedAtBoot(t *testing.T) {
	options := createSegmentHost(t, "192.168.1.1/24")
	genesis := declareAddressSpace(t, configtest.New(t, 6))
	active := addGuestSegment(t, "update site site-6 segments.guest={}")
	closed := map[string]string{"203.0.113.1 from 192.168.1.2 iif guest": "none", "10.0.6.2 from 192.168.1.2 iif guest": "none"}
	checkGuard := func(options Options, genesis *config.Config, expectedLocal string) {
		t.Helper()
		if err := cmp.Or(RemoveGuard(), InstallGuard(options, genesis)); err != nil {
			t.Fatal(err)
		}
		checkLookups(t, closed)
		checkLookups(t, map[string]string{"192.168.1.3 from 192.168.1.2 iif guest": expectedLocal})
	}
	netnstest.RunCommands(t, "link delete dev pmseg1")
	checkGuard(options, genesis, "none")
	installActive(t, options, active).filter.Unlock()
	checkGuard(options, genesis, "guest")
	options.LANs, options.SegmentByLAN = nil, nil // as after a mistake in the settings
	checkGuard(options, nil, "guest")

	if err := RemoveGuard(); err != nil {
		t.Fatal(err)
	}
	output, _ := exec.Command("sh", "-c", "ip rule; ip -6 rule; ip route show table all").CombinedOutput()
	if strings.Contains(string(output), "proto 74") {
		t.Errorf("rules or routes remain after the removal:\n%s", output)
	}
}

func TestStoredSegmentIDYieldsToARestoredConfiguration(t *testing.T) {
	options := Options{LANs: []string{}, SegmentByLAN: map[string]string{"lan": "cards"}}
	genesis := configtest.New(t, 6)
	stored := &Guard{Inventory: newInventory(genesis, 6), SegmentLANs: []SegmentLAN{{"lan", "cards", 1}}}
	for edits, expected := range map[string]mesh.SegmentID{
		"update site site-1 relay=true": 1, "create segment guest": 0, "create segment guest; create segment cards": 2,
	} {
		if actual := options.resolveSegmentLANs(configtest.ApplyText(t, genesis, edits), stored)[0].ID; actual != expected {
			t.Errorf("%s: segment ID %d, expected %d", edits, actual, expected)
		}
	}
}

func TestRepeatedPassChangesNoSegment(t *testing.T) {
	options := createSegmentHost(t, "10.0.6.1/24")
	netnstest.RunCommands(t, "address add fd00:6::1/64 dev guest nodad\nroute add fd00:7::/64 via fd00:6::9 dev guest")
	netnstest.RunCommands(t, "route add 10.7.0.0/16 via 10.0.6.9 dev guest")
	installer := installActive(t, options, addGuestSegment(t, "update site site-6 segments.guest={};"+
		"create service dns sites=site-6 shared_with=guest prefixes=10.0.6.53/32; create policy dns match.segments=guest allow_shared_services=true"))
	expected := installer.kernel.installed
	actual, err := readKernelState(installer.conn)
	if err != nil {
		t.Fatal(err)
	}
	for _, rule := range expected.rules {
		if !slices.Contains(actual.rules, rule) {
			t.Errorf("the kernel reports rule %+v in another form, so each pass would add it again", rule)
		}
	}
	for _, route := range expected.routes {
		if !slices.ContainsFunc(actual.routes, route.Equal) {
			t.Errorf("the kernel reports route %+v in another form, so each pass would replace it", route)
		}
	}
	if len(actual.rules) != len(expected.rules) || len(actual.routes) != len(expected.routes) {
		t.Errorf("%d rules and %d routes, expected %d and %d", len(actual.rules), len(actual.routes), len(expected.rules), len(expected.routes))
	}
}

// BenchmarkSegmentEdit measures the pass for an edit of a prefix in one of the most segments, and one that reads the kernel.
func BenchmarkSegmentEdit(b *testing.B) {
	var commands, creations, changes string
	segmentByLAN := map[string]string{}
	for index := range config.MaxSegmentCount {
		name := fmt.Sprint("s", index)
		commands += fmt.Sprintf("link add link lan-peer name %[1]s up type macvlan\naddress add 10.0.6.1/24 dev %[1]s\n", name)
		creations, changes, segmentByLAN[name] = creations+"create segment "+name+";", changes+" segments."+name+".prefixes=10.0.6.0/24", name
	}
	for _, name := range []string{"prefix", "shared_service", "host_change"} {
		b.Run(name, func(b *testing.B) {
			options := createHost(b)
			options.SegmentByLAN = segmentByLAN
			netnstest.RunCommands(b, commands)
			active := configtest.ApplyText(b, declareAddressSpace(b, configtest.New(b, 3000)), creations+"update site site-6"+changes)
			installer := installActive(b, options, active)
			for index := 0; b.Loop(); index++ {
				switch name {
				case "prefix":
					active = configtest.ApplyText(b, active, fmt.Sprintf("update site site-1 segments.s0.prefixes=10.9.%d.0/24", index%256))
				case "shared_service":
					active = configtest.ApplyText(b, active, fmt.Sprintf("set service dns sites=site-6 shared_with=s0 prefixes=10.0.6.%d/32", 10+index%200))
				default:
					installer.Reconcile()
				}
				installer.GuardVersion(active)
			}
		})
	}
}
