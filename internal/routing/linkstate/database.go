// Package linkstate turns probe samples into estimates of path quality.
//
// One path yields too few samples to test a loss limit, so samples are also
// pooled over the paths that share a link (pool.go). Each probe carries what the
// sender's pools show about its path (report.go), and a relay reports its onward
// tunnels on request (legs.go). All of it is latest-value state that expires
// with its oldest sample. None of it can give a failure verdict.
//
// The package does no I/O and is not safe for concurrent use.
package linkstate

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/units"
)

// assessmentInterval is the interval at which the pools are evaluated.
const assessmentInterval = 90 * time.Millisecond

// Options configures a Database.
type Options struct {
	// Conventional estimates each path from its own samples alone, with plain window means.
	Conventional bool
	// GetUplinkRate returns the summed rate of the flows on a local uplink.
	GetUplinkRate func(uplink mesh.UplinkIndex) units.Rate
}

// Database holds the pooled and the reported measurements of one gateway.
type Database struct {
	options Options
	uplinks [mesh.MaxUplinks]uplinkState

	nextAssessmentTime mesh.Time
	hasFindings        bool   // the latest assessment found loss or queueing
	generation         uint32 // changes when the assessments do, and so invalidates cached estimates
}

// uplinkState holds the pools of the direct paths on one local uplink.
type uplinkState struct {
	trunk     lossPool    // all paths that cross the local trunk
	corridors []*corridor // one for each remote trunk
	// Queue growth on the paths that cross the local trunk, and on those that do not.
	trunkQueue, localQueue queuePool
	loadDelayMs            float32        // see computeLoadDelay
	reportedTrunkLoss      lossAssessment // from a relay behind the same trunk
}

// corridor pools the paths from one local uplink to the uplinks behind one remote trunk.
type corridor struct {
	remoteTrunk probe.Trunk
	lossPool
	trunkMember lossMember // its membership in uplinkState.trunk
}

// New returns an empty Database.
func New(options Options) *Database { return &Database{options: options} }

// Tick evaluates the pools, and expedites the probes whose reports have changed materially.
func (d *Database) Tick(now mesh.Time, prober *probe.Prober) {
	// A relay's findings steer the flows of many sites, which overshoot by as much as the findings lag.
	isSteering := d.hasFindings && prober.Site().Relay
	if d.options.Conventional || now < d.nextAssessmentTime && !isSteering {
		return
	}
	d.nextAssessmentTime = now.Add(assessmentInterval)
	hadFindings := d.hasFindings
	d.hasFindings = false
	for index, uplink := range prober.Site().Uplinks {
		state := &d.uplinks[index]
		state.loadDelayMs = computeLoadDelay(d.options.GetUplinkRate(mesh.UplinkIndex(index)), uplink.Capacity)
		d.hasFindings = state.assess(now) || d.hasFindings
	}
	if !d.hasFindings && !hadFindings {
		return
	}
	d.generation++
	for _, monitor := range prober.Monitors() {
		if getPathState(monitor).hasMaterialChange(now) {
			prober.Expedite(now, monitor)
		}
	}
}

// assess evaluates every pool of the uplink, and reports whether any shows loss or queueing.
func (u *uplinkState) assess(now mesh.Time) bool {
	hasFindings := u.loadDelayMs > 0 || u.reportedTrunkLoss.isValid(now)
	for _, corridor := range u.corridors {
		hasFindings = corridor.assess(now) || hasFindings
	}
	hasFindings = u.trunk.assess(now) || hasFindings
	hasFindings = u.trunkQueue.assess(now) || hasFindings
	return u.localQueue.assess(now) || hasFindings
}

func (u *uplinkState) findCorridor(remoteTrunk probe.Trunk) *corridor {
	for _, existing := range u.corridors {
		if existing.remoteTrunk == remoteTrunk {
			return existing
		}
	}
	created := &corridor{remoteTrunk: remoteTrunk}
	created.trunkMember = lossMember{source: uint32(remoteTrunk.Region), samples: &created.samples}
	u.corridors = append(u.corridors, created)
	return created
}
