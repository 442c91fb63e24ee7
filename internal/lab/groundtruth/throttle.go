package groundtruth

import (
	"iter"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
)

// buildThrottles returns the timelines of the classes that a rate limit ever held back.
func buildThrottles(records []history.Throttle) map[history.TrafficClass]*timeline[history.Withheld] {
	throttles := map[history.TrafficClass]*timeline[history.Withheld]{}
	for _, record := range records {
		if throttles[record.TrafficClass] == nil {
			throttles[record.TrafficClass] = new(newTimeline(history.Withheld{}))
		}
		throttles[record.TrafficClass].set(record.Time, record.Withheld)
	}
	return throttles
}

// SplitByThrottle yields consecutive parts of interval, each with the fractions of its rate that rate limits kept flow
// from sending in the forward and in the return direction of route. A flow is in the class of its policy's first priority.
func (m *Model) SplitByThrottle(flow *history.Flow, route Route, interval history.Interval) iter.Seq2[history.Interval, [2]float64] {
	return func(yield func(history.Interval, [2]float64) bool) {
		var directions [2]*timeline[history.Withheld]
		if len(m.throttles) > 0 {
			initial, _ := m.GetPolicy(flow.Policy, -scenario.Forever)
			priority := uint8(initial.Priority)
			directions[0] = m.throttles[history.TrafficClass{Source: route.Source, Path: route.Forward, Priority: priority}]
			directions[1] = m.throttles[history.TrafficClass{
				Source: route.Return.Site, Path: route.Return.Reverse(route.Source), Priority: priority,
			}]
		}
		for remainder := interval; !remainder.IsEmpty(); {
			var fractions [2]float64
			part := remainder
			for index, direction := range directions {
				var endTime time.Duration
				fractions[index], endTime = getWithheld(direction, flow.Elastic, remainder.Start)
				part.End = min(part.End, endTime)
			}
			if !yield(part, fractions) {
				return
			}
			remainder.Start = part.End
		}
	}
}

// getWithheld returns the fraction at instant, and until when it holds. throttle may be nil.
func getWithheld(throttle *timeline[history.Withheld], elastic bool, instant time.Duration) (float64, time.Duration) {
	if throttle == nil {
		return 0, scenario.Forever
	}
	withheld, period := throttle.get(instant)
	if elastic {
		return withheld.Elastic, period.End
	}
	return withheld.Inelastic, period.End
}
