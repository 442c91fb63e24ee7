package config_test

import (
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
)

// newRolloutConfig returns a mesh in which site-7 and site-8 are planned.
func newRolloutConfig(tb testing.TB) *config.Config {
	genesis, err := config.NewGenesis(configtest.NewRolloutInventory(6, 8), nil)
	if err != nil {
		tb.Fatal(err)
	}
	return genesis
}

func applyUnsigned(tb testing.TB, base *config.Config, operations string) (*config.Config, error) {
	return base.ApplyUnverified(&config.Edit{Operations: configtest.ParseOperations(tb, operations)})
}

func expectErrorText(tb testing.TB, err error, expected string) {
	tb.Helper()
	if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
		tb.Fatalf("error %v, expected %q", err, expected)
	}
}

func TestPlannedSiteGetsItsRoleWithItsKey(t *testing.T) {
	planned, err := applyUnsigned(t, newRolloutConfig(t), "update site site-7 relay=true")
	expectErrorText(t, err, "")
	planned, err = config.DecodeSnapshot(planned.EncodeSnapshot())
	expectErrorText(t, err, "")
	if planned.PlannedSiteCount() != 2 || planned.IsHub(7) || len(planned.Relays()) != 2 || planned.SiteByPublicKey(config.PublicKey{}) != nil {
		t.Errorf("%d planned sites and relays %v, expected 2, and that site 7 is no hub", planned.PlannedSiteCount(), planned.Relays())
	}
	planned, err = applyUnsigned(t, planned, "delete site site-8")
	expectErrorText(t, err, "")
	installed, err := applyUnsigned(t, planned, "update site site-7 public_key="+configtest.SiteKey(7).Public().String())
	expectErrorText(t, err, "")
	if installed.PlannedSiteCount() != 0 || len(installed.Relays()) != 3 {
		t.Errorf("%d planned sites and relays %v, expected none and three relays", installed.PlannedSiteCount(), installed.Relays())
	}
	_, err = applyUnsigned(t, installed, "update site site-7 !public_key")
	expectErrorText(t, err, "required once a site is installed")
}

func TestPlannedSiteNeedsFeatureLevelAndIsNoReplica(t *testing.T) {
	older := *configtest.New(t, 5)
	older.FeatureLevel = 3
	_, err := applyUnsigned(t, &older, "create site new region=east uplinks.isp.capacity=1Gbit")
	expectErrorText(t, err, "needs feature level 4")
	_, err = config.NewGenesis(configtest.NewRolloutInventory(4, 5), nil)
	expectErrorText(t, err, `replica "site-5" requires a public key`)
}
