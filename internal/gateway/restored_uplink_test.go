package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/replication"
)

func TestSiteReturnsAfterItsUplinkIsRestored(t *testing.T) {
	f := startFixture(t, configtest.New(t, 7))
	branch := f.Nodes[5]
	branch.IsUplinkFailed[mpls], branch.IsUplinkFailed[lte] = true, true
	f.RunFor(5 * time.Second)
	f.expectEdit("update site site-6 !uplinks.isp", replication.OutcomeAcknowledged, "")
	f.RunFor(5 * time.Second)
	f.expectEdit(fmt.Sprint("update site site-6 uplinks.isp.capacity=100Mbit uplinks.isp.endpoint=", branch.Site.Uplinks[isp].Endpoint),
		replication.OutcomeAcknowledged, "")
	f.RunFor(30 * time.Second)
	if version := branch.Config().Version; version != 3 {
		t.Errorf("the branch runs version %d, expected 3", version)
	}
}
