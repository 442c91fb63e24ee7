package kernelroute

import (
	"slices"
	"testing"
)

func TestGuardFileOfSecondReleaseOpensWhole(t *testing.T) {
	guard, err := loadGuard("../../../cmd/pathmesh/upgrade/testdata/second-release/depot-6/data-guard/guard.json")
	if err != nil || guard == nil {
		t.Fatalf("guard %v, error %v, expected a guard", guard, err)
	}
	if guard.Inventory.Version != 266 || len(guard.Inventory.Site) != 1 || len(guard.Inventory.Remote) != 7 || len(guard.Local) != 1 ||
		len(guard.Underlay.Subnets) != 2 || !slices.Equal(guard.Underlay.Interfaces, []string{"isp", "mpls"}) {
		t.Errorf("guard %+v, expected version 266 with 1 local and 7 remote prefixes, and the uplinks isp and mpls", guard)
	}
}
