package flow_test

import (
	"net/netip"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

// BenchmarkOpen opens flows with tuples in batches of 4,096, and counts the time of both ends. It closes none, so run it with -benchtime=1000000x.
func BenchmarkOpen(b *testing.B) {
	f := newFixture(b)
	request := f.newRequest(0)
	request.Rate = 8
	f.openFlow(request)
	f.RunFor(3 * time.Second)
	f.owner.OnFlowEvent, f.remote.OnFlowEvent = func(flow.Event) {}, func(flow.Event) {}
	for index := 1; b.Loop(); index++ {
		request.Tuple.Source = netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 6, byte(index >> 16)}), uint16(index))
		if _, err := f.owner.Flows().Open(f.Now, request); err != nil {
			b.Fatal(err)
		}
		if index%4096 == 0 {
			f.RunFor(gatewaytest.StepDuration)
		}
	}
}
