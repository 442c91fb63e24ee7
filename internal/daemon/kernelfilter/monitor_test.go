package kernelfilter

import (
	"net"
	"net/netip"
	"os/exec"
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/testing/netnstest"
)

// The loopback interface stands for the device, so that each packet passes both hooks. A firewall that changes
// without a new installation of the table stands for iptables-legacy.
func TestFirewallThatDropsEverythingIsReported(t *testing.T) {
	for _, hook := range []string{"prerouting", "postrouting"} {
		for _, hasPassed := range []bool{false, true} {
			t.Run(hook, func(t *testing.T) { checkFirewallReport(t, hook, hasPassed) })
		}
	}
}

// checkFirewallReport adds a chain that drops everything at hook, after some packets if hasPassed.
func checkFirewallReport(t *testing.T, hook string, hasPassed bool) {
	if _, err := exec.LookPath("nft"); err != nil {
		t.Skipf("the test requires nft: %v", err)
	}
	netnstest.EnterNamespace(t)
	netnstest.RunCommands(t, "link set dev lo up")
	var table Table
	if err := table.Install(Spec{DeviceName: "lo", OwnPrefixes: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}}); err != nil {
		t.Fatal(err)
	}
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	now := time.Unix(1000, 0)
	sendPackets := func(duration time.Duration) error {
		for range minLostCount {
			_, _ = socket.WriteTo([]byte{0}, socket.LocalAddr()) // fails if postrouting drops it
		}
		now = now.Add(duration)
		return table.ReadStatus(now, true, false).FirewallErr
	}
	if hasPassed {
		if err := sendPackets(0); err != nil {
			t.Fatalf("without a firewall: %v", err)
		}
	}
	script := "add table inet host; add chain inet host filter { type filter hook " + hook + " priority 0; policy drop; }"
	if output, err := exec.Command("nft", script).CombinedOutput(); err != nil {
		t.Fatalf("nft: %v: %s", err, output)
	}
	for round := range 3 {
		err := sendPackets(lossMemory / 2)
		if isReported := err != nil && strings.Contains(err.Error(), `table "host"`); isReported != (!hasPassed || round == 2) {
			t.Errorf("round %d, after passed packets: %v: unexpected result %v", round, hasPassed, err)
		}
	}
}
