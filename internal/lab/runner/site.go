package runner

import (
	"sync"
	"time"

	"pathmesh.example/pathmesh/internal/lab/datamodel"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/launcher"
	"pathmesh.example/pathmesh/internal/lab/player"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/shaping"
	"pathmesh.example/pathmesh/internal/sys/wakeup"
)

// requestInterval is the resolution of request times. All sites wake at its multiples, and so share the threads' wake-ups.
const requestInterval = 10 * time.Millisecond

// site connects one player.Site to one gateway process.
type site struct {
	cluster    *Cluster
	spec       *scenario.Site
	gateway    *launcher.Gateway
	recorder   *history.Recorder
	metricsURL string // empty unless the lab samples the gateway's load
	// deadlineChanged wakes runPlayer.
	deadlineChanged chan struct{}

	dataPlane    *datamodel.Plane // see planeAccess
	planeAccess  planeAccess
	readingCount int // in the last report of counters; guarded by planeAccess.mutex

	// mutex guards the fields below. The clock is read while it is held, so records are in time order.
	mutex   sync.Mutex
	player  *player.Site
	session *session // of the current or the last process
	siteStatus
}

// siteStatus is what progress lines and the live view show of a site.
type siteStatus struct {
	state   history.ProcessState
	version uint64
	flows   FlowCounts
}

func (s *site) createGateway() (err error) {
	c, id := s.cluster, s.spec.ID
	s.state, s.deadlineChanged = history.ProcessRunning, make(chan struct{}, 1)
	if s.gateway, err = c.launcher.AddGateway(c.genesis.Site(id), c.scenario.SiteKey(id), c.gatewayPort, c.getImportTable(id)); err != nil {
		return err
	}
	s.gateway.Namespace = c.routes.namespace
	s.scheduleGateway()
	options := player.SiteOptions{
		Scenario: c.scenario, Genesis: c.genesis, Site: id, Client: playerClient{s}, Recorder: s.recorder, OnFlowLoad: c.links.addFlowLoad,
	}
	if c.packets != nil {
		s.gateway.Namespace, options.OnFlowPath = c.packets.Namespace(id), s.setPacketFlowPath
		options.OnFlowLoad = func(shaping.FlowLoad) {} // The packets are the load.
	}
	s.player, err = player.NewSite(options)
	return err
}

// runPlayer opens and closes flows and submits edits until the end of the run.
func (s *site) runPlayer() error {
	c := s.cluster
	timer := time.NewTimer(0)
	for {
		select {
		case <-timer.C:
		case <-s.deadlineChanged:
		case <-c.ctx.Done():
			return nil
		}
		timer.Reset(s.advancePlayer().Truncate(requestInterval) + requestInterval - c.Now())
	}
}

// advancePlayer returns the next deadline.
func (s *site) advancePlayer() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.cluster.Now()
	if now >= s.cluster.scenario.EndTime() {
		return scenario.Forever
	}
	s.cluster.observeLag(requestLag, now-s.player.NextDeadline())
	s.player.Advance(now)
	return s.player.NextDeadline()
}

func (s *site) setProcessState(state history.ProcessState) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if state == history.ProcessStopped {
		s.session.cancel()
	}
	s.session.markStateChangeLocked()
	s.state = state
	s.player.HandleProcessChange(s.cluster.Now(), state)
	s.cluster.dataModel.updatePlane(s, func(plane *datamodel.Plane) { plane.SetProcessState(s.cluster.Now(), state) })
	wakeup.Send(s.deadlineChanged)
}

func (s *site) killGateway() error {
	<-s.getSession().launched
	s.recordUsage(false)
	s.setProcessState(history.ProcessStopped)
	s.cluster.network.MarkSiteStopped(s.spec.ID)
	return s.gateway.Kill()
}

// restartGateway does not wait for the process, so that many restarts do not delay the next fault.
func (s *site) restartGateway(disk scenario.Disk, reboot bool) {
	s.cluster.network.MarkSiteStarting(s.spec.ID)
	for _, receiver := range s.cluster.sites {
		receiver.recorder.RecordSenderRestart(s.spec.ID, s.cluster.group.Now())
	}
	s.startSession(disk, reboot)
	s.setProcessState(history.ProcessRunning)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.player.ReopenFlows(reboot)
}

func (s *site) pauseGateway() error {
	<-s.getSession().launched
	s.setProcessState(history.ProcessPaused)
	return s.gateway.Pause()
}

func (s *site) resumeGateway() error {
	s.setProcessState(history.ProcessRunning)
	return s.gateway.Resume()
}

func (s *site) getSession() *session {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.session
}

func (s *site) readStatus() siteStatus {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.siteStatus
}

func (s *site) hasPendingEdits() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.player.HasPendingEdits()
}
