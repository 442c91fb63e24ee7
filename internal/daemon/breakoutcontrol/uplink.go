package breakoutcontrol

import (
	"cmp"
	"hash/maphash"
	"sync"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/dataplane/scheduler"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/breakout"
	"pathmesh.example/pathmesh/internal/sys/clock"
	"pathmesh.example/pathmesh/internal/sys/nfqueue"
	"pathmesh.example/pathmesh/internal/units"
)

const (
	// ethernetHeaderSize is counted against an uplink's capacity, as in the forwarder.
	ethernetHeaderSize = 14
	// maxReleasedSize bounds the downloads that pass between two reads of the queue.
	maxReleasedSize = 256 << 10
	// minOffloadCapacity sends 64 KiB in about 1 ms. A slower line gets single packets, between which a call can pass.
	minOffloadCapacity = 500 * units.Mbit
)

// Forwarder owns the uplinks' schedulers. See forwarder.Forwarder.
type Forwarder interface {
	SetBreakoutQueue(uplink mesh.UplinkIndex, queue *nfqueue.Queue)
	ScheduleBreakout(now mesh.Time, uplink mesh.UplinkIndex, label *scheduler.Label) (isAdmitted bool)
	HandleBreakoutDelay(now mesh.Time, uplink mesh.UplinkIndex, sendTime mesh.Time, delay time.Duration)
	TakeReceivedSize(uplink mesh.UplinkIndex) int
	HasCriticalPackets(now mesh.Time, uplink mesh.UplinkIndex) bool
}

var fairnessSeed = maphash.MakeSeed()

// uplinkWorker schedules the packets that break out by one uplink. Uploads join the mesh's packets in the forwarder's scheduler.
// Downloads have crossed the line already, but delaying them here slows their senders before a queue forms at the carrier.
type uplinkWorker struct {
	*Controller
	index mesh.UplinkIndex

	rateMutex sync.Mutex
	rate      scheduler.DownloadRate

	// These belong to run.
	verdicts       *nfqueue.Verdicts
	downloads      *scheduler.Scheduler
	downloadedSize int // since rateTime
	rateTime       mesh.Time
	header         ippacket.Header
	batch          []*scheduler.Packet
	droppedIDs     []uint32
}

func (w *uplinkWorker) setCapacity(uplink *config.Uplink) {
	w.rateMutex.Lock()
	defer w.rateMutex.Unlock()
	w.rate.SetCapacity(scheduler.PathCapacity{Rate: cmp.Or(uplink.DownloadCapacity, uplink.Capacity), IsLowerBound: uplink.DownloadCapacity == 0})
}

func (w *uplinkWorker) handleDelay(now, sendTime mesh.Time, delay time.Duration) {
	w.forwarder.HandleBreakoutDelay(now, w.index, sendTime, delay)
	w.rateMutex.Lock()
	defer w.rateMutex.Unlock()
	w.rate.HandleDelay(delay)
}

// run returns once queue is closed.
func (w *uplinkWorker) run(queue *nfqueue.Queue) {
	w.verdicts, w.downloads = queue.NewVerdicts(), scheduler.New(func(mesh.Path) scheduler.PathCapacity { return scheduler.PathCapacity{} })
	for deadline, schedulePacket := (time.Time{}), w.schedulePacket; queue.Read(deadline, schedulePacket); {
		deadline = w.releaseDownloads(clock.Read())
	}
}

func (w *uplinkWorker) schedulePacket(packet *nfqueue.Packet) {
	now, status := clock.Read(), w.GetStatus()
	label := scheduler.Label{
		Route:    datapath.Route{Path: scheduler.BreakoutPath, Priority: policy.DefaultPriority},
		WireSize: len(packet.Data) + ethernetHeaderSize, KernelID: packet.ID,
	}
	segment, isUpload := status.SegmentByLink[packet.InputLink]
	if w.header.Parse(packet.Data) && !w.header.IsICMPError && status.Config != nil {
		tuple := w.header.Tuple
		if !isUpload {
			segment, tuple = status.SegmentByLink[packet.OutputLink], tuple.Reverse()
		}
		key := newKey(segment, tuple)
		var isDenied bool
		if label.Route.Priority, isDenied = w.trackPacket(now, status, key, len(packet.Data), isUpload); isDenied {
			w.verdicts.DropPacket(packet.ID)
			return
		}
		label.FlowID, label.HostID = maphash.Comparable(fairnessSeed, key), maphash.Comparable(fairnessSeed, key.LocalAddress)+uint64(segment)
	}
	if isUpload && w.forwarder.ScheduleBreakout(now, w.index, &label) || !isUpload && w.scheduleDownload(now, &label) {
		w.verdicts.AcceptPacket(packet.ID)
	}
}

// trackPacket returns the priority of the packet with w.header. A denial takes effect here, because the cleaner must first read the whole table.
func (w *uplinkWorker) trackPacket(now mesh.Time, status *Status, key mesh.ConnectionKey, size int, isUpload bool) (_ uint8, isDenied bool) {
	w.connectionMutex.Lock()
	defer w.connectionMutex.Unlock()
	connection := w.connections.Find(key)
	if connection == nil { // It is older than the process, or was idle.
		restored := breakout.Connection{Key: key, DSCP: w.header.DSCP}
		restored.Decision.Path, restored.Decision.Reason = mesh.NewBreakoutPath(w.index), mesh.ReasonBestEffort
		restored.Decision.Version, restored.Decision.Time = status.Config.Version, now
		connection = w.connections.Add(now, &restored)
	}
	if connection.PolicyVersion < status.Config.Version {
		w.classifyConnection(status.Config, connection)
	}
	if connection.IsDenied {
		return 0, true
	}
	connection.HasEnded = connection.HasEnded || w.header.TCPFlags&(ippacket.FlagFIN|ippacket.FlagRST) != 0
	connection.CountPacket(now, size, isUpload)
	return connection.Priority, false
}

func (w *uplinkWorker) scheduleDownload(now mesh.Time, label *scheduler.Label) (isAdmitted bool) {
	if w.downloadedSize += label.WireSize; now.Sub(w.rateTime) >= scheduler.DownloadInterval {
		w.rateMutex.Lock()
		w.downloads.SetCapacity(now, w.rate.Advance(now, w.forwarder.TakeReceivedSize(w.index), w.downloadedSize))
		w.rateMutex.Unlock()
		w.downloads.SetEarlySignals(w.forwarder.HasCriticalPackets(now, w.index))
		w.rateTime, w.downloadedSize = now, 0
	}
	if isAdmitted = w.downloads.Admit(now, label); !isAdmitted {
		w.downloads.Enqueue(now, label, nil)
	}
	return isAdmitted
}

// releaseDownloads gives all verdicts that are due, and returns when the next one is, or the zero time.
func (w *uplinkWorker) releaseDownloads(now mesh.Time) (deadline time.Time) {
	w.batch = w.downloads.Dequeue(now, w.batch[:0], maxReleasedSize)
	for _, packet := range w.batch {
		w.verdicts.AcceptPacket(packet.KernelID)
	}
	w.downloads.FinishBatch(w.batch)
	w.droppedIDs = w.downloads.TakeDroppedKernelIDs(w.droppedIDs[:0])
	for _, id := range w.droppedIDs {
		w.verdicts.DropPacket(id)
	}
	w.verdicts.Flush()
	if readyTime, hasBacklog := w.downloads.GetReadyTime(); hasBacklog {
		// A deadline that has passed would keep Read from looking at the queue.
		return time.Now().Add(max(readyTime.Sub(clock.Read()), 100*time.Microsecond))
	}
	return time.Time{}
}
