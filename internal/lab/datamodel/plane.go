// Package datamodel stands in for the gateways' forwarders in the lab. It turns flows
// into the packet counts and delay samples that a real forwarder would report.
//
// No packet travels between sites. A sender announces a [Schedule] whenever its packet
// rate on a path changes. The receiver derives each packet's send time from it, draws the
// packet's loss and delay from the link model, and counts the packet once it has arrived.
// So the cost between threads or hosts follows flow changes, and not packets.
//
// Every time is a run time.
package datamodel

import (
	"iter"
	"math/rand/v2"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/shaping"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

// Options configures a Plane. All fields but StreamsPerWorker are required.
type Options struct {
	Site        mesh.SiteID
	Environment *Environment
	Random      *rand.Rand
	// StepInterval is the period of Step. A change of a flow takes effect at the next multiple.
	StepInterval time.Duration
	// StreamsPerWorker, if positive, makes Step use a goroutine for each so many paths that receive packets.
	StreamsPerWorker int
	// SendSchedule passes schedule to the ReceiveSchedule method of the site schedule.Path.Site.
	SendSchedule func(schedule Schedule)
	// OnLimitChange passes the limits that the site obeys to the link model.
	OnLimitChange func(change shaping.LimitChange)
}

// Plane is the data plane of one site, across restarts of its gateway.
// Only ReceiveSchedule is safe for concurrent use.
type Plane struct {
	options Options
	state   history.ProcessState
	// clockOffset is the site's clock minus the run time.
	clockOffset time.Duration
	// restartCount and peerRestartCounts stand for the boot nonces of the sessions.
	restartCount      uint32
	peerRestartCounts map[mesh.SiteID]uint32

	streams        map[mesh.Path]*stream
	orderedStreams []*stream // in order of creation, for deterministic iteration

	sender
	receiver
	paddingBytes [mesh.MaxUplinks]int64
}

// stream is both directions of one path.
type stream struct {
	path     mesh.Path
	outbound outboundStream
	inbound  inboundStream
	// activePosition is the stream's index in receiver.activeStreams plus 1, or 0 if it is not listed.
	activePosition   int
	reportedCounters mesh.DataCounters // by ReadChangedCounters
}

// NewPlane returns the plane of a running gateway whose clock is clockOffset ahead of the run time.
func NewPlane(options Options, clockOffset time.Duration) *Plane {
	return &Plane{
		options: options, state: history.ProcessRunning, clockOffset: clockOffset,
		peerRestartCounts: map[mesh.SiteID]uint32{}, streams: map[mesh.Path]*stream{},
		sender:   sender{flows: map[history.FlowID]flowEnd{}},
		receiver: receiver{controlSendTimes: map[underlay.Tunnel]time.Duration{}},
	}
}

func (p *Plane) ensureStream(path mesh.Path) *stream {
	s := p.streams[path]
	if s == nil {
		s = &stream{path: path}
		p.streams[path] = s
		p.orderedStreams = append(p.orderedStreams, s)
	}
	return s
}

// SetClockOffset sets the site's clock minus the run time. The site must have no flows.
func (p *Plane) SetClockOffset(clockOffset time.Duration) { p.clockOffset = clockOffset }

// SetProcessState follows the gateway's process, of which a forwarder is a part. A paused
// plane sends nothing and buffers what it receives. A stopped one loses its flows, limits and counters.
func (p *Plane) SetProcessState(now time.Duration, state history.ProcessState) {
	wasStopped := p.state == history.ProcessStopped
	p.state, p.bufferedCount = state, 0
	if state == history.ProcessStopped {
		clear(p.flows)
	}
	if wasStopped {
		p.restartCount++
	}
	for _, s := range p.orderedStreams {
		switch {
		case wasStopped:
			s.resetCounters()
		case state == history.ProcessStopped:
			s.outbound.classes = nil
			if s.outbound.limits != nil {
				p.SetRateLimits(now, s.path, mesh.RateLimits{})
			}
			p.updateSchedule(now, s, 0)
		default:
			p.updateSchedule(now, s, 0)
		}
	}
}

// handlePeerRestart resets the counters of all paths to site, as a session with a new boot nonce does.
func (p *Plane) handlePeerRestart(now time.Duration, site mesh.SiteID, restartCount uint32) {
	p.peerRestartCounts[site] = restartCount
	for _, s := range p.orderedStreams {
		if s.path.Site == site {
			s.resetCounters()
			p.updateSchedule(now, s, 0)
		}
	}
}

func (s *stream) resetCounters() {
	s.outbound.schedule, s.outbound.previousSchedule = Schedule{}, Schedule{}
	s.inbound = inboundStream{}
}

// Step draws the packets that are sent to the site from now until the next step. now is a multiple of Options.StepInterval.
// transmitter must not be one whose byte counts become load, because flows are load already.
func (p *Plane) Step(now time.Duration, transmitter *underlay.Transmitter) {
	p.applySchedules(now)
	p.adaptElasticRates(now)
	p.drawPackets(now, transmitter)
}

// ReadCounters returns the counts of path at now, which must not precede that of an earlier call.
func (p *Plane) ReadCounters(now time.Duration, path mesh.Path) mesh.DataCounters {
	s := p.streams[path]
	if s == nil {
		return mesh.DataCounters{}
	}
	return s.readCounters(now)
}

// ReadChangedCounters yields the counts at now of the paths whose counts differ from those that it last yielded.
func (p *Plane) ReadChangedCounters(now time.Duration) iter.Seq2[mesh.Path, mesh.DataCounters] {
	return func(yield func(mesh.Path, mesh.DataCounters) bool) {
		for _, s := range p.orderedStreams {
			previous := s.reportedCounters
			s.reportedCounters = s.readCounters(now)
			if s.reportedCounters != previous && !yield(s.path, s.reportedCounters) {
				return
			}
		}
	}
}

func (s *stream) readCounters(now time.Duration) mesh.DataCounters {
	s.inbound.countArrivals(now)
	counters := s.inbound.counters
	counters.Sent = uint32(s.outbound.countSentPackets(now))
	return counters
}

// AddPaddingBytes adds the padding that each uplink has sent and received to sample, because it is control traffic.
func (p *Plane) AddPaddingBytes(sample *history.TrafficSample) {
	for uplink, byteCount := range p.paddingBytes {
		sample.UplinkBytes[uplink] += byteCount
	}
}
