package groundtruth

import (
	"iter"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/mesh"
)

// MaxStartTime is the time within which a restarted gateway routes (P2).
const MaxStartTime = 2 * time.Second

func buildProcessTimelines(h *history.History) []timeline[history.ProcessState] {
	timelines := make([]timeline[history.ProcessState], len(h.Sites))
	for index := range timelines {
		timelines[index] = newTimeline(history.ProcessRunning)
		for _, change := range h.Sites[index].ProcessChanges {
			timelines[index].set(change.Time, change.State)
		}
	}
	return timelines
}

// GetProcessState returns the state of a gateway at instant, and the period for which that state lasted.
func (m *Model) GetProcessState(site mesh.SiteID, instant time.Duration) (history.ProcessState, history.Interval) {
	return m.processes[site-1].get(instant)
}

// IsRunning reports whether a gateway was neither paused nor stopped at instant.
func (m *Model) IsRunning(site mesh.SiteID, instant time.Duration) bool {
	state, _ := m.GetProcessState(site, instant)
	return state == history.ProcessRunning
}

// ListProcessStates yields the states of a gateway during interval, each with the whole period for which it lasted.
func (m *Model) ListProcessStates(site mesh.SiteID, interval history.Interval) iter.Seq2[history.ProcessState, history.Interval] {
	return func(yield func(history.ProcessState, history.Interval) bool) {
		for instant := interval.Start; instant < interval.End; {
			state, period := m.GetProcessState(site, instant)
			if !yield(state, period) {
				return
			}
			instant = period.End
		}
	}
}

// WasStopped reports whether a gateway had no process at some time in interval.
func (m *Model) WasStopped(site mesh.SiteID, interval history.Interval) bool {
	for state := range m.ListProcessStates(site, interval) {
		if state == history.ProcessStopped {
			return true
		}
	}
	return false
}

// buildStartups finds the periods from each restart until the new process delivered its first packet, or MaxStartTime had passed.
func (m *Model) buildStartups() {
	m.startups = map[mesh.SiteID][]history.Interval{}
	sites := m.History.ListSiteIDs()
	for _, site := range sites {
		process := &m.processes[site-1]
		for index, startTime := range process.starts[1:] {
			if process.values[index] != history.ProcessStopped {
				continue
			}
			startup := history.Interval{Start: startTime, End: startTime + MaxStartTime}
			for _, receiver := range sites {
				startup.End = min(startup.End, m.FindNextSiteDelivery(site, receiver, startTime))
			}
			m.startups[site] = append(m.startups[site], startup)
		}
	}
}

// FindStartup returns the period from the last restart of site by instant until its first packet showed that it had opened its sockets.
func (m *Model) FindStartup(site mesh.SiteID, instant time.Duration) (startup history.Interval, hasRestarted bool) {
	for _, period := range m.startups[site] {
		if period.Start <= instant {
			startup, hasRestarted = period, true
		}
	}
	return startup, hasRestarted
}
