package e2e

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"
)

// waitForOutput runs a command at the client's site until its output matches pattern, and returns the submatches.
func (m *testMesh) waitForOutput(arguments, pattern string) (matches []string) {
	m.tb.Helper()
	var output string
	defer func() {
		if matches == nil {
			m.tb.Logf("last output:\n%s", output)
		}
	}()
	waitUntil(m.tb, fmt.Sprintf("the output %q of %q", pattern, arguments), func() bool {
		output, _ = m.tryCommand(m.client, arguments)
		matches = regexp.MustCompile(pattern).FindStringSubmatch(output)
		return matches != nil
	})
	return matches
}

func TestBreakoutFlowsAreListedExplainedAndRecorded(t *testing.T) {
	t.Parallel()
	m := newSegmentMesh(t, nil)
	m.startDaemons()
	m.addBreakoutPolicy("priority=1 match.segments=cards")
	m.waitForBreakout()
	client := m.findHost("cards", clientSite)
	for family, source := range m.client.listAddresses(2) {
		client.waitForName(internetAddresses[family], privatePort, 40000+family, "internet "+m.client.listUplinkAddresses("isp")[family])
		from, to := net.JoinHostPort(source, fmt.Sprint(40000+family)), net.JoinHostPort(internetAddresses[family], fmt.Sprint(privatePort))
		id := m.waitForOutput("flows --segment cards", `(\d+) +local +internet +isp > Internet .*within_sla .*`+regexp.QuoteMeta(from))[1]
		explanation := `(?s)Decision: +within_sla.*mpls > Internet +alive.*isp > Internet +alive .* met .* current`
		m.waitForOutput("explain "+id, explanation)
		m.waitForOutput(fmt.Sprintf("explain --segment cards --protocol tcp --source '%s' --destination '%s'", from, to), explanation)
		m.waitForOutput(fmt.Sprintf("explain --segment cards --protocol udp --source '%s' --destination '%s'", from, to),
			`(?s)^Policy: +internet.*Destination: +Internet\n\n.*isp > Internet .* current`)
	}
	dryRun := fmt.Sprintf(" --dry-run --key %q/operator.key", m.directory)
	m.waitForOutput("policy add no-cards --before internet action=deny match.segments=cards"+dryRun,
		`no-cards +Internet +2 +isp > Internet +DENIED`)
	m.waitForOutput("policy delete internet"+dryRun, `internet +Internet +2 +isp > Internet +NO PATH`)
	m.waitForOutput("policy set internet transports=private"+dryRun, "0 live flows would move and 0 would lose")

	m.underlay.serveEchoAt(&net.UDPAddr{IP: net.ParseIP(internetIPv4), Port: privatePort})
	call := client.startStream(streamOptions{address: internetIPv4, port: privatePort, size: 100, interval: 50 * time.Millisecond})
	defer call.stopSending()
	m.waitForOutput("history 10.0.6.2", `udp 10.0.6.2.* policy internet\n.* on isp > Internet: no sample broke`)
	m.waitForOutput("history", `isp +10.0.6.2.*cards`) // among the hosts with the most bytes
	m.failInternet()
	m.waitForOutput("flows --segment cards", `mpls > Internet .*path_failed .*udp`)
	m.waitForOutput("history 10.0.6.2", `udp 10.0.6.2.* path_failed +isp > Internet.* mpls > Internet`)
	m.waitForOutput("history 10.0.6.2:40000", `tcp 10.0.6.2:40000.* path_failed.* isp > Internet`)
}

func TestBreakoutDecidesNothingByOldEvidenceOrWithoutItsData(t *testing.T) {
	t.Parallel()
	m := startMesh(t)
	m.addBreakoutPolicy("allow_relay=false --allow all")
	m.waitForBreakout()
	client := segmentHost{m.client.host, m.client, "default"}
	established := client.waitForSource(0, "198.19.6.2")

	// P3 and P4: the first packets that have waited for a paused gateway do not take the uplink that failed meanwhile.
	m.underlay.runScript("nft add rule inet faults arrival iifname isp6 tcp dport %d 'tcp flags == syn' counter", privatePort)
	_ = m.client.daemon.command.Process.Signal(syscall.SIGSTOP)
	m.failInternet()
	for endTime := time.Now().Add(3 * time.Second); time.Now().Before(endTime); {
		client.fetchName(internetIPv4, privatePort, 0)
	}
	_ = m.client.daemon.command.Process.Signal(syscall.SIGCONT)
	moved := client.waitForSource(0, "198.18.6.2")
	if rules := m.underlay.runScript("nft list chain inet faults arrival"); !strings.Contains(rules, "counter packets 0 ") {
		t.Errorf("a connection started on the failed uplink:\n%s", rules)
	}
	waitUntil(t, "the reset", func() bool {
		_ = established.SetDeadline(time.Now().Add(time.Second))
		_, _ = established.Write([]byte("after the failure"))
		_, err := established.Read(make([]byte, 100))
		return errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
	})

	// P5: neither the return of the preferred uplink, nor an edit, nor a crash moves a connection.
	m.underlay.runScript("nft flush chain inet faults arrival")
	m.submitEdit(m.client, "policy set internet priority=2 --allow all")
	m.restartSite(m.client, os.Kill)
	m.waitForPing(m.client.host, serverIPv4)
	m.waitForBreakout()
	if !isEchoed(moved, "stays", 10, transferTimeout) {
		t.Error("the connection has ended")
	}
	m.waitForOutput("flows", `internet +mpls > Internet`)

	// P2: without its data and without the replicas, the gateway knows no version, and lets nothing break out.
	m.underlay.runScript("nft add rule inet faults transit ip saddr '{ 198.18.6.2, 198.19.6.2 }' drop")
	_ = m.client.daemon.stopWithSignal(os.Kill)
	m.client.gateway.runScript("rm -r %q/data", m.client.directory)
	m.startDaemon(m.client)
	m.waitForOutput("status", "catching")
	if line, _ := client.fetchName(internetIPv4, privatePort, 0); line != "" {
		t.Errorf("a gateway that is catching up let a connection reach %q", line)
	}
	m.underlay.runScript("nft flush chain inet faults transit")
	client.waitForSource(0, "198.19.6.2")
}

// Several packets of a new flow may wait for its decision at once, each with a connection of its own that the kernel has not confirmed.
func TestBurstOfFirstPacketsBreaksOutAsOneConnection(t *testing.T) {
	t.Parallel()
	const burstCount = 10
	m := newSegmentMesh(t, nil)
	m.startDaemons()
	m.addBreakoutPolicy("")
	m.waitForBreakout()
	server := m.underlay.listenUDP(privatePort)
	for _, segment := range segmentNames[:2] {
		for _, address := range internetAddresses {
			client := m.findHost(segment, clientSite)
			m.waitForPing(client.namespace, m.client.listAddresses(1)[1])
			client.runInside(func() error {
				connection, err := net.Dial("udp", net.JoinHostPort(address, fmt.Sprint(privatePort)))
				if err != nil {
					return err
				}
				defer connection.Close()
				_ = m.client.daemon.command.Process.Signal(syscall.SIGSTOP)
				for index := range burstCount {
					_, _ = connection.Write(make([]byte, 1+300*index)) // The larger ones are fragmented.
				}
				return m.client.daemon.command.Process.Signal(syscall.SIGCONT)
			})
			counts := map[string]int{}
			_ = server.SetReadDeadline(time.Now().Add(5 * time.Second))
			for range burstCount {
				_, source, _ := server.ReadFromUDPAddrPort(make([]byte, 4000))
				counts[source.String()]++
			}
			if len(counts) != 1 || counts[netip.AddrPort{}.String()] > 0 {
				t.Errorf("%v to %s: the sources are %v, expected one for all %d datagrams", client, address, counts, burstCount)
			}
		}
	}
}
