package gateway_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
)

// checkEditsWithLossyReplica submits 120 edits, one per interval, while one of three running replicas has lossRate in each direction.
func checkEditsWithLossyReplica(t *testing.T, lossRate float64, interval time.Duration, minAcknowledgedCount int) {
	f := newReplicaFixture(t, func(site *config.SiteSpec) { site.Uplinks = site.Uplinks[:isp] }, func(*gateway.Options) {})
	f.Nodes[3].IsPaused, f.Nodes[4].IsPaused = true, true
	f.RunFor(3 * time.Second)
	random := rand.New(rand.NewPCG(1, 0))
	f.Nodes[2].Impairments[mpls] = func(bool) (time.Duration, bool) { return 0, random.Float64() < lossRate }
	operation := configtest.NewOperation(t, config.ActionSet, config.KindPolicy, "probe", "priority=3")
	var longestPause time.Duration
	lastTime, acknowledgedCount := f.Now, 0
	for index := range 120 {
		edit := configtest.SignEdit(t, f.source.Config(), config.EditID(fmt.Sprint("edit-", index)), operation)
		f.source.ConfigPlane().SubmitEdit(f.Now, edit, func(now mesh.Time, result replication.EditResult) {
			if result.Outcome == replication.OutcomeAcknowledged {
				lastTime = now
				acknowledgedCount++
			}
		})
		f.RunFor(interval)
		longestPause = max(longestPause, f.Now.Sub(lastTime))
	}
	t.Logf("loss rate %v: longest pause %v, %d edits acknowledged", lossRate, longestPause, acknowledgedCount)
	if maxPause := interval + 5*time.Second; longestPause > maxPause {
		t.Errorf("no edit was acknowledged for %v at a loss rate of %v, expected at most %v", longestPause, lossRate, maxPause)
	}
	if acknowledgedCount < minAcknowledgedCount {
		t.Errorf("%d edits were acknowledged at a loss rate of %v, expected at least %d", acknowledgedCount, lossRate, minAcknowledgedCount)
	}
}

func TestEditsContinueWithLossAtNeededReplica(t *testing.T) {
	checkEditsWithLossyReplica(t, 0.29, time.Second, 120) // half of the round trips complete
	checkEditsWithLossyReplica(t, 0.75, time.Second, 117)
	checkEditsWithLossyReplica(t, 0.75, 5*time.Second, 119) // only heartbeats keep the leader
}
