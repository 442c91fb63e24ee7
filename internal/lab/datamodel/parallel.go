package datamodel

import (
	"math/rand/v2"
	"sync"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
)

// drawWorker draws the packets of some of a plane's streams.
type drawWorker struct {
	// plane has no streams. It holds the worker's random source and the counts that drawing changes.
	plane Plane
}

// drawInParallel divides the active streams as Options.StreamsPerWorker says. A paused plane has one buffer, and so one worker.
func (p *Plane) drawInParallel(now, endTime time.Duration) {
	streams, limit := p.activeStreams, p.options.StreamsPerWorker
	if limit == 0 || len(streams) <= limit || p.state != history.ProcessRunning {
		p.drawDueStreams(now, endTime, streams)
		return
	}
	var running sync.WaitGroup
	for index := 0; index*limit < len(streams); index++ {
		worker, share := p.prepareWorker(index), streams[index*limit:min((index+1)*limit, len(streams))]
		running.Go(func() { worker.plane.drawDueStreams(now, endTime, share) })
	}
	running.Wait()
	for _, worker := range p.workers {
		for uplink, byteCount := range worker.plane.paddingBytes {
			p.paddingBytes[uplink] += byteCount
		}
		clear(worker.plane.paddingBytes[:])
	}
}

// prepareWorker requires an index of at most len(p.workers).
func (p *Plane) prepareWorker(index int) *drawWorker {
	if index == len(p.workers) {
		options := p.options
		options.Random = rand.New(rand.NewPCG(p.options.Random.Uint64(), p.options.Random.Uint64()))
		p.workers = append(p.workers, &drawWorker{plane: Plane{options: options}})
	}
	worker := p.workers[index]
	worker.plane.state, worker.plane.clockOffset, worker.plane.controlSendTimes = p.state, p.clockOffset, p.controlSendTimes
	return worker
}
