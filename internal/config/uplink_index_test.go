package config_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
)

func TestRestoredUplinkGetsItsIndexBackFromLevel4(t *testing.T) {
	for level, expectedIndex := range map[config.FeatureLevel]mesh.UplinkIndex{3: 3, 4: 1} {
		base := configtest.WithFeatureLevel(t, configtest.New(t, 6), level)
		removed, err := applyUnconfirmed(t, base, time.Minute, "update site site-6 !uplinks.isp")
		if err != nil {
			t.Fatal(err)
		}
		removed = configtest.ApplyText(t, removed, "update site site-6 !uplinks.mpls")
		checkSnapshotRoundTrip(t, removed)
		reverted, err := configtest.WithFeatureLevel(t, removed, level).Apply(config.NewExpiry(2)) // through a snapshot
		if err != nil {
			t.Fatal(err)
		}
		if index, exists := reverted.Site(6).FindUplink("isp"); !exists || index != expectedIndex {
			t.Errorf("level %d: index is %d (exists: %t), expected %d", level, index, exists, expectedIndex)
		}
	}
}
