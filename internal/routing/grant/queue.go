package grant

import (
	"math"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

const (
	// epochDuration is the period over which a path's reference delay is averaged. It applies in the next epoch.
	epochDuration = 500 * time.Millisecond
	// maxReferenceAge is that of the oldest packet behind a reference.
	maxReferenceAge = 2*epochDuration + sampleDuration
	// The baseline is the lowest mean of the last baselineEpochCount epochs.
	baselineEpochCount = 11
	// minSampleCount paths make a median that one site's own queue cannot move, and maxSampleCount one that more would not improve.
	minSampleCount, maxSampleCount = 5, 256
	// sampleDuration is the longest interval at which the counters of a path are read.
	sampleDuration = 100 * time.Millisecond
	// maxReadingAge is for how long the latest reading of a late data plane stands for the queue.
	maxReadingAge = 600 * time.Millisecond
)

// Queue describes the queue that the paths of one local uplink share. The zero value is unknown.
type Queue struct {
	// GrowthMs is a lower bound of the present queue delay, less its minimum over the last seconds.
	GrowthMs float64
	// DelayMs is the latest estimate of the queue delay, with an arbitrary offset.
	DelayMs     float64
	SampleCount int
	OldestTime  mesh.Time
	// Age is by how much the delays are older than those of a data plane that is read directly. One that reports its counters may be late.
	Age time.Duration
}

// QueueMeter measures the shared queues from the one-way delay of the data packets that arrive in one shard.
//
// A path's transit time has an unknown offset, and a path may begin in a queue. So each path is compared with its own
// recent transit time, less the shared delay at that time, and the shared delay is the median over the paths.
type QueueMeter struct {
	paths   mesh.PathMap[pathDelay]
	uplinks [mesh.MaxUplinks]uplinkDelay
	epoch   mesh.Time // the start of the current one
	scratch []float64
	// readTime is that of the latest reading, and the meter's clock. readingLag is half of the time by which that reading was overdue.
	readTime   mesh.Time
	readingLag time.Duration
}

// pathDelay holds a path's transit time less the shared delay.
type pathDelay struct {
	origin      time.Duration // a transit time to which the others are relative
	referenceMs float64
	epoch       mesh.Time
	current     mean
}

type mean struct{ sum, count float64 }

func (m *mean) add(value float64) { m.sum, m.count = m.sum+value, m.count+1 }
func (m *mean) get() float64      { return m.sum / m.count }

type uplinkDelay struct {
	sharedMs float64 // with an arbitrary offset
	samples  []delaySample
	epochs   [baselineEpochCount]mean // of sharedMs, newest first
}

type delaySample struct {
	time    mesh.Time
	path    *pathDelay
	delayMs float64 // relative to path.origin
	isNew   bool    // not yet in path.current
}

// NewQueueMeter returns a QueueMeter without samples.
func NewQueueMeter() *QueueMeter { return &QueueMeter{} }

// AddSample takes the data packets that have arrived on path.
func (m *QueueMeter) AddSample(path mesh.Path, sample *mesh.DataSample) {
	if sample.EndTime > m.readTime {
		m.readTime, m.readingLag = sample.EndTime, min(max(sample.EndTime.Sub(sample.StartTime)-sampleDuration, 0), maxReadingAge)/2
	}
	if sample.DelayCount == 0 || path.IsRelayed() {
		return
	}
	state, uplink := m.paths.Get(path), &m.uplinks[path.Local]
	if state == nil || m.epoch.Sub(state.epoch) > epochDuration {
		state = &pathDelay{origin: sample.Transit, referenceMs: math.NaN(), epoch: m.epoch}
		m.paths.Set(path, state)
	}
	// Transit times wrap at 2^32 µs.
	delay := time.Duration(int32((sample.Transit-state.origin)/time.Microsecond)) * time.Microsecond
	uplink.samples = append(uplink.samples, delaySample{time: sample.EndTime, path: state, delayMs: units.ToMilliseconds(delay), isNew: true})
}

// Measure must be called at every tick, after the samples.
func (m *QueueMeter) Measure(now mesh.Time) (queues [mesh.MaxUplinks]Queue) {
	if now.Sub(m.readTime) > maxReadingAge {
		m.readTime, m.readingLag = now, 0
	}
	if age := m.readTime.Sub(m.epoch); age >= 2*epochDuration {
		*m = QueueMeter{epoch: m.readTime, readTime: m.readTime}
	} else if age >= epochDuration {
		m.startEpoch()
	}
	for index := range m.uplinks {
		queues[index] = m.measureUplink(m.readTime, &m.uplinks[index])
		queues[index].Age = now.Sub(m.readTime) + m.readingLag
	}
	return queues
}

func (m *QueueMeter) startEpoch() {
	m.paths.DeleteFunc(func(_ mesh.Path, state *pathDelay) bool { return state.epoch != m.epoch })
	m.epoch = m.epoch.Add(epochDuration)
	for index := range m.uplinks {
		epochs := &m.uplinks[index].epochs
		copy(epochs[1:], epochs[:])
		epochs[0] = mean{}
	}
}

func (m *QueueMeter) measureUplink(now mesh.Time, uplink *uplinkDelay) Queue {
	uplink.samples = slices.DeleteFunc(uplink.samples, func(sample delaySample) bool { return now.Sub(sample.time) >= sampleDuration*9/10 })
	values := m.scratch[:0]
	for index := 0; index < len(uplink.samples); index += 1 + len(uplink.samples)/maxSampleCount {
		if sample := &uplink.samples[index]; !math.IsNaN(sample.path.referenceMs) {
			values = append(values, sample.delayMs-sample.path.referenceMs)
		}
	}
	m.scratch = values
	queue := Queue{}
	if len(values) >= minSampleCount {
		slices.Sort(values)
		uplink.sharedMs = values[len(values)/2]
		uplink.epochs[0].add(uplink.sharedMs)
		// The order statistic one standard deviation below the median.
		lowerMs := values[(len(values)-int(math.Sqrt(float64(len(values)))))/2]
		queue = Queue{SampleCount: len(values), OldestTime: m.epoch.Add(-(baselineEpochCount-1)*epochDuration - maxReferenceAge)}
		for _, epoch := range uplink.epochs {
			if epoch.count > 0 {
				queue.GrowthMs = max(queue.GrowthMs, lowerMs-epoch.get())
			}
		}
	}
	for index := range uplink.samples {
		if sample := &uplink.samples[index]; sample.isNew {
			sample.isNew = false
			sample.path.addSample(m.epoch, sample.delayMs-uplink.sharedMs)
		}
	}
	queue.DelayMs = uplink.sharedMs
	return queue
}

func (p *pathDelay) addSample(epoch mesh.Time, referenceMs float64) {
	if p.epoch != epoch && p.current.count > 0 {
		p.referenceMs, p.current = p.current.get(), mean{}
	}
	p.epoch = epoch
	p.current.add(referenceMs)
	if math.IsNaN(p.referenceMs) {
		p.referenceMs = referenceMs
	}
}
