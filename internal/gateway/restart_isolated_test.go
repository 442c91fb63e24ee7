package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
)

func TestOpenAtARestartedIsolatedOwnerEndsInTime(t *testing.T) {
	t.Parallel()
	const maxOpenDuration = 4350 * time.Millisecond
	f := newFixture(t)
	request := flow.Request{Destination: toService, Policy: f.source.Config().Policies.Default(), Tuple: newSourceTuple("172.16.0.2:80")}
	f.openLeasedTuple(f.source, request.Tuple, "default", flow.Lease{})
	f.RunFor(time.Second)
	failUplinks(f.source, mpls, isp, lte)
	f.source.Restart(t)
	f.RunFor(7 * time.Second)
	if _, err := f.source.Flows().Open(f.Now, request); err != nil {
		t.Fatal(err)
	}
	startTime := f.Now
	f.waitUntil(10*time.Second, "the decision", func() bool { return f.source.Flows().PendingCount() == 0 })
	var violation error
	if duration := f.Now.Sub(startTime); duration > maxOpenDuration {
		violation = fmt.Errorf("the open took %v, expected at most %v", duration, maxOpenDuration)
	}
	knownbug.ExpectFailure(t, 513, violation)
}
