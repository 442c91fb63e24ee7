package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/wire"
)

func TestEchoQueuedForOneTimestampPeriodIsNoRoundTrip(t *testing.T) {
	f := newFixture(t)
	path := f.decisions[f.openSettledFlow(toTarget, "default")].Path
	f.source.IsPaused = true
	f.RunFor(2 * time.Second)
	queued := f.source.TakeDatagrams()
	failUplinks(f.source, mpls, isp, lte)
	failureTime := f.Now
	f.RunFor(wire.TimestampResolution << 24)
	f.source.IsPaused = false
	f.RunFor(100 * time.Millisecond) // The gateway sends probes before it has emptied its sockets.
	for _, datagram := range queued {
		f.source.Receive(f.Now, datagram)
	}
	if roundTripTime := f.source.Prober().MonitorPath(path).LastRoundTripTime(); roundTripTime > failureTime {
		t.Errorf("the last round trip began %v after the path failed", roundTripTime.Sub(failureTime))
	}
}
