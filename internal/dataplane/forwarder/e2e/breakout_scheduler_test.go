package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/units"
)

const (
	breakoutDownload, breakoutUpload = 20 * units.Mbit, 5 * units.Mbit
	distantIPv4                      = "203.0.113.130"
	breakoutBuffer                   = 500 * time.Millisecond
)

// breakoutLine is a mesh whose client has one line with a deep buffer, by which everything for the Internet breaks out.
// Calls to the Internet have priority 1.
type breakoutLine struct {
	*testMesh
	internet *namespace // has distantIPv4
}

func startBreakoutLine(tb testing.TB, statedDownload, statedUpload units.Rate) breakoutLine {
	m := newLineMesh(tb, meshOptions{}, 1, func(_ int, uplink *config.UplinkSpec) {
		uplink.Capacity, uplink.DownloadCapacity = statedUpload, statedDownload
	})
	internet := newNamespace(tb) // A sender in the underlay would see the modem's queue as its own.
	internet.connectTo(m.underlay, "uplink", "internet")
	m.underlay.runScript("ip address add 203.0.113.129/25 dev internet")
	internet.runScript("ip address add %s/25 dev uplink; ip route add default via 203.0.113.129", distantIPv4)
	m.insertLine(m.client, lineRates{breakoutDownload, breakoutUpload, breakoutBuffer}, lineConditions{roundTrip: 20 * time.Millisecond})
	m.server.host.serveEcho(voicePort)
	internet.serveEcho(voicePort)
	m.startBranches()
	for _, name := range []string{"voice", "default"} {
		m.submitEdit(m.client, fmt.Sprintf("policy set %s action=breakout breakout_targets=%s --allow all", name, distantIPv4))
	}
	waitUntil(tb, "breakout", func() bool { return strings.Contains(m.client.fetchMetrics(), `policy="default",uplink="isp"} 1`) })
	return breakoutLine{m, internet}
}

// measureCallsBesideBreakout runs a call through the mesh and one to the Internet, from warmUp after the start of four TCP streams.
func (m breakoutLine) measureCallsBesideBreakout(flags string, warmUp, duration time.Duration) (calls [2]streamResult, transfer transferResult) {
	server := m.internet.startScript("exec iperf3 --server --one-off --forceflush")
	defer waitForSuccess(m.tb, server) // The next one needs its port.
	waitUntil(m.tb, "the server", func() bool { return strings.Contains(server.readOutput(), "listening on") })
	client := m.client.host.startScript("exec timeout 60 iperf3 --client %s --json --parallel 4 --congestion cubic --time %.0f %s",
		distantIPv4, (warmUp + duration).Seconds(), flags)
	time.Sleep(warmUp)
	internetCall := m.client.host.startStream(newVoiceOptions(distantIPv4))
	calls[0] = m.client.host.measureStream(newVoiceOptions(serverIPv4), duration)
	calls[1] = internetCall.finishStream()
	return calls, m.finishTransfer(client)
}

func TestBreakoutTransferDoesNotDelayCalls(t *testing.T) {
	t.Parallel()
	m := startBreakoutLine(t, breakoutDownload, breakoutUpload)
	for flags, lineRate := range map[string]units.Rate{"": breakoutUpload, "--reverse": breakoutDownload} {
		calls, transfer := m.measureCallsBesideBreakout(flags, time.Second, 3*time.Second)
		t.Logf("flags %q: %.1f Mbit/s, calls %v", flags, transfer.BitRate/1e6, calls)
		for _, call := range calls {
			if call.MedianRoundTrip > breakoutBuffer/5 || call.LostCount > call.SentCount/50 {
				t.Errorf("flags %q: expected a median round trip of at most %v, and at most 2%% loss", flags, breakoutBuffer/5)
			}
		}
		if transfer.BitRate < float64(lineRate)/2 {
			t.Errorf("flags %q: expected at least half of %v", flags, lineRate)
		}
	}
}

// BenchmarkCallBesideBreakout reports the calls' round trips in ms, of which the idle line has 20.
func BenchmarkCallBesideBreakout(b *testing.B) {
	for _, variant := range []struct {
		name, flags      string
		download, upload units.Rate
	}{
		{"upload", "", breakoutDownload, breakoutUpload},
		{"upload-understated", "", breakoutDownload, breakoutUpload / 5},
		{"download", "--reverse", breakoutDownload, breakoutUpload},
		{"download-unstated", "--reverse", 0, breakoutUpload},
	} {
		b.Run(variant.name, func(b *testing.B) {
			m := startBreakoutLine(b, variant.download, variant.upload)
			for b.Loop() {
				calls, transfer := m.measureCallsBesideBreakout(variant.flags, 0, 15*time.Second)
				b.Logf("%.1f Mbit/s; mesh call: %v, p99 %v; Internet call: %v, p99 %v",
					transfer.BitRate/1e6, calls[0], calls[0].P99RoundTrip, calls[1], calls[1].P99RoundTrip)
				b.ReportMetric(units.ToMilliseconds(calls[0].MedianRoundTrip), "call-ms")
			}
		})
	}
}

// BenchmarkBreakoutThroughput measures one TCP stream on an unlimited line.
func BenchmarkBreakoutThroughput(b *testing.B) {
	m := newMesh(b, meshOptions{editInventory: setCapacities(ampleCapacity)})
	m.startDaemons()
	m.addBreakoutPolicy("")
	m.submitEdit(m.client, "policy set internet match.dst_ports=5201 --allow all")
	m.waitForBreakout()
	samples := map[string][]float64{}
	for b.Loop() {
		for unit, flags := range map[string]string{"up-Gbit/s": "", "down-Gbit/s": "--reverse"} {
			m.underlay.startServer("listening on", "exec iperf3 --server --one-off --forceflush")
			transfer := m.finishTransfer(m.client.host.startScript("exec iperf3 --client %s --json --time 2 %s", internetIPv4, flags))
			samples[unit] = append(samples[unit], transfer.BitRate/1e9)
		}
	}
	for unit, values := range samples {
		reportMedian(b, values, unit)
	}
}
