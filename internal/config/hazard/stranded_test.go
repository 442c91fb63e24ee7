package hazard_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/hazard"
	"pathmesh.example/pathmesh/internal/config/policy"
)

// losesPair compares the versions pair by pair, with the paths that a gateway would consider.
func losesPair(previous, next *config.Config, policyName string) bool {
	for source := range next.Sites() {
		for destination := range next.Sites() {
			hasPath := func(version *config.Config) bool {
				return len(slices.Collect(version.PermittedPaths(source.ID, destination.ID, version.Policies.ByName(policyName)))) > 0
			}
			if source != destination && hasPath(previous) && !hasPath(next) {
				return true
			}
		}
	}
	return false
}

func TestStrandedSitesAgreeWithPathEnumeration(t *testing.T) {
	const siteCount = 7
	random := rand.New(rand.NewPCG(1, 2))
	drawEdit := func() string {
		site, carrierIndex := 1+random.IntN(siteCount), random.IntN(3)
		carrier := []string{"mpls", "isp", "lte"}[carrierIndex]
		return []string{
			fmt.Sprintf("update site site-%d !uplinks.%s", site, carrier),
			fmt.Sprintf("update site site-%d !uplinks.%s", site, carrier),
			fmt.Sprintf("update site site-%d uplinks.%s.capacity=1Mbit uplinks.%[2]s.endpoint=127.%d.0.%[1]d:7470", site, carrier, carrierIndex+1),
			fmt.Sprintf("update site site-%d relay=%v", site, random.IntN(3) == 0),
			fmt.Sprintf("update policy voice allow_relay=%v transports=%s", random.IntN(2) == 0,
				[]string{"private", "cellular", "private,broadband", "broadband,cellular", "private,cellular"}[random.IntN(5)]),
		}[random.IntN(5)]
	}
	previous, countByOutcome := configtest.New(t, siteCount, policy.Spec{Name: "voice"}), map[bool]int{}
	for range 3000 {
		text := drawEdit()
		next, err := previous.ApplyUnverified(&config.Edit{Operations: configtest.ParseOperations(t, text)})
		if err != nil {
			continue // the uplink is absent, or the site's last
		}
		findings := hazard.Detect(previous, next)
		expected := losesPair(previous, next, "voice") || losesPair(previous, next, policy.DefaultName)
		if expected != (len(findings) > 0) {
			t.Fatalf("version %d, %s: findings are %v, expected a loss: %v", next.Version, text, findings, expected)
		}
		previous = next
		countByOutcome[expected]++
	}
	if min(countByOutcome[true], countByOutcome[false]) < 200 {
		t.Errorf("edit counts by outcome are %v, expected at least 200 of each", countByOutcome)
	}
}
