package main

import (
	"context"
	"flag"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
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
	// maxBindingDelay is what P6 allows on loopback.
	maxBindingDelay = time.Second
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

// churnFlows makes every peer open and close short flows, and reports how late a client of the hub's Flow API learns of them.
func (h *hubBenchmark) churnFlows(b *testing.B) {
	ctx, cancel := context.WithTimeout(b.Context(), phaseDuration)
	defer cancel()
	hubClient := client.New(h.hub.socketPath)
	defer hubClient.Close()
	stream, err := hubClient.OpenFlowStream(ctx, false)
	requireNoError(b, err)
	setFlowRate := func(rate float64) {
		h.peers.updateBranches(func(p *branch) { p.flowRate, p.nextOpenTime = rate, clock.Read().Add(rand.N(time.Second/4)) })
	}
	setFlowRate(*hubFlowRate)
	defer setFlowRate(0)
	var delays []time.Duration
	for response, err := stream.Receive(); ctx.Err() == nil; response, err = stream.Receive() {
		requireNoError(b, err)
		now := encodeOpenTime(clock.Read())
		for _, event := range response.Events {
			if event.Kind == pathmeshv1.FlowEventKind_FLOW_EVENT_KIND_BOUND && event.Flow.Tuple != nil {
				delays = append(delays, time.Duration(now-netip.MustParseAddrPort(event.Flow.Tuple.Destination).Port())*time.Millisecond)
			}
		}
	}
	if len(delays) == 0 {
		b.Fatal("the hub reported no inbound flow")
	}
	slices.Sort(delays)
	timelyCount, _ := slices.BinarySearch(delays, maxBindingDelay+1)
	b.ReportMetric(math.Round(float64(len(delays))/phaseDuration.Seconds()), "bindings/s")
	b.ReportMetric(float64(delays[len(delays)*99/100].Milliseconds()), "binding-p99-ms")
	b.ReportMetric(float64(len(delays)-timelyCount), "late-bindings")
}
