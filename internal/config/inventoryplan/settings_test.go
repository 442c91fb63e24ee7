package inventoryplan

import (
	"fmt"
	"slices"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
)

func TestFileReplacesTheScopesThatItListsAndPrunesTheOthers(t *testing.T) {
	current := configtest.ApplyText(t, configtest.New(t, 8),
		"update settings mesh grants=false; update settings site:site-7 grants=true services.db.virtual_address=10.0.0.1")
	desired := Export(current)
	desired.Sites[7].Name, desired.Sites[7].Region = "renamed", "new"
	desired.Settings = &config.SettingsSpec{
		Regions: map[string]config.Settings{"NEW": {LogLevel: "Warn"}},
		Sites: map[string]config.Settings{
			"SITE-7": {Services: []config.ServiceSettings{{Name: "web.eu", HealthCheck: "tcp://web:443"}}}, "renamed": {LogFormat: "json"},
		},
	}
	const listed = "{region:new [log_level=warn]} {site:renamed [log_format=json]} {site:site-7 [services.web-eu.health_check=tcp://web:443]}"
	if next, _ := applyFile(t, current, desired, true); fmt.Sprint(next.ListSettings()) != "["+listed+"]" {
		t.Errorf("with prune the settings are %v, expected %s", next.ListSettings(), listed)
	}
	desired = Export(current)
	desired.Settings = nil
	if next, plan := applyFile(t, current, desired, false); next != current || !slices.Contains(plan.OmittedEntries, "settings mesh") {
		t.Errorf("without prune the plan is %+v, expected no operation and the omitted scopes", plan)
	}
}
