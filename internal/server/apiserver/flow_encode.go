package apiserver

import (
	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

// encoder converts the core's values to API messages, with the names of one
// configuration version. It is immutable, so it may leave the loop's goroutine.
type encoder struct {
	config    *config.Config
	localSite mesh.SiteID
}

// encodePath returns nil for the zero path.
func (e encoder) encodePath(path mesh.Path) *pathmeshv1.Path {
	return e.encodePathInto(new(pathmeshv1.Path), path)
}

func (e encoder) encodePathInto(message *pathmeshv1.Path, path mesh.Path) *pathmeshv1.Path {
	if path.Site == 0 {
		return nil
	}
	*message = pathmeshv1.Path{SiteId: uint32(path.Site), LocalUplinkIndex: uint32(path.Local), RemoteUplinkIndex: uint32(path.Remote)}
	_, message.LocalUplink = e.getUplinkNames(e.localSite, path.Local)
	message.Site, message.RemoteUplink = e.getUplinkNames(path.Site, path.Remote)
	if path.IsRelayed() {
		message.RelayId, message.RelayInUplinkIndex, message.RelayOutUplinkIndex = uint32(path.Relay), uint32(path.RelayIn), uint32(path.RelayOut)
		message.Relay, message.RelayInUplink = e.getUplinkNames(path.Relay, path.RelayIn)
		_, message.RelayOutUplink = e.getUplinkNames(path.Relay, path.RelayOut)
	}
	return message
}

// encodeSecondPath allocates nothing for a flow without a second path.
func (e encoder) encodeSecondPath(second mesh.SecondPath) (path *pathmeshv1.Path, isPaused bool) {
	if !second.Exists() {
		return nil, false
	}
	return e.encodePath(second.Path), second.IsPaused
}

// getUplinkNames returns an empty name for what the configuration does not define.
func (e encoder) getUplinkNames(id mesh.SiteID, index mesh.UplinkIndex) (siteName, uplinkName string) {
	if id == mesh.InternetSite {
		return pathmeshv1.InternetSiteName, ""
	}
	site := e.config.Site(id)
	if site == nil {
		return "", ""
	}
	if uplink := site.Uplink(index); uplink != nil {
		return site.Name, uplink.Name
	}
	return site.Name, ""
}

// flowStorage holds a Flow message and the messages that it references in one allocation.
type flowStorage struct {
	flow     pathmeshv1.Flow
	decision pathmeshv1.Decision
	path     pathmeshv1.Path
	tuple    pathmeshv1.FiveTuple
}

func (e encoder) encodeFlow(info *flow.Info) *pathmeshv1.Flow {
	return e.encodeFlowInto(new(flowStorage), info)
}

func (e encoder) encodeFlowInto(storage *flowStorage, info *flow.Info) *pathmeshv1.Flow {
	message, decision := &storage.flow, &info.Decision
	storage.decision = pathmeshv1.Decision{
		Path: e.encodePathInto(&storage.path, decision.Path), Version: decision.Version, Reason: decision.Reason.String(),
		MeasurementAgeNs: int64(decision.MeasurementAge), Provisional: decision.Provisional, BoottimeNs: int64(decision.Time),
		Suspended: info.IsSuspended,
	}
	storage.decision.SecondPath, storage.decision.SecondPathPaused = e.encodeSecondPath(decision.Second)
	*message = pathmeshv1.Flow{
		Id: uint64(info.ID), Inbound: info.Inbound, PolicyId: uint32(info.Policy), RateBps: uint64(info.Rate), Decision: &storage.decision,
	}
	if flowPolicy := e.config.Policies.ByID(info.Policy); flowPolicy != nil {
		message.Policy, message.Priority = flowPolicy.Name, uint32(flowPolicy.Priority)
	} else {
		message.Priority = uint32(e.config.Policies.Default().Priority)
	}
	if service := e.config.Service(info.Service); service != nil {
		message.Service = service.Name
	}
	if info.Segment != mesh.DefaultSegment {
		message.Segment = e.config.SegmentName(info.Segment)
	}
	if !info.Tuple.IsZero() {
		tuple := info.Tuple.FiveTuple()
		message.Tuple = &storage.tuple
		storage.tuple = pathmeshv1.FiveTuple{
			Protocol: tuple.Protocol.String(), Source: tuple.Source.String(), Destination: tuple.Destination.String(),
		}
	}
	return message
}

var flowEventKinds = [...]pathmeshv1.FlowEventKind{
	flow.EventOpened:   pathmeshv1.FlowEventKind_FLOW_EVENT_KIND_DECIDED,
	flow.EventDecided:  pathmeshv1.FlowEventKind_FLOW_EVENT_KIND_DECIDED,
	flow.EventMoved:    pathmeshv1.FlowEventKind_FLOW_EVENT_KIND_MOVED,
	flow.EventClosed:   pathmeshv1.FlowEventKind_FLOW_EVENT_KIND_CLOSED,
	flow.EventRestored: pathmeshv1.FlowEventKind_FLOW_EVENT_KIND_RESTORED,
	flow.EventBound:    pathmeshv1.FlowEventKind_FLOW_EVENT_KIND_BOUND,
	flow.EventRebound:  pathmeshv1.FlowEventKind_FLOW_EVENT_KIND_REBOUND,
	flow.EventUnbound:  pathmeshv1.FlowEventKind_FLOW_EVENT_KIND_UNBOUND,

	flow.EventSecondPathChanged: pathmeshv1.FlowEventKind_FLOW_EVENT_KIND_SECOND_PATH_CHANGED,
	flow.EventSuspensionChanged: pathmeshv1.FlowEventKind_FLOW_EVENT_KIND_EXISTING,
}

// flowNotification is a flow event addressed to one subscriber.
type flowNotification struct {
	flow.Event
	requestID  uint64
	isExisting bool // reports a flow's current state; Kind is unused
}

type flowEventStorage struct {
	event        pathmeshv1.FlowEvent
	flow         flowStorage
	previousPath pathmeshv1.Path
}

func (e encoder) encodeFlowEventInto(storage *flowEventStorage, notification *flowNotification) *pathmeshv1.FlowEvent {
	message := &storage.event
	*message = pathmeshv1.FlowEvent{
		Kind: flowEventKinds[notification.Kind], BoottimeNs: int64(notification.Time), RequestId: notification.requestID,
		Flow:         e.encodeFlowInto(&storage.flow, &notification.Info),
		PreviousPath: e.encodePathInto(&storage.previousPath, notification.PreviousPath),
		Restored:     notification.IsRestored,
	}
	message.PreviousSecondPath, message.PreviousSecondPathPaused = e.encodeSecondPath(notification.PreviousSecond)
	switch {
	case notification.isExisting:
		message.Kind = pathmeshv1.FlowEventKind_FLOW_EVENT_KIND_EXISTING
	case notification.Kind == flow.EventClosed || notification.Kind == flow.EventUnbound:
		message.CloseCause, message.SuccessorId = notification.Cause.String(), uint64(notification.Successor)
	}
	return message
}

// encodeFlowEvents overwrites one element of storage per notification.
func (e encoder) encodeFlowEvents(storage []flowEventStorage, notifications []flowNotification) []*pathmeshv1.FlowEvent {
	events := make([]*pathmeshv1.FlowEvent, len(notifications))
	for index := range notifications {
		events[index] = e.encodeFlowEventInto(&storage[index], &notifications[index])
	}
	return events
}
