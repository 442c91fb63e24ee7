package runner

import (
	"fmt"
	"time"

	"pathmesh.example/pathmesh/internal/lab/datamodel"
	"pathmesh.example/pathmesh/internal/lab/emulator"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
)

const (
	progressInterval = 5 * time.Second
	// minLoggedLag is the packet lag above which an interactive cluster, which writes no report, logs a warning.
	minLoggedLag = 100 * time.Millisecond
)

// sampleEverySecond calls sample at every whole second of run time, until the end of the run or an error.
func (c *Cluster) sampleEverySecond(sample func(sampleTime time.Duration) error) error {
	for sampleTime := (c.playbackStart + time.Second - 1).Truncate(time.Second); sampleTime <= c.scenario.EndTime(); sampleTime += time.Second {
		if err := sleep(c.ctx, sampleTime-c.Now()); err != nil {
			return err
		}
		if err := sample(sampleTime); err != nil {
			return err
		}
	}
	return nil
}

// runSampler records the byte counters and the leader.
func (c *Cluster) runSampler() error {
	return c.sampleEverySecond(func(sampleTime time.Duration) error {
		for id, site := range c.sites {
			sample := history.TrafficSample{Time: sampleTime, UplinkBytes: c.network.ReadUplinkBytes(id)}
			c.dataModel.usePlaneWithin(site, 0, func(plane *datamodel.Plane) { plane.AddPaddingBytes(&sample) })
			site.recorder.RecordTraffic(sample)
		}
		if c.scenario.HasEdits() {
			if leader := c.findLocalLeader(); leader != 0 {
				c.checkpoints.addLeader(history.LeaderSample{Time: sampleTime, Leader: leader})
			}
		}
		return nil
	})
}

// runInteractiveSampler discards the records, and logs each period in which the emulator fell behind.
func (c *Cluster) runInteractiveSampler() error {
	var periodStart time.Duration // the actual time, since an overloaded host also delays the samples
	return c.sampleEverySecond(func(time.Duration) error {
		for _, site := range c.sites {
			site.recorder.Discard()
		}
		nextPeriodStart := c.Now()
		packets, err := c.sampleHealth()
		c.drainDisturbances(scenario.Forever)
		if packets.MaxLag > minLoggedLag || packets.DropCount > 0 {
			now := c.Now()
			c.options.Logf("%s the emulator fell behind in the last %v: lag up to %v, %d packets dropped",
				FormatRunTime(now), (now - periodStart + packets.MaxLag).Round(time.Millisecond),
				packets.MaxLag.Round(time.Millisecond), packets.DropCount)
		}
		periodStart = nextPeriodStart
		return err
	})
}

// sampleHealth updates the monitor and returns the emulator's statistics since the previous call.
func (c *Cluster) sampleHealth() (emulator.Statistics, error) {
	packets, err := c.network.DrainStatistics()
	c.monitor.addHealth(Health{Packets: packets, ClockError: c.group.DrainClockError()})
	c.recordLatePackets(c.network.DrainDisturbances(), packets)
	for _, site := range c.sites {
		if err := site.gateway.CheckRunning(); err != nil {
			c.monitor.addFailure(err)
			c.options.Logf("%s %v", FormatRunTime(c.Now()), err)
		}
	}
	return packets, err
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
	return fmt.Sprintf("emulator: %.0f packets/s, %d late, mean lag %v, lag up to %v",
		float64(packets.PacketCount)/progressInterval.Seconds(), packets.LateCount, packets.MeanLag(), packets.MaxLag.Round(time.Millisecond))
}
