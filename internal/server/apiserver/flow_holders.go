package apiserver

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/sys/wakeup"
)

// holderState keeps a stream informed about the flows that it holds. Only the loop's goroutine accesses it, but for priorityChanges.
type holderState struct {
	// sharedFlows are those that another stream claimed later. The table knows only that stream as their client.
	sharedFlows map[flow.ID]bool
	leaseEnds   map[flow.ID]mesh.Time // of the flows that the stream last claimed with lease_seconds
	// pendingFlows were pending when the stream was told of them, and it has not claimed them since.
	pendingFlows map[flow.ID]bool
	answeredFlow flow.ID // the flow whose decision last answered an open of the stream

	changedPolicies map[policy.ID]bool // those whose flows must be reported with a new priority
	priorityChanges chan struct{}      // signaled when changedPolicies grows
}

func newHolderState() holderState {
	return holderState{
		sharedFlows: make(map[flow.ID]bool), pendingFlows: make(map[flow.ID]bool), leaseEnds: make(map[flow.ID]mesh.Time),
		changedPolicies: make(map[policy.ID]bool), priorityChanges: make(chan struct{}, 1),
	}
}

// findHolder returns nil unless client is that of a connected stream.
func (s *flowService) findHolder(client flow.ClientID) *flowSubscriber {
	for _, subscriber := range s.subscribers {
		if client != 0 && subscriber.client == client {
			return subscriber
		}
	}
	return nil
}

func (s *flowSubscriber) holdsFlow(info *flow.Info) bool {
	return info.Client == s.client || s.sharedFlows[info.ID]
}

// getClient returns 0 if entry is nil.
func getClient(entry *flow.Flow) flow.ClientID {
	if entry == nil {
		return 0
	}
	return entry.Info().Client
}

// recordClaim records that claimant has claimed a flow of previousClient. It reports whether claimant may have missed a decision.
func (s *flowService) recordClaim(claimant *flowSubscriber, id flow.ID, previousClient flow.ClientID) (mayBeOutdated bool) {
	mayBeOutdated = claimant.pendingFlows[id]
	if previous := s.findHolder(previousClient); previous != nil && previous != claimant {
		previous.sharedFlows[id] = true
	}
	if previousClient != 0 && previousClient != claimant.client && !claimant.sharedFlows[id] {
		mayBeOutdated = true
	}
	claimant.forgetFlow(id)
	return mayBeOutdated
}

// recordLease follows recordClaim. A flow that several streams hold lasts until the last of their leases ends.
func (s *flowService) recordLease(now mesh.Time, table *flow.Table, claimant *flowSubscriber, id flow.ID, leaseSeconds uint32) {
	if leaseSeconds == 0 || table.Find(id) == nil {
		return
	}
	claimant.leaseEnds[id] = now.Add(time.Duration(leaseSeconds) * time.Second)
	if slices.ContainsFunc(s.subscribers, func(other *flowSubscriber) bool { return other.sharedFlows[id] }) {
		s.renewSharedFlow(now, table, claimant, id)
	}
}

// renewSharedFlow makes holder the client of the flow with id, which exists, with the longest lease of the streams that hold it.
func (s *flowService) renewSharedFlow(now mesh.Time, table *flow.Table, holder *flowSubscriber, id flow.ID) {
	lease, leaseEnd := flow.Lease{Client: holder.client}, now+1
	for _, subscriber := range s.subscribers {
		if subscriber == holder || subscriber.sharedFlows[id] {
			leaseEnd = max(leaseEnd, cmp.Or(subscriber.leaseEnds[id], mesh.Never))
		}
	}
	if leaseEnd != mesh.Never {
		lease.Duration = leaseEnd.Sub(now)
	}
	_ = table.Renew(now, id, lease)
}

func (h *holderState) forgetFlow(id flow.ID) {
	delete(h.sharedFlows, id)
	delete(h.pendingFlows, id)
	delete(h.leaseEnds, id)
}

// returnSharedFlows gives the flows of a stream that has ended to another that holds them.
func (s *flowService) returnSharedFlows(now mesh.Time, table *flow.Table, ended *flowSubscriber) {
	if ended.client == 0 {
		return
	}
	for id := range ended.sharedFlows {
		if holder := s.findHolder(getClient(table.Find(id))); holder != nil {
			s.renewSharedFlow(now, table, holder, id)
		}
	}
	for _, holder := range s.subscribers {
		for id := range holder.sharedFlows {
			if getClient(table.Find(id)) == ended.client {
				delete(holder.sharedFlows, id)
				s.renewSharedFlow(now, table, holder, id)
				table.SetSecondPathSupport(now, id, holder.seesSecondPaths)
			}
		}
	}
}

// recordPriorityChanges starts reportPriorityChanges if active gives any flow another priority than the previous version did.
func (s *flowService) recordPriorityChanges(active *config.Config) {
	previous := s.config
	s.config = active
	if previous == nil || previous == active {
		return
	}
	changed := make(map[policy.ID]bool)
	for _, before := range previous.Policies.All() {
		after := active.Policies.ByID(before.ID)
		if after == nil {
			after = active.Policies.Default()
		}
		if after.Priority != before.Priority {
			changed[after.ID] = true
		}
	}
	for _, subscriber := range s.subscribers {
		if len(changed) > 0 && subscriber.client != 0 {
			maps.Copy(subscriber.changedPolicies, changed)
			wakeup.Send(subscriber.priorityChanges)
		}
	}
}

// reportPriorityChanges sends a stream the flows whose priority an edit has changed, until ctx ends. It selects their rate limit.
func (s *flowService) reportPriorityChanges(ctx context.Context, subscriber *flowSubscriber) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-subscriber.priorityChanges:
		}
		var changed map[policy.ID]bool
		s.callWithBackpressure(ctx, subscriber, func(mesh.Time, *gateway.Gateway) {
			changed, subscriber.changedPolicies = subscriber.changedPolicies, make(map[policy.ID]bool)
		})
		s.reportFlows(ctx, subscriber, func(active *config.Config, info *flow.Info) bool {
			isChanged := changed[info.Policy] || active.Policies.ByID(info.Policy) == nil && changed[active.Policies.Default().ID]
			return isChanged && info.Decision.Reason != mesh.ReasonPending && (subscriber.holdsFlow(info) || s.findHolder(info.Client) == nil)
		})
	}
}

// claimFlow executes a stream's set_rate. If the stream may have missed the flow's decision, it gets the flow's state.
func (s *flowService) claimFlow(now mesh.Time, table *flow.Table, claimant *flowSubscriber, request *pathmeshv1.SetFlowRateRequest) error {
	id := flow.ID(request.GetId())
	entry := table.Find(id)
	previousClient := getClient(entry)
	if err := setFlowRate(now, table, claimant.client, request); err != nil {
		return err
	}
	if s.recordClaim(claimant, id, previousClient) && entry.Group() != nil {
		claimant.addNotification(flowNotification{Event: flow.Event{Time: now, Info: entry.Info()}, isExisting: true})
	}
	s.recordLease(now, table, claimant, id, request.GetLeaseSeconds())
	table.SetSecondPathSupport(now, id, claimant.seesSecondPaths)
	return nil
}
