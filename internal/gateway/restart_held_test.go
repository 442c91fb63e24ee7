package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/routing/flow"
)

// The flow's own path fails while its owner reboots. Its site answers on others, and then falls silent.
func TestReopenedFlowCountsTheFailoverDelayFromTheLastAnswer(t *testing.T) {
	const failoverDelay = 3 * time.Second
	for lifetime := time.Second; lifetime < 4*time.Second; lifetime += 500 * time.Millisecond {
		t.Run(fmt.Sprint(lifetime), func(t *testing.T) {
			t.Parallel()
			f, tuple := newFixture(t), newSourceTuple("172.16.0.2:80")
			id := f.openLeasedTuple(f.source, tuple, "default", flow.Lease{})
			f.RunFor(time.Second)
			path := f.decisions[id].Path
			f.source.Impairments[mpls], f.source.Impairments[isp] = addLoss(1), addLoss(1)
			f.source.Reboot(t)
			id = f.openLeasedTuple(f.source, tuple, "default", flow.Lease{})
			f.RunFor(lifetime)
			failUplinks(f.Nodes[path.Site-1], mpls, isp, lte)
			f.RunFor(failoverDelay)
			if site := f.decisions[id].Path.Site; site != 0 && site != path.Site {
				t.Fatalf("the flow left site %d before the failover delay of %v", path.Site, failoverDelay)
			}
			f.RunFor(4 * time.Second)
			f.expectFlowSite(id, 3-path.Site)
		})
	}
}
