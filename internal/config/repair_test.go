package config_test

import (
	"fmt"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
)

func TestRepairKeepsUnconfirmedEditsAndGuardsRemovedPrefixes(t *testing.T) {
	base := newUnconfirmedConfig(t)
	repaired, err := base.Repair(configtest.ParseOperations(t, "update site site-7 prefixes=10.8.0.0/24"))
	expectErrorText(t, err, "")
	repaired, err = config.DecodeSnapshot(repaired.EncodeSnapshot())
	expectErrorText(t, err, "")
	if priority := repaired.Policies.ByName("payment").Priority; repaired.Version != 1003 || priority != 1 || len(repaired.UnconfirmedEdits()) > 0 {
		t.Errorf("version %d, priority %d and unconfirmed edits %v, expected 1003, 1 and none", repaired.Version, priority, repaired.UnconfirmedEdits())
	}
	if removed, expected := fmt.Sprint(repaired.RemovedPrefixes()), "[10.0.6.0/24 10.0.7.0/24]"; removed != expected {
		t.Errorf("removed prefixes are %s, expected %s", removed, expected)
	}
}
