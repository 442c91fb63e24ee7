package flow

import (
	"slices"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
	"pathmesh.example/pathmesh/internal/routing/rib"
)

// pendingOpen is the state of a flow that awaits a decision.
type pendingOpen struct {
	key        pendingKey
	classify   Classifier // may be nil
	isQuerying bool       // see restore.go
	mayBeHeld  bool       // its query has ended without the answer of some site
}

// pendingKey identifies flows that wait for the same event, so that RetryPending asks only for the oldest.
type pendingKey struct {
	class    pathgroup.Class // without MayHaveSecondPath, which can change meanwhile
	urgency  mesh.Urgency
	hasQuery bool
	holder   *Group // in which a site holds them, as far as their queries have shown
}

type pendingQueue struct {
	key   pendingKey
	flows []*Flow // oldest first; may contain flows that are no longer pending, or have another key
}

func (q *pendingQueue) hasFlow(flow *Flow) bool {
	return flow.pending != nil && flow.pending.key == q.key
}

type pendingFlows struct {
	byID       map[ID]*Flow
	byTuple    map[TupleKey]*Flow
	queues     []*pendingQueue
	queueByKey map[pendingKey]*pendingQueue

	classes      []pendingClass // the forwarder's requests
	hasClass     map[pathgroup.Class]bool
	opening      pendingOpen // that of the running Open, which allocates one only if the flow has to wait
	classifiedBy *rib.Table  // of the last reclassifyFlows
	hasBacklog   bool        // Advance must call RetryPending
}

func newPendingFlows() pendingFlows {
	return pendingFlows{
		byID: make(map[ID]*Flow), byTuple: make(map[TupleKey]*Flow), queueByKey: make(map[pendingKey]*pendingQueue),
		hasClass: make(map[pathgroup.Class]bool),
	}
}

func (p *pendingFlows) addFlow(flow *Flow) {
	if p.byID[flow.id] = flow; !flow.tuple.IsZero() {
		p.byTuple[flow.tuple] = flow
	}
	key := flow.pending.key
	queue := p.queueByKey[key]
	if queue == nil {
		queue = &pendingQueue{key: key}
		p.queueByKey[key], p.queues = queue, append(p.queues, queue)
	}
	if len(queue.flows) > 2*len(p.byID)+workLimit {
		queue.flows = slices.DeleteFunc(queue.flows, func(queued *Flow) bool { return !queue.hasFlow(queued) })
	}
	queue.flows = append(queue.flows, flow)
}

// endPending ends the wait of flow, and its query.
func (t *Table) endPending(now mesh.Time, flow *Flow) {
	isQuerying := flow.pending.isQuerying
	delete(t.pending.byID, flow.id)
	delete(t.pending.byTuple, flow.tuple)
	if flow.pending = nil; isQuerying {
		t.groups.EndQuery(now, mesh.ConnectionKey(flow.tuple))
	}
}

// RetryPending asks the selector again for the flows that await a decision.
func (t *Table) RetryPending(now mesh.Time) {
	if t.pending.classifiedBy != t.config && !t.isCatchingUp {
		t.reclassifyFlows(now)
	}
	t.retryClasses(now)
	budget := workLimit
	for index := 0; index < len(t.pending.queues); index++ { //nolint:intrange // A retry can add a queue.
		for queue := t.pending.queues[index]; budget > 0 && len(queue.flows) > 0 && t.retryFirstFlow(now, queue); budget-- {
			popFront(&queue.flows)
		}
	}
	t.pending.queues = slices.DeleteFunc(t.pending.queues, func(queue *pendingQueue) bool {
		if len(queue.flows) == 0 {
			delete(t.pending.queueByKey, queue.key)
		}
		return len(queue.flows) == 0
	})
	if t.pending.hasBacklog = budget == 0; t.pending.hasBacklog {
		t.deadline = now
	}
}

// retryFirstFlow reports whether the first flow of queue leaves it.
func (t *Table) retryFirstFlow(now mesh.Time, queue *pendingQueue) bool {
	flow := queue.flows[0]
	if queue.hasFlow(flow) {
		t.decideFlow(now, flow, EventDecided)
	}
	return !queue.hasFlow(flow)
}

// reclassifyFlows rebuilds the pending queues, so that the version which places a flow has also chosen its policy and destination.
func (t *Table) reclassifyFlows(now mesh.Time) {
	queues := t.pending.queues
	t.pending.queues, t.pending.classifiedBy = nil, t.config
	clear(t.pending.queueByKey)
	for _, queue := range queues {
		for _, flow := range queue.flows {
			if queue.hasFlow(flow) {
				t.reclassifyFlow(now, flow)
				t.pending.addFlow(flow)
			}
		}
	}
}

func (t *Table) reclassifyFlow(now mesh.Time, flow *Flow) {
	if flow.pending.classify == nil {
		return
	}
	class := &flow.pending.key.class
	destination, flowPolicy := flow.pending.classify(t.options.GetRoutes(class.Segment))
	isRedirected := destination != class.Destination
	if class.Destination, class.Policy = destination, flowPolicy.ID; isRedirected {
		flow.decisionTime = now // Nothing has probed that destination yet.
		t.groups.EndQuery(now, mesh.ConnectionKey(flow.tuple))
		t.startQuery(now, flow)
	}
}
