// Package historytest builds small histories for tests, on a topology whose true path qualities are round numbers.
package historytest

import (
	"cmp"
	_ "embed"
	"slices"
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

//go:embed scenario.yaml
var scenarioSource string

// Warmup is the scenario's warmup.
const Warmup = 10 * time.Second

// The scenario's sites. The data centers are the replicas, and DCNorth is the only relay.
const (
	DCEast mesh.SiteID = iota + 1
	DCWest
	DCNorth
	DCSouth
	DCFar
	EastBranch
	WestBranch
)

// The uplink indexes. A data center has no LTE.
const (
	MPLS mesh.UplinkIndex = iota
	ISP
	LTE
)

// The trunks out of the region east.
const (
	EastMPLSTrunkOut underlay.LinkID = 0
	EastISPTrunkOut  underlay.LinkID = 2
)

// Paths from EastBranch to DCWest.
var (
	MPLSPath    = mesh.Path{Site: DCWest}
	ISPPath     = mesh.Path{Site: DCWest, Local: ISP, Remote: ISP}
	LTEPath     = mesh.Path{Site: DCWest, Local: LTE, Remote: ISP}
	RelayedPath = mesh.Path{Site: DCWest, Relay: DCNorth}
)

// At returns the run time that is the given number of seconds after warmup, as a scenario's events count time.
func At(seconds float64) time.Duration {
	return Warmup + time.Duration(seconds*float64(time.Second)).Round(time.Microsecond)
}

// Builder accumulates records in any order. Its methods take times as At does.
type Builder struct {
	*history.History
}

// NewBuilder returns the history of a simulation in which the given events, each an element of a
// scenario's event list, happened on time. It records neither edits nor flows.
func NewBuilder(tb testing.TB, events ...string) *Builder {
	tb.Helper()
	expanded, err := scenario.Parse("scenario.yaml", []byte(scenarioSource+"events: ["+strings.Join(events, ", ")+"]\n"), scenario.Options{})
	if err != nil {
		tb.Fatal(err)
	}
	builder := &Builder{&history.History{
		Run:      history.Run{Mode: history.ModeSimulated, Strategy: "fixture", HostCount: 1},
		Scenario: expanded,
		Sites:    make([]history.Site, len(expanded.Topology.Sites)),
	}}
	for _, event := range expanded.Events {
		if event.Action == scenario.ActionEdit {
			continue
		}
		switch {
		case event.Action == scenario.ActionRebind:
			builder.addActivation(event, event.Start, scenario.Forever)
		case event.Flap.Down == 0:
			builder.addActivation(event, event.Start, event.End)
		default:
			for start := event.Start; start < min(event.End, expanded.EndTime()); start += event.Flap.Down + event.Flap.Up {
				builder.addActivation(event, start, min(start+event.Flap.Down, event.End))
			}
		}
	}
	return builder
}

func (b *Builder) addActivation(event scenario.Event, start, end time.Duration) {
	addFault := func(instant time.Duration, active bool, state history.ProcessState) {
		b.Faults = append(b.Faults, history.Fault{Time: instant, Event: event.Index, Active: active})
		for _, site := range event.Sites {
			if event.Action == scenario.ActionKill || event.Action == scenario.ActionPause {
				b.Site(site).ProcessChanges = append(b.Site(site).ProcessChanges, history.ProcessChange{Time: instant, State: state})
			}
		}
	}
	state := history.ProcessStopped
	if event.Action == scenario.ActionPause {
		state = history.ProcessPaused
	}
	addFault(start, true, state)
	if end < b.Scenario.EndTime() {
		addFault(end, false, history.ProcessRunning)
	}
}

// AddDeliveries records that the return direction of EastBranch's path delivered packets from start to end.
func (b *Builder) AddDeliveries(path mesh.Path, start, end float64, delay time.Duration) {
	tunnels, tunnelCount := underlay.SplitPath(path.Site, path.Reverse(EastBranch))
	for _, tunnel := range tunnels[:tunnelCount] {
		receiver := b.Site(tunnel.To.Site)
		receiver.Deliveries = append(receiver.Deliveries, history.DeliveryPeriod{
			FromSite: tunnel.From.Site, FromUplink: tunnel.From.Index, ToUplink: tunnel.To.Index, Start: At(start), End: At(end), MinDelay: delay,
		})
	}
}

// SetLinkState records a link's state from instant on.
func (b *Builder) SetLinkState(instant float64, state underlay.LinkState) {
	b.Links = append(b.Links, history.LinkSample{Time: At(instant), LinkState: state})
}

// AddVersion records that site applied a version.
func (b *Builder) AddVersion(site mesh.SiteID, instant float64, version uint64, digest string) {
	b.Site(site).Versions = append(b.Site(site).Versions, history.AppliedVersion{Time: At(instant), Version: version, Digest: digest})
}

// AddEdit records an edit of the first event, submitted through EastBranch.
func (b *Builder) AddEdit(id string, request, reply float64, outcome history.EditOutcome, version uint64) {
	site := b.Site(EastBranch)
	site.Edits = append(site.Edits, history.Edit{ID: id, RequestTime: At(request), ReplyTime: At(reply), Outcome: outcome, Version: version})
}

// AddFinalConfig records the configuration that site held at the end of the run.
func (b *Builder) AddFinalConfig(site mesh.SiteID, version uint64, labels ...string) {
	b.Site(site).Configs = []history.ConfigSample{{Time: b.Scenario.EndTime(), Version: version, Labels: labels}}
}

// Build sorts the records and returns the history.
func (b *Builder) Build() *history.History {
	slices.SortStableFunc(b.Faults, func(a, b history.Fault) int { return cmp.Compare(a.Time, b.Time) })
	slices.SortStableFunc(b.Links, func(a, b history.LinkSample) int { return cmp.Compare(a.Time, b.Time) })
	for _, site := range b.Sites {
		slices.SortStableFunc(site.FlowEvents, func(a, b history.FlowEvent) int { return cmp.Compare(a.Time, b.Time) })
		slices.SortStableFunc(site.ProcessChanges, func(a, b history.ProcessChange) int { return cmp.Compare(a.Time, b.Time) })
	}
	return b.History
}

// Flow adds the events of one flow. Its methods return the flow, so that calls chain.
type Flow struct {
	builder *Builder
	id      history.FlowID
}

// OpenFlow records a payment flow from EastBranch to DCWest. Flows must be opened in time order.
func (b *Builder) OpenFlow(request, end float64) Flow {
	return b.OpenFlowTo(mesh.Destination{Site: DCWest}, "payment", request, end)
}

// OpenFlowTo is OpenFlow for any destination and policy.
func (b *Builder) OpenFlowTo(destination mesh.Destination, policyName string, request, end float64) Flow {
	site := b.Site(EastBranch)
	number := uint32(len(site.Flows))
	site.Flows = append(site.Flows, history.Flow{
		Number: number, Policy: policyName, Destination: destination, Rate: 64_000, RequestTime: At(request), EndTime: At(end),
	})
	return Flow{builder: b, id: history.FlowID{Source: EastBranch, Number: number}}
}

// Retry records the next attempt at f, and returns it.
func (f Flow) Retry(instant float64) Flow {
	site := f.builder.Site(EastBranch)
	next := site.Flows[f.id.Number]
	next.Number, next.RequestTime, next.IsRetry, next.PreviousNumber = uint32(len(site.Flows)), At(instant), true, f.id.Number
	site.Flows, f.id.Number = append(site.Flows, next), next.Number
	return f
}

// Refuse records that the source found no path.
func (f Flow) Refuse(instant float64) Flow {
	return f.AddEvent(EastBranch, instant, history.FlowEvent{Kind: history.FlowRefused, Reason: mesh.ReasonUnreachable})
}

// AddEvent records event at site. The version defaults to 1.
func (f Flow) AddEvent(site mesh.SiteID, instant float64, event history.FlowEvent) Flow {
	event.Time, event.FlowID, event.Version = At(instant), f.id, max(event.Version, 1)
	f.builder.Site(site).FlowEvents = append(f.builder.Site(site).FlowEvents, event)
	return f
}

// Place records the source's first decision.
func (f Flow) Place(instant float64, path mesh.Path) Flow {
	return f.AddEvent(EastBranch, instant, history.FlowEvent{Kind: history.FlowPlaced, Path: path, Reason: mesh.ReasonWithinSLA})
}

// Move records a later decision of the source.
func (f Flow) Move(instant float64, path mesh.Path, reason mesh.Reason) Flow {
	return f.AddEvent(EastBranch, instant, history.FlowEvent{Kind: history.FlowMoved, Path: path, Reason: reason})
}

// Bind records that the destination installed the source's path.
func (f Flow) Bind(instant float64, path mesh.Path) Flow {
	return f.AddEvent(path.Site, instant, history.FlowEvent{Kind: history.FlowBound, Path: path.Reverse(EastBranch)})
}

// BuildExample returns a history that has every type of record and violates no promise.
// Its second event fails a trunk, and its one flow recovers after recoverySeconds, which must be under 1.
func BuildExample(tb testing.TB, recoverySeconds float64) *history.History {
	tb.Helper()
	b := NewBuilder(tb,
		"{at: 20s, action: edit, via: east-1, policy: {name: payment, priority: 1}}",
		"{at: 10s, for: 50s, action: fail, trunk: {region: east, carrier: mpls}}",
		"{at: 70s, for: 5s, action: kill, sites: {name: dc-far}}")
	b.Leaders = []history.LeaderSample{{Leader: DCEast}}
	b.SetLinkState(11, underlay.LinkState{Link: EastISPTrunkOut, Load: 123_456_789, QueueDelay: time.Millisecond})
	b.AddEdit("a", 20, 20.1, history.EditAcknowledged, 2)
	b.AddFinalConfig(DCEast, 2, "a")
	for _, site := range b.ListSiteIDs() {
		b.AddVersion(site, 20.2, 2, "22")
	}
	b.AddDeliveries(MPLSPath, 0, 10, 0)
	b.AddDeliveries(ISPPath, 0, 90, 0)
	b.OpenFlow(0, 90).Place(0, MPLSPath).Bind(0.1, MPLSPath).Move(10, ISPPath, mesh.ReasonPathFailed).Bind(10+recoverySeconds, ISPPath)
	b.Site(EastBranch).Traffic = []history.TrafficSample{{Time: At(0)}, {Time: At(1), UplinkBytes: [mesh.MaxUplinks]int64{1000}}}
	b.Site(EastBranch).Usage = []history.UsageSample{{Time: At(0)}, {Time: At(100), CPUTime: time.Second, MemoryBytes: 1e7}}
	return b.Build()
}
