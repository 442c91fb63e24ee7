package checker

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/groundtruth"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// In a conclusive run, under maxUndecidedPercent of each promise's checks are undecided, overall and in the eventWindow after each event.
	maxUndecidedPercent = 1
	eventWindow         = 10 * time.Second
	maxObservationDelay = 50 * time.Millisecond
)

// CheckCounts counts the checks of one promise.
type CheckCounts struct {
	Checked int `json:"checked"`
	// Undecided checks pass only if the late hosts' disturbances had an effect. They are not violations.
	Undecided int `json:"undecided"`
	// Saturated counts the undecided checks whose gateways may have caused the disturbances themselves. One makes the run inconclusive.
	Saturated int `json:"saturated,omitempty"`
}

func (c *CheckCounts) add(other CheckCounts) {
	c.Checked += other.Checked
	c.Undecided += other.Undecided
	c.Saturated += other.Saturated
}

func (c *CheckCounts) getUndecidedPercent() float64 {
	return 100 * float64(c.Undecided) / float64(max(c.Checked, 1))
}

// EventWindow counts the checks in the 10 s after the beginning or the end of an event.
type EventWindow struct {
	Start time.Duration `json:"start_ns"`
	CheckCounts
}

// IsConclusive reports whether few enough checks are undecided, overall and after each event.
func (v *Verdict) IsConclusive() bool {
	return v.Saturated == 0 && max(v.getUndecidedPercent(), v.WorstWindow.getUndecidedPercent()) < maxUndecidedPercent
}

// ListInconclusiveReasons describes each promise that has too many undecided checks.
func (p *Promises) ListInconclusiveReasons() []string {
	var reasons []string
	for _, verdict := range p.List() {
		counts, scope := verdict.CheckCounts, ""
		if counts.getUndecidedPercent() < maxUndecidedPercent {
			counts, scope = verdict.WorstWindow.CheckCounts, fmt.Sprintf(" in the %v from %v", eventWindow, verdict.WorstWindow.Start)
		}
		switch {
		case verdict.IsConclusive() || verdict.Informational:
		case verdict.Saturated > 0:
			reasons = append(reasons, fmt.Sprintf("%d checks of %s are undecided on hosts that their gateways saturated, expected none",
				verdict.Saturated, verdict.Name))
		default:
			reasons = append(reasons, fmt.Sprintf("%d of %d checks of %s%s are undecided, expected under %d%%",
				counts.Undecided, counts.Checked, verdict.Name, scope, maxUndecidedPercent))
		}
	}
	return reasons
}

// hostLateness is what all checkers of a run with disturbances share.
type hostLateness struct {
	model      *groundtruth.Model // with the disturbances
	eventTimes []time.Duration
	// binEnds divides the run at each start and end of an event window. It ascends to scenario.Forever.
	binEnds []time.Duration
}

// newHostLateness returns nil if the run has no disturbance and no late record.
func newHostLateness(model *groundtruth.Model) *hostLateness {
	if len(model.History.Disturbances) == 0 && model.History.Run.ObservationDelay <= maxObservationDelay {
		return nil
	}
	l := &hostLateness{model: model.WithDisturbances(), binEnds: []time.Duration{scenario.Forever}}
	for _, fault := range model.History.Faults {
		l.eventTimes = append(l.eventTimes, fault.Time)
	}
	for _, event := range model.History.Scenario.Events {
		if event.Action == scenario.ActionEdit {
			l.eventTimes = append(l.eventTimes, event.Start)
		}
	}
	for _, eventTime := range l.eventTimes {
		l.binEnds = append(l.binEnds, eventTime, eventTime+eventWindow)
	}
	slices.Sort(l.binEnds)
	l.binEnds = slices.Compact(l.binEnds)
	return l
}

func (l *hostLateness) findBin(instant time.Duration) int {
	index, _ := slices.BinarySearch(l.binEnds, instant+1)
	return index
}

// findWorstWindow returns the event window with the highest share of undecided checks, or the zero value if none has any.
func (l *hostLateness) findWorstWindow(bins []CheckCounts) (worst EventWindow) {
	for _, eventTime := range l.eventTimes {
		window := EventWindow{Start: eventTime}
		for index, end := l.findBin(eventTime), l.findBin(eventTime+eventWindow); index < end; index++ {
			window.add(bins[index])
		}
		if window.getUndecidedPercent() > worst.getUndecidedPercent() {
			worst = window
		}
	}
	return worst
}

func (c *checker) addToBin(verdict *Verdict, index int, counts CheckCounts) {
	if c.bins == nil {
		c.bins = map[*Verdict][]CheckCounts{}
	}
	if c.bins[verdict] == nil {
		c.bins[verdict] = make([]CheckCounts, len(c.lateness.binEnds))
	}
	c.bins[verdict][index].add(counts)
}

// countCheck counts a check of something that happened at instant. The violations that follow belong to it.
func (c *checker) countCheck(verdict *Verdict, instant time.Duration) {
	verdict.Checked++
	c.checkTime = instant
	if c.lateness != nil {
		c.addToBin(verdict, c.lateness.findBin(instant), CheckCounts{Checked: 1})
	}
}

// allowForLateHosts applies check. If that finds violations, it applies check again to the ground truth with the disturbances,
// and counts those that vanish as undecided. listSites returns the sites at which the lab's own lag could affect check.
func (c *checker) allowForLateHosts(listSites func() []mesh.SiteID, check func(*checker)) {
	c.failedChecks, c.isFirstPass = c.failedChecks[:0], true
	check(c)
	c.isFirstPass = false
	if c.lateness == nil || len(c.failedChecks) == 0 {
		return
	}
	tolerant, isSaturated := checker{model: c.lateness.model, acknowledged: c.acknowledged}, false
	for _, site := range listSites() {
		for _, failed := range c.failedChecks {
			lookback := history.NewClosedInterval(failed.failureTime-mesh.MaxMeasurementAge, failed.failureTime)
			isSaturated = isSaturated || tolerant.model.WasSaturated(site, lookback)
			tolerant.faultLag = max(tolerant.faultLag, tolerant.model.FindLabLag(site, lookback))
		}
	}
	check(&tolerant)
	for index, verdict := range c.List() {
		failed, remaining := c.listFailedChecks(verdict.Verdict), tolerant.List()[index].Verdict
		// The disturbances may also make a check fail, which proves nothing.
		var repeated []failedCheck
		var examples []Violation
		for position, other := range tolerant.listFailedChecks(remaining) {
			isSameTime := func(first failedCheck) bool { return first.checkTime == other.checkTime }
			if len(repeated) < len(failed) && (!c.checksEvents(verdict.Verdict) || slices.ContainsFunc(failed, isSameTime)) {
				repeated, examples = append(repeated, other), append(examples, remaining.Examples[position])
			}
		}
		verdict.Examples = append(verdict.Examples[:len(verdict.Examples)-len(failed)], examples...)
		for _, undecided := range subtractChecks(failed, repeated) {
			verdict.Violations--
			verdict.Undecided++
			if isSaturated {
				verdict.Saturated++
			}
			c.addToBin(verdict.Verdict, c.lateness.findBin(undecided.checkTime), CheckCounts{Undecided: 1})
		}
	}
}

// checksEvents reports whether each check of verdict has the time of a record, which no disturbance can shift.
func (c *checker) checksEvents(verdict *Verdict) bool {
	return slices.Contains([]*Verdict{&c.FailedLink, &c.MeasurementAge, &c.Dwell, &c.ServiceAffinity, &c.PermittedPath}, verdict)
}

// failedCheck locates a violation that may turn out to be undecided.
type failedCheck struct {
	verdict     *Verdict
	checkTime   time.Duration // as given to countCheck
	failureTime time.Duration
}

func (c *checker) listFailedChecks(verdict *Verdict) []failedCheck {
	return slices.DeleteFunc(slices.Clone(c.failedChecks), func(failed failedCheck) bool { return failed.verdict != verdict })
}

// subtractChecks removes from failed the same check as each of remaining, which has no more
// elements. A disturbance can shift a check's time, so that is the nearest.
func subtractChecks(failed, remaining []failedCheck) []failedCheck {
	for _, other := range remaining {
		slices.SortStableFunc(failed, func(a, b failedCheck) int {
			return cmp.Compare((a.checkTime - other.checkTime).Abs(), (b.checkTime - other.checkTime).Abs())
		})
		failed = failed[1:]
	}
	return failed
}

// listFlowSites returns the flow's source, its possible destinations and the relays that it used.
func (c *checker) listFlowSites(flow *flowLog) []mesh.SiteID {
	sites := append([]mesh.SiteID{flow.Source}, c.model.ListDestinationSites(flow.Destination)...)
	for _, event := range flow.pathEvents {
		sites = append(sites, event.To.Relay, event.ToSecond.Relay)
	}
	return sites
}
