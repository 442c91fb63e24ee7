package gateway_test

import (
	"testing"
	"time"
)

// Every relayed path crosses the same uplink, so a flow that takes one gains nothing and must move back.
func TestNewFlowsAvoidRelaysOverTheOnlyLossyUplink(t *testing.T) {
	t.Parallel()
	const flowCount = 200
	for _, policyName := range []string{"voice", "default"} {
		f := newFixture(t)
		failUplinks(f.source, mpls, lte)
		f.source.Impairments[isp] = addLoss(0.02)
		f.openSettledFlow(toTarget, policyName)
		relayedCount := 0
		for range flowCount {
			id := f.openFlow(toTarget, policyName)
			if f.decisions[id].Path.IsRelayed() {
				relayedCount++
			}
			f.RunFor(300 * time.Millisecond)
		}
		if relayedCount > flowCount/20 {
			t.Errorf("policy %s: %d of %d flows took a relay, expected at most 5%%", policyName, relayedCount, flowCount)
		}
	}
}
