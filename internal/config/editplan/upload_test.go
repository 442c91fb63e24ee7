package editplan_test

import (
	"fmt"
	"testing"

	"pathmesh.example/pathmesh/internal/config/editplan"
	"pathmesh.example/pathmesh/internal/config/policy"
)

func TestEntryLimitAdmitsTheMostPoliciesAndMatchValues(t *testing.T) {
	content := []byte("policies:\n")
	for index := range policy.MaxPolicyCount - 1 { // The default policy is implicit.
		content = fmt.Appendf(content, `  # ------------------------------------------------------------
  - name: policy-%d
    priority: 1
    match: {dst_ports: [1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16]}
    sla: {latency: 150ms, jitter: 30ms, loss: 1%%}
    cost: latency_ms + 2 * jitter_ms
    transports: [private, broadband, cellular]
    default_path: [private, broadband, cellular]
    allow_relay: false
    allow_shed: true
    labels: {owner: network, tier: gold}
`, index)
	}
	if _, err := editplan.ParseUploadedFile("policies.yaml", content); err != nil {
		t.Fatal(err)
	}
}
