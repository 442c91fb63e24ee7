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

// isIsolated reports whether the gateway has probed for over duration, without a stall, and heard no peer.
func (p *Shard) isIsolated(now mesh.Time, duration time.Duration) bool {
	isRunning := now.Sub(p.tickTime) <= 2*p.options.TickInterval // An API call can precede HandleStall.
	return isRunning && p.ProbingDuration(now, max(p.lastContactTime, p.stallTime)) > duration
}

// testIsolation reports whether a round that began after requestTime has timed out, and starts one if necessary.
func (p *Shard) testIsolation(now, requestTime mesh.Time, all *Prober) bool {
	test := &p.isolation
	if test.startTime >= p.resumeTime && now.Sub(test.startTime) >= isolationTestTimeout {
		test.confirmedTime = test.startTime
	}
	isRoundOver := test.confirmedTime == test.startTime || test.startTime < p.resumeTime
	if isRoundOver && test.confirmedTime < requestTime {
		test.startTime = now
		p.probeEveryUplink(now, all)
	}
	return test.confirmedTime >= requestTime
}

// probeEveryUplink sends requests to the replicas, on the tunnels that are kept open regardless of traffic, and then on others.
func (p *Shard) probeEveryUplink(now mesh.Time, all *Prober) {
	for _, replica := range p.config.Replicas() { // Their replies may come by no path that is monitored.
		for path := range p.Tunnels(p.config.Site(replica)) {
			if all.findShard(replica) == p {
				p.sendProbe(now, p.MonitorPath(path), mesh.Urgent, mesh.ClassVerdict, true)
			}
		}
	}
	var counts [mesh.MaxUplinks]int
	for _, isStanding := range [...]bool{true, false} {
		for _, monitor := range p.monitors {
			count := &counts[monitor.Path.Local]
			if (monitor.demand.baseRate != RateNone) == isStanding && !monitor.Path.IsRelayed() && *count < isolationTestPathCount {
				*count++
				p.sendProbe(now, monitor, mesh.Urgent, mesh.ClassVerdict, true)
			}
		}
	}
}
