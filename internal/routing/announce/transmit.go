package announce

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// ackDelayAllowance covers the time until a routine acknowledgement is read.
	ackDelayAllowance = 60 * time.Millisecond
	// unmeasuredRoundTrip is assumed without a live path.
	unmeasuredRoundTrip = 300 * time.Millisecond
	// maxRetryInterval applies to a neighbor that is gone. Its hello ends the wait.
	maxRetryInterval = 30 * time.Second
	// maxLiveRetryInterval applies to one that still answers probes, as behind a lossy trunk. It sees no outage, and so sends no hello.
	maxLiveRetryInterval = time.Second
)

// retryTimer schedules the transmissions of a message that awaits an answer.
type retryTimer struct {
	sendTime mesh.Time // of the next transmission; 0 if no answer is awaited
	attempt  int
}

func (t retryTimer) getDeadline() mesh.Time {
	if t.sendTime == 0 {
		return mesh.Never
	}
	return t.sendTime
}

// transmit sends one packet on the path of the timer's attempt, and schedules the next attempt.
func (s *Speaker) transmit(now mesh.Time, site mesh.SiteID, timer *retryTimer, data []byte) {
	network := s.options.Network
	path, roundTrip, isLive := network.SelectControlPath(now, site, timer.attempt)
	if !isLive || !network.Send(now, path, mesh.Urgent, data) {
		roundTrip = unmeasuredRoundTrip
		network.SendToSite(now, site, mesh.Urgent, data)
	}
	s.counters.SentBytes += uint64(len(data))
	timeout := computeTimeout(roundTrip, timer.attempt)
	if isLive {
		timeout = min(timeout, max(maxLiveRetryInterval, computeTimeout(roundTrip, 0)))
	}
	*timer = retryTimer{now.Add(timeout), timer.attempt + 1}
}

// computeTimeout doubles at every second attempt, because the first ones mostly meet random loss or one failed path.
func computeTimeout(roundTrip time.Duration, attempt int) time.Duration {
	return min((roundTrip*3/2+ackDelayAllowance)<<min(max(attempt, 0)/2, 10), maxRetryInterval)
}

// sendAnswer sends a message that the neighbor elicits again if it is lost. Only a plain acknowledgement need not wake the neighbor.
func (s *Speaker) sendAnswer(now mesh.Time, site mesh.SiteID, answer *message) {
	data, urgency := answer.encode(), mesh.Urgent
	if answer.messageType == messageAck && len(answer.requests) == 0 {
		urgency = mesh.Routine
	}
	if s.counters.SentBytes += uint64(len(data)); len(data) > wire.MaxMessageSize {
		s.options.Network.SendReliable(now, site, data)
	} else {
		s.options.Network.SendToSite(now, site, urgency, data)
	}
}
