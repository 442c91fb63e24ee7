package ratecontrol

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/units"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	receiverSite            mesh.SiteID = 1
	stepInterval                        = 10 * time.Millisecond
	tickInterval                        = 50 * time.Millisecond
	propagationDelay                    = 15 * time.Millisecond
	packetBits                          = 4000
	voice, business, backup             = 1, 3, 7 // priorities
)

// link is the bottleneck that all senders cross towards the receiver.
type link struct {
	capacity, foreignLoad      units.Rate
	buffer, addedDelay, jitter time.Duration
	randomLoss                 float64
	backlog                    time.Duration
	stallEndTime               time.Duration // until when it holds all packets, reports included
}

type packet struct {
	number                uint32
	sendTime, arrivalTime time.Duration
}

// sender is one site and its path to the receiver. It is the FlowTable, the DataPlane and the Sender of its controller.
type sender struct {
	*Controller
	site        mesh.SiteID
	clockOffset time.Duration
	demand      priorityRates
	limits      mesh.RateLimits
	sentBytes   mesh.SentBytes
	position    float64 // in packets
	inFlight    []packet
	// These are at the receiver.
	received, sampled mesh.DataCounters
	loss              mesh.LossCounter
	standing          mesh.TransitFilter
}

var outboundPath = mesh.Path{Site: receiverSite, Local: 1, Remote: 1}

func (s *sender) MeasureLoad(mesh.Path) flow.Load {
	return flow.Load{Rates: s.demand, HasFlows: s.demand != priorityRates{}, HasNonCriticalFlows: slices.Max(s.demand[2:]) > 0}
}
func (s *sender) SetRateLimits(_ mesh.Path, limits mesh.RateLimits)    { s.limits = limits }
func (s *sender) Send(mesh.Time, mesh.Path, mesh.Urgency, []byte) bool { return true }

func (s *sender) getRate(priority int) units.Rate {
	if s.limits[priority] == 0 {
		return s.demand[priority]
	}
	return min(s.demand[priority], s.limits[priority])
}

type meteredSender struct{ *sender }

func (s meteredSender) ReadSentBytes(mesh.Path) mesh.SentBytes { return s.sentBytes }

type delayedReport struct {
	arrivalTime time.Duration
	site        mesh.SiteID
	message     []byte
}

// network is the senders and their link. It is the FlowTable, the DataPlane and the Sender of the receiver's controller.
type network struct {
	link
	now          time.Duration
	random       *rand.Rand
	receiver     *Controller
	senders      []*sender
	reports      []delayedReport
	reportCount  int
	dropsReports bool
}

// newNetwork returns senderCount senders that share demand unevenly. They have run for 5 s on an idle link with the given buffer.
func newNetwork(tb testing.TB, senderCount int, demand priorityRates, buffer time.Duration) *network {
	active := configtest.New(tb, senderCount+1)
	n := &network{link: link{capacity: units.Tbit, buffer: buffer, jitter: time.Millisecond}, random: rand.New(rand.NewPCG(1, 2))}
	n.receiver = New(Options{Site: receiverSite, Config: active, Flows: n, Sender: n})
	n.receiver.SetDataPlane(n)
	for index := range senderCount {
		s := &sender{site: mesh.SiteID(index + 2), clockOffset: time.Duration(n.random.Int64N(int64(400 * 24 * time.Hour)))}
		for priority, rate := range demand {
			s.demand[priority] = rate * units.Rate(2*(index+1)) / units.Rate(senderCount*(senderCount+1))
		}
		s.Controller = New(Options{Site: s.site, Config: active, Flows: s, Sender: s})
		s.SetDataPlane(meteredSender{s})
		s.RecordPathUse(n.readClock(s.clockOffset), outboundPath)
		n.receiver.RecordPathUse(n.readClock(0), outboundPath.Reverse(s.site))
		n.senders = append(n.senders, s)
	}
	n.runFor(5 * time.Second)
	return n
}

func (n *network) readClock(offset time.Duration) mesh.Time {
	return mesh.Time(time.Hour + n.now + offset)
}

func (n *network) MeasureLoad(path mesh.Path) flow.Load {
	return n.senders[path.Site-2].MeasureLoad(path)
}
func (n *network) SetRateLimits(mesh.Path, mesh.RateLimits) {}

func (n *network) Send(_ mesh.Time, path mesh.Path, _ mesh.Urgency, message []byte) bool {
	n.reportCount++
	if !n.dropsReports {
		n.reports = append(n.reports, delayedReport{max(n.now+propagationDelay, n.stallEndTime), path.Site, slices.Clone(message)})
	}
	return true
}

// outcome describes a period of a run.
type outcome struct {
	badTime     time.Duration // in which the queue was above 40 ms or dropped more than 0.5%
	utilization float64
	served      [mesh.PriorityCount]float64 // the fraction of the demand that the limits admitted
}

func (n *network) runFor(duration time.Duration) (result outcome) {
	stepCount := float64(duration / stepInterval)
	for endTime := n.now + duration; n.now < endTime; n.now += stepInterval {
		load := n.foreignLoad
		for priority := range mesh.PriorityCount {
			var sent, demand units.Rate
			for _, s := range n.senders {
				sent, demand = sent+s.getRate(priority), demand+s.demand[priority]
			}
			load += sent
			result.served[priority] += float64(sent) / float64(max(demand, 1)) / stepCount
		}
		utilization, overflow := float64(load)/float64(n.capacity), 0.0
		n.backlog = min(max(n.backlog+scaleDuration(stepInterval, utilization-1), 0), n.buffer)
		if utilization > 1 && n.backlog == n.buffer {
			overflow = 1 - 1/utilization
		}
		if n.backlog > 40*time.Millisecond || overflow > 0.005 {
			result.badTime += stepInterval
		}
		result.utilization += min(utilization, 1) / stepCount
		for _, s := range n.senders {
			n.transferPackets(s, 1-(1-overflow)*(1-n.randomLoss))
		}
		n.runControllers()
	}
	return result
}

func (n *network) transferPackets(s *sender, loss float64) {
	firstNumber := uint32(s.position)
	for priority := range mesh.PriorityCount {
		bitCount := float64(s.getRate(priority)) * stepInterval.Seconds()
		s.position, s.sentBytes[priority] = s.position+bitCount/packetBits, s.sentBytes[priority]+uint64(bitCount/8)
	}
	for number := firstNumber; number < uint32(s.position); number++ {
		if n.random.Float64() >= loss {
			delay := propagationDelay + n.addedDelay + n.backlog + scaleDuration(n.jitter, n.random.NormFloat64())
			s.inFlight = append(s.inFlight, packet{number, n.now, max(n.now+delay, n.stallEndTime)})
		}
	}
	s.inFlight = slices.DeleteFunc(s.inFlight, func(sent packet) bool {
		if sent.arrivalTime <= n.now {
			s.countArrival(sent)
		}
		return sent.arrivalTime <= n.now
	})
}

func (s *sender) countArrival(arrived packet) {
	counters := &s.received
	transit := uint32((arrived.arrivalTime - arrived.sendTime - s.clockOffset).Microseconds())
	if change := int32(transit - counters.LatestTransit); counters.DelayCount > 0 {
		counters.JitterSum += uint32(max(change, -change))
	}
	counters.Received, counters.Expected = counters.Received+1, max(counters.Expected, arrived.number+1)
	counters.DelayCount, counters.DelaySum, counters.LatestTransit = counters.DelayCount+1, counters.DelaySum+transit, transit
	s.standing.AddSample(mesh.Time(arrived.arrivalTime), transit)
	counters.StandingTransit = s.standing.GetMinimum()
}

func (n *network) sampleCounters(s *sender) {
	s.received.ReadTime = n.readClock(0)
	if s.sampled.ReadTime != 0 {
		n.receiver.HandleDataSample(n.readClock(0), outboundPath.Reverse(s.site), s.received.SampleSince(&s.sampled, &s.loss, 0))
	}
	s.sampled = s.received
}

func (n *network) runControllers() {
	for ; len(n.reports) > 0 && n.reports[0].arrivalTime <= n.now; n.reports = n.reports[1:] {
		s := n.senders[n.reports[0].site-2]
		s.HandleMessage(n.readClock(s.clockOffset), outboundPath, n.reports[0].message)
	}
	if n.now%tickInterval == 0 {
		n.receiver.Tick(n.readClock(0))
	}
	for index, s := range n.senders {
		phaseTime := n.now + time.Duration(index)*stepInterval
		if phaseTime%tickInterval == 0 {
			s.Tick(n.readClock(s.clockOffset))
		}
		if (n.now+time.Duration(index)*tickInterval)%controlInterval == 0 {
			n.sampleCounters(s)
		}
		if phaseTime%time.Second == 0 {
			probe := wire.Probe{SendTime: wire.NewTimestamp(n.readClock(s.clockOffset - propagationDelay - n.addedDelay - n.backlog))}
			n.receiver.HandleProbe(n.readClock(0), outboundPath.Reverse(s.site), probe.Append(nil))
		}
	}
}
