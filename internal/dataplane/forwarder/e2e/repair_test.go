package e2e

import (
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/units"
)

const (
	lossyLineRate      = 20 * units.Mbit
	lossyLineRoundTrip = 30 * time.Millisecond
)

// newLossyLineMesh returns a running mesh whose branches have one line each, which loses nothing yet.
func newLossyLineMesh(tb testing.TB, branchCount int, hasRepair bool) (m *testMesh, lines []*accessLine) {
	payment := newPortPolicy("payment", 0, paymentPort)
	payment.Match.Protocols = []policy.Protocol{policy.ProtocolTCP}
	payment.SLA = &policy.SLASpec{Latency: new(units.Duration(80 * time.Millisecond)), Loss: new(units.Percent(0.5))}
	m = newLineMesh(tb, meshOptions{policies: []policy.Spec{payment}}, branchCount, func(_ int, uplink *config.UplinkSpec) {
		uplink.Capacity = lossyLineRate
	})
	for _, branch := range m.sites[clientSite:] {
		branch.settings["repair"] = fmt.Sprint(hasRepair)
		rates := lineRates{lossyLineRate, lossyLineRate, 200 * time.Millisecond}
		lines = append(lines, m.insertLine(branch, rates, lineConditions{roundTrip: lossyLineRoundTrip}))
	}
	m.server.host.serveEcho(voicePort)
	m.startBranches()
	return m, lines
}

func TestCallOnALossyLineIsRepairedAndTheLossStaysVisible(t *testing.T) {
	t.Parallel()
	m, lines := newLossyLineMesh(t, 1, true)
	defer m.logDrops()
	stream := m.client.host.startStream(newVoiceOptions(serverIPv4))
	waitUntil(t, "a regular stream", func() bool { return stream.countReplies() > 50 })
	lines[0].setConditions(lineConditions{roundTrip: lossyLineRoundTrip, loss: 0.05})
	for _, site := range []*testSite{m.client, m.server} {
		waitUntil(t, "restored packets at "+site.getName(), func() bool {
			return site.sumMetrics("repair_missing_packets_total")-site.sumMetrics(`repair_missing_packets_total{outcome="lost"}`) >= 10
		})
	}
	waitUntil(t, "the repair and the path's own loss in the flow's explanation", func() bool {
		flow := m.client.listFlows("voice")[0]
		explanation, err := m.client.connectAPI().Status.ExplainFlow(t.Context(), &pathmeshv1.ExplainFlowRequest{
			Subject: &pathmeshv1.ExplainFlowRequest_FlowId{FlowId: flow.Id},
		})
		showsLoss := func(c *pathmeshv1.Candidate) bool {
			return c.Current && c.Status.GetMeasurements().GetLossPercent() > 2
		}
		return err == nil && flow.Repair != "" && explanation.Flow.Repair != "" && slices.ContainsFunc(explanation.Candidates, showsLoss)
	})
	if output := m.runCommand(m.client, "status"); !strings.Contains(output, "Repair:") {
		t.Errorf("the status is %q, expected a row for repair", output)
	}
	if result := stream.finishStream(); result.DuplicateCount != 0 {
		t.Errorf("%v, expected none duplicated", result)
	}
}

// BenchmarkLossyLine measures a call, payments and a download, each on a site's only line, which loses packets in both directions.
func BenchmarkLossyLine(b *testing.B) {
	const duration = 30 * time.Second
	for _, loss := range []float64{0.02, 0.1} {
		for _, hasRepair := range []bool{true, false} {
			b.Run(fmt.Sprintf("loss=%v/repair=%v", loss, hasRepair), func(b *testing.B) {
				m, lines := newLossyLineMesh(b, 3, hasRepair)
				branches := m.sites[clientSite:]
				m.server.host.servePayments()
				usualTime := branches[2].host.measurePayments(time.Second)[0]
				m.server.host.startServer("listening on", "exec iperf3 --server --one-off --forceflush")
				for _, line := range lines {
					line.setConditions(lineConditions{roundTrip: lossyLineRoundTrip, loss: loss})
				}
				download := m.client.host.startScript("exec iperf3 --client %s --json --reverse --congestion cubic --time %.0f", serverIPv4, duration.Seconds())
				call := branches[1].host.startStream(newVoiceOptions(serverIPv4))
				paymentTimes := branches[2].host.measurePayments(duration)
				timelyCount, _ := slices.BinarySearch(paymentTimes, usualTime+lossyLineRoundTrip)
				result := call.finishStream()
				b.ReportMetric(100*float64(result.LostCount)/float64(result.SentCount), "call-round-trip-loss-%")
				b.ReportMetric(100*m.finishTransfer(download).BitRate/float64(lossyLineRate), "download-%-of-line")
				b.ReportMetric(100*float64(timelyCount)/float64(len(paymentTimes)), "payments-within-one-round-trip-%")
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}

// BenchmarkPolicedLine measures what repair costs a call beside a download, on a line that drops whatever exceeds half of its stated rate.
func BenchmarkPolicedLine(b *testing.B) {
	const duration, policedRate = 20 * time.Second, lossyLineRate / 2
	for _, hasRepair := range []bool{true, false} {
		b.Run(fmt.Sprint("repair=", hasRepair), func(b *testing.B) {
			m, lines := newLossyLineMesh(b, 1, hasRepair)
			lines[0].setRates(lineRates{policedRate, policedRate, time.Millisecond})
			call := m.client.host.startStream(newVoiceOptions(serverIPv4))
			download := m.finishTransfer(m.startTransfer(fmt.Sprintf("--reverse --congestion cubic --time %.0f", duration.Seconds())))
			result := call.finishStream()
			b.ReportMetric(100*float64(result.LostCount)/float64(result.SentCount), "call-round-trip-loss-%")
			b.ReportMetric(100*download.BitRate/float64(policedRate), "download-%-of-line")
			b.ReportMetric(100*float64(8*m.server.sumMetrics("repair_sent_bytes_total"))/duration.Seconds()/float64(policedRate), "repair-%-of-line")
			b.ReportMetric(0, "ns/op")
		})
	}
}

func (n *namespace) servePayments() {
	var listener net.Listener
	n.runInside(func() (err error) {
		listener, err = net.Listen("tcp", fmt.Sprint(":", paymentPort))
		return err
	})
	n.tb.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				_, _ = io.Copy(connection, connection)
				_ = connection.Close()
			}()
		}
	}()
}

// measurePayments makes one payment after another, and returns their times in ascending order. Each connects and exchanges 600 bytes.
func (n *namespace) measurePayments(duration time.Duration) (times []time.Duration) {
	const timeout = 5 * time.Second
	n.runInside(func() error {
		for message, endTime := make([]byte, 600), time.Now().Add(duration); time.Now().Before(endTime); {
			startTime := time.Now()
			if connection, err := net.DialTimeout("tcp", fmt.Sprint(serverIPv4, ":", paymentPort), timeout); err == nil {
				_ = connection.SetDeadline(startTime.Add(timeout))
				_, _ = connection.Write(message)
				_, _ = io.ReadFull(connection, message) // A payment that times out counts with that time.
				_ = connection.Close()
			}
			times = append(times, time.Since(startTime))
		}
		return nil
	})
	slices.Sort(times)
	return times
}
