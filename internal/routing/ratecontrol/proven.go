package ratecontrol

import "time"

// provenRate is the rate that a path is known to carry for one priority, in bit/s. A limit returns to it as soon as the queue
// has drained. Otherwise each cut that was too deep, and each noise of the delay, would cost seconds of a slow rise.
type provenRate struct {
	rate float64
	busy busyPeriod
}

// busyPeriod lasts from a queue's onset until it has drained. The link delivers all that
// is sent in that time and is never idle, so the mean rate is the sender's share of it.
type busyPeriod struct {
	duration   time.Duration
	sentBits   float64
	isOverload bool // the queue has exceeded onsetDelay; a shorter one is as often noise
	hasLoss    bool
}

// addCongestedStep takes the rate that was in use for elapsedTime, and the signal that followed.
func (p *provenRate) addCongestedStep(elapsedTime time.Duration, usedRate float64, congestion signal) {
	busy := &p.busy
	if busy.duration == 0 {
		elapsedTime = minFeedbackDelay
	}
	busy.duration, busy.sentBits = busy.duration+elapsedTime, busy.sentBits+usedRate*elapsedTime.Seconds()
	busy.isOverload = busy.isOverload || congestion.queueDelay > onsetDelay
	busy.hasLoss = busy.hasLoss || congestion.loss > 0
}

// addClearStep takes the rate that was in use for elapsedTime without a signal, and the gain of classLimit.adjust.
func (p *provenRate) addClearStep(elapsedTime time.Duration, usedRate, gain float64) {
	switch {
	case p.busy.hasLoss:
		p.rate = usedRate
	case p.busy.isOverload:
		p.rate = min(p.rate, p.busy.sentBits/p.busy.duration.Seconds())
	case p.busy.duration > 0:
		// A short queue is also how higher priorities claim a link, so their share of the cut stays.
		p.rate = min(p.rate, usedRate+(p.rate-usedRate)/gain)
	}
	p.busy = busyPeriod{}
	// A higher rate is proven only once it has had the time to build a queue.
	memory := releaseDelay
	if usedRate > p.rate {
		memory = responseTimeout
	}
	p.rate += (usedRate - p.rate) * elapsedTime.Seconds() / memory.Seconds()
}
