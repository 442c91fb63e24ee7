package e2e

import (
	"fmt"
	"net"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"
)

func TestDenialCutsOffGuestsAlone(t *testing.T) {
	t.Parallel()
	m := startMesh(t)
	guest := m.client.addHost(200)
	serveHTTP(m.server.host, func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "paid") })
	var connection net.Conn
	guest.runInside(func() (err error) {
		connection, err = net.DialTimeout("tcp", serverIPv4+":80", time.Minute)
		return err
	})
	defer connection.Close()
	checkOutput := func(output, expected string) {
		t.Helper()
		if !strings.Contains(output, expected) {
			t.Fatalf("output:\n%s\nexpected %q", output, expected)
		}
	}
	checkOutput(callService(connection), "paid")

	const edit = "policy add guests action=deny match.src_prefixes=10.0.6.128/25 match.dst_prefixes=10.0.3.0/24 --before voice"
	checkOutput(m.runCommand(m.client, fmt.Sprintf("%s --dry-run --key %q/operator.key", edit, m.directory)), "1 live flow would be denied")
	m.submitEdit(m.client, edit)
	waitUntil(t, "the denial of a new flow", func() bool {
		return strings.Contains(guest.runScript("ping -n -c 1 -W 1 %s || true", serverIPv4), "Packet filtered")
	})
	checkOutput(m.runCommand(m.client, "explain --protocol tcp --source 10.0.6.200:1 --destination 10.0.3.2:80"), "Policy guests denies")
	m.waitForPing(m.client.host, serverIPv4)
	m.waitForPing(m.server.host, "10.0.6.200")
	checkOutput(callService(connection), "i/o timeout")
	if count := m.client.sumMetrics(`forwarder_drops_total{cause="denied"}`); count < 2 {
		t.Errorf("%d drops with the cause denied, expected at least 2", count)
	}
	waitUntil(t, "the count of the refusal", func() bool { return m.client.sumMetrics(`flow_decisions_total{reason="denied"}`) > 0 })
	history := m.runCommand(m.client, "history 10.0.6.200")
	for _, pattern := range []string{`icmp 10\.0\.6\.200.* guests +denied`, `tcp 10\.0\.6\.200.* denied`} {
		if !regexp.MustCompile(pattern).MatchString(history) {
			t.Errorf("history:\n%s\nexpected a match of %q", history, pattern)
		}
	}
}
