package main

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/client"
)

const (
	batchInterval     = 500 * time.Millisecond
	reconnectInterval = 100 * time.Millisecond
	// stallThreshold is the response time above which a gateway counts as stalled.
	stallThreshold = 250 * time.Millisecond
	// absentFlowID is closed in every batch. The error that answers it is the heartbeat that measures stalls.
	absentFlowID = 1
	// eventChunkLength bounds the copy when the list of events grows, which for a hub in a soak would stall all clients.
	eventChunkLength = 128

	eventDecided  = pathmeshv1.FlowEventKind_FLOW_EVENT_KIND_DECIDED
	eventMoved    = pathmeshv1.FlowEventKind_FLOW_EVENT_KIND_MOVED
	eventClosed   = pathmeshv1.FlowEventKind_FLOW_EVENT_KIND_CLOSED
	eventRestored = pathmeshv1.FlowEventKind_FLOW_EVENT_KIND_RESTORED
	eventRebound  = pathmeshv1.FlowEventKind_FLOW_EVENT_KIND_REBOUND
	eventUnbound  = pathmeshv1.FlowEventKind_FLOW_EVENT_KIND_UNBOUND
	eventExisting = pathmeshv1.FlowEventKind_FLOW_EVENT_KIND_EXISTING

	eventSecondPathChanged = pathmeshv1.FlowEventKind_FLOW_EVENT_KIND_SECOND_PATH_CHANGED
	// eventCloseSent records the client's own close command, which a stream does not report.
	eventCloseSent = pathmeshv1.FlowEventKind(-1)
	// eventIDLost records that a new process refused the client's claim of a flow.
	eventIDLost = pathmeshv1.FlowEventKind(-2)
)

// clientFlow is a flow that the client has requested and not closed.
type clientFlow struct {
	number    uint64
	gatewayID uint64 // 0 while the flow waits for a decision
	message   *pathmeshv1.OpenFlowRequest
	request   openRequest
	closeTime time.Duration
}

// flowClient plays a workload on one gateway's flow stream, and records the responses in its site.
type flowClient struct {
	gateway  *client.Client
	workload *workload

	mutex         sync.Mutex // guards the fields below
	site          *site
	lastRequestID uint64
	lastNumber    uint64
	flows         map[uint64]*clientFlow    // by number; those that have had a path
	opens, claims map[uint64]*clientFlow    // by request ID
	heartbeats    map[uint64]time.Duration  // send time by request ID
	commands      []*pathmeshv1.FlowCommand // for the next batch
	eventChunks   [][]flowEvent             // the events before site.Events, until run returns
}

func newFlowClient(gateway *client.Client, w *workload) *flowClient {
	return &flowClient{gateway: gateway, workload: w, site: w.sites[w.siteIndex], flows: map[uint64]*clientFlow{}}
}

// run connects after delay, and again after every restart of the gateway, until ctx ends.
func (c *flowClient) run(ctx context.Context, delay time.Duration) {
	for ; sleep(ctx, delay); delay = reconnectInterval {
		c.runSession(ctx)
	}
	c.site.UnansweredOpenCount = len(c.opens)
	c.site.Events, c.eventChunks = slices.Concat(append(c.eventChunks, c.site.Events)...), nil
}

func (c *flowClient) runSession(ctx context.Context) {
	var sender sync.WaitGroup
	defer sender.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := c.gateway.OpenFlowStreamWithOptions(ctx, client.StreamOptions{
		IncludeExisting: true, SupportsSecondPath: c.workload.supportsSecondPath,
	})
	if err != nil {
		return
	}
	response, err := stream.Receive()
	if err != nil {
		return
	}
	c.mutex.Lock()
	c.opens, c.claims, c.heartbeats, c.commands = map[uint64]*clientFlow{}, map[uint64]*clientFlow{}, map[uint64]time.Duration{}, nil
	c.claimFlows()
	c.site.Sessions = append(c.site.Sessions, lookBack(readClock(), 0))
	c.mutex.Unlock()
	sender.Go(func() {
		for isOpen := true; isOpen; {
			isOpen = stream.Send(c.buildBatch()...) == nil && sleep(ctx, batchInterval)
		}
	})
	for ; err == nil; response, err = stream.Receive() {
		c.recordResponse(response)
	}
}

// claimFlows attaches the flows of earlier processes to a new stream. The answer shows whether an ID has survived.
func (c *flowClient) claimFlows() {
	for _, flow := range c.flows {
		if flow.message == nil { // It is about to be closed.
			continue
		} else if flow.gatewayID == 0 {
			c.queueOpen(flow)
			continue
		}
		c.lastRequestID++
		c.claims[c.lastRequestID] = flow
		c.commands = append(c.commands, client.NewSetRateCommand(c.lastRequestID, flow.gatewayID, flowRateBps))
	}
}

func (c *flowClient) queueOpen(flow *clientFlow) {
	c.lastRequestID++
	c.opens[c.lastRequestID] = flow
	c.commands = append(c.commands, client.NewOpenCommand(c.lastRequestID, flow.message))
}

// assignTuple gives flow the next number, and the tuple that carries it to both ends.
func (c *flowClient) assignTuple(flow *clientFlow) *clientFlow {
	c.lastNumber++
	flow.number, flow.message.Tuple = c.lastNumber, encodeTuple(c.workload.siteIndex, c.lastNumber)
	return flow
}

func (c *flowClient) buildBatch() (commands []*pathmeshv1.FlowCommand) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := readClock()
	c.lastRequestID++
	c.heartbeats[c.lastRequestID] = now
	c.commands = slices.Insert(c.commands, 0, client.NewCloseCommand(c.lastRequestID, absentFlowID))
	for _, flow := range c.flows {
		if flow.closeTime <= now && flow.gatewayID != 0 {
			c.commands = append(c.commands, client.NewCloseCommand(0, flow.gatewayID))
			c.appendEvent(flowEvent{Kind: eventCloseSent, ID: flow.number, Time: now, ReceiveTime: now})
			delete(c.flows, flow.number)
		}
	}
	for range c.workload.drawFlowCount(now) {
		c.queueOpen(c.assignTuple(c.workload.drawFlow(now)))
	}
	for _, command := range c.commands {
		if flow := c.opens[command.RequestId]; flow != nil {
			flow.request.Time = now
		}
	}
	commands, c.commands = c.commands, nil
	return commands
}

func (c *flowClient) recordResponse(response *pathmeshv1.StreamFlowsResponse) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := readClock()
	c.site.Sessions[len(c.site.Sessions)-1].End = now
	for _, failure := range response.Errors {
		if sendTime, isHeartbeat := c.heartbeats[failure.RequestId]; isHeartbeat && now-sendTime > stallThreshold {
			c.site.Stalls = append(c.site.Stalls, interval{sendTime - batchInterval, now})
		}
		delete(c.heartbeats, failure.RequestId)
		if flow := c.claims[failure.RequestId]; flow != nil && c.flows[flow.number] == flow {
			c.appendEvent(flowEvent{Kind: eventIDLost, ID: flow.number, Time: now, ReceiveTime: now})
			flow.gatewayID, flow.request.IsReopening = 0, true
			c.queueOpen(flow)
		}
	}
	for _, version := range response.Versions {
		c.site.Versions = append(c.site.Versions, appliedVersion{time.Duration(version.BoottimeNs), version.Version, string(version.Digest)})
	}
	for _, message := range response.Events {
		c.recordEvent(now, message)
	}
}

func decodeEvent(siteIndex int, now time.Duration, message *pathmeshv1.FlowEvent) flowEvent {
	decision := message.Flow.GetDecision()
	return flowEvent{
		Kind: message.Kind, ID: decodeTuple(message.Flow.GetTuple()), IsInbound: message.Flow.GetInbound(), IsProvisional: decision.GetProvisional(),
		Time: time.Duration(message.BoottimeNs), ReceiveTime: now,
		Path: decodePath(siteIndex, decision.GetPath()), PreviousPath: decodePath(siteIndex, message.PreviousPath),
		Version: decision.GetVersion(), Reason: parseReason(cmp.Or(message.CloseCause, decision.GetReason())),
		MeasurementAge: time.Duration(decision.GetMeasurementAgeNs()), IsSecondPathPaused: decision.GetSecondPathPaused(),
		SecondPath: decodePath(siteIndex, decision.GetSecondPath()), PreviousSecondPath: decodePath(siteIndex, message.PreviousSecondPath),
	}
}

func (c *flowClient) recordEvent(now time.Duration, message *pathmeshv1.FlowEvent) {
	event := decodeEvent(c.workload.siteIndex, now, message)
	switch {
	case event.Kind == eventDecided:
		if flow := c.opens[message.RequestId]; flow != nil {
			delete(c.opens, message.RequestId)
			c.applyDecision(flow, &event, message.Flow.GetId())
		}
	case event.Kind == eventRestored, event.Kind == eventExisting && !event.IsInbound && !event.Path.isZero():
		if c.flows[event.ID] == nil { // The decision or the close command was lost with the process.
			c.flows[event.ID] = &clientFlow{number: event.ID, gatewayID: message.Flow.GetId(), closeTime: now}
		}
	}
	c.appendEvent(event)
}

func (c *flowClient) applyDecision(flow *clientFlow, decision *flowEvent, gatewayID uint64) {
	decision.ID, decision.Request, flow.gatewayID, c.flows[flow.number] = flow.number, flow.request, gatewayID, flow
	if decision.Path.isZero() {
		delete(c.flows, flow.number)
	}
}

func (c *flowClient) appendEvent(event flowEvent) {
	if len(c.site.Events) == cap(c.site.Events) {
		c.eventChunks = append(c.eventChunks, c.site.Events)
		c.site.Events = make([]flowEvent, 0, eventChunkLength)
	}
	c.site.Events = append(c.site.Events, event)
}
