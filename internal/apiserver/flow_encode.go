package apiserver

import (
	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/flow"
	"pathmesh.example/pathmesh/internal/mesh"
)

// encoder converts the core's values to API messages, with the names of one
// configuration version. It is immutable, so it may leave the loop's goroutine.
type encoder struct {
	config    *config.Config
	localSite mesh.SiteID
}

// encodePath returns nil for the zero path.
func (e encoder) encodePath(path mesh.Path) *pathmeshv1.Path {
	if path.Site == 0 {
		return nil
	}
	message := &pathmeshv1.Path{SiteId: uint32(path.Site), LocalUplinkIndex: uint32(path.Local), RemoteUplinkIndex: uint32(path.Remote)}
	_, message.LocalUplink = e.getUplinkNames(e.localSite, path.Local)
	message.Site, message.RemoteUplink = e.getUplinkNames(path.Site, path.Remote)
	if path.IsRelayed() {
		message.RelayId, message.RelayInUplinkIndex, message.RelayOutUplinkIndex = uint32(path.Relay), uint32(path.RelayIn), uint32(path.RelayOut)
		message.Relay, message.RelayInUplink = e.getUplinkNames(path.Relay, path.RelayIn)
		_, message.RelayOutUplink = e.getUplinkNames(path.Relay, path.RelayOut)
	}
	return message
}

// getUplinkNames returns an empty name for what the configuration does not define.
func (e encoder) getUplinkNames(id mesh.SiteID, index mesh.UplinkIndex) (siteName, uplinkName string) {
	site := e.config.Site(id)
	if site == nil {
		return "", ""
	}
	if uplink := site.Uplink(index); uplink != nil {
		return site.Name, uplink.Name
	}
	return site.Name, ""
}

func (e encoder) encodeFlow(info *flow.Info) *pathmeshv1.Flow {
	decision := &info.Decision
	message := &pathmeshv1.Flow{
		Id: uint64(info.ID), Inbound: info.Inbound, PolicyId: uint32(info.Policy), RateBps: uint64(info.Rate),
		Decision: &pathmeshv1.Decision{
			Path: e.encodePath(decision.Path), Version: decision.Version, Reason: decision.Reason.String(),
			MeasurementAgeNs: int64(decision.MeasurementAge), Provisional: decision.Provisional, BoottimeNs: int64(decision.Time),
		},
	}
	if flowPolicy := e.config.Policies.ByID(info.Policy); flowPolicy != nil {
		message.Policy = flowPolicy.Name
	}
	if service := e.config.Service(info.Service); service != nil {
		message.Service = service.Name
	}
	if !info.Tuple.IsZero() {
		tuple := info.Tuple.FiveTuple()
		message.Tuple = &pathmeshv1.FiveTuple{Protocol: tuple.Protocol.String(), Source: tuple.Source.String(), Destination: tuple.Destination.String()}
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
}

// flowNotification is a flow event addressed to one subscriber.
type flowNotification struct {
	flow.Event
	requestID  uint64
	isExisting bool // reports a flow's current state; Kind is unused
}

func (e encoder) encodeFlowEvent(notification *flowNotification) *pathmeshv1.FlowEvent {
	message := &pathmeshv1.FlowEvent{
		Kind: flowEventKinds[notification.Kind], BoottimeNs: int64(notification.Time), RequestId: notification.requestID,
		Flow: e.encodeFlow(&notification.Info), PreviousPath: e.encodePath(notification.PreviousPath),
	}
	switch {
	case notification.isExisting:
		message.Kind = pathmeshv1.FlowEventKind_FLOW_EVENT_KIND_EXISTING
	case notification.Kind == flow.EventClosed || notification.Kind == flow.EventUnbound:
		message.CloseCause, message.SuccessorId = notification.Cause.String(), uint64(notification.Successor)
	}
	return message
}

func (e encoder) encodeFlowEvents(notifications []flowNotification) []*pathmeshv1.FlowEvent {
	events := make([]*pathmeshv1.FlowEvent, len(notifications))
	for index := range notifications {
		events[index] = e.encodeFlowEvent(&notifications[index])
	}
	return events
}
