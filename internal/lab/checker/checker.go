// Package checker judges a run's history against the six promises, and the rules for failover, service affinity,
// permitted paths, availability and routes.
//
// A decision may take effect at any time between its request and its reply, and an
// event may be recorded up to the run's observation delay after it happened. A check
// reports a violation only if the promise is broken for every such choice of times.
package checker

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/groundtruth"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/parallel"
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// MaxExamples is the number of violations that a Verdict describes.
	MaxExamples = 20

	flowsPerChunk = 2048
)

// baselineStrategies imitate other products, for comparison. They keep P1 to P6, but fail over on their own timers.
var baselineStrategies = []string{"conventional", "tuned"}

// Promises holds the verdict on each promise.
type Promises struct {
	EditDurability Verdict `json:"edit_durability"`
	VersionOrder   Verdict `json:"version_order"`
	FailedLink     Verdict `json:"failed_link"`
	MeasurementAge Verdict `json:"measurement_age"`
	Dwell          Verdict `json:"dwell"`
	Symmetry       Verdict `json:"symmetry"`

	Failover        Verdict `json:"failover"`
	ServiceAffinity Verdict `json:"service_affinity"`
	PermittedPath   Verdict `json:"permitted_path"`
	Availability    Verdict `json:"availability"`
	Routes          Verdict `json:"routes"`
}

// Verdict is the result of the checks of one promise.
type Verdict struct {
	CheckCounts
	Violations int         `json:"violations"`
	Examples   []Violation `json:"examples,omitempty"` // the earliest MaxExamples violations
	// Informational means that the run's strategy is a baseline that does not make this promise, so violations do not fail the run.
	Informational bool `json:"informational,omitempty"`
	// WorstWindow has the highest share of undecided checks.
	WorstWindow EventWindow `json:"worst_window,omitzero"`
}

// Violation describes one failed check.
type Violation struct {
	Time   time.Duration  `json:"time_ns"` // the run time, as in the history
	Site   string         `json:"site"`
	Flow   history.FlowID `json:"flow,omitzero"`
	Detail string         `json:"detail"`
}

// NamedVerdict is a verdict and the name of its promise.
type NamedVerdict struct {
	Number string // such as "P1"; empty for a rule that is not one of the six promises
	Name   string
	*Verdict
}

// List returns the verdicts on P1 to P6, in that order, and then those on the other rules.
func (p *Promises) List() []NamedVerdict {
	return []NamedVerdict{
		{"P1", "edit_durability", &p.EditDurability}, {"P2", "version_order", &p.VersionOrder},
		{"P3", "failed_link", &p.FailedLink}, {"P4", "measurement_age", &p.MeasurementAge},
		{"P5", "dwell", &p.Dwell}, {"P6", "symmetry", &p.Symmetry},
		{"", "failover", &p.Failover}, {"", "service_affinity", &p.ServiceAffinity}, {"", "permitted_path", &p.PermittedPath},
		{"", "availability", &p.Availability}, {"", "routes", &p.Routes},
	}
}

// CountViolations returns the number of violations of all promises that the run's strategy makes.
func (p *Promises) CountViolations() int {
	count := 0
	for _, verdict := range p.List() {
		if !verdict.Informational {
			count += verdict.Violations
		}
	}
	return count
}

// flowChecks are the checks of a flow that a late host can put in doubt. That excludes P2.
var flowChecks = []func(*checker, *flowLog){
	(*checker).checkFailedLink, (*checker).checkMeasurementAge, (*checker).checkRetention, (*checker).checkDwell, (*checker).checkSymmetry,
	(*checker).checkFailover, (*checker).checkServiceAffinity, (*checker).checkPermittedPaths, (*checker).checkAvailability,
	(*checker).checkStandbys,
}

// Check judges every promise.
func Check(model *groundtruth.Model) Promises {
	total := checker{model: model, lateness: newHostLateness(model), acknowledged: listAcknowledgedVersions(model.History)}
	total.checkEditDurability()
	total.checkVersionOrder()
	total.checkRoutes()
	chunks := parallel.MapChunks(model.Flows, flowsPerChunk, func(flows []history.FlowLog) *checker {
		chunk := &checker{model: model, lateness: total.lateness}
		for index := range flows {
			flow := chunk.classifyEvents(&flows[index])
			chunk.checkRestorationVersions(flow)
			for _, check := range flowChecks {
				chunk.allowForLateHosts(func() []mesh.SiteID { return chunk.listFlowSites(flow) }, func(c *checker) { check(c, flow) })
			}
		}
		return chunk
	})
	for index, verdict := range total.List() {
		for _, chunk := range chunks {
			part := chunk.List()[index]
			verdict.add(part.CheckCounts)
			verdict.Violations += part.Violations
			verdict.Examples = append(verdict.Examples, part.Examples...)
			for bin, counts := range chunk.bins[part.Verdict] {
				total.addToBin(verdict.Verdict, bin, counts)
			}
		}
		if verdict.Undecided > 0 {
			verdict.WorstWindow = total.lateness.findWorstWindow(total.bins[verdict.Verdict])
		}
		slices.SortStableFunc(verdict.Examples, func(a, b Violation) int { return cmp.Compare(a.Time, b.Time) })
		verdict.Examples = slices.Clone(verdict.Examples[:min(len(verdict.Examples), MaxExamples)])
	}
	isBaseline := slices.Contains(baselineStrategies, model.History.Run.Strategy)
	total.Failover.Informational, total.ServiceAffinity.Informational, total.Availability.Informational = isBaseline, isBaseline, isBaseline
	return total.Promises
}

// checker accumulates the verdicts of one goroutine.
type checker struct {
	Promises
	model        *groundtruth.Model
	acknowledged versionObservations // only the checks of edits and lost disks need it

	lateness     *hostLateness              // nil without disturbances
	bins         map[*Verdict][]CheckCounts // by index in lateness.binEnds
	checkTime    time.Duration              // of the last check that was counted
	failedChecks []failedCheck              // in the current call of allowForLateHosts
	faultLag     time.Duration              // how late the lab may have applied a fault
	isFirstPass  bool                       // of allowForLateHosts
}

func (c *checker) addViolation(verdict *Verdict, instant time.Duration, site mesh.SiteID, detail string) {
	verdict.Violations++
	c.failedChecks = append(c.failedChecks, failedCheck{verdict: verdict, checkTime: c.checkTime, failureTime: instant})
	verdict.Examples = append(verdict.Examples, Violation{Time: instant, Site: c.model.Topology.Site(site).Name, Detail: detail})
}

func (c *checker) addFlowViolation(verdict *Verdict, instant time.Duration, site mesh.SiteID, flow *flowLog, detail string) {
	c.addViolation(verdict, instant, site, fmt.Sprintf("%s flow requested at %v: %s", flow.Policy, flow.RequestTime, detail))
	verdict.Examples[len(verdict.Examples)-1].Flow = history.FlowID{Source: flow.Source, Number: flow.Number}
}

// getEffectWindow returns the times at which event may have taken effect.
func (c *checker) getEffectWindow(flow *flowLog, event history.SiteFlowEvent) history.Interval {
	earliest := flow.RequestTime
	if event.Kind != history.FlowPlaced {
		earliest = max(earliest, c.getEarliestTime(event.Site, event.Time))
	}
	return c.addClockUncertainty(history.NewClosedInterval(earliest, event.Time))
}

// getEarliestTime returns the earliest time of an event in a gateway that was recorded at recordTime.
// A paused gateway delivers no notification, so only its running time counts as observation delay.
func (c *checker) getEarliestTime(site mesh.SiteID, recordTime time.Duration) time.Duration {
	earliest := c.subtractRunningTime(site, recordTime, c.getObservationDelay())
	return earliest - c.model.FindLabLag(site, history.NewClosedInterval(earliest-1, recordTime))
}

// subtractRunningTime returns the time that precedes instant by duration, not counting the pauses of site.
func (c *checker) subtractRunningTime(site mesh.SiteID, instant, duration time.Duration) time.Duration {
	earliest := instant
	for remainder := duration; remainder > 0; {
		state, period := c.model.GetProcessState(site, earliest-1)
		step := earliest - period.Start
		if state != history.ProcessPaused {
			step = min(step, remainder)
			remainder -= step
		}
		earliest -= step
	}
	return earliest
}

// getObservationDelay returns the longest time from an event to its record. A slow gateway lengthens
// the run's, so a check that needs more than maxObservationDelay of it is undecided.
func (c *checker) getObservationDelay() time.Duration {
	delay := c.model.History.Run.ObservationDelay
	if c.isFirstPass {
		return min(delay, maxObservationDelay)
	}
	return delay
}

// getTolerance returns the largest error of the time from a fault to a gateway's recorded reaction.
func (c *checker) getTolerance() time.Duration {
	return c.getObservationDelay() + 2*c.model.History.Run.ClockUncertainty + c.faultLag
}

func (c *checker) addClockUncertainty(interval history.Interval) history.Interval {
	uncertainty := c.model.History.Run.ClockUncertainty
	return history.Interval{Start: interval.Start - uncertainty - c.faultLag, End: interval.End + uncertainty}
}
