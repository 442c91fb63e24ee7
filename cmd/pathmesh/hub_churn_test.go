package main

import (
	"context"
	"flag"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/client"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/sys/clock"
)

var hubFlowRate = flag.Float64("hub.flow-rate", 8, "the `rate` at which each peer opens flows in the phase churn, per second")

const (
	// churnFlowDuration is the life of each flow of the phase churn.
	churnFlowDuration = 2 * time.Second
	// In the phase busy-trunk-failure each peer also has longFlowCount flows of busyPolicyCount policies, as in main-job-busy.
	longFlowCount, busyPolicyCount = 120, 8
	// maxBindingDelay is what P6 allows on loopback.
	maxBindingDelay = time.Second
	// maxRestartTime is when that second begins at the latest after a restart.
	maxRestartTime = 2 * time.Second
)

// churner is the state of a peer's short flows.
type churner struct {
	flowRate     float64 // per second
	nextOpenTime mesh.Time
	openCount    uint16
	shortFlows   []shortFlow // oldest first
}

type shortFlow struct {
	id      flow.ID
	endTime mesh.Time
}

// encodeOpenTime returns the source port of a flow that opens at now: the low bits of that time in milliseconds.
func encodeOpenTime(now mesh.Time) uint16 { return uint16(time.Duration(now).Milliseconds()) }

// churnFlows opens and closes the short flows that are due. It returns when the next one opens.
func (p *branch) churnFlows(now mesh.Time) mesh.Time {
	for ; len(p.shortFlows) > 0 && p.shortFlows[0].endTime <= now; p.shortFlows = p.shortFlows[1:] {
		_ = p.core.Flows().Close(now, p.shortFlows[0].id) // A flow that waited may have been refused since.
	}
	if p.flowRate == 0 {
		return mesh.Never
	}
	for ; p.nextOpenTime <= now; p.nextOpenTime = p.nextOpenTime.Add(time.Duration(rand.ExpFloat64() / p.flowRate * float64(time.Second))) {
		p.openCount++
		active := p.core.Config()
		info, err := p.core.Flows().Open(now, flow.Request{
			Destination: mesh.Destination{Site: hubSite}, Policy: active.Policies.Default(), Rate: 1000,
			Tuple: policy.FiveTuple{
				Protocol:    policy.ProtocolTCP,
				Source:      netip.AddrPortFrom(p.site.Prefixes[0].Addr().Next(), encodeOpenTime(now)),
				Destination: netip.AddrPortFrom(active.Site(hubSite).Prefixes[0].Addr().Next(), p.openCount),
			},
		})
		if err == nil {
			p.shortFlows = append(p.shortFlows, shortFlow{info.ID, now.Add(churnFlowDuration)})
		}
	}
	return p.nextOpenTime
}

func (h *hubBenchmark) setFlowRate(rate float64) {
	h.peers.updateBranches(func(p *branch) { p.flowRate, p.nextOpenTime = rate, clock.Read().Add(rand.N(time.Second/4)) })
}

// churnFlows makes every peer open and close short flows.
func (h *hubBenchmark) churnFlows(b *testing.B) {
	h.setFlowRate(*hubFlowRate)
	defer h.setFlowRate(0)
	h.reportBindings(b, phaseDuration, false)
}

// restartHubUnderChurn kills the hub once it holds the flows of a steady churn.
func (h *hubBenchmark) restartHubUnderChurn(b *testing.B) {
	h.setFlowRate(*hubFlowRate)
	defer h.setFlowRate(0)
	time.Sleep(churnFlowDuration)
	h.restartHub(b)
	h.reportBindings(b, phaseDuration-churnFlowDuration, true)
}

// failTrunkUnderChurn gives the hub many groups and flows, which stay, and then moves most of them.
func (h *hubBenchmark) failTrunkUnderChurn(b *testing.B) {
	for index := range busyPolicyCount {
		h.peers.updateBranches(func(p *branch) {
			request := flow.Request{Destination: mesh.Destination{Site: hubSite}, Policy: p.core.Config().Policies.All()[index], Rate: 1000}
			for range longFlowCount / busyPolicyCount {
				_, _ = p.core.Flows().Open(clock.Read(), request) // A refused flow only lowers the load.
			}
		})
		time.Sleep(time.Second / 2)
	}
	h.setFlowRate(*hubFlowRate)
	defer h.setFlowRate(0)
	time.Sleep(churnFlowDuration)
	var failure sync.WaitGroup
	defer failure.Wait()
	failure.Go(func() {
		time.Sleep(churnFlowDuration)
		h.failTrunk(b)
	})
	h.reportBindings(b, phaseDuration, false)
}

// reportBindings reports how late a client of the hub's Flow API learns of new flows in the next duration.
// The flows that exist at its start count only if hasRestarted, and then from maxRestartTime later.
func (h *hubBenchmark) reportBindings(b *testing.B, duration time.Duration, hasRestarted bool) {
	ctx, cancel := context.WithTimeout(b.Context(), duration)
	defer cancel()
	hubClient, startTime := client.New(h.hub.socketPath), mesh.Time(0)
	if hasRestarted {
		startTime = clock.Read().Add(maxRestartTime)
	}
	defer hubClient.Close()
	var delays []time.Duration
	streamCount := 0
	for ; ctx.Err() == nil; time.Sleep(pollInterval) {
		stream, err := hubClient.OpenFlowStream(ctx, hasRestarted || streamCount > 0)
		if err != nil { // The hub is starting.
			continue
		}
		streamCount++
		for response, err := stream.Receive(); err == nil; response, err = stream.Receive() {
			delays = appendBindingDelays(delays, response.Events, startTime)
		}
		stream.Close()
	}
	if len(delays) == 0 {
		b.Fatal("the hub reported no inbound flow")
	}
	slices.Sort(delays)
	timelyCount, _ := slices.BinarySearch(delays, maxBindingDelay+1)
	b.ReportMetric(math.Round(float64(len(delays))/duration.Seconds()), "bindings/s")
	b.ReportMetric(float64(delays[len(delays)*99/100].Milliseconds()), "binding-p99-ms")
	b.ReportMetric(float64(len(delays)-timelyCount), "late-bindings")
	b.ReportMetric(float64(streamCount-1), "stream-resets")
}

// appendBindingDelays appends the time since each short flow of events opened, or since startTime if that is later.
func appendBindingDelays(delays []time.Duration, events []*pathmeshv1.FlowEvent, startTime mesh.Time) []time.Duration {
	now := clock.Read()
	for _, event := range events {
		isNew := event.Kind == pathmeshv1.FlowEventKind_FLOW_EVENT_KIND_BOUND || event.Kind == pathmeshv1.FlowEventKind_FLOW_EVENT_KIND_EXISTING
		if tuple := event.Flow.GetTuple(); isNew && tuple != nil {
			age := time.Duration(encodeOpenTime(now)-netip.MustParseAddrPort(tuple.Destination).Port()) * time.Millisecond
			delays = append(delays, max(min(age, now.Sub(startTime)), 0))
		}
	}
	return delays
}

// openBurst makes the peers open burstFlowCount flows within one second, as they do when main-job-busy starts.
func (h *hubBenchmark) openBurst(b *testing.B) {
	const burstFlowCount = 480_000
	var burst sync.WaitGroup
	defer burst.Wait()
	burst.Go(func() {
		time.Sleep(time.Second) // The client connects meanwhile.
		h.setFlowRate(burstFlowCount / float64(*hubPeerCount))
		time.Sleep(time.Second + time.Second/8)
		h.setFlowRate(0)
	})
	h.reportBindings(b, phaseDuration, false)
}
