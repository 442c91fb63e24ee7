package gateway_test

import (
	"fmt"
	"testing"

	"pathmesh.example/pathmesh/internal/testing/knownbug"
)

func TestFlowDwellsOnAPathWhoseBufferFillsAtOnce(t *testing.T) {
	var violation error
	if uplink := observeDeadline(t, func(f *fixture) { f.growInboundDelay(1000) }).uplink; uplink != isp {
		violation = fmt.Errorf("the flow moved to uplink %d within its dwell time, although its path loses no packet", uplink)
	}
	knownbug.ExpectFailure(t, 74, violation)
}
