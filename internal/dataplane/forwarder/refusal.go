package forwarder

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"pathmesh.example/pathmesh/internal/dataplane/conntrack"
	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// ICMP errors and resets are limited per second for each host and in total (RFC 4443, section 2.4). The bursts are a second's worth.
	hostErrorRate      = 20
	totalErrorRate     = 200
	recentRefusalCount = 4096
)

// refusalReporter limits the reports of refused flows, to their hosts and to Options.OnEvent. It is safe for concurrent use.
type refusalReporter struct {
	// recent holds a hash of the flow and the second of each recent report. A flow is reported once a second, whatever its packets.
	recent       [recentRefusalCount]atomic.Uint64
	hostLimiters [hostBucketCount]atomic.Pointer[rate.Limiter]
	totalLimiter *rate.Limiter
}

// claimReport reports whether the flow with key has had no report in the second of now.
func (r *refusalReporter) claimReport(now mesh.Time, key *mesh.ConnectionKey) bool {
	flowID := hashKey(key)
	mark := flowID + uint64(time.Duration(now)/time.Second)
	return r.recent[flowID%recentRefusalCount].Swap(mark) != mark
}

// allowError applies the rate limits to an error for the source of packet.
func (r *refusalReporter) allowError(packet *conntrack.Packet) bool {
	limiter := &r.hostLimiters[hashSender(packet)%hostBucketCount]
	if limiter.Load() == nil {
		limiter.CompareAndSwap(nil, rate.NewLimiter(hostErrorRate, hostErrorRate))
	}
	return limiter.Load().Allow() && r.totalLimiter.Allow()
}

// hashSender returns the ID of the host that has sent packet.
func hashSender(packet *conntrack.Packet) uint64 {
	return hashHost(packet.Segment, packet.Header.Tuple.Source.Addr().As16())
}

// handleExceptions counts and reports a packet that is dropped, and passes the request of one that is not held to the core.
// sender is the site from which packet came, or 0 for the LAN.
func (f *Forwarder) handleExceptions(packet *conntrack.Packet, result *conntrack.Result, sender mesh.SiteID) {
	if result.IsCutOff {
		f.events.queueCutOff(packet.Time, result)
	}
	switch result.Verdict {
	case conntrack.VerdictHold:
		return
	case conntrack.VerdictSuspended:
		f.countDrop(DropUnreachable)
	case conntrack.VerdictTableFull:
		f.countDrop(DropTableFull)
	case conntrack.VerdictReset:
		if f.countDrop(DropDenied); sender == 0 {
			f.writeError(packet, ippacket.NewTCPReset)
		}
	case conntrack.VerdictDeny:
		if f.countDrop(DropDenied); result.IsRefusal && f.refusals.claimReport(packet.Time, &result.Key) {
			f.reportDenial(packet, result, sender)
		}
	}
	if result.Request != conntrack.RequestNone && f.requests.countItems() < maxQueuedRequestCount {
		f.pushRequest(newRequest(packet, result))
	}
}

func (f *Forwarder) reportDenial(packet *conntrack.Packet, result *conntrack.Result, sender mesh.SiteID) {
	if sender == 0 {
		f.writeError(packet, ippacket.NewProhibitedError)
	}
	f.events.queueRefusal(packet.Time, &result.Key, result.Policy, mesh.ReasonDenied, sender != 0)
}

// writeError answers a packet from the LAN with the result of newError, which may be nil.
func (f *Forwarder) writeError(packet *conntrack.Packet, newError func(packet []byte) []byte) {
	output := f.findLAN(packet.Segment)
	if output == nil || !f.refusals.allowError(packet) {
		return
	}
	if reply := newError(packet.Data); reply != nil {
		// An error that the device refuses is the forwarder's own, so it is no dropped packet.
		_, _ = output.device.Write([][]byte{append(make([]byte, deviceOffset), reply...)}, deviceOffset)
	}
}

// sendReset answers a TCP segment of the connection with key that arrived on path.
func (t *transmitter) sendReset(packet *conntrack.Packet, key mesh.ConnectionKey, path mesh.Path) {
	f := t.forwarder
	if !f.refusals.allowError(packet) {
		return
	}
	if reset := ippacket.NewTCPReset(packet.Data); reset != nil {
		header := f.appendHeader(nil, path.Site, new(key), nil, &wire.FlowHeader{Segment: packet.Segment})
		t.sendPayload(datapath.Route{Path: path, Priority: uint8(packet.Routes.Policies.Default().Priority)}, 0, append(header, reset...))
	}
}
