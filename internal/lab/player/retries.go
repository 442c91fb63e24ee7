package player

import (
	"slices"
	"sort"
	"time"

	"pathmesh.example/pathmesh/internal/lab/scenario"
)

// retryInterval is the period of a client's attempts to open a flow that was refused, shed or lost.
const retryInterval = time.Second

// retry is the next attempt at a flow whose previous attempt has failed.
type retry struct {
	time     time.Duration
	previous *liveFlow
}

func (s *Site) getNextRetryTime() time.Duration {
	if len(s.retries) == 0 {
		return scenario.Forever
	}
	return s.retries[0].time
}

// scheduleRetry plans the attempt after previous, a whole number of retryIntervals after its request, unless the flow ends first.
func (s *Site) scheduleRetry(now time.Duration, previous *liveFlow) {
	retryTime := now + retryInterval - (now-previous.requestTime)%retryInterval
	if retryTime >= previous.planned.End {
		return
	}
	index := sort.Search(len(s.retries), func(index int) bool { return s.retries[index].time > retryTime })
	s.retries = slices.Insert(s.retries, index, retry{time: retryTime, previous: previous})
}

// retryDueFlows makes the attempts that are due. One that finds the gateway stopped leaves no record.
func (s *Site) retryDueFlows(now time.Duration) {
	for s.getNextRetryTime() <= now {
		previous := s.retries[0].previous
		s.retries = s.retries[1:]
		if s.isStopped || now >= previous.planned.End {
			s.scheduleRetry(now, previous)
		} else {
			s.openFlow(now, previous.planned, previous)
		}
	}
}
