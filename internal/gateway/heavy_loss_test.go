package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/units"
)

// Cellular misses the latency limit too, so only a tight bound of the loss shows it to be cheaper. One attempt must collect those samples.
func TestFirstAttemptUsuallyLeavesHeavyLossForSlowCellular(t *testing.T) {
	t.Parallel()
	const runCount, minMovedCount, timeout = 12, 9, 8 * time.Second
	movedCount := 0
	for run := range time.Duration(runCount) {
		f := newFixtureWithInventory(t, newModifiedInventory(func(site *config.SiteSpec) { site.Relay = site.Name <= "site-5" }),
			policy.Spec{Name: "payment", Priority: new(0), SLA: &policy.SLASpec{
				Latency: new(units.Duration(80 * time.Millisecond)), Loss: new(units.Percent(0.5)),
			}})
		failUplinks(f.source, isp)
		f.source.Impairments[lte] = addDelay(45 * time.Millisecond)
		id := f.openSettledFlow(toTarget, "payment")
		f.RunFor(run * 130 * time.Millisecond) // Each run loses other packets.
		f.source.Impairments[mpls] = addLoss(0.1)
		if f.RunFor(timeout); f.decisions[id].Path.Local == lte {
			movedCount++
		}
	}
	if movedCount < minMovedCount {
		t.Errorf("the flow moved within %v in %d of %d runs, expected at least %d", timeout, movedCount, runCount, minMovedCount)
	}
}
