package apiserver

import (
	"math/rand/v2"
	"testing"

	"pathmesh.example/pathmesh/internal/routing/flow"
)

// No event follows a refusal, so nothing would delete its lease.
func TestStreamKeepsNoLeaseOfARefusedFlow(t *testing.T) {
	const refusedID, leaseSeconds = 1, 60
	subscriber := &flowSubscriber{holderState: newHolderState()}
	new(flowService).recordLease(0, flow.NewTable(0, flow.Options{Random: rand.NewPCG(1, 0)}), subscriber, refusedID, leaseSeconds)
	if count := len(subscriber.leaseEnds); count != 0 {
		t.Errorf("the stream has %d leases, expected none", count)
	}
}
