package probe

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// isolationTestPathCount bounds the tunnels that one isolation test probes on each uplink.
	isolationTestPathCount = 16
	// isolationTestTimeout allows for a handshake over a satellite link.
	isolationTestTimeout = time.Second
)

// isolationTest is a round of requests on every uplink of an isolated gateway.
type isolationTest struct {
	startTime     mesh.Time // of the current round
	confirmedTime mesh.Time // the start of the latest round that timed out
}

// IsIsolated reports whether the gateway has probed for mesh.MaxMeasurementAge, without a stall, and heard no peer.
func (p *Prober) IsIsolated(now mesh.Time) bool {
	isRunning := now.Sub(p.tickTime) <= 2*p.options.TickInterval // An API call can precede HandleStall.
	return isRunning && p.ProbingDuration(now, max(p.lastContactTime, p.stallTime)) > mesh.MaxMeasurementAge
}

// ConfirmIsolation reports whether the gateway is isolated, and requests that it sent on every
// uplink after requestTime have timed out (P3). It sends those requests if necessary.
func (p *Prober) ConfirmIsolation(now, requestTime mesh.Time) bool {
	if !p.IsIsolated(now) {
		return false
	}
	test := &p.isolation
	if test.startTime >= p.resumeTime && now.Sub(test.startTime) >= isolationTestTimeout {
		test.confirmedTime = test.startTime
	}
	isRoundOver := test.confirmedTime == test.startTime || test.startTime < p.resumeTime
	if isRoundOver && test.confirmedTime < requestTime {
		test.startTime = now
		p.probeEveryUplink(now)
	}
	return test.confirmedTime >= requestTime
}

// probeEveryUplink sends requests to the replicas, on the tunnels that are kept open regardless of traffic, and then on others.
func (p *Prober) probeEveryUplink(now mesh.Time) {
	for _, replica := range p.config.Replicas() { // Their replies may come by no path that is monitored.
		for path := range p.Tunnels(p.config.Site(replica)) {
			p.sendProbe(now, p.MonitorPath(path), mesh.Urgent, true)
		}
	}
	var counts [mesh.MaxUplinks]int
	for _, isStanding := range [...]bool{true, false} {
		for _, monitor := range p.monitors {
			count := &counts[monitor.Path.Local]
			if (monitor.demand.baseRate != RateNone) == isStanding && !monitor.Path.IsRelayed() && *count < isolationTestPathCount {
				*count++
				p.sendProbe(now, monitor, mesh.Urgent, true)
			}
		}
	}
}
