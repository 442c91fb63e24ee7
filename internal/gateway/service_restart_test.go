package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

func TestSiteThatRestartsWithinFailoverDelayHasNotLeftItsService(t *testing.T) {
	f := newFixture(t)
	owner, service := f.Nodes[0], f.source.Config().Service(toService.Service)
	delay := addDelay(40 * time.Millisecond)
	owner.Impairments = [mesh.MaxUplinks]gatewaytest.Impairment{delay, delay, delay}
	request := flow.Request{Destination: mesh.Destination{Site: f.source.Site.ID}, Policy: owner.Config().Policies.ByName("voice")}
	if _, err := owner.Flows().Open(f.Now, request); err != nil {
		t.Fatal(err)
	}
	f.RunFor(mesh.MaxMeasurementAge)
	owner.IsPaused = true
	f.RunFor(2 * time.Second)
	owner.IsPaused = false
	owner.Restart(t)
	for elapsedTime := time.Duration(0); elapsedTime < 2*time.Second; elapsedTime += gatewaytest.StepDuration {
		if f.source.Shards().HasLeftService(f.Now, owner.Site.ID, service) {
			t.Fatalf("the site has left its service %v after its restart, expected it to stay", elapsedTime)
		}
		f.RunFor(gatewaytest.StepDuration)
	}
}
