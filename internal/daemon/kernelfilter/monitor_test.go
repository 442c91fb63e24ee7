package kernelfilter

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/testing/knownbug"
	"pathmesh.example/pathmesh/internal/testing/netnstest"
)

// firewallHost has the loopback interface as its device, so that each packet passes prerouting and postrouting.
type firewallHost struct {
	t      *testing.T
	table  Table
	socket *net.UDPConn
	now    time.Time
}

func newFirewallHost(t *testing.T) *firewallHost {
	netnstest.EnterNamespace(t)
	netnstest.RunCommands(t, "link set dev lo up")
	h := &firewallHost{t: t, now: time.Unix(1000, 0)}
	err := h.table.Install(Spec{DeviceName: "lo", OwnPrefixes: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}})
	if err == nil {
		h.socket, err = net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 161})
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = h.socket.Close() })
	return h
}

// runProgram skips the test without program.
func runProgram(t *testing.T, program, input string, arguments ...string) {
	t.Helper()
	if _, err := exec.LookPath(program); err != nil {
		t.Skipf("the test requires %s: %v", program, err)
	}
	command := exec.Command(program, arguments...)
	command.Stdin = strings.NewReader(input)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v: %s", program, err, output)
	}
}

// sendPackets returns the report after packets to port 161, half of lossMemory later.
func (h *firewallHost) sendPackets() error {
	for range minLostCount {
		_, _ = h.socket.WriteTo([]byte{0}, h.socket.LocalAddr()) // fails if postrouting drops it
	}
	h.now = h.now.Add(lossMemory / 2)
	return h.table.ReadStatus(h.now, []string{"lan"}, nil).FirewallErr
}

// checkReport requires a report that contains expected, or none if that is empty, for longer than lossMemory.
func (h *firewallHost) checkReport(expected string) {
	h.t.Helper()
	for round := range 4 {
		if err := h.sendPackets(); (err != nil) != (expected != "") || err != nil && !strings.Contains(err.Error(), expected) {
			h.t.Errorf("round %d: the report is %v, expected %q", round, err, expected)
		}
	}
}

func (h *firewallHost) addChain(hook, policy, rule string) {
	script := fmt.Sprintf("table inet host { chain filter { type filter hook %s priority 0; policy %s; %s\n}\n}", hook, policy, rule)
	runProgram(h.t, "nft", script, "--file", "-")
}

func (h *firewallHost) addLegacyRule(hook, rule string) {
	runProgram(h.t, "iptables-legacy-restore", fmt.Sprintf("*mangle\n-A %s %s\nCOMMIT\n", strings.ToUpper(hook), rule), "--wait")
}

func TestOnlyAFirewallThatDropsEverythingIsReported(t *testing.T) {
	for _, hook := range []string{"prerouting", "postrouting"} {
		for _, hasPassed := range []bool{false, true} {
			runCase := func(name string, check func(*firewallHost)) {
				t.Run(fmt.Sprint(name, " in ", hook, " after passed packets: ", hasPassed), func(t *testing.T) {
					h := newFirewallHost(t)
					if hasPassed {
						h.checkReport("")
					}
					check(h)
				})
			}
			runCase("everything", func(h *firewallHost) { // One that has passed a packet is selective.
				h.addChain(hook, "drop", "")
				h.checkReport(map[bool]string{false: `table "host"`}[hasPassed])
			})
			runCase("one port", func(h *firewallHost) {
				h.addChain(hook, "accept", "udp dport 161 drop")
				h.checkReport("")
			})
			runCase("legacy, everything", func(h *firewallHost) {
				h.addLegacyRule(hook, "-j DROP")
				h.checkReport("iptables-legacy")
				h.addChain(hook, "accept", "")
				h.checkReport("iptables-legacy")
			})
			runCase("legacy, one port", func(h *firewallHost) {
				h.addLegacyRule(hook, "-p udp --dport 161 -j DROP")
				h.checkReport("")
			})
		}
	}
}

// A host with only the chain has the same counters while only its port gets packets. It must get neither a report nor a legacy table.
func TestLegacyFirewallBesideASelectiveChainIsReported(t *testing.T) {
	h := newFirewallHost(t)
	h.addChain("prerouting", "accept", "udp dport 161 drop")
	h.checkReport("")
	if names, err := os.ReadFile("/proc/thread-self/net/ip_tables_names"); err == nil && len(names) > 0 {
		t.Errorf("the kernel has the legacy tables %q, expected none", names)
	}
	h.addLegacyRule("prerouting", "-j DROP")
	var violation error
	if cmp.Or(h.sendPackets(), h.sendPackets(), h.sendPackets()) == nil {
		violation = errors.New("a firewall that has started to drop everything is not reported")
	}
	knownbug.ExpectFailure(t, 392, violation)
}

func TestLegacyRulesAreClassified(t *testing.T) {
	const accepts, dropsOthers, dropsAll = firewallAcceptsByDefault, firewallDropsByDefault, firewallDropsEverything
	netnstest.EnterNamespace(t)
	for rules, expectedKinds := range map[string][2]firewallKind{ // to and from the mesh
		"":                                                          {accepts, accepts},
		":FORWARD DROP [0:0]":                                       {dropsAll, dropsAll},
		"-A FORWARD -p udp --dport 161 -j DROP":                     {accepts, accepts},
		"-A FORWARD -p udp -j DROP":                                 {accepts, accepts},
		"-A FORWARD -d ADDRESS -j DROP":                             {accepts, accepts},
		"-A FORWARD -i mesh0 -j DROP":                               {accepts, dropsAll},
		"-A FORWARD ! -o lan -j DROP":                               {dropsAll, accepts},
		"-A FORWARD -o me+ -j DROP":                                 {dropsAll, accepts},
		"-A FORWARD -o mesh -j DROP":                                {accepts, accepts},
		"-A FORWARD;-A FORWARD -j DROP":                             {dropsAll, dropsAll},
		":FORWARD DROP [0:0];-A FORWARD -i lan -j ACCEPT":           {dropsOthers, dropsAll},
		"-A FORWARD -p tcp -j RETURN;-A FORWARD -j DROP":            {dropsOthers, dropsOthers},
		":user - [0:0];-A FORWARD -j user;-A FORWARD -j DROP":       {dropsAll, dropsAll},
		":user - [0:0];-A FORWARD -g user;-A FORWARD -j DROP":       {accepts, accepts},
		":user - [0:0];-A FORWARD -j user;-A user -i mesh0 -j DROP": {accepts, dropsAll},
	} {
		for index, program := range []string{"iptables-legacy-restore", "ip6tables-legacy-restore"} {
			text := strings.NewReplacer(";", "\n", "ADDRESS", []string{"10.0.0.1", "fd00::1"}[index]).Replace(rules)
			runProgram(t, program, "*filter\n:FORWARD ACCEPT [0:0]\n"+text+"\nCOMMIT\n", "--wait")
			for pointIndex, expected := range expectedKinds {
				point := filterPoints[pointIndex]
				if kind := classifyLegacyFirewall(&families[index], point, "mesh0"); kind != expected {
					t.Errorf("%s with %q: kind %d at %s, expected %d", program, rules, kind, point.checkpoint, expected)
				}
			}
		}
	}
}

func FuzzParseLegacyRules(f *testing.F) {
	entry := make([]byte, 152) // an unconditional jump to itself
	binary.NativeEndian.PutUint16(entry[88:], 112)
	binary.NativeEndian.PutUint16(entry[90:], 152)
	f.Add(entry)
	f.Fuzz(func(t *testing.T, entries []byte) {
		rules, err := parseLegacyRules(&families[0], entries)
		size := 0
		for _, rule := range rules {
			size += rule.size
		}
		if err == nil && size != len(entries) {
			t.Errorf("the rules have %d bytes, expected %d", size, len(entries))
		}
		legacyWalk{rules, inputSide, "mesh0", anyInterface, true, make(map[int]outcomeSet)}.evaluateChain(0)
	})
}

func TestLegacyDropInTheForwardChainOfMangleIsClassified(t *testing.T) {
	netnstest.EnterNamespace(t)
	for index, program := range []string{"iptables-legacy-restore", "ip6tables-legacy-restore"} {
		runProgram(t, program, "*mangle\n-A FORWARD -j DROP\nCOMMIT\n", "--wait")
		if kind := classifyLegacyFirewall(&families[index], filterPoints[0], "mesh0"); kind != firewallDropsEverything {
			t.Errorf("%s: kind %d, expected %d", program, kind, firewallDropsEverything)
		}
	}
}

func TestLegacyDropOfTheOnlyLANInterfaceIsClassified(t *testing.T) {
	netnstest.EnterNamespace(t)
	for _, testCase := range []struct {
		rules, lanNames string
		dropsEverything [2]bool // to and from the mesh
	}{
		{"-A FORWARD -i lan -j DROP", "lan", [2]bool{true, false}},
		{"-A FORWARD -o lan -j DROP", "lan", [2]bool{false, true}},
		{"-A FORWARD -i other -j ACCEPT\n-A FORWARD -j DROP", "lan", [2]bool{true, true}},
		{"-A FORWARD ! -i other -j DROP", "lan", [2]bool{true, true}},
		{"-A FORWARD -i lan+ -j DROP", "lan lan2", [2]bool{true, false}},
		{"-A FORWARD -i lan -j DROP", "lan lan2", [2]bool{}},
		{"-A FORWARD -i other -j DROP", "lan", [2]bool{}},
		{"-A FORWARD -i lan -p udp -j DROP", "lan", [2]bool{}},
		{"-A FORWARD -i lan -p tcp -j ACCEPT\n-A FORWARD -i lan -j DROP", "lan", [2]bool{}},
	} {
		for index, program := range []string{"iptables-legacy-restore", "ip6tables-legacy-restore"} {
			runProgram(t, program, "*filter\n"+testCase.rules+"\nCOMMIT\n", "--wait")
			for pointIndex, expected := range testCase.dropsEverything {
				point := filterPoints[pointIndex]
				kind := classifyLegacyFirewall(&families[index], point, "mesh0", strings.Fields(testCase.lanNames)...)
				if (kind == firewallDropsEverything) != expected {
					t.Errorf("%s with %+v: kind %d at %s", program, testCase, kind, point.checkpoint)
				}
			}
		}
	}
}
