package player

import (
	"cmp"
	"container/heap"
	"maps"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/traffic"
	"pathmesh.example/pathmesh/internal/mesh"
)

type flowState uint8

const (
	flowPending flowState = iota // waits for its first decision
	flowPlaced
	flowLost      // was placed when the gateway was killed, and may be restored
	flowReopening // lost its ID in a reboot, and waits for the decision on its tuple
)

// liveFlow is one attempt at a flow, which the site has requested and not closed.
type liveFlow struct {
	number        uint32
	state         flowState
	path          mesh.Path // zero unless state is flowPlaced
	copyPath      mesh.Path // zero unless the flow also sends copies
	gatewayFlowID uint64
	planned       traffic.Flow
	requestTime   time.Duration
	isPaused      [2]bool // by flowDirection.index
	hasEnded      bool    // Advance has passed planned.End
}

// openFlow makes an attempt at planned. previous is the attempt before it, or nil.
func (s *Site) openFlow(now time.Duration, planned traffic.Flow, previous *liveFlow) {
	record := history.Flow{
		Policy: planned.Policy, Destination: planned.Destination, Rate: planned.Rate, Elastic: planned.Elastic,
		Pattern: planned.Pattern, RequestTime: now, EndTime: max(planned.End, now),
	}
	if previous != nil {
		record.IsRetry, record.PreviousNumber = true, previous.number
	}
	number := s.options.Recorder.RecordFlow(record)
	flow := &liveFlow{number: number, planned: planned, requestTime: now}
	if s.isStopped {
		s.abortFlow(now, flow)
		return
	}
	s.flows[number] = flow
	heap.Push(&s.flowEnds, flow)
	s.startPhases(now, flow)
	s.sendOpenRequest(flow)
}

func (s *Site) sendOpenRequest(flow *liveFlow) {
	number, planned := flow.number, &flow.planned
	s.options.Client.OpenFlow(OpenRequest{
		Number: number, Tuple: encodeTuple(history.FlowID{Source: s.options.Site, Number: number}, planned.Elastic, planned.Pattern),
		Policy: planned.Policy, Destination: planned.Destination, Rate: planned.Rate,
	})
}

// HandleFlowEvent records a reply or notification of the gateway, about an own
// or an inbound flow. gatewayFlowID is the ID that the gateway uses for the flow.
// An event without a path can make NextDeadline earlier.
func (s *Site) HandleFlowEvent(event history.FlowEvent, gatewayFlowID uint64) {
	if event.Source != s.options.Site {
		s.options.Recorder.RecordFlowEvent(event)
		return
	}
	flow := s.flows[event.Number]
	if flow == nil {
		if event.Kind == history.FlowBound { // restored after its end, or after the next attempt
			s.options.Client.CloseFlow(gatewayFlowID)
		}
		return
	}
	if flow.state == flowReopening && event.Kind == history.FlowPlaced { // The checker determines whether the flow is new again.
		event.Kind, event.IsPlacement = history.FlowBound, true
	}
	s.options.Recorder.RecordFlowEvent(event)
	if event.Kind == history.FlowRefused || event.Kind == history.FlowRemoved {
		s.deleteFlow(flow)
		s.scheduleRetry(event.Time, flow)
		return
	}
	flow.state, flow.gatewayFlowID = flowPlaced, gatewayFlowID
	if flow.hasEnded {
		s.closeFlow(flow)
		return
	}
	if event.Kind == history.FlowBound {
		s.options.Client.ClaimFlow(gatewayFlowID, flow.planned.Rate)
	}
	s.setFlowPaths(flow, event.Path, history.GetCopyPath(event.Second))
}

// endDueFlows closes the flows whose planned end has passed. A pending flow is closed when its decision arrives.
func (s *Site) endDueFlows(now time.Duration) {
	for s.flowEnds.getFirstEnd() <= now {
		flow := s.flowEnds[0]
		heap.Pop(&s.flowEnds)
		flow.hasEnded = true
		if s.flows[flow.number] != nil && flow.state != flowPending && flow.state != flowReopening {
			s.closeFlow(flow)
		}
	}
}

func (s *Site) closeFlow(flow *liveFlow) {
	if flow.state == flowPlaced {
		s.options.Client.CloseFlow(flow.gatewayFlowID)
	}
	s.deleteFlow(flow)
}

func (s *Site) abortFlow(now time.Duration, flow *liveFlow) {
	s.recordOwnEvent(now, flow, history.FlowAborted)
	s.deleteFlow(flow)
	s.scheduleRetry(now, flow)
}

func (s *Site) deleteFlow(flow *liveFlow) {
	s.setFlowPaths(flow, mesh.Path{}, mesh.Path{})
	delete(s.flows, flow.number)
}

// markFlowsLost handles the end of the gateway's process.
func (s *Site) markFlowsLost(now time.Duration) {
	for _, number := range slices.Sorted(maps.Keys(s.flows)) {
		switch flow := s.flows[number]; flow.state {
		case flowPending:
			s.abortFlow(now, flow)
		case flowPlaced:
			flow.state = flowLost
			s.recordOwnEvent(now, flow, history.FlowRemoved)
			s.setFlowPaths(flow, mesh.Path{}, mesh.Path{})
		case flowReopening:
			if flow.hasEnded {
				s.deleteFlow(flow)
			}
		case flowLost:
		}
	}
}

// ReopenFlows opens the tuples whose flow IDs a reboot has made invalid. It must follow each start of the gateway but the first,
// once the Client accepts requests.
func (s *Site) ReopenFlows(hasRebooted bool) {
	for _, number := range slices.Sorted(maps.Keys(s.flows)) {
		if flow := s.flows[number]; flow.state == flowReopening || flow.state == flowLost && hasRebooted {
			flow.state = flowReopening
			s.sendOpenRequest(flow)
		}
	}
}

// replaceLostFlows gives up the restoration of the lost flows. Those that have ended were deleted then.
func (s *Site) replaceLostFlows(now time.Duration) {
	for _, number := range slices.Sorted(maps.Keys(s.flows)) {
		if flow := s.flows[number]; flow.state == flowLost {
			s.recordOwnEvent(now, flow, history.FlowAborted)
			s.deleteFlow(flow)
			s.openFlow(now, flow.planned, flow)
		}
	}
}

func (s *Site) recordOwnEvent(now time.Duration, flow *liveFlow, kind history.FlowEventKind) {
	id := history.FlowID{Source: s.options.Site, Number: flow.number}
	s.options.Recorder.RecordFlowEvent(history.FlowEvent{Time: now, FlowID: id, Kind: kind})
}

// GetPriority returns the priority by which the lab limits the flows of a policy: that of the first version.
func (s *Site) GetPriority(id policy.ID) uint8 {
	policies := s.options.Genesis.Policies
	return uint8(cmp.Or(policies.ByID(id), policies.Default()).Priority)
}

// flowEndHeap implements heap.Interface, ordered by planned end. It keeps deleted flows until their end.
type flowEndHeap []*liveFlow

func (h *flowEndHeap) getFirstEnd() time.Duration {
	if len(*h) == 0 {
		return scenario.Forever
	}
	return (*h)[0].planned.End
}

func (h *flowEndHeap) Len() int           { return len(*h) }
func (h *flowEndHeap) Less(i, j int) bool { return (*h)[i].planned.End < (*h)[j].planned.End }
func (h *flowEndHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *flowEndHeap) Push(flow any)      { *h = append(*h, flow.(*liveFlow)) }

func (h *flowEndHeap) Pop() any {
	lastIndex := len(*h) - 1
	flow := (*h)[lastIndex]
	*h = slices.Delete(*h, lastIndex, lastIndex+1)
	return flow
}
