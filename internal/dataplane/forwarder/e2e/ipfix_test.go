package e2e

import (
	"fmt"
	"io"
	"net"
	"os/exec"
	"regexp"
	"strconv"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
)

// countForwarded returns the bytes and packets that nfdump has stored in directory for filter.
func (m *testMesh) countForwarded(directory, filter string) (bytes, packets int) {
	listing := m.underlay.startScript("nfdump -R %q -q -N -o 'fmt:%%byt %%pkt' %q", directory, filter)
	_ = listing.wait() // It fails until the first file is complete.
	for _, match := range regexp.MustCompile(`(?m)^ *(\d+) +(\d+)$`).FindAllStringSubmatch(listing.readOutput(), -1) {
		byteCount, _ := strconv.Atoi(match[1])
		packetCount, _ := strconv.Atoi(match[2])
		bytes, packets = bytes+byteCount, packets+packetCount
	}
	return bytes, packets
}

func TestIPFIXAndHistoryCountAHostsTraffic(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("nfcapd"); err != nil || *featureLevel < uint(config.MaxFeatureLevel) {
		t.Skipf("this test requires nfdump, and settings in the inventory: %v", err)
	}
	const transferPort, transferSize = 5300, 3_000_000
	m := startMesh(t)
	// The collector is at another site, so the records cross the mesh.
	directory := t.TempDir()
	m.sites[1].host.startServer("Startup", "exec nfcapd -p 4739 -t 2 -w %q", directory)
	m.submitEdit(m.client, "settings set --site site-6 ipfix_collector=10.0.1.2")
	waitUntil(t, "the first record", func() bool {
		m.waitForPing(m.client.host, serverIPv6)
		_, packets := m.countForwarded(directory, "src ip fd00:6::2 and dst ip "+serverIPv6+" and proto icmp6")
		return packets > 0
	})

	m.client.host.runScript("ping -q -c 5 -i 0.05 -s 972 10.0.2.2")
	var listener net.Listener
	var upload net.Conn
	m.server.host.runInside(func() (err error) { listener, err = net.Listen("tcp", fmt.Sprint(":", transferPort)); return err })
	defer listener.Close()
	m.client.host.runInside(func() (err error) {
		upload, err = net.Dial("tcp", fmt.Sprint(serverIPv4, ":", transferPort))
		return err
	})
	defer upload.Close()
	echo, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer echo.Close()
	go func() { _, _ = io.Copy(echo, echo) }()
	go func() { _, _ = upload.Write(make([]byte, transferSize)) }()
	if _, err := io.CopyN(io.Discard, upload, transferSize); err != nil {
		t.Fatal(err)
	}

	for _, direction := range []string{"src", "dst"} {
		var bytes, packets int
		waitUntil(t, "the records of the transfer", func() bool {
			bytes, packets = m.countForwarded(directory, fmt.Sprintf("%s ip %s and %[1]s port %[3]d and proto tcp", direction, serverIPv4, transferPort))
			return bytes >= transferSize
		})
		// The kernel offloads segmentation, which must not hide packets or their headers of 52 bytes.
		if minCount := transferSize / 1372; packets < minCount || bytes < transferSize+52*minCount || bytes > 2*transferSize {
			t.Errorf("%s: %d bytes in %d packets, expected %d bytes of data in at least %d", direction, bytes, packets, transferSize, minCount)
		}
		waitUntil(t, "the records of exactly five echoes", func() bool {
			bytes, packets := m.countForwarded(directory, direction+" ip 10.0.2.2")
			return bytes == 5000 && packets == 5
		})
	}
	history := m.runCommand(m.client, "history")
	if regexp.MustCompile(`flow 0 .*refused`).MatchString(history) {
		t.Errorf("the history lists placements as refusals:\n%s", history)
	}
	if !regexp.MustCompile(`(?s)Traffic by host\n.* 10\.0\.6\.2 +[\d.]+MB +[\d.]+MB\n.*Traffic by policy\n.* default +[\d.]+MB`).MatchString(history) {
		t.Errorf("the history lacks the host's or the policy's megabytes:\n%s", history)
	}
}
