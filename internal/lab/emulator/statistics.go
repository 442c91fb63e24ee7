package emulator

import (
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
)

const (
	// LateThreshold is the lag above which a packet counts as late.
	LateThreshold = 20 * time.Millisecond
	// maxBacklog is the lag above which the emulator drops, and counts, a packet that it has not begun to process.
	// Gateways answer a standing backlog with more probes, so an overloaded emulator would otherwise never recover.
	maxBacklog = 250 * time.Millisecond
)

// Statistics describe how closely the emulator followed the model. A packet's
// lag is the time from its due time until its batch had been sent.
type Statistics struct {
	PacketCount uint64 // packets that the model did not lose
	LateCount   uint64
	DropCount   uint64 // packets that were lost because the emulator fell behind
	TotalLag    time.Duration
	MaxLag      time.Duration
}

// AddPacket counts a packet that was sent lag after its due time.
func (s *Statistics) AddPacket(lag time.Duration) {
	s.PacketCount++
	if lag > LateThreshold {
		s.LateCount++
	}
	s.TotalLag += lag
	s.MaxLag = max(s.MaxLag, lag)
}

// MeanLag returns the mean lag of the packets, rounded for display.
func (s *Statistics) MeanLag() time.Duration {
	return (s.TotalLag / time.Duration(max(s.PacketCount, 1))).Round(10 * time.Microsecond)
}

// Add merges other into s.
func (s *Statistics) Add(other Statistics) {
	s.PacketCount += other.PacketCount
	s.LateCount += other.LateCount
	s.DropCount += other.DropCount
	s.TotalLag += other.TotalLag
	s.MaxLag = max(s.MaxLag, other.MaxLag)
}

// DrainStatistics returns the statistics since the previous call. Calls must be serialized.
func (e *Emulator) DrainStatistics() (Statistics, error) {
	var total Statistics
	var dropCount uint64
	for index, shard := range e.shards {
		shard.mutex.Lock()
		total.Add(shard.statistics)
		shard.statistics = Statistics{}
		dropCount += shard.sendDropCount
		shard.mutex.Unlock()
		for _, socket := range e.options.Sockets.shards[index].receiving {
			receiveDropCount, err := socket.ReadDropCount()
			if err != nil {
				return Statistics{}, err
			}
			dropCount += uint64(receiveDropCount)
		}
	}
	now := e.options.Now()
	if dropCount > e.drainedDropCount { // The kernel does not tell which packets a socket dropped, or when.
		for _, site := range e.options.LocalSites {
			e.disturbances.Add(history.Disturbance{Start: e.drainTime, End: now, Kind: history.DisturbanceLoss, Site: site})
		}
	}
	total.DropCount = dropCount - e.drainedDropCount + e.backlogDropCount.Swap(0)
	e.drainedDropCount, e.drainTime = dropCount, now
	return total, nil
}

// DrainDisturbances returns the late and dropped packets since the previous call. A socket's drops appear after DrainStatistics.
func (e *Emulator) DrainDisturbances() []history.Disturbance { return e.disturbances.Drain() }

func (e *Emulator) recordDrop(p *packet, dropTime time.Duration) {
	e.backlogDropCount.Add(1)
	e.disturbances.Add(history.Disturbance{
		Start: p.sendTime, End: max(p.sendTime, p.dueTime, dropTime),
		Kind: history.DisturbanceLoss, Site: p.tunnel.To.Site, Peer: p.tunnel.From.Site,
	})
}
