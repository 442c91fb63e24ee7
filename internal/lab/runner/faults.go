package runner

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/player"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
)

// leaderQueryTimeout bounds the delay that a replica that is still starting adds to an event.
const leaderQueryTimeout = 300 * time.Millisecond

// faultDriver plays the timeline in real time. Every host plays all link faults,
// and the process faults of its own sites. It implements player.Cluster.
type faultDriver struct {
	cluster         *Cluster
	deadlineChanged chan struct{} // wakes run

	mutex       sync.Mutex // guards the fields below
	timeline    *player.Timeline
	events      []scenario.Event // the scenario's, then those of AddFault; healing sets End
	loggedCount int              // of timeline.Faults

	leaderQueryCount int
	// killedSites is nil except during catchUp, when it stands in for the processes of this host.
	killedSites map[mesh.SiteID]bool
}

func newFaultDriver(c *Cluster) *faultDriver {
	f := &faultDriver{cluster: c, deadlineChanged: make(chan struct{}, 1), events: slices.Clone(c.scenario.Events)}
	f.timeline = player.NewTimeline(c.scenario, f)
	return f
}

// run applies exactly the steps before the end of the run, so all hosts make the same calls of FindLeader.
func (f *faultDriver) run() error {
	c := f.cluster
	for {
		deadline, err := f.advanceTimeline()
		if err != nil || deadline >= c.scenario.EndTime() && !c.options.Interactive {
			return err
		}
		select {
		case <-time.After(deadline - c.Now()):
		case <-f.deadlineChanged:
		case <-c.ctx.Done():
			return nil
		}
	}
}

// catchUp applies the steps that a restarted host has missed, without touching a process. It returns the sites that must be down.
func (f *faultDriver) catchUp() (map[mesh.SiteID]bool, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	killedSites := map[mesh.SiteID]bool{}
	f.killedSites = killedSites
	err := f.timeline.Advance(min(f.cluster.Now(), f.cluster.scenario.EndTime()-1))
	f.killedSites, f.loggedCount = nil, len(f.timeline.Faults())
	return killedSites, err
}

// advanceTimeline applies and logs the due steps, and returns the next deadline.
func (f *faultDriver) advanceTimeline() (time.Duration, error) {
	c := f.cluster
	f.mutex.Lock()
	defer f.mutex.Unlock()
	deadline := f.timeline.NextDeadline()
	now := min(c.Now(), c.scenario.EndTime()-1)
	if c.group.HostCount() > 1 {
		// The history gets the scheduled time, which no host precedes. Each records how much later it applied the step.
		now = min(now, deadline)
	}
	err := f.timeline.Advance(now)
	c.observeLag(faultLag, c.Now()-deadline)
	for _, fault := range f.timeline.Faults()[f.loggedCount:] {
		f.loggedCount++
		if fault.RampStep > 0 {
			continue
		}
		phase := "ends"
		if fault.Active {
			phase = "begins"
		}
		event := f.events[fault.Event]
		if event.TargetsLeader {
			event = event.ResolveLeader(fault.Leader)
		}
		c.options.Logf("%s fault %d %s: %s", FormatRunTime(fault.Time), fault.Event+1, phase, c.scenario.DescribeEvent(event))
	}
	return f.timeline.NextDeadline(), err
}

func (f *faultDriver) FindLeader() mesh.SiteID {
	var localLeader mesh.SiteID
	if f.killedSites == nil {
		localLeader = f.cluster.findLocalLeader()
	}
	f.leaderQueryCount++
	leader, _ := f.cluster.group.ReduceMax(fmt.Sprint("leader query ", f.leaderQueryCount), int64(localLeader)) // an error has stopped the cluster
	return mesh.SiteID(leader)
}

func (f *faultDriver) SetLinkFault(event *scenario.Event, active bool) error {
	f.cluster.network.SetFault(event, active)
	return nil
}

func (f *faultDriver) RebindUplink(uplink scenario.UplinkID) error {
	f.cluster.network.RebindUplink(uplink)
	f.cluster.dataModel.rebindUplink(uplink)
	return nil
}

// SaveDisk copies in the background, so that many copies do not delay the next fault.
func (f *faultDriver) SaveDisk(id mesh.SiteID) error {
	return f.applyToLocalSite(id, func(s *site) error {
		f.cluster.startWorker(s.gateway.SaveDisk)
		return nil
	})
}

func (f *faultDriver) StartGateway(id mesh.SiteID, disk scenario.Disk, reboot bool) error {
	delete(f.killedSites, id)
	f.cluster.dataModel.setProcessState(id, history.ProcessRunning)
	return f.applyToLocalSite(id, func(s *site) error {
		s.restartGateway(disk, reboot)
		return nil
	})
}

func (f *faultDriver) KillGateway(id mesh.SiteID) error {
	if f.killedSites != nil {
		f.killedSites[id] = true
	}
	f.cluster.dataModel.setProcessState(id, history.ProcessStopped)
	return f.applyToLocalSite(id, (*site).killGateway)
}

func (f *faultDriver) PauseGateway(id mesh.SiteID) error {
	f.cluster.dataModel.setProcessState(id, history.ProcessPaused)
	return f.applyToLocalSite(id, (*site).pauseGateway)
}

func (f *faultDriver) ResumeGateway(id mesh.SiteID) error {
	f.cluster.dataModel.setProcessState(id, history.ProcessRunning)
	return f.applyToLocalSite(id, (*site).resumeGateway)
}

func (f *faultDriver) applyToLocalSite(id mesh.SiteID, apply func(*site) error) error {
	if site := f.cluster.sites[id]; site != nil && f.killedSites == nil {
		return apply(site)
	}
	return nil
}

// findLocalLeader returns the first replica of this host to answer that it leads, or 0.
func (c *Cluster) findLocalLeader() mesh.SiteID {
	ctx, cancel := context.WithTimeout(c.ctx, leaderQueryTimeout)
	defer cancel()
	replicas := c.listRunningReplicas()
	answers := make(chan mesh.SiteID, len(replicas))
	for _, replica := range replicas {
		go func() {
			var answer mesh.SiteID
			if status, err := replica.getSession().client.Config.GetLocalState(ctx, &pathmeshv1.GetLocalStateRequest{}); err == nil &&
				status.IsLeader {
				answer = replica.spec.ID
			}
			answers <- answer
		}()
	}
	for range replicas {
		if leader := <-answers; leader != 0 {
			return leader
		}
	}
	return 0
}
