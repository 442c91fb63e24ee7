package history

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/lab/parallel"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

// maxRunTime bounds the magnitude of a record's time, so that sums and differences of times do not overflow.
const maxRunTime = scenario.Forever / 4

// Validate checks that the records are in time order and refer only to what the scenario contains.
func (h *History) Validate() error {
	if len(h.Sites) != len(h.Scenario.Topology.Sites) {
		return fmt.Errorf("history has %d sites, expected the scenario's %d", len(h.Sites), len(h.Scenario.Topology.Sites))
	}
	for _, tolerance := range []time.Duration{h.Run.ObservationDelay, h.Run.ClockUncertainty} {
		if tolerance < 0 || tolerance > time.Hour {
			return fmt.Errorf("observation delay or clock uncertainty is %v, expected 0s to 1h", tolerance)
		}
	}
	v := validator{
		History: h, linkCount: underlay.NewNetwork(h.Scenario.Topology).LinkCount(), policyNames: map[string]bool{policy.DefaultName: true},
	}
	for _, spec := range h.Scenario.Policies {
		v.policyNames[spec.Name] = true
	}
	return cmp.Or(
		validateRecords("host fault", h.Run.HostFaults, v.validateHostFault),
		validateRecords("fault", h.Faults, v.validateFault),
		validateRecords("link sample", h.Links, v.validateLinkSample),
		validateRecords("throttle", h.Throttles, v.validateThrottle),
		validateRecords("disturbance", h.Disturbances, v.validateDisturbance),
		validateRecords("leader sample", h.Leaders, func(sample *LeaderSample) (time.Duration, error) {
			return sample.Time, v.validateSiteID(max(sample.Leader, 1))
		}),
		cmp.Or(parallel.Map(h.ListSiteIDs(), v.validateSite)...),
	)
}

// validateRecords checks each record with validate, which also returns the time by which the records are ordered.
func validateRecords[Record any](kind string, records []Record, validate func(*Record) (time.Duration, error)) error {
	previousTime := -maxRunTime
	for index := range records {
		recordTime, err := validate(&records[index])
		if err == nil && (recordTime < previousTime || recordTime > maxRunTime) {
			err = fmt.Errorf("time is out of order, expected %v to %v", previousTime, maxRunTime)
		}
		if err != nil {
			return fmt.Errorf("%s %d at %v: %w", kind, index, recordTime, err)
		}
		previousTime = recordTime
	}
	return nil
}

type validator struct {
	*History
	linkCount   int
	policyNames map[string]bool
}

func (v validator) validateFault(fault *Fault) (time.Duration, error) {
	return fault.Time, cmp.Or(
		validateIndex("event", fault.Event, len(v.Scenario.Events)),
		validateIndex("ramp step", fault.RampStep, scenario.RampStepCount),
	)
}

func (v validator) validateLinkSample(sample *LinkSample) (time.Duration, error) {
	return sample.Time, validateIndex("link", int(sample.Link), v.linkCount)
}

func validateIndex(name string, index, count int) error {
	if index < 0 || index >= count {
		return fmt.Errorf("%s %d does not exist", name, index)
	}
	return nil
}

func validateChoice[Value ~string](name string, value Value, choices ...Value) error {
	if !slices.Contains(choices, value) {
		return fmt.Errorf("unknown %s %q, expected one of %q", name, value, slices.Clone(choices))
	}
	return nil
}

func (v validator) validateSite(id mesh.SiteID) error {
	site, flowCount := v.Site(id), uint32(0)
	err := cmp.Or(
		validateRecords("flow", site.Flows, func(flow *Flow) (time.Duration, error) {
			flowCount++
			return flow.RequestTime, v.validateFlow(flow, flowCount-1)
		}),
		validateRecords("flow event", site.FlowEvents, func(event *FlowEvent) (time.Duration, error) {
			return event.Time, v.validateFlowEvent(id, event)
		}),
		validateRecords("standby change", site.StandbyChanges, func(change *StandbyChange) (time.Duration, error) {
			return change.Time, v.validateStandbyChange(id, change)
		}),
		validateRecords("repair change", site.RepairChanges, func(change *RepairChange) (time.Duration, error) {
			return change.Time, v.validateRepairChange(id, change)
		}),
		validateRecords("edit", site.Edits, func(edit *Edit) (time.Duration, error) { return edit.ReplyTime, v.validateEdit(edit) }),
		validateRecords("process change", site.ProcessChanges, func(change *ProcessChange) (time.Duration, error) {
			return change.Time, validateChoice("state", change.State, ProcessRunning, ProcessPaused, ProcessStopped)
		}),
		validateRecords("version", site.Versions, func(version *AppliedVersion) (time.Duration, error) { return version.Time, nil }),
		validateRecords("traffic sample", site.Traffic, func(sample *TrafficSample) (time.Duration, error) { return sample.Time, nil }),
		validateRecords("usage sample", site.Usage, func(sample *UsageSample) (time.Duration, error) { return sample.Time, nil }),
		validateRecords("scheduler sample", site.Scheduler, func(sample *SchedulerSample) (time.Duration, error) { return sample.Time, nil }),
		validateRecords("endpoint sample", site.Endpoints, func(sample *EndpointSample) (time.Duration, error) {
			return sample.Time, validateIndex("flow", int(sample.Number), len(site.Flows))
		}),
		validateRecords("route period", site.Routes, v.validateRoutePeriod),
		// Package groundtruth sorts the delivery periods, so their order is not checked.
		validateRecords("delivery period", site.Deliveries, func(period *DeliveryPeriod) (time.Duration, error) {
			return 0, v.validatePath(id, mesh.Path{Site: period.FromSite, Local: period.ToUplink, Remote: period.FromUplink})
		}),
	)
	if err != nil {
		return fmt.Errorf("site %d: %w", id, err)
	}
	return nil
}

func (v validator) validateFlow(flow *Flow, expectedNumber uint32) error {
	switch {
	case flow.Number != expectedNumber:
		return fmt.Errorf("number is %d, expected %d", flow.Number, expectedNumber)
	case flow.IsRetry && flow.PreviousNumber >= flow.Number:
		return fmt.Errorf("previous number is %d, expected less than the number %d", flow.PreviousNumber, flow.Number)
	case !v.policyNames[flow.Policy]:
		return fmt.Errorf("policy %q does not exist", flow.Policy)
	case flow.Destination.Service == 0:
		return v.validateSiteID(flow.Destination.Site)
	case int(flow.Destination.Service) > len(v.Scenario.Topology.Services):
		return fmt.Errorf("service %d does not exist", flow.Destination.Service)
	}
	return nil
}

func (v validator) validateFlowEvent(site mesh.SiteID, event *FlowEvent) error {
	err := cmp.Or(v.validateSiteID(event.Source),
		validateChoice("kind", event.Kind, FlowPlaced, FlowRefused, FlowMoved, FlowBound, FlowSecondPathChanged, FlowRemoved, FlowAborted))
	if event.HasPath() {
		err = cmp.Or(err, v.validatePath(site, event.Path), v.validateSecondPath(site, event))
	}
	switch {
	case err != nil:
		return err
	case event.Source == site:
		return validateSourceEvent(v.Site(site).Flows, event)
	case event.HasPath() && event.Path.Site != event.Source:
		return fmt.Errorf("path ends at site %d, expected the flow's source %d", event.Path.Site, event.Source)
	}
	return validateChoice("kind at a destination", event.Kind, FlowBound, FlowSecondPathChanged, FlowRemoved)
}

func (v validator) validateSecondPath(site mesh.SiteID, event *FlowEvent) error {
	if !event.Second.Exists() {
		return nil
	}
	if event.Second.Path.Site != event.Path.Site {
		return fmt.Errorf("second path ends at site %d, expected the first path's site %d", event.Second.Path.Site, event.Path.Site)
	}
	return v.validatePath(site, event.Second.Path)
}

func validateSourceEvent(flows []Flow, event *FlowEvent) error {
	if err := validateIndex("flow", int(event.Number), len(flows)); err != nil {
		return err
	}
	if requestTime := flows[event.Number].RequestTime; event.Time < requestTime {
		return fmt.Errorf("time precedes the flow's request at %v", requestTime)
	}
	return nil
}

func (v validator) validateEdit(edit *Edit) error {
	if validateIndex("event", edit.Event, len(v.Scenario.Events)) != nil || v.Scenario.Events[edit.Event].Edit == nil {
		return fmt.Errorf("event %d is not an edit", edit.Event)
	}
	if edit.RequestTime < -maxRunTime || edit.RequestTime > edit.ReplyTime {
		return fmt.Errorf("request time is %v, expected a time before the reply", edit.RequestTime)
	}
	return validateChoice("outcome", edit.Outcome, EditAcknowledged, EditRefused, EditUnknown)
}

func (v validator) validateSiteID(id mesh.SiteID) error {
	if !v.Scenario.Topology.HasSite(id) {
		return fmt.Errorf("site %d does not exist", id)
	}
	return nil
}

func (v validator) validatePath(site mesh.SiteID, path mesh.Path) error {
	tunnels, tunnelCount := underlay.SplitPath(site, path)
	for _, tunnel := range tunnels[:tunnelCount] {
		for _, uplink := range [...]scenario.UplinkID{tunnel.From, tunnel.To} {
			if err := v.validateSiteID(uplink.Site); err != nil {
				return err
			}
			if !v.Scenario.Topology.HasUplink(uplink) {
				return fmt.Errorf("uplink %d of site %d does not exist", uplink.Index, uplink.Site)
			}
		}
	}
	return nil
}
