package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/replication"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
)

// checkReturnAfterRestoration removes the only working uplink of a branch and adds it again.
func checkReturnAfterRestoration(t *testing.T, level config.FeatureLevel) error {
	t.Helper()
	f := startFixture(t, configtest.WithFeatureLevel(t, configtest.New(t, 7), level))
	branch := f.Nodes[5]
	branch.IsUplinkFailed[mpls], branch.IsUplinkFailed[lte] = true, true
	f.RunFor(5 * time.Second)
	f.expectEdit("update site site-6 !uplinks.isp", replication.OutcomeAcknowledged, "")
	f.RunFor(5 * time.Second)
	f.expectEdit(fmt.Sprint("update site site-6 uplinks.isp.capacity=100Mbit uplinks.isp.endpoint=", branch.Site.Uplinks[isp].Endpoint),
		replication.OutcomeAcknowledged, "")
	f.RunFor(30 * time.Second)
	if version := branch.Config().Version; version != 3 {
		return fmt.Errorf("the branch runs version %d, expected 3", version)
	}
	return nil
}

func TestSiteReturnsAfterItsUplinkIsRestored(t *testing.T) {
	if err := checkReturnAfterRestoration(t, 4); err != nil {
		t.Error(err)
	}
	knownbug.ExpectFailure(t, 38, checkReturnAfterRestoration(t, 3))
}
