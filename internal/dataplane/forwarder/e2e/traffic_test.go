package e2e

import (
	"encoding/json"
	"slices"
	"strings"
	"time"
)

func (m *testMesh) waitForPing(source *namespace, address string) {
	m.tb.Helper()
	waitUntil(m.tb, "an echo reply from "+address, func() bool { return source.tryPing(address) })
}

// tryPing reports whether address answers one echo request within a second.
func (n *namespace) tryPing(address string) bool { return n.tryScript("ping -n -c 1 -W 1 %s", address) }

// disableRedundancy keeps the client's flows on one path, because copies would hide a failover. It must precede startDaemons.
func (m *testMesh) disableRedundancy() { m.client.settings["redundancy"] = "false" }

// captureTransferUplink is captureDataUplink for a transfer that has just started. It first waits for the
// last delayed ACK of iperf3's control connection, which is another flow and may have another path.
func (m *testMesh) captureTransferUplink() string {
	m.tb.Helper()
	time.Sleep(500 * time.Millisecond)
	return m.captureDataUplink()
}

// captureDataUplink returns the client's uplink that carries data packets. It fails unless that is one uplink, in both directions.
func (m *testMesh) captureDataUplink() string {
	m.tb.Helper()
	output := m.client.gateway.runScript("exec timeout 30 tcpdump -i any -n -t -q --immediate-mode -c 60 'udp[8] & 0x40 != 0'")
	var seen []string
	for line := range strings.Lines(output) {
		if fields := strings.Fields(line); len(fields) > 2 && fields[2] == "IP" {
			seen = append(seen, fields[0]+" "+fields[1])
		}
	}
	slices.Sort(seen)
	uplink, _, _ := strings.Cut(strings.Join(seen, " "), " ")
	if !slices.Equal(slices.Compact(seen), []string{uplink + " In", uplink + " Out"}) {
		m.tb.Fatalf("capture does not show both directions on one uplink:\n%s", output)
	}
	return uplink
}

// startTransfer starts one TCP stream from the client's host to the server's.
func (m *testMesh) startTransfer(flags string) *process {
	m.server.host.startServer("listening on", "exec iperf3 --server --one-off --forceflush")
	return m.client.host.startScript("exec timeout 60 iperf3 --client %s --json %s", serverIPv4, flags)
}

type transferResult struct {
	ByteCount int64   `json:"bytes"`
	BitRate   float64 `json:"bits_per_second"`
}

func (m *testMesh) finishTransfer(transfer *process) transferResult {
	m.tb.Helper()
	var report struct {
		End struct {
			Received transferResult `json:"sum_received"`
		}
		Error string
	}
	if err := json.Unmarshal([]byte(waitForSuccess(m.tb, transfer)), &report); err != nil || report.Error != "" {
		m.tb.Fatalf("iperf3 reported %q; decoding error: %v", report.Error, err)
	}
	return report.End.Received
}
