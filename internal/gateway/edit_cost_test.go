package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
)

// BenchmarkHubAppliesPolicyEdit reports the wake-up in which a hub with 3,000 peers and 60,000 mirrors applies an edit of one policy.
func BenchmarkHubAppliesPolicyEdit(b *testing.B) {
	const peerCount, policyCount = 3000, 20
	var policies []policy.Spec
	for index := range policyCount {
		policies = append(policies, policy.Spec{Name: fmt.Sprint("policy-", index)})
	}
	network := gatewaytest.NewMesh(b, configtest.New(b, 1+peerCount, policies...))
	hub := network.Nodes[0]
	network.RunFor(5 * time.Second)
	for _, node := range network.Nodes[1:] {
		for _, spec := range policies {
			openFlowTo(b, network.Now, node, hub, spec.Name, policy.FiveTuple{})
		}
	}
	network.RunFor(2 * time.Second)
	var totalTime time.Duration
	initialVersion, version := hub.Config().Version, hub.Config().Version
	hub.OnWakeup = func(wakeupTime time.Duration) {
		if hub.Config().Version != version {
			version, totalTime = hub.Config().Version, totalTime+wakeupTime
		}
	}
	for b.Loop() {
		operation := configtest.NewOperation(b, config.ActionUpdate, config.KindPolicy, "policy-0", fmt.Sprint("priority=", 2+version%2))
		edit := configtest.SignEdit(b, hub.Config(), config.EditID(fmt.Sprint("edit-", version)), operation)
		hub.ConfigPlane().SubmitEdit(network.Now, edit, func(mesh.Time, replication.EditResult) {})
		network.RunFor(200 * time.Millisecond)
	}
	if version == initialVersion {
		b.Fatalf("the hub still has version %d", version)
	}
	b.ReportMetric(totalTime.Seconds()*1000/float64(version-initialVersion), "ms/version")
	b.ReportMetric(0, "ns/op")
}
