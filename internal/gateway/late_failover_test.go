package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

func TestEndedDelayStepDoesNotLengthenFailover(t *testing.T) {
	f := newDwellFixture(t)
	f.source.Impairments[isp] = delayOneWay(true, time.Second)
	f.RunFor(2 * time.Second)
	f.source.Impairments[isp] = delayOneWay(true, 2*time.Second)
	f.RunFor(4 * time.Second)
	f.source.Impairments[isp] = nil
	f.RunFor(300 * time.Millisecond)
	f.expectMoveCount(1)
	failUplinks(f.source, isp)
	f.waitForUplink(f.moves[0].ID, mpls, mesh.ReasonPathFailed, 2*time.Second)
}
