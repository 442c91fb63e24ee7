package apiserver

import (
	"testing"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
)

// No event follows a refusal, so nothing would delete its lease.
func TestStreamKeepsNoLeaseOfARefusedFlow(t *testing.T) {
	const refusedID, leaseSeconds = 1, 60
	subscriber := &flowSubscriber{holderState: newHolderState()}
	new(flowService).recordLease(0, gatewaytest.NewMesh(t, configtest.New(t, 7)).Nodes[0].Flows(), subscriber, refusedID, leaseSeconds)
	if count := len(subscriber.leaseEnds); count != 0 {
		t.Errorf("the stream has %d leases, expected none", count)
	}
}
