package apiserver

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"connectrpc.com/connect"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/daemon/loop"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

const maxFlowsPerCopyReport = 8192

// ForwarderCopies reads the copy counters of the built-in forwarder.
type ForwarderCopies interface {
	ReadTotalCopies() mesh.CopyCounters
	ReadRepairCounters() mesh.RepairCounters
	ReadFlowCopies(tuple flow.TupleKey) mesh.CopyCounters
}

// flowKey identifies an owned flow or an inbound binding.
type flowKey struct {
	owner mesh.SiteID // 0 for an owned flow
	id    flow.ID
}

func getFlowKey(info *flow.Info) flowKey {
	if info.Inbound {
		return flowKey{owner: info.Decision.Path.Site, id: info.ID}
	}
	return flowKey{id: info.ID}
}

// redundantFlow is an open flow that has had a second path.
type redundantFlow struct {
	second   mesh.SecondPath
	reported mesh.CopyCounters
}

// CopyAccounting provides what second paths have cost and saved, from the built-in forwarder
// or else from the reports of external data planes. Only the loop's goroutine accesses it.
type CopyAccounting struct {
	forwarder     ForwarderCopies
	reportedTotal mesh.CopyCounters
	flows         map[flowKey]*redundantFlow // Reports add no entries, so the flow table bounds the size.

	activeFlowCount, pausedFlowCount int
}

// NewCopyAccounting returns the accounting of the gateway that coreLoop runs. forwarder is nil if the gateway has none.
func NewCopyAccounting(coreLoop *loop.Loop, forwarder ForwarderCopies) *CopyAccounting {
	accounting := &CopyAccounting{forwarder: forwarder, flows: make(map[flowKey]*redundantFlow)}
	coreLoop.SubscribeFlowEvents(accounting.handleFlowEvent)
	return accounting
}

func (a *CopyAccounting) handleFlowEvent(event flow.Event) {
	key, second := getFlowKey(&event.Info), event.Decision.Second
	entry := a.flows[key]
	if entry != nil {
		a.addFlowCount(entry.second, -1)
	}
	if event.Kind == flow.EventClosed || event.Kind == flow.EventUnbound {
		delete(a.flows, key)
		return
	}
	a.addFlowCount(second, 1)
	if entry != nil {
		entry.second = second
	} else if second.Exists() {
		a.flows[key] = &redundantFlow{second: second}
	}
}

func (a *CopyAccounting) addFlowCount(second mesh.SecondPath, increment int) {
	if second.IsActive() {
		a.activeFlowCount += increment
	} else if second.Exists() {
		a.pausedFlowCount += increment
	}
}

func (a *CopyAccounting) encodeStatus(g *gateway.Gateway) *pathmeshv1.RedundancyStatus {
	status := &pathmeshv1.RedundancyStatus{
		ActiveFlowCount: uint32(a.activeFlowCount), PausedFlowCount: uint32(a.pausedFlowCount), Copies: encodeCopyCounters(a.reportedTotal),
	}
	if a.forwarder != nil {
		// The forwarder counts every copy, so its zeros are measurements.
		status.Copies = cmp.Or(encodeCopyCounters(a.forwarder.ReadTotalCopies()), &pathmeshv1.CopyCounters{})
		status.Repair = encodeRepairStatus(g, a.forwarder.ReadRepairCounters())
		for group := range g.Flows().PathGroups().Groups() {
			if count := uint32(group.FlowCount() - group.CountMembers()); group.Paths.Second.IsActive() {
				status.ActiveFlowCount += count
			} else if group.Paths.Second.Exists() {
				status.PausedFlowCount += count
			}
		}
	}
	return status
}

// addReport changes nothing if it returns an error.
func (a *CopyAccounting) addReport(request *pathmeshv1.ReportCopiesRequest) error {
	if a.forwarder != nil {
		return connect.NewError(connect.CodeFailedPrecondition, errors.New("the built-in forwarder counts the copies"))
	}
	if len(request.GetFlows()) > maxFlowsPerCopyReport {
		return newInvalidArgumentf("the report has %d flows, expected at most %d", len(request.GetFlows()), maxFlowsPerCopyReport)
	}
	for _, entry := range request.GetFlows() {
		a.reportedTotal = addCopyIncrements(a.reportedTotal, entry.GetIncrements())
		key := flowKey{owner: mesh.SiteID(entry.GetOwnerSiteId()), id: flow.ID(entry.GetId())}
		if known := a.flows[key]; known != nil {
			known.reported = addCopyIncrements(known.reported, entry.GetIncrements())
		}
	}
	return nil
}

func (a *CopyAccounting) readFlowCounters(info *flow.Info) mesh.CopyCounters {
	if a.forwarder != nil {
		return a.forwarder.ReadFlowCopies(info.Tuple)
	}
	if entry := a.flows[getFlowKey(info)]; entry != nil {
		return entry.reported
	}
	return mesh.CopyCounters{}
}

func addCopyIncrements(counters mesh.CopyCounters, increments *pathmeshv1.CopyCounters) mesh.CopyCounters {
	counters.SentPackets += increments.GetSentPackets()
	counters.SentBytes += increments.GetSentBytes()
	counters.ReceivedPackets += increments.GetReceivedPackets()
	counters.ReceivedBytes += increments.GetReceivedBytes()
	counters.SkippedPackets += increments.GetSkippedPackets()
	counters.SavedPackets += increments.GetSavedPackets()
	return counters
}

// encodeCopyCounters returns nil if nothing was counted.
func encodeCopyCounters(counters mesh.CopyCounters) *pathmeshv1.CopyCounters {
	if counters == (mesh.CopyCounters{}) {
		return nil
	}
	return &pathmeshv1.CopyCounters{
		SentPackets: counters.SentPackets, SentBytes: counters.SentBytes,
		ReceivedPackets: counters.ReceivedPackets, ReceivedBytes: counters.ReceivedBytes,
		SkippedPackets: counters.SkippedPackets, SavedPackets: counters.SavedPackets,
	}
}

func (s *flowService) declareSecondPathSupport(ctx context.Context, subscriber *flowSubscriber) {
	s.callWithBackpressure(ctx, subscriber, func(_ mesh.Time, g *gateway.Gateway) {
		subscriber.seesSecondPaths = true
		s.updateAcceptsCopies(g)
	})
}

// updateAcceptsCopies makes g accept copies while a stream supports them. The built-in forwarder always does.
func (s *flowService) updateAcceptsCopies(g *gateway.Gateway) {
	if s.dataPlane.hasForwarder {
		return
	}
	g.SetAcceptsCopies(slices.ContainsFunc(s.subscribers, func(subscriber *flowSubscriber) bool {
		return subscriber.client != 0 && subscriber.seesSecondPaths
	}))
}
