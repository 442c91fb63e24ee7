package replication_test

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
	"pathmesh.example/pathmesh/internal/units"
)

// signDraft completes draft with a new ID and operations in the form of configtest.ParseOperations.
func (c *cluster) signDraft(draft config.Edit, operations string) *config.Edit {
	c.editCount++
	draft.ID, draft.Operations = config.EditID(fmt.Sprint("edit-", c.editCount)), configtest.ParseOperations(c.tb, operations)
	edit, err := c.genesis.SignEdit(configtest.OperatorKey(), draft)
	if err != nil {
		c.tb.Fatal(err)
	}
	return edit
}

func TestLeaderRefusesHazardsOfEditsThatNoGatewayPlanned(t *testing.T) {
	const takeover = "update site site-7 prefixes=10.0.7.0/24,10.0.6.0/25"
	c := newCluster(t, 7)
	c.waitForLeader()
	checkResult(t, c.branch().submitEdit(c.signDraft(config.Edit{}, takeover)), replication.OutcomeRefused, "address-takeover")
	retried := c.signDraft(config.Edit{}, takeover)
	checkResult(t, c.branch().retryEdit(retried), replication.OutcomeRefused, "address-takeover")
	allowed := c.signDraft(config.Edit{Allow: []config.Hazard{config.HazardAddressTakeover}}, takeover)
	checkResult(t, c.branch().submitEdit(allowed), replication.OutcomeAcknowledged, "")

	// The retried edit would do no harm now, but its refusal was committed.
	rebootNodes(c.replicas()...)
	c.waitUntilAllVote(time.Minute)
	checkResult(t, c.branch().retryEdit(retried), replication.OutcomeRefused, "address-takeover")
}

func TestConcurrentEditsThatHarmOnlyTogetherDoNotBothCommit(t *testing.T) {
	c := newCluster(t, 7)
	leader, _ := c.waitForLeader()
	var results []replication.EditResult
	for _, operations := range []string{"update policy payment transports=private", "update site site-7 !uplinks.mpls"} {
		edit := c.signDraft(config.Edit{}, operations)
		leader.wake(func(now mesh.Time) {
			leader.plane.SubmitEdit(now, edit, func(_ mesh.Time, result replication.EditResult) { results = append(results, result) })
		})
	}
	c.waitUntil(editTimeout, "both results", func() bool { return len(results) == 2 })
	checkResult(t, results[0], replication.OutcomeAcknowledged, "")
	checkResult(t, results[1], replication.OutcomeRefused, "site-7 would lose every path")
}

const confirmationTimeout = time.Minute

// submitUnconfirmedEdit commits version 2, which adds the policy "trial".
func (c *cluster) submitUnconfirmedEdit() {
	c.waitForLeader()
	edit := c.signDraft(config.Edit{ConfirmWithin: units.Duration(confirmationTimeout)}, "create policy trial")
	checkResult(c.tb, c.branch().submitEdit(edit), replication.OutcomeAcknowledged, "")
}

func (n *node) hasTrialPolicy() bool { return n.plane.Config().Policies.ByName("trial") != nil }

func TestUnconfirmedEditIsRevertedOnTime(t *testing.T) {
	for name, testCase := range map[string]struct {
		injectFault func(c *cluster)
		maxDelay    time.Duration
	}{
		"no fault": {func(*cluster) {}, 2 * time.Second},
		"leader change": {func(c *cluster) {
			leader, _ := c.waitForLeader()
			killNodes(leader)
		}, 2 * time.Second},
		// The replicas lose the time without a leader, and at most one step of the count.
		"reboot of all replicas": {func(c *cluster) { rebootNodes(c.replicas()...) }, 10 * time.Second},
		"leader that caught up from a snapshot": {func(c *cluster) {
			for _, replica := range c.replicas() {
				wipeNodes(replica)
				c.runFor(time.Second)
				c.waitUntilAllVote(10 * time.Second)
			}
		}, 10 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 7)
			c.submitUnconfirmedEdit()
			deadline := c.now.Add(confirmationTimeout)
			c.runFor(confirmationTimeout / 2)
			testCase.injectFault(c)
			c.waitUntil(deadline.Sub(c.now)+testCase.maxDelay, "the revert", func() bool { return !c.branch().hasTrialPolicy() })
			// The acknowledgement, from which the test counts, follows the commit by a few hops.
			if early := deadline.Sub(c.now); early > 500*time.Millisecond || c.branch().getVersion() != 3 {
				t.Errorf("version %d reverted the edit %v before its deadline, expected version 3 after it", c.branch().getVersion(), early)
			}
		})
	}
}

func TestConfirmationRacesWithExpiry(t *testing.T) {
	countByOutcome := map[replication.Outcome]int{}
	for lead := -300 * time.Millisecond; lead <= 500*time.Millisecond; lead += 50 * time.Millisecond {
		c := newCluster(t, 7)
		c.submitUnconfirmedEdit()
		c.runFor(confirmationTimeout - lead)
		result := c.branch().retryEdit(c.signDraft(config.Edit{}, "confirm edit 2"))
		c.runFor(5 * time.Second)
		countByOutcome[result.Outcome]++
		for _, gateway := range c.nodes {
			if gateway.getVersion() != 3 || gateway.hasTrialPolicy() != (result.Outcome == replication.OutcomeAcknowledged) {
				t.Fatalf("confirmation %v before the deadline is %v, but version %d disagrees", lead, result.Outcome, gateway.getVersion())
			}
		}
	}
	if countByOutcome[replication.OutcomeAcknowledged] == 0 || countByOutcome[replication.OutcomeRefused] == 0 {
		t.Errorf("counts by outcome are %v, expected both acknowledged and refused", countByOutcome)
	}
}
