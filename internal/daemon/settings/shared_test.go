package settings

import (
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
)

func TestMostSpecificSourceDecidesEachSetting(t *testing.T) {
	genesis := configtest.New(t, 5)
	site := genesis.Site(1)
	active := configtest.ApplyText(t, genesis,
		"update settings mesh log_level=warn tick_interval=10ms grants=false redundancy=false services.DB.health_check=tcp://db:1",
		"update settings region:"+site.Region+" tick_interval=20ms grants=true", "update settings site:site-1 tick_interval=30ms",
		"update settings site:site-2 rate_control=false")
	file, err := loadText(t, t.TempDir(), "log_level: debug\nredundancy: false\n"+
		"services: [{name: db, virtual_address: 10.0.0.1}, {name: a.b, health_check: 'http://user:secret@a/ok?token=secret'}]")
	if err != nil {
		t.Fatal(err)
	}
	merged, values, err := file.Merge(active.ListSiteSettings(site))
	if err != nil || merged.LogLevel != slog.LevelDebug || merged.TickInterval != 30*time.Millisecond ||
		merged.DisableGrants || merged.DisableRateControl {
		t.Errorf("settings %+v, error %v", merged, err)
	}
	if services := merged.Services; len(services) != 2 || services[0].HealthCheck.URL == nil || !services[0].VirtualAddress.IsValid() ||
		!services[1].AppliesTo("A.b") {
		t.Errorf("services %+v, expected db with fields of both sources, and a.b", services)
	}
	for _, expected := range []Value{
		{"log_level", "debug", SourceFile, "mesh"}, {"redundancy", "false", SourceFile, ""}, {"tick_interval", "30ms", "site:site-1", ""},
		{"grants", "true", "region:" + site.Region, ""}, {"rate_control", "true", SourceDefault, ""},
	} {
		if !slices.Contains(values, expected) {
			t.Errorf("values %v, expected %v among them", values, expected)
		}
	}
	for _, value := range values {
		if strings.Contains(value.FormatValue(), "secret") {
			t.Errorf("%s is shown as %s, expected no credentials", value.Name, value.FormatValue())
		}
	}
}

func TestCentralSettingThatAGatewayCannotUseLeavesTheOthersInEffect(t *testing.T) {
	active := configtest.ApplyText(t, configtest.New(t, 5), "update settings mesh routes.import_table=100 grants=false")
	file, err := loadText(t, t.TempDir(), "forwarder: {enabled: true}")
	if err != nil {
		t.Fatal(err)
	}
	merged, _, err := file.Merge(active.ListSiteSettings(active.Site(1)))
	if err == nil || !strings.Contains(err.Error(), "requires the setting lan") || merged.Routes != nil || !merged.DisableGrants {
		t.Errorf("settings %+v and error %v, expected no import table, no grants and an error that names lan", merged, err)
	}
}
