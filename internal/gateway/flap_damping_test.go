package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

func TestFlowStopsReturningToAFlappingLine(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	failUplinks(f.source, isp)
	id := f.openSettledFlow(toTarget, "default")
	flapLine := func() {
		failUplinks(f.source, mpls, isp)
		f.waitForUplink(id, lte, mesh.ReasonPathFailed, mesh.MaxFailoverTime)
		f.RunFor(5 * time.Second)
		failUplinks(f.source, isp)
	}
	flapLine()
	f.waitForUplink(id, mpls, mesh.ReasonLowerCost, 2*time.Minute)
	flapLine()
	f.RunFor(170 * time.Second)
	f.expectMoveCount(3)
	f.waitForUplink(id, mpls, mesh.ReasonLowerCost, 2*time.Minute)
}
