package apiserver

import (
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

// CopyAccounting provides what second paths have cost and saved, from the built-in forwarder
// or else from the reports of external data planes. Only the loop's goroutine accesses it.
type CopyAccounting struct {
	forwarder     ForwarderCopies
	reportedTotal mesh.CopyCounters
	// reportedByFlow has an entry for each open flow that has had a second path. Reports add no entries.
	reportedByFlow map[flowKey]mesh.CopyCounters
}

// NewCopyAccounting returns the accounting of the gateway that coreLoop runs. forwarder is nil if the gateway has none.
func NewCopyAccounting(coreLoop *loop.Loop, forwarder ForwarderCopies) *CopyAccounting {
	accounting := &CopyAccounting{forwarder: forwarder, reportedByFlow: make(map[flowKey]mesh.CopyCounters)}
	if forwarder == nil {
		coreLoop.SubscribeFlowEvents(accounting.handleFlowEvent)
	}
	return accounting
}

func (a *CopyAccounting) handleFlowEvent(event flow.Event) {
	key := getFlowKey(&event.Info)
	switch {
	case event.Kind == flow.EventClosed || event.Kind == flow.EventUnbound:
		delete(a.reportedByFlow, key)
	case event.Decision.Second.Exists():
		if _, isKnown := a.reportedByFlow[key]; !isKnown {
			a.reportedByFlow[key] = mesh.CopyCounters{}
		}
	}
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
		if counters, isKnown := a.reportedByFlow[key]; isKnown {
			a.reportedByFlow[key] = addCopyIncrements(counters, entry.GetIncrements())
		}
	}
	return nil
}

func (a *CopyAccounting) readFlowCounters(info *flow.Info) mesh.CopyCounters {
	if a.forwarder != nil {
		return a.forwarder.ReadFlowCopies(info.Tuple)
	}
	return a.reportedByFlow[getFlowKey(info)]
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
