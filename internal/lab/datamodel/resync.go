package datamodel

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// These methods serve a run on many hosts, in which a fault of a host loses schedules or a whole Plane.

// SetRestartCount makes a new plane the successor of all that its site had with a lower count.
func (p *Plane) SetRestartCount(restartCount uint32) { p.restartCount = restartCount }

// NotePeerRestart ends the schedules of site, unless its plane with restartCount has already sent one.
func (p *Plane) NotePeerRestart(now time.Duration, site mesh.SiteID, restartCount uint32) {
	if restartCount > p.peerRestartCounts[site] {
		p.handlePeerRestart(now, site, restartCount)
	}
}

// ResendSchedules sends the current schedules for the selected sites again, without their padding.
func (p *Plane) ResendSchedules(isSelected func(receiver mesh.SiteID) bool) {
	for _, s := range p.orderedStreams {
		if schedule := s.outbound.schedule; schedule.Sender != 0 && isSelected(s.path.Site) {
			schedule.PaddingCount = 0
			p.options.SendSchedule(schedule)
		}
	}
}
