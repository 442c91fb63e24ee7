package settings

import (
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

func loadText(t *testing.T, directory, text string) (*Settings, error) {
	t.Helper()
	path := filepath.Join(directory, "gateway.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return Load(path)
}

func TestLoadAppliesDefaultsHoweverTheFileIsTyped(t *testing.T) {
	directory := t.TempDir()
	expected := &Settings{
		KeyFile: directory + "/site.key", GenesisFile: directory + "/genesis.bin", DataDirectory: directory + "/data",
		RuntimeDirectory: "/run/pathmesh", APISocket: "/run/pathmesh/api.sock", HTTPListen: netip.MustParseAddrPort("127.0.0.1:7471"),
		TickInterval: 20 * time.Millisecond, LogJSON: true,
		VersionFile: directory + "/data-guard/data.version",
		Forwarder:   Forwarder{Device: "pathmesh0", GuardFile: directory + "/data-guard/guard.json"},
		Uplinks:     []Uplink{{Name: "isp", Listen: netip.MustParseAddrPort("192.0.2.1:7470")}},
	}
	for name, text := range map[string]string{
		"clean": "data_directory: data\ntick_interval: 20ms\nlog_format: json\nuplinks: [{name: isp, listen: 192.0.2.1:7470}]\n",
		"BOM, CRLF and spaces": "\ufeffdata_directory: ./data/\r\n\r\ntick_interval: 20 ms\r\nlog_format: " +
			"JSON\r\nlog_level: Info\r\nuplinks:\r\n- name: isp\r\n  listen: 192.0.2.1:7470\r\n",
	} {
		loaded, err := loadText(t, directory, text)
		if err == nil {
			loaded.statedFields = nil // One file also states a default.
		}
		if err != nil || !reflect.DeepEqual(loaded, expected) {
			t.Errorf("%s: settings %+v (error %v), expected %+v", name, loaded, err, expected)
		}
	}
}

var expectedErrorsByText = map[string]string{
	"uplink: []":                             ":1: uplink",
	"strategy: fastest":                      ":1: strategy",
	"\ntick_interval: 1s":                    ":2: tick_interval: 1s is out of range",
	"idle_probe_interval: 3 s":               ":1: idle_probe_interval: 3s is out of range",
	"tick_interval: 0ms":                     ":1: tick_interval",
	"http_listen: 7471":                      ":1: http_listen: invalid address",
	"metered_copies_per_day: 100":            ":1: metered_copies_per_day: invalid size",
	"redundancy: auto":                       ":1: redundancy",
	"log_format: xml":                        ":1: log_format",
	"lan: [{segment: default}]":              ":1: lan[0].interface: required",
	"lan: [{interface: a, segment: gue.st}]": ":1: lan[0].segment: invalid segment name",
	"lan: [{interface: a}, {interface: a}]":  ":1: lan[1].interface: duplicate",
	"lan: [{interface: a}]\nuplinks: [{name: isp, interface: a}]": ":1: lan[0].interface: \"a\" is an uplink's interface",

	"forwarder: {mtu: 500}":                ":1: forwarder.mtu",
	"uplinks:\n- interface: eth0":          ":2: uplinks[0].name: required",
	"uplinks:\n- name: a":                  ":2: uplinks[0]: uplink \"a\" needs listen",
	"uplinks: [{name: a, interface: a/b}]": ":1: uplinks[0].interface",

	"forwarder: {dscp: [{value: ef}]}":                             ":1: forwarder.dscp[0].carrier: required",
	"forwarder: {dscp: [{carrier: a}]}":                            ":1: forwarder.dscp[0].value: required",
	"forwarder: {dscp: [{carrier: a, value: 64}]}":                 ":1: forwarder.dscp[0].value: unknown DSCP",
	"forwarder: {dscp: [{carrier: a, value: 0, priorities: [8]}]}": ":1: forwarder.dscp[0].priorities: 8 is out of range",
	"forwarder: {dscp: [{carrier: a, value: EF, priorities: []}]}": ":1: forwarder.dscp[0].priorities: an empty list",

	"forwarder: {cleartext_routes: [{interface: a}]}":                     ":1: forwarder.cleartext_routes[0].prefix: required",
	"forwarder: {cleartext_routes: [{prefix: 10.0.0.0/8}]}":               ":1: forwarder.cleartext_routes[0].interface: required",
	"forwarder: {cleartext_routes: [{prefix: 10.0.0.1/8, interface: a}]}": ":1: forwarder.cleartext_routes[0].prefix: ",

	"services:\n- health_check: tcp://a:1":                                 ":2: services[0].name: required",
	"services:\n- name: a":                                                 `:2: services[0]: service "a" needs health_check`,
	"services: [{name: a, virtual_address: 10.0.0.1/24}]":                  ":1: services[0].virtual_address: invalid address",
	"services: [{name: a, virtual_address: 0.0.0.0}]":                      ":1: services[0].virtual_address: invalid address",
	"services: [{name: a, health_check: 'tcp://a'}]":                       ":1: services[0].health_check: invalid health check",
	"services: [{name: a, health_check: 'http://a', interval: 1h}]":        ":1: services[0].interval: 1h0m0s is out of range",
	"data_directory: /a\nforwarder: {guard_file: /a/guard}":                ":2: forwarder.guard_file",
	"data_directory: /a\nversion_file: /a/v":                               ":2: version_file",
	"data_directory: /a\nruntime_directory: /a/run":                        ":2: runtime_directory",
	"api_socket: /" + strings.Repeat("a", maxSocketPathLength):             ":1: api_socket",
	"uplinks:\n- {name: a, interface: eth0}\n- {name: A, interface: eth1}": ":3: uplinks[1].name: duplicate",
	"uplinks:\n- {name: a, interface: eth0}\n- {name: b, interface: eth0}": ":3: uplinks[1]: uplink \"b\" has the same",
}

func TestLoadErrorNamesLineAndField(t *testing.T) {
	for text, expected := range expectedErrorsByText {
		if _, err := loadText(t, t.TempDir(), text); err == nil || !strings.Contains(err.Error(), "gateway.yaml"+expected) {
			t.Errorf("%q: error %v, expected %q", text, err, expected)
		}
	}
}

func TestLoadReadsRedundancySettings(t *testing.T) {
	for text, expected := range map[string]struct {
		isDisabled  bool
		bytesPerDay int64
	}{
		"redundancy: true":              {},
		"redundancy: false":             {isDisabled: true},
		"metered_copies_per_day: 1.5GB": {bytesPerDay: 1_500_000_000},
		"metered_copies_per_day: 0":     {bytesPerDay: -1},
	} {
		loaded, err := loadText(t, t.TempDir(), text)
		if err != nil || loaded.DisableRedundancy != expected.isDisabled || loaded.MeteredCopyBytesPerDay != expected.bytesPerDay {
			t.Errorf("%q: settings %+v (error %v), expected %+v", text, loaded, err, expected)
		}
	}
}

func TestPackagedExampleIsValid(t *testing.T) {
	if loaded, err := Load("../../../packaging/gateway.yaml"); err != nil || !loaded.Forwarder.Enabled {
		t.Errorf("settings %+v (error %v), expected an enabled forwarder", loaded, err)
	}
}

func FuzzLoad(f *testing.F) {
	for text := range expectedErrorsByText {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := loadText(t, t.TempDir(), text); err != nil && !strings.Contains(err.Error(), "gateway.yaml") {
			t.Errorf("error %q does not name the file", err)
		}
	})
}
