package flow

import (
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/rib"
)

// Classifier returns the destination and the policy of a request under active. The destination is zero if active has none.
type Classifier func(active *rib.Table) (mesh.Destination, *policy.Policy)

// reclassifyPendingFlows rebuilds the pending queues, so that the version which places a flow has also chosen its policy and destination.
func (t *Table) reclassifyPendingFlows(now mesh.Time) {
	queues := t.pendingQueues
	t.pendingQueues, t.classifiedConfig = nil, t.config
	clear(t.pendingQueueByKey)
	for _, queue := range queues {
		for _, flow := range queue.flows {
			if flow.state == statePending {
				t.enqueuePendingFlow(flow, t.reclassifyFlow(now, flow, queue.key))
			}
		}
	}
}

// reclassifyFlow applies the active version to a pending flow with key, and returns its new key.
func (t *Table) reclassifyFlow(now mesh.Time, flow *Flow, key pendingKey) pendingKey {
	classify := t.classifiers[flow]
	if classify == nil {
		return key
	}
	destination, flowPolicy := classify(t.config)
	if destination != key.destination {
		flow.decisionTime = now // Nothing has probed that destination yet.
	}
	key.destination, key.policy = destination, flowPolicy.ID
	flow.service, flow.policy = destination.Service, flowPolicy.ID
	return key
}
