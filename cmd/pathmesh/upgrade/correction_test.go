package upgrade

import (
	"fmt"
	"net/netip"
	"testing"
)

func TestWrongEndpointIsCorrectedWithTwoOtherReplicasDown(t *testing.T) {
	t.Parallel()
	sites := startSites(t)
	branch, replica := sites[siteCount-1], sites[2]
	const template = "site set site-3 uplinks.mpls.endpoint=%v --allow all"
	branch.waitForCommand(fmt.Sprintf(template, occupyEndpoint(t, netip.AddrPortFrom(replica.endpoint.Addr(), 0))), 0)
	waitUntilConverged(sites)
	sites[3].stopProcess()
	sites[4].stopProcess()
	branch.waitForCommand("replica status", 0, "unreachable") // takes longer than their last reports count
	branch.waitForCommand(fmt.Sprintf(template, replica.endpoint), 0)
}
