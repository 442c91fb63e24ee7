package runner

import (
	"strings"
	"time"

	"pathmesh.example/pathmesh/internal/lab/datamodel"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/hosts"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// A restarted host cannot know how many flows and restarts its predecessor had.
	// So its own numbers begin at its restart count, shifted by these many bits.
	flowNumberShift   = 24
	planeRestartShift = 16

	maxNamedSiteCount = 6
)

// scheduleResendDelays reach beyond the time in which a host avoids a silent neighbor, and then that in which it reconnects.
var scheduleResendDelays = []time.Duration{300 * time.Millisecond, time.Second, 3 * time.Second}

// outageDriver turns each outage of a host into an emulated partition of its sites. That makes the end of
// the outage exact, and stops the modelled data packets, which would otherwise keep arriving from a dead host.
// The group serializes the calls that use its fields.
type outageDriver struct {
	inOutage map[int]bool // by host index
	// isolationStart is the lab time since which this host has found itself cut off, or 0.
	isolationStart time.Duration
	ownOutageStart time.Duration // of this host's latest outage
}

// HandleOutage implements hosts.Handler.
func (c *Cluster) HandleOutage(outage hosts.Outage) {
	d, isActive := &c.outages, outage.End == 0
	hasChanged, wasCutOff := d.inOutage[outage.Host] != isActive, c.isCutOff(c.group.Index())
	d.inOutage[outage.Host] = isActive
	if outage.Host == c.group.Index() {
		d.ownOutageStart = outage.Start
	}
	c.applyCutOff(outage.Host)
	if !c.isPlaying.Load() {
		return
	}
	if hasChanged && !wasCutOff {
		c.observeLag(outageLag, c.group.Now()-max(outage.NoticeTime, outage.End))
	}
	if !isActive && outage.Host != c.group.Index() {
		c.dataModel.noteHostRestart(c.listHostSites(outage.Host), outage.RestartCount)
	}
	c.dataModel.resendSchedules(outage.Host)
	if c.group.IsRoot() || outage.Host == c.group.Index() && hasChanged {
		c.logOutage(outage)
	}
}

func (c *Cluster) logOutage(outage hosts.Outage) {
	if outage.End != 0 {
		c.options.Logf("%s host %d is back after %.1f s; it has restarted %d times",
			FormatRunTime(outage.End-c.origin), outage.Host, (outage.End - outage.Start).Seconds(), outage.RestartCount)
		return
	}
	c.options.Logf("%s host %d has been silent for %.2f s and counts as failed, with %s",
		FormatRunTime(outage.NoticeTime-c.origin), outage.Host, (outage.NoticeTime - outage.Start).Seconds(), c.describeHostSites(outage.Host))
}

// HandleIsolation implements hosts.Handler. The root may have heard this host meanwhile, so the time before an outage is a disturbance.
func (c *Cluster) HandleIsolation(isIsolated bool) {
	d, now := &c.outages, c.group.Now()
	if isIsolated {
		d.isolationStart = now
		c.applyCutOff(c.group.Index())
		return
	}
	endTime := now
	if d.inOutage[c.group.Index()] {
		endTime = d.ownOutageStart
	}
	if d.isolationStart < endTime {
		for id := range c.sites {
			c.disturbances.bySite.Add(history.Disturbance{Start: d.isolationStart, End: endTime, Kind: history.DisturbanceLoss, Site: id})
		}
	}
	d.isolationStart = 0
	c.applyCutOff(c.group.Index())
	c.HandleReconnection(c.group.Index())
}

// HandleReconnection implements hosts.Handler.
func (c *Cluster) HandleReconnection(hostIndex int) {
	if c.isPlaying.Load() {
		c.dataModel.resendSchedules(hostIndex)
	}
}

func (c *Cluster) isCutOff(hostIndex int) bool {
	return c.outages.inOutage[hostIndex] || hostIndex == c.group.Index() && c.outages.isolationStart != 0
}

func (c *Cluster) applyCutOff(hostIndex int) {
	// The index is negative, so that it differs from that of every event of the scenario.
	event := scenario.Event{Index: -1 - hostIndex, Action: scenario.ActionPartition, Direction: scenario.DirectionBoth}
	event.Sites = c.listHostSites(hostIndex)
	isCutOff := c.isCutOff(hostIndex)
	for _, id := range event.Sites {
		c.emulator.SetCutOff(id, isCutOff)
	}
	c.dataModel.updateEnvironment(func(environment *datamodel.Environment) { environment.Network.SetFault(event, isCutOff) })
	if hostIndex == c.group.Index() {
		c.links.setCutOff(isCutOff)
	}
}

func (c *Cluster) listHostSites(hostIndex int) []mesh.SiteID {
	return listHostSites(c.hostIndexes, hostIndex)
}

func listHostSites(hostIndexes []int, hostIndex int) (ids []mesh.SiteID) {
	for id := 1; id < len(hostIndexes); id++ {
		if hostIndexes[id] == hostIndex {
			ids = append(ids, mesh.SiteID(id))
		}
	}
	return ids
}

func (c *Cluster) describeHostSites(hostIndex int) string {
	var names []string
	for _, id := range c.listHostSites(hostIndex) {
		names = append(names, c.scenario.Topology.Site(id).Name)
	}
	switch {
	case len(names) == 0:
		return "no gateway"
	case len(names) > maxNamedSiteCount:
		names = append(names[:maxNamedSiteCount], "others")
	}
	return strings.Join(names, ", ")
}

// noteHostRestart ends the data packets of the processes that sites had before their host's restart number restartCount.
func (d *modelledDataPlane) noteHostRestart(sites []mesh.SiteID, restartCount int) {
	if d == nil {
		return
	}
	for _, site := range d.cluster.sites {
		d.updatePlane(site, func(plane *datamodel.Plane) {
			for _, id := range sites {
				plane.NotePeerRestart(d.cluster.Now(), id, uint32(restartCount)<<planeRestartShift)
			}
		})
	}
}

// resendSchedules repeats the schedules that may have been lost at the host with hostIndex. It does so again after each of
// scheduleResendDelays, because the hosts on their way may not have noticed the change yet, and nothing acknowledges a schedule.
func (d *modelledDataPlane) resendSchedules(hostIndex int) {
	if d == nil {
		return
	}
	d.resendSchedulesOnce(hostIndex)
	for _, delay := range scheduleResendDelays {
		time.AfterFunc(delay, func() { d.resendSchedulesOnce(hostIndex) })
	}
}

func (d *modelledDataPlane) resendSchedulesOnce(hostIndex int) {
	c := d.cluster
	if c.ctx.Err() != nil {
		return
	}
	for _, site := range c.sites {
		d.updatePlane(site, func(plane *datamodel.Plane) {
			plane.ResendSchedules(func(receiver mesh.SiteID) bool {
				destination := c.hostIndexes[receiver]
				return destination != c.group.Index() && c.group.IsOnRoute(hostIndex, destination)
			})
		})
	}
}

// resumePlayback joins a run that began before this process. Its gateways reboot, and its clients open their flows anew.
func (c *Cluster) resumePlayback() error {
	restartCount := c.group.RestartCount()
	c.options.Logf("the run has begun, so this host's gateways restart from %s", c.launcher.Directory())
	origin, err := c.group.ReduceMax(originBarrier, 0)
	if err != nil {
		return err
	}
	c.origin = time.Duration(origin)
	c.group.BeginRun()
	if err := c.group.WaitForAdmission(); err != nil {
		return err
	}
	c.faults = newFaultDriver(c)
	killedSites, err := c.faults.catchUp()
	if err != nil {
		return err
	}
	for id, site := range c.sites {
		c.hasLostDisks = c.hasLostDisks || !site.gateway.HasData()
		site.recorder.StartFlowsAt(uint32(restartCount) << flowNumberShift)
		c.dataModel.usePlane(site, func(plane *datamodel.Plane) { plane.SetRestartCount(uint32(restartCount) << planeRestartShift) })
		site.restartGateway(scenario.DiskIntact, true)
		if killedSites[id] {
			if err := site.killGateway(); err != nil {
				return err
			}
		}
		site.mutex.Lock()
		site.player.SkipUntil(c.Now())
		site.mutex.Unlock()
	}
	c.playbackStart = c.Now()
	return c.startTasks()
}
