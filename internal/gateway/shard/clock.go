package shard

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// tickClock holds the tick schedule of one thread, and when that thread last ran.
type tickClock struct {
	// interval takes the value of nextInterval at each tick.
	interval, nextInterval    time.Duration
	nextTickTime, lastRunTime mesh.Time
}

// newTickClock returns a clock whose first tick is due at now.
func newTickClock(now mesh.Time, interval time.Duration) tickClock {
	return tickClock{interval: interval, nextInterval: interval, nextTickTime: now, lastRunTime: now}
}

// restart changes the interval from the tick at nextTickTime. A sleep until then is no stall under either interval.
func (c *tickClock) restart(nextTickTime mesh.Time, interval time.Duration) {
	c.interval, c.nextInterval, c.nextTickTime = max(c.interval, interval), interval, nextTickTime
}

// startTick skips the ticks that were missed, and returns the scheduled time of the latest that is due.
func (c *tickClock) startTick(now mesh.Time) (tickTime mesh.Time) {
	c.interval = c.nextInterval
	tickTime = now.Add(-(now.Sub(c.nextTickTime) % c.interval))
	c.nextTickTime = tickTime.Add(c.interval)
	return tickTime
}

// measureStall returns for how long the thread has not run, or 0 if a tick explains that.
func (c *tickClock) measureStall(now mesh.Time) time.Duration {
	if idleTime := now.Sub(c.lastRunTime); idleTime > c.interval+stallThreshold {
		return idleTime
	}
	return 0
}

// recordRun notes that the thread runs, and returns the duration of the stall that ends with that, or 0.
func (c *tickClock) recordRun(now mesh.Time) (stallDuration time.Duration) {
	stallDuration, c.lastRunTime = c.measureStall(now), max(c.lastRunTime, now)
	return stallDuration
}
