package main

import (
	"context"
	_ "embed"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/client"
)

//go:embed testdata/directed.yaml
var directedScenarioText []byte

const (
	// eventTimeout limits a wait for which the contract has no limit.
	eventTimeout      = 30 * time.Second
	eventPollInterval = 2 * time.Millisecond
	// neverHealed ends a fault in the record until its heal command has run.
	neverHealed = time.Duration(1 << 60)
)

// cluster runs testdata/directed.yaml for a test, which chooses each flow, edit and fault. It records them as a random run does.
type cluster struct {
	*lab
	t           *testing.T
	edits       *editClient
	flowClients []*flowClient // by site index

	stopObservers func()
	mutex         sync.Mutex // guards record.Faults and record.Edits
	record        *record
}

// startCluster runs in parallel with the other clusters.
func startCluster(t *testing.T) *cluster {
	t.Helper()
	if testing.Short() {
		t.Skip("runs a cluster for up to 30 s")
	}
	t.Parallel()
	o := prepareRun(t, options{seed: 1, scale: 1, scenario: directedScenarioText})
	l, err := startLab(t.Context(), o)
	requireSuccess(t, err)
	t.Cleanup(l.stop)
	operator, err := client.LoadOperator(filepath.Join(l.directory, "operator.key"))
	requireSuccess(t, err)
	sites, err := l.discoverSites()
	requireSuccess(t, err)
	r := &record{Seed: o.seed, Sites: sites, Load: interval{readClock(), neverHealed}}
	c := &cluster{lab: l, t: t, record: r, edits: &editClient{lab: l, operator: operator, record: r}}

	var observers sync.WaitGroup
	ctx, cancel := context.WithCancel(l.ctx)
	c.stopObservers = func() { cancel(); observers.Wait() }
	t.Cleanup(c.stopObservers)
	observers.Go(func() { r.HostStalls = measureHostStalls(ctx) })
	for index := range sites {
		flows := newFlowClient(l.clients[index], newWorkload(o, r, index))
		c.flowClients = append(c.flowClients, flows)
		observers.Go(func() { flows.run(ctx, 0) })
	}
	for _, s := range sites {
		c.waitForVersion(s.Name, 1)
	}
	c.sleep(reconnectAllowance)
	return c
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (c *cluster) sleep(duration time.Duration) { sleep(c.ctx, duration) }

// waitUntil reports an error and returns false if isDone is still false after eventTimeout.
func (c *cluster) waitUntil(description string, isDone func() bool) bool {
	c.t.Helper()
	for deadline := readClock() + eventTimeout; !isDone(); {
		if readClock() > deadline || !sleep(c.ctx, eventPollInterval) {
			c.t.Errorf("timed out after %v waiting for %s", eventTimeout, description)
			return false
		}
	}
	return true
}

func (c *cluster) findSite(name string) int {
	return slices.IndexFunc(c.record.Sites, func(s *site) bool { return s.Name == name })
}

func (c *cluster) selectSites(names ...string) map[int32]bool {
	selected := map[int32]bool{}
	for _, name := range names {
		selected[int32(c.findSite(name))] = true
	}
	return selected
}

func (c *cluster) inject(f fault) *fault {
	c.t.Helper()
	if err := c.injectFault(c.record, &f); err != nil {
		c.t.Error(err)
	}
	f.Heal = interval{neverHealed, neverHealed}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.record.Faults = append(c.record.Faults, &f)
	return &f
}

func (c *cluster) heal(faults ...*fault) {
	c.t.Helper()
	if err := c.healFaults(faults...); err != nil {
		c.t.Error(err)
	}
}

func (c *cluster) partition(names ...string) *fault {
	return c.inject(fault{Action: actionPartition, Target: targetSide, Sites: c.selectSites(names...)})
}

// getLocalState returns nil while the gateway is stopped.
func (c *cluster) getLocalState(name string) *pathmeshv1.GetLocalStateResponse {
	state, _ := c.clients[c.findSite(name)].Config.GetLocalState(c.ctx, &pathmeshv1.GetLocalStateRequest{})
	return state
}

// waitForStart returns once the gateway's API answers.
func (c *cluster) waitForStart(name string) {
	c.t.Helper()
	c.waitUntil("the start of "+name, func() bool { return c.getLocalState(name) != nil })
}

// waitForVersion returns once the gateway's flow stream has reported version.
func (c *cluster) waitForVersion(name string, version uint64) {
	c.t.Helper()
	flows := c.flowClients[c.findSite(name)]
	c.waitUntil(fmt.Sprintf("version %d at %s", version, name), func() bool {
		flows.mutex.Lock()
		defer flows.mutex.Unlock()
		return flows.site.getVersionBefore(neverHealed).Version >= version
	})
}

// submitEdit sets one field of the policy payment through a gateway, and makes one attempt.
func (c *cluster) submitEdit(via, field, value string) editAttempt {
	c.t.Helper()
	c.mutex.Lock()
	e := &edit{ID: fmt.Sprint("directed-", len(c.record.Edits))}
	c.record.Edits = append(c.record.Edits, e)
	c.mutex.Unlock()
	changes := []*pathmeshv1.FieldChange{{Field: field, Value: &value}}
	request := c.edits.newRequest(e.ID, &pathmeshv1.Operation{Action: "update", Kind: "policy", Name: "payment", Changes: changes})
	if err := c.edits.submitEdit(e, request, []int{c.findSite(via)}); len(e.Attempts) == 0 {
		c.t.Errorf("plan an edit through %s: %v", via, err)
		return editAttempt{}
	}
	return e.Attempts[0]
}

// openFlow opens a flow to a site or to the service payments, and records its decision.
// It returns nil if none arrives within timeout.
func (c *cluster) openFlow(source, policy, destination string, timeout time.Duration) *flowEvent {
	sourceIndex := c.findSite(source)
	message := &pathmeshv1.OpenFlowRequest{Policy: policy, Site: destination, RateBps: flowRateBps}
	if destination == "payments" {
		message.Site, message.Service, destination = "", destination, commonServiceSite
	}
	ctx, cancel := context.WithTimeout(c.ctx, timeout)
	defer cancel()
	isCritical := slices.Contains(criticalPolicies, policy)
	request := openRequest{Time: readClock(), IsCritical: isCritical, Destination: c.findSite(destination)}
	flows := c.flowClients[sourceIndex]
	flows.mutex.Lock()
	flow := flows.assignTuple(&clientFlow{message: message, request: request, closeTime: neverHealed})
	flows.mutex.Unlock()
	response, err := c.clients[sourceIndex].Flows.OpenFlow(ctx, message)
	if err != nil {
		if readClock() < request.Time+timeout-timingTolerance {
			c.t.Errorf("open a flow from %s to %s: %v", source, destination, err)
		}
		return nil
	}
	event := decodeEvent(sourceIndex, readClock(), &pathmeshv1.FlowEvent{
		Kind: eventDecided, Flow: response.Flow, BoottimeNs: response.Flow.GetDecision().GetBoottimeNs(),
	})
	flows.mutex.Lock()
	defer flows.mutex.Unlock()
	flows.applyDecision(flow, &event, response.Flow.GetId())
	flows.appendEvent(event)
	return &event
}

// openPlacedFlow is openFlow for a flow that the test needs on the given carrier. It must run on the test's goroutine.
func (c *cluster) openPlacedFlow(source, policy, destination, carrier string) *flowEvent {
	c.t.Helper()
	decision := c.openFlow(source, policy, destination, eventTimeout)
	if !c.expectCarrier(source, decision, carrier) {
		c.t.FailNow()
	}
	return decision
}

// expectCarrier reports an error and returns false unless decision, which may be nil, uses source's uplink of carrier.
func (c *cluster) expectCarrier(source string, decision *flowEvent, carrier string) bool {
	c.t.Helper()
	switch {
	case decision == nil:
		c.t.Errorf("the flow from %s got no decision, expected a path on %s", source, carrier)
	case decision.Path.isZero() || c.record.getUplink(decision.Path.Local).Carrier != carrier:
		c.t.Errorf("%s: %s; expected a path on %s", source, c.record.formatEvent(decision), carrier)
	default:
		return true
	}
	return false
}

// findEvent returns the first event of a kind that the owner of a flow has reported, or nil.
func (c *cluster) findEvent(decision *flowEvent, kinds ...pathmeshv1.FlowEventKind) *flowEvent {
	flows := c.flowClients[decision.Path.Local.Site]
	flows.mutex.Lock()
	defer flows.mutex.Unlock()
	for _, event := range slices.Concat(slices.Concat(flows.eventChunks...), flows.site.Events) {
		if event.ID == decision.ID && !event.IsInbound && event.Time > decision.Time && slices.Contains(kinds, event.Kind) {
			return &event
		}
	}
	return nil
}

// waitForEvent is findEvent that waits. It reports an error if it returns nil.
func (c *cluster) waitForEvent(decision *flowEvent, kinds ...pathmeshv1.FlowEventKind) (event *flowEvent) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("%v after %s", kinds, c.record.formatEvent(decision)), func() bool {
		event = c.findEvent(decision, kinds...)
		return event != nil
	})
	return event
}

// expectChecksHold stops the cluster, and expects that each of the audit's named checks ran on its record without a violation.
func (c *cluster) expectChecksHold(names ...check) {
	c.t.Helper()
	c.record.Load.End = readClock()
	c.sleep(batchInterval + stallThreshold) // A heartbeat extends each session beyond the last event.
	c.record.FaultPhase = c.record.Load
	c.stopObservers()
	c.stop()
	c.recordStalls(c.record)
	result, undecidedCount := checkRecord(c.record), 0
	for _, name := range names {
		counts := result.getTally(name)
		undecidedCount += counts.UndecidedCount
		if counts.CheckCount == 0 || counts.ViolationCount > 0 {
			c.t.Errorf("%s: %d violations in %d checks, expected none in at least one: %v",
				name, counts.ViolationCount, counts.CheckCount, counts.Examples)
		}
	}
	if undecidedCount > 0 {
		c.t.Errorf("inconclusive: %d checks failed during stalls", undecidedCount)
	}
}

func runConcurrently[Element any](elements []Element, run func(Element)) {
	var calls sync.WaitGroup
	for _, element := range elements {
		calls.Go(func() { run(element) })
	}
	calls.Wait()
}
