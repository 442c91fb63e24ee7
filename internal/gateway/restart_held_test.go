package gateway_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/routing/flow"
)

// The restoration waits for the flow's own path, which has failed. Its site answers on others, and then falls silent.
func TestHeldRestorationCountsTheFailoverDelayFromTheLastAnswer(t *testing.T) {
	const failoverDelay = 3 * time.Second
	for lifetime := time.Second; lifetime < 4*time.Second; lifetime += 500 * time.Millisecond {
		t.Run(fmt.Sprint(lifetime), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			id := f.openLeasedTuple(f.source, newSourceTuple("172.16.0.2:80"), "default", flow.Lease{})
			f.RunFor(time.Second)
			path, storage := f.decisions[id].Path, f.source.GetStorage()
			if err := errors.Join(storage.WriteMarker("moves", nil), storage.WriteBoundFile("moves.journal", nil)); err != nil {
				t.Fatal(err)
			}
			f.source.Impairments[mpls], f.source.Impairments[isp] = addLoss(1), addLoss(1)
			f.source.Restart(t)
			f.RunFor(lifetime)
			failUplinks(f.Nodes[path.Site-1], mpls, isp, lte)
			f.RunFor(failoverDelay)
			if restored := f.source.Flows().Find(id); restored != nil && restored.Info().Decision.Path.Site != path.Site {
				t.Fatalf("the flow left site %d before the failover delay of %v", path.Site, failoverDelay)
			}
			f.RunFor(4 * time.Second)
			f.expectFlowSite(id, 3-path.Site)
		})
	}
}
