package kernelfilter

import (
	"errors"
	"net"
	"net/netip"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/google/nftables"

	"pathmesh.example/pathmesh/internal/testing/knownbug"
	"pathmesh.example/pathmesh/internal/testing/netnstest"
)

// The loopback interface stands for the device, so that each packet passes both hooks. One that has passed a packet is selective.
func TestOnlyAFirewallThatDropsEverythingIsReported(t *testing.T) {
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
	for round := range 2 {
		err := sendPackets(lossMemory / 2)
		if isReported := err != nil && strings.Contains(err.Error(), `table "host"`); isReported == hasPassed {
			t.Errorf("round %d, after passed packets: %v: unexpected result %v", round, hasPassed, err)
		}
	}
	// The table was not installed again, so this is how iptables-legacy looks beside a chain of nftables. So does a selective chain.
	if hasPassed {
		var violation error
		if sendPackets(lossMemory/2) == nil {
			violation = errors.New("a firewall that has started to drop everything is not reported")
		}
		knownbug.ExpectFailure(t, 392, violation)
	}
}

// isLossReportedAfter takes the counters of iptables-legacy, which passes one packet and then drops one each second for duration.
func isLossReportedAfter(duration time.Duration) bool {
	name, _ := checkpointFromMesh.getCounterNames(&families[0])
	var detector lossDetector
	startTime := time.Unix(1000, 0)
	for second := range 1 + duration/time.Second {
		detector.update(startTime.Add(second*time.Second), 1+uint64(second), 1)
	}
	return monitor{name: detector}.hasLastingLoss(startTime.Add(duration), name, nftables.ChainHookForward)
}

func TestLegacyFirewallThatStartsToDropEverythingIsReported(t *testing.T) {
	if isLossReportedAfter(lossMemory/2) || !isLossReportedAfter(lossMemory+time.Second) {
		t.Errorf("expected a report only after %v", lossMemory)
	}
}

// One that blocks a single port has the same counters while only that port gets packets.
func TestSelectiveLegacyFirewallAtAQuietSiteIsNotReported(t *testing.T) {
	var violation error
	if isLossReportedAfter(lossMemory + time.Second) {
		violation = errors.New("the firewall is reported")
	}
	knownbug.ExpectFailure(t, 392, violation)
}
