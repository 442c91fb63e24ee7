package runner

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/client"
	"pathmesh.example/pathmesh/internal/lab/datamodel"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/hosts"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/shaping"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/clock"
)

const (
	// dataStepInterval is a voice flow's packet interval. A shorter step would mostly find nothing to draw.
	dataStepInterval = 20 * time.Millisecond
	// stepsPerReport gives the report interval that the Flow API recommends.
	stepsPerReport = int(client.CountersInterval / dataStepInterval)
	// sitesPerDataWorker keeps each goroutine below a tenth of a core or so.
	sitesPerDataWorker = 50
	// streamsPerDataWorker does the same for a hub, whose step can exceed one core.
	streamsPerDataWorker = 4000
	// From minCoarseHubSiteCount sites, drawing each packet of a hub would take much of its host.
	minCoarseHubSiteCount = 500
)

// modelledDataPlane is the external data plane of this host's gateways: it
// steps their datamodel planes and reports the counts through the Flow API.
// Its methods do nothing on a nil receiver, which stands for a run without the model.
type modelledDataPlane struct {
	cluster     *Cluster
	clockOffset time.Duration // the gateways' clock minus the run time
	// isInterrupted is set, by site ID, by the first rebind or process fault. The control packets of other sites tell the planes nothing.
	isInterrupted []atomic.Bool

	// mutex guards environment, and is locked after planeAccess.mutex. A caller of a plane holds both, this one for reading.
	mutex       sync.RWMutex
	environment *datamodel.Environment

	// Link states wait for the next step, so that their sender, which also carries packets, does not wait for the current one.
	pendingMutex  sync.Mutex
	pendingStates []underlay.LinkState
}

func newModelledDataPlane(c *Cluster) *modelledDataPlane {
	d := &modelledDataPlane{cluster: c, environment: datamodel.NewEnvironment(underlay.NewNetwork(c.scenario.Topology))}
	d.isInterrupted = make([]atomic.Bool, len(c.scenario.Topology.Sites)+1)
	for id, site := range c.sites {
		site.dataPlane = datamodel.NewPlane(datamodel.Options{
			Site: id, Environment: d.environment, StepInterval: dataStepInterval, StreamsPerWorker: streamsPerDataWorker, BatchesSchedules: true,
			DrawsOncePerStep: len(c.scenario.Topology.Sites) >= minCoarseHubSiteCount && site.spec.Named,
			Random:           c.scenario.NewRandom("data packets", int(id)), SendSchedule: d.sendSchedule,
			OnLimitChange: func(change shaping.LimitChange) { c.links.addLimitChange(change) },
			OnStandbyLoad: func(load shaping.FlowLoad) { c.links.addFlowLoad(load) }, OnStandbyChange: site.recorder.RecordStandbyChange,
			OnRepairChange: site.recorder.RecordRepairChange,
		}, 0)
	}
	return d
}

func (d *modelledDataPlane) updateEnvironment(update func(*datamodel.Environment)) {
	if d == nil {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	update(d.environment)
}

func (d *modelledDataPlane) queueLinkStates(states []underlay.LinkState) {
	if d == nil {
		return
	}
	d.pendingMutex.Lock()
	defer d.pendingMutex.Unlock()
	d.pendingStates = append(d.pendingStates, states...)
}

func (d *modelledDataPlane) applyLinkStates(environment *datamodel.Environment) {
	d.pendingMutex.Lock()
	defer d.pendingMutex.Unlock()
	setLinkStates(environment.Network, d.pendingStates)
	d.pendingStates = d.pendingStates[:0]
}

// setProcessState records a change of any host's gateway.
func (d *modelledDataPlane) setProcessState(id mesh.SiteID, state history.ProcessState) {
	d.updateEnvironment(func(environment *datamodel.Environment) {
		d.isInterrupted[id].Store(true)
		environment.SetProcessState(d.cluster.Now(), id, state)
	})
}

func (d *modelledDataPlane) rebindUplink(uplink scenario.UplinkID) {
	d.updateEnvironment(func(environment *datamodel.Environment) {
		d.isInterrupted[uplink.Site].Store(true)
		environment.RebindUplink(d.cluster.Now(), uplink)
	})
}

// recordDelivery takes a control packet's delivery in lab time.
func (d *modelledDataPlane) recordDelivery(id mesh.SiteID, delivery history.Delivery) {
	if d == nil || !d.isInterrupted[id].Load() && !d.isInterrupted[delivery.From.Site].Load() {
		return
	}
	tunnel := underlay.Tunnel{From: delivery.From, To: scenario.UplinkID{Site: id, Index: delivery.To}}
	sendTime, arrivalTime := delivery.SendTime-d.cluster.origin, delivery.ArrivalTime-d.cluster.origin
	d.updatePlane(d.cluster.sites[id], func(plane *datamodel.Plane) { plane.RecordControlPacket(arrivalTime, tunnel, sendTime) })
}

func (d *modelledDataPlane) sendSchedule(schedule datamodel.Schedule) {
	c := d.cluster
	if receiver := c.sites[schedule.Path.Site]; receiver != nil {
		receiver.dataPlane.ReceiveSchedule(schedule)
	} else {
		payload := appendRecords(nil, []datamodel.Schedule{schedule})
		c.group.QueueFrame(c.hostIndexes[schedule.Path.Site], hosts.KindSchedules, payload, c.origin+schedule.Time)
	}
}

func (d *modelledDataPlane) handleScheduleFrame(payload []byte) error {
	c := d.cluster
	schedules, _, err := decodeRecords(payload, func(schedule datamodel.Schedule) bool {
		return hasPath(c.scenario.Topology, schedule.Sender, schedule.Path) && c.sites[schedule.Path.Site] != nil && schedule.Spacing.IsValid()
	})
	for _, schedule := range schedules {
		c.sites[schedule.Path.Site].dataPlane.ReceiveSchedule(schedule)
	}
	return err
}

// start begins the steps, which continue until the cluster stops. The run time must have its origin.
func (d *modelledDataPlane) start() {
	if d == nil {
		return
	}
	c := d.cluster
	d.clockOffset = time.Duration(clock.Read()) - c.Now()
	for sites := range slices.Chunk(slices.Collect(maps.Values(c.sites)), sitesPerDataWorker) {
		for _, site := range sites {
			d.usePlane(site, func(plane *datamodel.Plane) { plane.SetClockOffset(d.clockOffset) })
		}
		c.startWorker(func() error { return d.runSteps(sites) })
	}
}

func (d *modelledDataPlane) runSteps(sites []*site) error {
	c := d.cluster
	for dueIndex := int(c.playbackStart / dataStepInterval); ; {
		dueTime := time.Duration(dueIndex) * dataStepInterval
		if err := sleep(c.ctx, dueTime-c.Now()); err != nil {
			return err
		}
		// One step replaces all that are due, so that lag cannot accumulate.
		stepIndex := max(dueIndex, int(c.Now()/dataStepInterval))
		stepTime := time.Duration(stepIndex) * dataStepInterval
		d.updateEnvironment(d.applyLinkStates)
		var backlog time.Duration
		for _, site := range sites {
			// The sites take turns to report, so that their gateways do not all wake together.
			d.stepPlane(site, stepTime, (stepIndex+int(site.spec.ID))%stepsPerReport <= stepIndex-dueIndex)
			backlog = max(backlog, site.planeAccess.measureBacklog())
		}
		lag := max(c.Now()-dueTime, backlog)
		previousMax := c.observeLag(dataStepLag, lag)
		if lag/maxLag > previousMax/maxLag {
			c.options.Logf("%s a step of the data plane ended %v late", FormatRunTime(c.Now()), lag.Round(time.Millisecond))
		}
		dueIndex = stepIndex + 1
	}
}

// stepPlane advances the plane of s and, if isReportDue, sends its counters to the gateway.
func (d *modelledDataPlane) stepPlane(s *site, stepTime time.Duration, isReportDue bool) {
	var session *session
	if isReportDue { // The plane then has at least the process changes of this session.
		session = s.getReportingSession()
	}
	var readings []pathReading
	d.usePlaneWithin(s, maxCatchUpDuration, func(plane *datamodel.Plane) {
		if plane.Step(stepTime); session == nil {
			return
		}
		readings = make([]pathReading, 0, s.readingCount+s.readingCount/8)
		for path, counters := range plane.ReadChangedCounters(stepTime) {
			readings = append(readings, pathReading{path: path, counters: counters, sentBytes: plane.ReadSentBytes(stepTime, path)})
		}
		s.readingCount = len(readings)
	})
	if session == nil {
		return
	}
	// The run time follows another host's clock, so it may drift ahead.
	gatewayTime := min(mesh.Time(stepTime+d.clockOffset), clock.Read())
	commands := client.NewReportCountersCommands(countersRequestID, int64(gatewayTime), encodeReadings(readings, gatewayTime))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, command := range commands {
		session.queueCommandLocked(command)
	}
}

// getReportingSession returns nil unless the gateway runs and has a flow stream.
func (s *site) getReportingSession() *session {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.state != history.ProcessRunning || !s.session.isConnected.Load() {
		return nil
	}
	return s.session
}

// pathReading is the counters of one path at one time.
type pathReading struct {
	path      mesh.Path
	counters  mesh.DataCounters
	sentBytes mesh.SentBytes
}

// encodeReadings returns messages that point into readings. It allocates them together, because a hub has tens of thousands.
func encodeReadings(readings []pathReading, gatewayTime mesh.Time) []*pathmeshv1.PathCounters {
	messages, pointers := make([]pathmeshv1.PathCounters, len(readings)), make([]*pathmeshv1.PathCounters, len(readings))
	for index := range readings {
		reading, counters := &readings[index], &readings[index].counters
		messages[index] = pathmeshv1.PathCounters{
			Path: encodePath(reading.path), Sent: counters.Sent, Received: counters.Received, Expected: counters.Expected,
			DelayCount: counters.DelayCount, DelaySumUs: counters.DelaySum, JitterSumUs: counters.JitterSum,
			LatestTransitUs: counters.LatestTransit, ArrivalBoottimeNs: int64(min(counters.ArrivalTime, gatewayTime)),
		}
		if pointers[index] = &messages[index]; reading.sentBytes != (mesh.SentBytes{}) {
			messages[index].SentBytes = reading.sentBytes[:]
		}
	}
	return pointers
}
