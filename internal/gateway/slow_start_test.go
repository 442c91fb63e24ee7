package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
)

// Several slow starts fill a line's buffer within a round trip, and then overflow it for a moment.
func TestSuddenlyFullUploadBufferMovesNoFlow(t *testing.T) {
	const bufferDuration, overflowDuration = 200 * time.Millisecond, 400 * time.Millisecond
	f := newFixture(t)
	id := f.openSettledFlow(toTarget, "default")
	path, overflowEndTime := f.decisions[id].Path, f.Now.Add(overflowDuration)
	f.source.Impairments[path.Local] = func(isOutbound bool) (delay time.Duration, isDropped bool) {
		if !isOutbound {
			return 0, false
		}
		return bufferDuration, f.Now < overflowEndTime
	}
	f.RunFor(3 * time.Second)
	var violation error
	if decision := f.decisions[id]; decision.Reason == mesh.ReasonPathFailed {
		violation = fmt.Errorf("decision %+v, expected no failover from %+v", decision, path)
	}
	knownbug.ExpectFailure(t, 880, violation)
}
