package probe

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// A notice is a probe ahead of the schedule. A hub that sent one to every peer at once would be late
// with its scheduled probes, and the tests that this starts cost many times more than the notices.
const (
	// maxNoticeBurstSize notices leave at once. It covers the peers of a branch.
	maxNoticeBurstSize = 64
	// noticePeriod is the time over which the others are spread. Most paths in use have a scheduled probe first.
	noticePeriod = time.Second
)

// sendNotice sends a probe ahead of the schedule, if the budget allows, so that the peer gets its counts and reports at once.
func (p *Prober) sendNotice(now mesh.Time, monitor *Monitor) {
	if monitor.state == StateAlive && p.options.MissCount == 1 && p.mayProbeOptionally(now, monitor) {
		p.budget.spentCount++
		p.sendProbe(now, monitor, mesh.Routine, false)
	}
}

// deferNotice sends a notice within noticePeriod, unless another probe leaves on the path of monitor before it.
func (p *Prober) deferNotice(now mesh.Time, monitor *Monitor) {
	delay := noticePeriod * time.Duration(monitor.Peer.phase) >> 32
	monitor.noticeTime = min(monitor.noticeTime, now.Add(delay))
	p.updateWorkTime(monitor)
}

// sendNews sends the estimates that have risen to the peers whose flows they may steer.
func (p *Prober) sendNews(now mesh.Time) {
	noticeCount := 0
	for _, monitor := range p.monitors {
		if !monitor.hasNews(now) {
			continue
		}
		noticeCount++
		if noticeCount <= maxNoticeBurstSize {
			p.sendNotice(now, monitor)
		} else {
			p.deferNotice(now, monitor)
		}
	}
}

func (m *Monitor) hasNews(now mesh.Time) bool {
	if m.demand.announcedRate == RateNone || m.state != StateAlive || m.noticeTime != mesh.Never {
		return false
	}
	ofSite, ofPath := m.samples.HasNews(now)
	return ofPath && m.Peer.ownsFlows() || ofSite && (m.demand.isInUseByPeer || m == m.Peer.fastest)
}
