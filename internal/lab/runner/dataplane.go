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
	"pathmesh.example/pathmesh/internal/units"
)

const (
	// dataStepInterval is a voice flow's packet interval. A shorter step would mostly find nothing to draw.
	dataStepInterval = 20 * time.Millisecond
	// stepsPerReport gives the report interval that the Flow API recommends.
	stepsPerReport = int(client.CountersInterval / dataStepInterval)
	// stepTimePerPause leaves a site's mutex free between late steps, which would otherwise admit one response of its gateway each.
	stepTimePerPause = 8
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
	// isInterrupted is set by the first rebind or process fault. Until then, control packets tell the planes nothing.
	isInterrupted atomic.Bool

	// mutex guards environment, and is locked after site.mutex. A caller of a plane holds both, this one for reading.
	mutex       sync.RWMutex
	environment *datamodel.Environment

	// Link states wait for the next step, so that their sender, which also carries packets, does not wait for the current one.
	pendingMutex  sync.Mutex
	pendingStates []underlay.LinkState
}

func newModelledDataPlane(c *Cluster) *modelledDataPlane {
	d := &modelledDataPlane{cluster: c, environment: datamodel.NewEnvironment(underlay.NewNetwork(c.scenario.Topology))}
	for id, site := range c.sites {
		site.dataPlane = datamodel.NewPlane(datamodel.Options{
			Site: id, Environment: d.environment, StepInterval: dataStepInterval, StreamsPerWorker: streamsPerDataWorker,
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

// usePlaneLocked calls use with the plane of s, whose mutex the caller holds.
func (d *modelledDataPlane) usePlaneLocked(s *site, use func(*datamodel.Plane)) {
	if d == nil {
		return
	}
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	use(s.dataPlane)
}

func (d *modelledDataPlane) usePlane(s *site, use func(*datamodel.Plane)) {
	if d == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	d.usePlaneLocked(s, use)
}

// setProcessState records a change of any host's gateway.
func (d *modelledDataPlane) setProcessState(id mesh.SiteID, state history.ProcessState) {
	d.updateEnvironment(func(environment *datamodel.Environment) {
		d.isInterrupted.Store(true)
		environment.SetProcessState(d.cluster.Now(), id, state)
	})
}

func (d *modelledDataPlane) rebindUplink(uplink scenario.UplinkID) {
	d.updateEnvironment(func(environment *datamodel.Environment) {
		d.isInterrupted.Store(true)
		environment.RebindUplink(d.cluster.Now(), uplink)
	})
}

// recordDelivery takes a control packet's delivery in lab time.
func (d *modelledDataPlane) recordDelivery(id mesh.SiteID, delivery history.Delivery) {
	if d == nil || !d.isInterrupted.Load() {
		return
	}
	tunnel := underlay.Tunnel{From: delivery.From, To: scenario.UplinkID{Site: id, Index: delivery.To}}
	sendTime, arrivalTime := delivery.SendTime-d.cluster.origin, delivery.ArrivalTime-d.cluster.origin
	d.usePlane(d.cluster.sites[id], func(plane *datamodel.Plane) { plane.RecordControlPacket(arrivalTime, tunnel, sendTime) })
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

// sendPaddingLocked executes a gateway's request. It ignores a path to a site that an operator added.
func (d *modelledDataPlane) sendPaddingLocked(s *site, request *pathmeshv1.PaddingRequest) {
	d.usePlaneLocked(s, func(plane *datamodel.Plane) {
		if c, path := d.cluster, decodePath(request.Path); hasPath(c.scenario.Topology, s.spec.ID, path) {
			c.links.addLoad(loadUpdate{controlBytes: plane.SendPadding(c.Now(), path, int(request.PacketCount))})
		}
	})
}

// setRateLimitsLocked obeys a gateway's limits. It ignores a path to a site that an operator added.
func (d *modelledDataPlane) setRateLimitsLocked(s *site, message *pathmeshv1.PathRateLimits) {
	d.usePlaneLocked(s, func(plane *datamodel.Plane) {
		var limits mesh.RateLimits
		for priority := range limits {
			limits[priority] = units.Rate(client.GetRateLimit(message, priority))
		}
		if c, path := d.cluster, decodePath(message.Path); hasPath(c.scenario.Topology, s.spec.ID, path) {
			plane.SetRateLimits(c.Now(), path, limits)
		}
	})
}

// setStandbysLocked obeys a gateway's standbys. It ignores a path to a site that an operator added.
func (d *modelledDataPlane) setStandbysLocked(s *site, message *pathmeshv1.PathStandbys) {
	d.usePlaneLocked(s, func(plane *datamodel.Plane) {
		c, path := d.cluster, decodePath(message.Path)
		var standbys []mesh.Standby
		for _, standby := range message.Standbys {
			if tunnel := decodePath(standby.Path); hasPath(c.scenario.Topology, s.spec.ID, tunnel) {
				standbys = append(standbys, mesh.Standby{Path: tunnel, Policies: standby.PolicyIds, ResendTime: mesh.Time(standby.ResendBoottimeNs)})
			}
		}
		if hasPath(c.scenario.Topology, s.spec.ID, path) {
			c.links.addLoad(loadUpdate{controlBytes: plane.SetStandbys(c.Now(), clock.Read(), path, standbys)})
		}
	})
}

// setRepairPlanLocked obeys a gateway's repair. It ignores a path to a site that an operator added.
func (d *modelledDataPlane) setRepairPlanLocked(s *site, message *pathmeshv1.PathRepair) {
	d.usePlaneLocked(s, func(plane *datamodel.Plane) {
		var plan *mesh.RepairPlan
		if len(message.Methods) > 0 {
			plan = &mesh.RepairPlan{RoundTrip: time.Duration(message.RoundTripNs), Methods: map[uint32]mesh.RepairMethod{}}
		}
		for _, method := range message.Methods {
			for _, policyID := range method.PolicyIds {
				plan.Methods[policyID] = mesh.RepairMethod{
					MaxDelay: time.Duration(method.MaxDelayNs), MaxWait: time.Duration(method.MaxWaitNs),
					ParityGroupSize: uint8(method.ParityGroupSize), CopyCount: uint8(method.CopyCount), KeepsOrder: method.KeepsOrder,
				}
			}
		}
		if path := decodePath(message.Path); hasPath(d.cluster.scenario.Topology, s.spec.ID, path) {
			plane.SetRepairPlan(d.cluster.Now(), path, plan)
		}
	})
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
	var minPause time.Duration
	for dueIndex := int(c.playbackStart / dataStepInterval); ; {
		dueTime := time.Duration(dueIndex) * dataStepInterval
		if err := sleep(c.ctx, max(dueTime-c.Now(), minPause)); err != nil {
			return err
		}
		// One step replaces all that are due, so that lag cannot accumulate.
		startTime := c.Now()
		stepIndex := max(dueIndex, int(startTime/dataStepInterval))
		stepTime := time.Duration(stepIndex) * dataStepInterval
		d.updateEnvironment(d.applyLinkStates)
		for _, site := range sites {
			d.usePlane(site, func(plane *datamodel.Plane) {
				plane.Step(stepTime)
				// The sites take turns, so that their gateways do not all wake together.
				if (stepIndex+int(site.spec.ID))%stepsPerReport <= stepIndex-dueIndex {
					d.reportCountersLocked(site, stepTime)
				}
			})
		}
		lag := c.Now() - dueTime
		previousMax := c.observeLag(dataStepLag, lag)
		if lag/maxLag > previousMax/maxLag {
			c.options.Logf("%s a step of the data plane ended %v late", FormatRunTime(c.Now()), lag.Round(time.Millisecond))
		}
		dueIndex, minPause = stepIndex+1, (c.Now()-startTime)/stepTimePerPause
	}
}

func (d *modelledDataPlane) reportCountersLocked(s *site, readTime time.Duration) {
	if s.state != history.ProcessRunning || !s.session.isConnected.Load() {
		return
	}
	// The run time follows another host's clock, so it may drift ahead.
	gatewayTime := min(mesh.Time(readTime+d.clockOffset), clock.Read())
	var paths []*pathmeshv1.PathCounters
	for path, counters := range s.dataPlane.ReadChangedCounters(readTime) {
		paths = append(paths, &pathmeshv1.PathCounters{
			Path: encodePath(path), Sent: counters.Sent, Received: counters.Received, Expected: counters.Expected,
			DelayCount: counters.DelayCount, DelaySumUs: counters.DelaySum, JitterSumUs: counters.JitterSum,
			LatestTransitUs: counters.LatestTransit, SentBytes: encodeSentBytes(s.dataPlane.ReadSentBytes(readTime, path)),
			ArrivalBoottimeNs: int64(min(counters.ArrivalTime, gatewayTime)),
		})
	}
	for _, command := range client.NewReportCountersCommands(countersRequestID, int64(gatewayTime), paths) {
		s.session.queueCommandLocked(command)
	}
}

func encodeSentBytes(counts mesh.SentBytes) []uint64 {
	if counts == (mesh.SentBytes{}) {
		return nil
	}
	return counts[:]
}
