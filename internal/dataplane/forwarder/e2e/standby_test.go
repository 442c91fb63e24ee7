package e2e

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
)

// Without a standby, the second failure loses the packets of 2.8 s, because the flow is within its dwell time.
func TestStandbyCarriesAnOrdinaryFlowThroughTwoFailures(t *testing.T) {
	t.Parallel()
	spec, options := newPortPolicy("session", policy.DefaultPriority, echoPort), newVoiceOptions(serverIPv4)
	options.port = echoPort
	m := newTrialMesh(t, meshOptions{policies: []policy.Spec{spec}}, false)
	c := m.startCalls(spec.Name, options)[0]
	defer m.logDrops()
	waitUntil(t, "a regular stream", func() bool { return c.countReplies() > 150 })
	for range 2 {
		uplink := c.readFlow().Decision.Path.LocalUplink
		m.failUplink(clientSite, uplink, "")
		waitUntil(t, "a move off "+uplink, func() bool { return c.readFlow().Decision.Path.LocalUplink != uplink })
		replyCount := c.countReplies()
		waitUntil(t, "a regular stream", func() bool { return c.countReplies() > replyCount+150 })
	}
	result, maxLostCount := c.finishStream(), int(2*time.Second/options.interval)
	t.Logf("%v", result)
	if result.LostCount > maxLostCount || result.DuplicateCount != 0 || m.client.sumMetrics("copy_saved_packets_total") == 0 {
		t.Errorf("%v, expected at most %d lost, none duplicated, and some counted as saved", result, maxLostCount)
	}
}
