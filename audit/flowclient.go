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
)

type pendingOpen struct {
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
	opens         map[uint64]pendingOpen   // by request ID
	heartbeats    map[uint64]time.Duration // send time by request ID
	closeTimes    map[uint64]time.Duration // by flow ID
	restoredIDs   []uint64                 // flows that the stream does not hold yet
	eventChunks   [][]flowEvent            // the events before site.Events, until run returns
}

func newFlowClient(gateway *client.Client, w *workload) *flowClient {
	return &flowClient{gateway: gateway, workload: w, site: w.sites[w.siteIndex], closeTimes: map[uint64]time.Duration{}}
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
	c.opens, c.heartbeats = map[uint64]pendingOpen{}, map[uint64]time.Duration{}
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

func (c *flowClient) buildBatch() []*pathmeshv1.FlowCommand {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := readClock()
	c.lastRequestID++
	c.heartbeats[c.lastRequestID] = now
	commands := []*pathmeshv1.FlowCommand{client.NewCloseCommand(c.lastRequestID, absentFlowID)}
	for _, id := range c.restoredIDs {
		commands = append(commands, client.NewSetRateCommand(0, id, flowRateBps))
	}
	c.restoredIDs = nil
	for id, closeTime := range c.closeTimes {
		if closeTime <= now {
			commands = append(commands, client.NewCloseCommand(0, id))
			c.appendEvent(flowEvent{Kind: eventCloseSent, ID: id, Time: now, ReceiveTime: now})
			delete(c.closeTimes, id)
		}
	}
	for range c.workload.drawFlowCount(now) {
		message, open := c.workload.drawFlow(now)
		c.lastRequestID++
		c.opens[c.lastRequestID] = open
		commands = append(commands, client.NewOpenCommand(c.lastRequestID, message))
	}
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
		Kind: message.Kind, ID: message.Flow.GetId(), IsInbound: message.Flow.GetInbound(), IsProvisional: decision.GetProvisional(),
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
		open := c.opens[message.RequestId]
		delete(c.opens, message.RequestId)
		event.Request = open.request
		if !event.Path.isZero() {
			c.closeTimes[event.ID] = open.closeTime
		}
	case event.Kind == eventRestored, event.Kind == eventExisting && !event.IsInbound && !event.Path.isZero():
		c.restoredIDs = append(c.restoredIDs, event.ID)
		c.closeTimes[event.ID] = max(c.closeTimes[event.ID], now) // The close command may have been lost with the process.
	}
	c.appendEvent(event)
}

func (c *flowClient) appendEvent(event flowEvent) {
	if len(c.site.Events) == cap(c.site.Events) {
		c.eventChunks = append(c.eventChunks, c.site.Events)
		c.site.Events = make([]flowEvent, 0, eventChunkLength)
	}
	c.site.Events = append(c.site.Events, event)
}
