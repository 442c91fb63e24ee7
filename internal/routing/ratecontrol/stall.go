package ratecontrol

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// A radio link stops for up to seconds, and then delivers its backlog at once. The delay of those packets says nothing about the link's rate.
const (
	// A silence between these bounds is a stall if minStallPacketCount packets were due in it.
	minStallDuration, maxStallDuration = 300 * time.Millisecond, 3 * time.Second
	minStallPacketCount                = 20
	// A sender whose rate has fallen by stalledRateDivisor may be waiting for the end of a stall.
	stalledRateDivisor = 10
	// maxBacklogDuration bounds the time for which the delay after a stall is ignored, because a real queue may follow it.
	maxBacklogDuration = time.Second
)

// stallFilter finds the samples that show only the effects of a stall. The zero value has seen no packet.
type stallFilter struct {
	arrivalTime mesh.Time // the end of the latest sample with packets
	endTime     mesh.Time // of the effects of the latest stall
}

// followsStall reports whether to ignore sample. packetRate and baseline describe the path before it.
func (f *stallFilter) followsStall(sample *mesh.DataSample, packetRate float64, baseline *windowedMinimum) bool {
	if sample.ReceivedCount == 0 {
		return sample.StartTime < f.endTime
	}
	silence := sample.StartTime.Sub(f.arrivalTime)
	f.arrivalTime = sample.EndTime
	if silence < minStallDuration || silence > maxStallDuration || packetRate*silence.Seconds() < minStallPacketCount {
		return sample.StartTime < f.endTime
	}
	// The first packets of a sender that has only paused are not late.
	wasHeld := sample.DelayCount > 0 && baseline.hasSamples(sample.EndTime) && baseline.getExcess(transitTime(sample.Transit)) > silence/3
	if wasHeld {
		f.endTime = sample.EndTime.Add(min(silence, maxBacklogDuration))
	}
	return wasHeld
}

// addSample is periodCounter.addSample without the effects of stalls.
func (d *detector) addSample(sample mesh.DataSample) (result period, isComplete bool) {
	if d.stalls.followsStall(&sample, d.packetRate, &d.baseline) {
		return period{}, false
	}
	return d.periodCounter.addSample(sample)
}
