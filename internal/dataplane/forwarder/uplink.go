package forwarder

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/dataplane/scheduler"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/clock"
	"pathmesh.example/pathmesh/internal/sys/nfqueue"
	"pathmesh.example/pathmesh/internal/sys/udp"
	"pathmesh.example/pathmesh/internal/sys/wakeup"
	"pathmesh.example/pathmesh/internal/units"
)

// fullQueuePollInterval is how often a full interface queue is checked. The queue then never runs empty.
const fullQueuePollInterval = maxQueueDelay / 5

// uplinkState outlasts the uplink's sockets. It is safe for concurrent use.
type uplinkState struct {
	mutex     sync.Mutex
	scheduler *scheduler.Scheduler
	signal    chan struct{} // wakes runScheduler
	copyBytes atomic.Int64  // see TakeCopyBytes
	dscps     atomic.Pointer[dscpTable]

	// See breakout.go.
	breakoutVerdicts atomic.Pointer[nfqueue.Verdicts]
	receivedSize     atomic.Int64
}

// uplinkSet holds the state of each uplink by index. It is safe for concurrent use.
type uplinkSet struct{ uplinks [mesh.MaxUplinks]uplinkState }

// listUplinks returns a site's uplinks by index. The elements that it does not use are vacant.
func listUplinks(active *config.Config, id mesh.SiteID) (uplinks [mesh.MaxUplinks]config.Uplink) {
	if site := active.Site(id); site != nil {
		copy(uplinks[:], site.Uplinks)
	}
	return uplinks
}

// configureUplinks applies the inventory of active.
func (f *Forwarder) configureUplinks(active *config.Config) {
	uplinks := listUplinks(active, f.options.Site)
	for index := range f.uplinks {
		uplink := &f.uplinks[index]
		uplink.dscps.Store(newDSCPTable(f.settings.dscpRules, uplinks[index].Carrier))
		uplink.mutex.Lock()
		uplink.scheduler.SetCapacity(clock.Read(), uplinks[index].Capacity)
		uplink.mutex.Unlock()
	}
}

// getPathCapacity returns the download rate of the remote uplink of path, unless the local uplink is no faster.
func (f *Forwarder) getPathCapacity(path mesh.Path) scheduler.PathCapacity {
	active := f.config.Load()
	remote := listUplinks(active, path.Site)[path.Remote]
	rate := cmp.Or(remote.DownloadCapacity, remote.Capacity)
	if rate >= listUplinks(active, f.options.Site)[path.Local].Capacity {
		return scheduler.PathCapacity{}
	}
	return scheduler.PathCapacity{Rate: rate, IsLowerBound: remote.DownloadCapacity == 0}
}

var _ mesh.RateMeter = (*Forwarder)(nil)

// SetRateLimits implements mesh.RateLimiter.
func (s *uplinkSet) SetRateLimits(path mesh.Path, limits mesh.RateLimits) {
	uplink := &s.uplinks[path.Local]
	uplink.mutex.Lock()
	defer uplink.mutex.Unlock()
	uplink.scheduler.SetRateLimits(clock.Read(), path, limits)
	wakeup.Send(uplink.signal)
}

// ReadSentBytes implements mesh.RateMeter.
func (s *uplinkSet) ReadSentBytes(path mesh.Path) mesh.SentBytes {
	uplink := &s.uplinks[path.Local]
	uplink.mutex.Lock()
	defer uplink.mutex.Unlock()
	return uplink.scheduler.ReadSentBytes(path)
}

// TakeCopyBytes implements mesh.CopyMeter.
func (s *uplinkSet) TakeCopyBytes(uplink mesh.UplinkIndex) int64 {
	return s.uplinks[uplink].copyBytes.Swap(0)
}

func (s *uplinkSet) hasQueuedPackets() (hasPackets bool) {
	for index := 0; index < len(s.uplinks) && !hasPackets; index++ {
		uplink := &s.uplinks[index]
		uplink.mutex.Lock()
		_, hasPackets = uplink.scheduler.GetReadyTime()
		uplink.mutex.Unlock()
	}
	return hasPackets
}

// admitPacket reports whether the caller may send a packet at once.
func (u *uplinkState) admitPacket(now mesh.Time, label *scheduler.Label) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.signalDueProbeLocked(now)
	return u.scheduler.Admit(now, label)
}

// admitPackets returns how many of the first packets the caller may send at once.
func (u *uplinkState) admitPackets(now mesh.Time, packets []labeledPayload) (count int) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.signalDueProbeLocked(now)
	for count < len(packets) && u.scheduler.Admit(now, &packets[count].label) {
		count++
	}
	return count
}

func (u *uplinkState) signalDueProbeLocked(now mesh.Time) {
	if u.scheduler.IsProbeDue(now) {
		wakeup.Send(u.signal)
	}
}

func (u *uplinkState) enqueuePacket(now mesh.Time, label *scheduler.Label, payload []byte) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.scheduler.Enqueue(now, label, payload) {
		wakeup.Send(u.signal)
	}
}

func (u *uplinkState) handleRateAnswer(now mesh.Time, path mesh.Path, answer scheduler.Answer) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.scheduler.HandleAnswer(now, path, answer)
}

func (u *uplinkState) readStatistics() (scheduler.Drops, units.Rate) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.scheduler.Drops(), u.scheduler.ShaperRate()
}

// queueSender is the state of the goroutine that sends what had to wait for one uplink.
type queueSender struct {
	*uplinkState
	port       *atomic.Pointer[port]
	writer     portWriter
	sender     batchSender
	pool       *senderPool
	probes     *transmitter
	batch      []*scheduler.Packet
	probePaths []mesh.Path
	breakout   []*scheduler.Packet
	droppedIDs []uint32
}

func (f *Forwarder) runScheduler(ctx context.Context, uplink mesh.UplinkIndex) {
	var worker *queueSender // created at the first backlog, because most sites use few of their uplink indexes
	var yielder yielder
	defer yielder.close()
	timer := time.NewTimer(0)
	for timer.Stop(); ; {
		select {
		case <-ctx.Done():
			if worker != nil {
				worker.pool.stopWorkers()
			}
			return
		case <-f.uplinks[uplink].signal:
		case <-timer.C:
		}
		if worker == nil {
			worker = &queueSender{
				uplinkState: &f.uplinks[uplink], port: &f.ports[uplink],
				sender: f.newBatchSender(), pool: f.startSenderPool(&f.uplinks[uplink]), probes: f.newTransmitter(nil),
			}
		}
		startTime := clock.Read()
		if delay, hasBacklog := worker.sendBatch(startTime); hasBacklog && delay > 0 {
			timer.Reset(delay)
		} else if hasBacklog {
			wakeup.Send(worker.signal)
		}
		yielder.countWork(clock.Read().Sub(startTime))
	}
}

// sendBatch returns the delay until the next batch is due, if packets remain.
func (w *queueSender) sendBatch(now mesh.Time) (delay time.Duration, hasBacklog bool) {
	maxSize := w.getBatchSize(now)
	w.mutex.Lock()
	w.batch = w.scheduler.Dequeue(now, w.batch[:0], maxSize)
	w.probePaths = w.scheduler.TakeProbes(now, w.probePaths[:0])
	w.takeBreakoutLocked()
	w.mutex.Unlock()

	for _, path := range w.probePaths {
		var probe [rateProbeSize]byte
		w.probes.sendPayload(datapath.Route{Path: path, IsProbe: true}, 0, appendRateProbe(probe[:0], clock.Read()))
	}
	w.probes.flush()
	w.batch = w.pool.delegatePackets(w.batch)
	w.sender.sendPackets(w.batch)
	for _, packet := range w.batch {
		if packet.Transfer != nil {
			w.sendTransfer(packet)
		}
	}
	w.sendBreakout()

	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.scheduler.FinishBatch(w.batch)
	w.scheduler.FinishBatch(w.breakout)
	readyTime, hasBacklog := w.scheduler.GetReadyTime()
	if maxSize == 0 {
		return fullQueuePollInterval, hasBacklog
	}
	return readyTime.Sub(clock.Read()), hasBacklog
}

// getBatchSize returns 0 while the interface's queue is full. Without a socket, the packets are dropped as they leave the queue.
func (w *queueSender) getBatchSize(now mesh.Time) int {
	current := w.port.Load()
	if current == nil {
		return udp.MaxSegmentedSize
	}
	w.writer.setPort(current)
	if !w.writer.hasRoom(now) {
		return 0
	}
	return current.queue.getMaxBatchSize()
}

// handleRateProbe processes a payload of the scheduler's rate search, and ignores any other.
func (w *ingress) handleRateProbe(arrivalTime mesh.Time, route datapath.Route, payload []byte) {
	if sendTime, ok := parseRateProbe(payload); ok {
		counters := w.ReadCounters(route.Path)
		var answer [rateAnswerSize]byte
		w.answers.sendPayload(route, 0, appendRateAnswer(answer[:0], scheduler.Answer{
			SendTime: sendTime, ArrivalTime: cmp.Or(arrivalTime, w.now), ExpectedCount: counters.Expected, ReceivedCount: counters.Received,
		}))
	}
	if answer, ok := parseRateAnswer(payload); ok {
		w.uplinks[w.uplink].handleRateAnswer(w.now, route.Path, answer)
	}
}
