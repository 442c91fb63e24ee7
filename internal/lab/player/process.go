package player

import (
	"slices"

	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
)

// processFaults tracks the overlapping kill and pause events of one gateway.
type processFaults struct {
	killCount   int
	disk        scenario.Disk // the most destructive of the overlapping kills
	reboot      bool
	pauseEvents []int // the indexes of the events that keep the current process paused
}

func (t *Timeline) getProcessFaults(site mesh.SiteID) *processFaults {
	if t.processes[site] == nil {
		t.processes[site] = &processFaults{disk: scenario.DiskIntact}
	}
	return t.processes[site]
}

// setKill begins or ends a kill event. The gateway restarts when the last overlapping one ends.
func (t *Timeline) setKill(event *scenario.Event, site mesh.SiteID, active bool) error {
	process := t.getProcessFaults(site)
	if !active {
		process.killCount--
		if process.killCount > 0 {
			return nil
		}
		delete(t.processes, site)
		return t.cluster.StartGateway(site, process.disk, process.reboot)
	}
	if event.Disk != scenario.DiskIntact && process.disk != scenario.DiskEmpty {
		process.disk = event.Disk
	}
	process.reboot = process.reboot || event.Reboot
	process.pauseEvents = nil
	process.killCount++
	if process.killCount > 1 {
		return nil
	}
	return t.cluster.KillGateway(site)
}

// setPause begins or ends a pause event, which affects only the process that
// exists when it begins. That process resumes when the last overlapping one ends.
func (t *Timeline) setPause(event *scenario.Event, site mesh.SiteID, active bool) error {
	process := t.getProcessFaults(site)
	wasPaused := len(process.pauseEvents) > 0
	process.pauseEvents = slices.DeleteFunc(process.pauseEvents, func(index int) bool { return index == event.Index })
	if active && process.killCount == 0 {
		process.pauseEvents = append(process.pauseEvents, event.Index)
	}
	switch isPaused := len(process.pauseEvents) > 0; {
	case isPaused == wasPaused:
		return nil
	case isPaused:
		return t.cluster.PauseGateway(site)
	}
	return t.cluster.ResumeGateway(site)
}
