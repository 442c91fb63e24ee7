package loop

import (
	"time"

	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/clock"
)

// After a wake-up that has stopped busy shards, the core pauses for shardTimeRatio times as long as it did, but at most
// for maxCorePause. A burst of events would otherwise keep them stopped, so that they ran one at a time.
const (
	shardTimeRatio = 4
	maxCorePause   = 30 * time.Millisecond
)

// driver runs the wake-ups of one gateway. Loop.wakeupMutex guards it.
type driver struct {
	loop    *Loop
	gateway *gateway.Gateway
	network Network
	receive func(mesh.Time, mesh.Datagram) // gateway.Receive, allocated once

	tasks      []Task    // of the latest wake-up
	resumeTime mesh.Time // the end of the core's pause
	isDone     bool
	timerErr   error
}

// runWakeup runs the queued tasks and then callerTask, which may be nil. quietTime is that of Network.ReceiveDatagrams.
func (d *driver) runWakeup(quietTime mesh.Time, callerTask Task) {
	g := d.gateway
	time.Sleep(d.resumeTime.Sub(clock.Read()))
	g.Shards().BeginWakeup(clock.Read)
	// Tasks are taken before the clock is read. Wherever the process is paused,
	// a request is therefore never decided at a time before it was made.
	d.tasks = d.loop.takeTasks(d.tasks)
	if callerTask != nil {
		d.tasks = append(d.tasks, callerTask)
	}
	now := receiveDatagrams(d.network, quietTime, d.receive, d.runTasks)
	g.Advance(now)
	d.network.Flush()
	for flush := range d.loop.flushSubscribers.all {
		flush(now, g)
	}
	if stopDuration := g.Shards().EndWakeup(); stopDuration > 0 {
		d.resumeTime = clock.Read().Add(min(shardTimeRatio*stopDuration, maxCorePause))
	}
	d.network.Flush()
	if err := d.loop.poller.setDeadline(g.NextDeadline()); err != nil {
		d.timerErr, d.isDone = err, true
		d.loop.poller.sendSignal()
	}
}

func (d *driver) runTasks(now mesh.Time) {
	for _, task := range d.tasks {
		task(now, d.gateway)
	}
}
