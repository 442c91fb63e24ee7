package runner

import (
	"fmt"
	"runtime"
	"time"

	"pathmesh.example/pathmesh/internal/lab/emulator"
	"pathmesh.example/pathmesh/internal/lab/history"
)

const (
	progressInterval = 5 * time.Second
	// usageInterval is long because reading a process's PSS walks its page tables.
	usageInterval = time.Minute
	// minLoggedLag is the packet lag above which an interactive cluster, which writes no report, logs a warning.
	minLoggedLag = 100 * time.Millisecond
)

// runSampler reads the counters of the emulator at every whole second until the end of the run.
func (c *Cluster) runSampler() error {
	var recentPackets emulator.Statistics // since the last progress line
	var previousSampleTime time.Duration  // the actual time, since an overloaded host also delays this loop
	for sampleTime := time.Duration(0); sampleTime <= c.scenario.EndTime(); sampleTime += time.Second {
		if err := sleep(c.ctx, sampleTime-c.Now()); err != nil {
			return err
		}
		for id, site := range c.sites {
			site.recorder.RecordTraffic(history.TrafficSample{Time: sampleTime, UplinkBytes: c.emulator.ReadUplinkBytes(id)})
			if c.options.Interactive {
				site.recorder.Discard()
			}
		}
		startTime := c.Now()
		packets, err := c.sampleHealth()
		if err != nil {
			return err
		}
		recentPackets.Add(packets)
		if c.options.Interactive {
			c.logLag(packets, c.Now()-previousSampleTime)
			previousSampleTime = startTime
			continue
		}
		if c.scenario.HasEdits() {
			c.leaders = append(c.leaders, history.LeaderSample{Time: sampleTime, Leader: c.findLocalLeader()})
		}
		if sampleTime > 0 && sampleTime%progressInterval == 0 {
			c.logProgress(sampleTime, recentPackets)
			recentPackets = emulator.Statistics{}
		}
	}
	return nil
}

// sampleHealth updates the monitor and returns the emulator's statistics since the previous call.
func (c *Cluster) sampleHealth() (emulator.Statistics, error) {
	packets, err := c.emulator.DrainStatistics()
	c.monitor.addHealth(Health{Packets: packets, ClockError: c.group.ClockError()})
	for _, loss := range c.group.ListLostHosts() {
		c.monitor.addFailure(loss)
	}
	for _, site := range c.sites {
		if err := site.gateway.CheckRunning(); err != nil {
			c.monitor.addFailure(err)
			c.options.Logf("%s %v", FormatRunTime(c.Now()), err)
		}
	}
	return packets, err
}

// logLag warns if packets, the statistics of the last period, show that the emulator fell behind.
func (c *Cluster) logLag(packets emulator.Statistics, period time.Duration) {
	if packets.MaxLag > minLoggedLag || packets.DropCount > 0 {
		c.options.Logf("%s the emulator fell behind in the last %v: lag up to %v, %d packets dropped",
			FormatRunTime(c.Now()), (period + packets.MaxLag).Round(time.Millisecond), packets.MaxLag.Round(time.Millisecond), packets.DropCount)
	}
}

func (c *Cluster) logProgress(now time.Duration, packets emulator.Statistics) {
	var flows FlowCounts
	for _, site := range c.sites {
		flows.add(site.readStatus().flows)
	}
	c.options.Logf("%s %3d%%  flows: %d placed, %d moved, %d refused; %s",
		FormatRunTime(now), 100*now/c.scenario.EndTime(), flows.Placed, flows.Moved, flows.Refused, describePackets(packets))
}

// describePackets formats the statistics of one progressInterval.
func describePackets(packets emulator.Statistics) string {
	return fmt.Sprintf("emulator: %.0f packets/s, lag up to %v",
		float64(packets.PacketCount)/progressInterval.Seconds(), packets.MaxLag.Round(time.Millisecond))
}

// runUsageSampler records each process's CPU time and memory from the end of warmup to the end of the run.
func (c *Cluster) runUsageSampler() error {
	// One round takes a CPU for seconds, which must not be a shard's.
	runtime.LockOSThread() // never unlocked, so the thread ends with the goroutine
	if err := c.cpus.hubs.RestrictThread(); err != nil {
		return err
	}
	for sampleTime := c.scenario.Warmup; ; sampleTime = min(sampleTime+usageInterval, c.scenario.EndTime()) {
		if err := sleep(c.ctx, sampleTime-c.Now()); err != nil {
			return err
		}
		for _, site := range c.sites {
			site.recordUsage(false)
		}
		for _, site := range c.sites {
			site.recordUsage(true)
		}
		if sampleTime == c.scenario.EndTime() {
			return nil
		}
	}
}

func (s *site) recordUsage(includeMemory bool) {
	var sample history.UsageSample
	session := s.getSession()
	if includeMemory {
		sample.MemoryBytes = s.gateway.ReadMemory()
	}
	cpuTime, isRunning := s.gateway.ReadCPUTime()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isRunning && session.ctx.Err() == nil {
		sample.Time, sample.CPUTime = s.cluster.Now(), cpuTime
		s.recorder.RecordUsage(sample)
	}
}
