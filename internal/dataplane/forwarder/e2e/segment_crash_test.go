package e2e

import (
	"os"
	"runtime"
	"strings"
	"testing"
)

func TestSegmentsDevicesOutlastOnlyACrashAndOnlyWhileNeeded(t *testing.T) {
	t.Parallel()
	m := newSegmentMesh(t, nil)
	m.startNameServers()
	m.client.commandPrefix = "env GOMAXPROCS=2"
	m.startDaemons()
	listDevices := func() string { return m.client.gateway.runScript("ip -details -oneline link | grep pmseg || true") }
	client := m.findHost("cards", clientSite)
	connection := client.waitForName(serverIPv4, privatePort, 0, "cards@3 10.0.6.2")
	if runtime.NumCPU() > 1 {
		waitUntil(t, "the further queues of the busy segment alone", func() bool {
			client.sendDatagrams(serverIPv4, 64, 2000, 100_000)()
			return strings.Count(listDevices(), "numqueues 2") == 1
		})
	}
	if !isEchoed(connection, "grown", 1<<20, transferTimeout) {
		t.Error("a connection has not outlasted the new queues")
	}

	_ = m.client.daemon.stopWithSignal(os.Kill)
	m.submitEdit(m.server, "site set site-6 --unset segments.guest --allow all")
	m.client.settings["lan"] = "[{interface: lan}, {interface: cards, segment: cards}]"
	if devices := listDevices(); strings.Count(devices, "\n") != 2 {
		t.Errorf("expected two devices after the crash:\n%s", devices)
	}
	m.startDaemon(m.client)
	waitUntil(t, "the deletion of the guests' device", func() bool { return strings.Count(listDevices(), "\n") == 1 })
	client.waitForName(serverIPv6, privatePort, 0, "cards@3 fd00:6::2")

	_ = m.client.daemon.stopWithSignal(os.Kill)
	m.runCommand(m.client, "guard remove")
	if devices := listDevices(); devices != "" {
		t.Errorf("expected no device without the guard:\n%s", devices)
	}
}
