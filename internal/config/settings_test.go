package config_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/fields"
)

func expectSettings(t *testing.T, current *config.Config, expected string) {
	t.Helper()
	decoded, err := config.DecodeSnapshot(current.EncodeSnapshot())
	if err != nil || decoded.Digest() != current.Digest() {
		t.Fatalf("the snapshot of version %d does not decode to that version: error %v", current.Version, err)
	}
	if actual := fmt.Sprint(decoded.ListSettings()); actual != expected {
		t.Errorf("version %d has the settings %s, expected %s", current.Version, actual, expected)
	}
}

func revertEdit(t *testing.T, current, before, after *config.Config) *config.Config {
	t.Helper()
	return configtest.Apply(t, current, current.PlanRevert(config.NewUndo(before, after).Operations).Operations...)
}

func TestSettingsAreEditedAndRevertedFieldByField(t *testing.T) {
	genesis := configtest.New(t, 6)
	first := configtest.ApplyText(t, genesis, "update settings MESH log_level=WARN forwarder.dscp=mpls=46:0+1,mpls=af31; "+
		"update settings Site:SITE-6 redundancy=no services.db.health_check=tcp://10.0.0.1:5432")
	const dscp = "forwarder.dscp=mpls=ef:0+1,mpls=af31"
	expectSettings(t, first, "[{mesh [log_level=warn "+dscp+"]} {site:site-6 [redundancy=false services.db.health_check=tcp://10.0.0.1:5432]}]")
	second := configtest.ApplyText(t, first, "update settings mesh log_level=debug metered_copies_per_day=0")
	expectSettings(t, revertEdit(t, second, genesis, first), "[{mesh [log_level=debug metered_copies_per_day=0B]}]")
	if restored := revertEdit(t, first, genesis, first); !restored.HasSameInventory(genesis) {
		t.Errorf("the revert leaves the settings %v, expected the encoding of a mesh without any", restored.ListSettings())
	}
	expectSettings(t, genesis, "[]")
}

func TestSettingsOfASiteEndAndReturnWithIt(t *testing.T) {
	genesis, err := config.NewGenesis(configtest.NewRolloutInventory(6, 7), nil)
	if err != nil {
		t.Fatal(err)
	}
	before := configtest.ApplyText(t, genesis, "update settings site:site-6 grants=false; update settings site:site-7 grants=false")
	after := configtest.ApplyText(t, before, "delete site site-6; delete site site-7")
	expectSettings(t, after, "[]")
	expectSettings(t, revertEdit(t, after, before, after), "[{site:site-7 [grants=false]}]") // Only the planned site returns.
}

func TestInvalidSettingsAreRefused(t *testing.T) {
	genesis := configtest.New(t, 5)
	for text, expected := range map[string]string{
		"update settings site:nowhere grants=false":                               `site "nowhere" does not exist`,
		"update settings region:nowhere grants=false":                             `region "nowhere" does not exist`,
		"update settings site-1 grants=false":                                     "unknown scope",
		"delete settings mesh":                                                    "unsupported action",
		"update settings mesh data_directory=/tmp":                                `unknown field "data_directory"`,
		"update settings mesh log_level=loud":                                     "unknown level",
		"update settings mesh log_level=debug+100":                                "unknown level",
		"update settings mesh http_listen=0.0.0.0:0":                              "expected 1 to 65535",
		"update settings mesh ipfix_collector=collector.example":                  "expected a unicast IP address",
		"update settings mesh ipfix_collector=224.0.0.1":                          "expected a unicast IP address",
		"update settings mesh ipfix_collector=10.1.0.9:0":                         "expected a unicast IP address",
		"update settings mesh forwarder.mtu=0":                                    "out of range",
		"update settings site:site-1 forwarder.mtu=1400":                          "the same at all sites",
		"update settings mesh http_listen=7471":                                   "invalid address",
		"update settings mesh idle_probe_interval=3s":                             "out of range",
		"update settings mesh routes.import_table=255":                            "local table",
		"update settings mesh forwarder.mtu=500":                                  "out of range",
		"update settings mesh forwarder.dscp=ef":                                  "expected CARRIER=VALUE",
		"update settings mesh forwarder.dscp=mpls=ef:9":                           "9 is out of range",
		"update settings mesh services.db.health_check=tcp://db":                  "expected a URL",
		"update settings mesh services.db.health_check=tcp://db:65536":            "expected a URL",
		"update settings mesh services.db.health_check=https://user:secret@db/ok": "without credentials",
	} {
		_, err := genesis.Apply(configtest.SignEdit(t, genesis, "edit", configtest.ParseOperations(t, text)...))
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error %v, expected %q", text, err, expected)
		}
	}
}

func TestSettingsNeedTheirFeatureLevel(t *testing.T) {
	base := configtest.WithFeatureLevel(t, configtest.New(t, 5), config.LevelSettings-1)
	for _, text := range []string{"update settings mesh", "update settings mesh grants=false"} {
		_, err := base.Apply(configtest.SignEdit(t, base, "edit", configtest.ParseOperations(t, text)...))
		if err == nil || !strings.Contains(err.Error(), "needs feature level 5") {
			t.Errorf("%s: error %v, expected a refusal for the level", text, err)
		}
	}
}

func FuzzSettingsKeepTheirFields(f *testing.F) {
	f.Add("forwarder.dscp", "mpls=ef:0+1, isp = 10")
	f.Add("services.db.health_check", "HTTP://[::1]:80/a%20b?c")
	f.Add("metered_copies_per_day", "1.000000001 GB")
	f.Add("ipfix_collector", "FD00::9")
	f.Add("tick_interval", "0.0075s")
	genesis := configtest.New(f, 5)
	f.Fuzz(func(t *testing.T, path, value string) {
		operation := config.Operation{
			Action: config.ActionUpdate, Kind: config.KindSettings, Name: "mesh", Changes: []fields.Field{{Path: path, Value: value}},
		}
		next, err := genesis.ApplyUnverified(&config.Edit{Operations: []config.Operation{operation}})
		if err != nil {
			return
		}
		expectSettings(t, next, fmt.Sprint(next.ListSettings()))
		if entry := next.GetSettings(config.MeshScope); !slices.Equal(fields.Flatten(entry.Decode()), entry.Fields) {
			t.Errorf("the fields %v decode to %+v", entry.Fields, entry.Decode())
		}
	})
}
