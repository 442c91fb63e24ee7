package settings

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config/configtest"
)

func TestRouteTables(t *testing.T) {
	const forwarder = "\nforwarder: {enabled: true}\nlan: []"
	for text, expectedError := range map[string]string{
		"routes: {import_table: 100}":                                              "",
		"routes: {import_table: 100}\nforwarder: {enabled: true}\nlan: []":         "",
		"routes: {import_table: 100}\nforwarder: {enabled: true}":                  "requires the setting lan",
		"routes: {import_table: 255}":                                              "the kernel's local table",
		"routes: {import_table: bird}":                                             "32-bit integer",
		"routes: {import_table: 7474}":                                             "reserved for the forwarder",
		"routes: {export_table: 101}":                                              "requires the forwarder",
		"routes: {import_table: 100, export_table: 101}" + forwarder:               "",
		"routes: {import_table: 100, export_table: 100}" + forwarder:               "expected a table of its own",
		"routes: {export_table: 254}" + forwarder:                                  "the host's own packets",
		"routes: {segments: {Guest: {import_table: 100}}}":                         "",
		"routes: {import_table: 100, segments: {guest: {import_table: 100}}}":      "routes.segments.guest.import_table: table 100 is already in use",
		"routes: {segments: {guest: {import_table: 1}, GUEST: {import_table: 2}}}": "duplicate segment",
		"routes: {segments: {default: {import_table: 110}}}":                       "expected another name",
	} {
		path := filepath.Join(t.TempDir(), "gateway.yaml")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		loaded, err := Load(path)
		if expectedError == "" && (err != nil || loaded.Routes[0].ImportTable != 100) ||
			expectedError != "" && (err == nil || !strings.Contains(err.Error(), expectedError)) {
			t.Errorf("%q: error %v, expected %q", text, err, expectedError)
		}
	}
}

func TestInventoryStatesTheTablesOfASegment(t *testing.T) {
	active := configtest.ApplyText(t, configtest.NewWithSegments(t, 5), "update settings mesh routes.segments.Guest.import_table=110")
	merged, _, err := new(Settings).Merge(active.ListSiteSettings(active.Site(3)))
	if expected := []RouteTables{{Segment: "guest", ImportTable: 110}}; err != nil || !slices.Equal(merged.Routes, expected) {
		t.Errorf("tables %+v with error %v, expected %+v", merged.Routes, err, expected)
	}
	active = configtest.ApplyText(t, active, "update settings mesh !routes.segments.guest.import_table")
	if scopes := active.ListSiteSettings(active.Site(3)); len(scopes[0].Fields) > 0 {
		t.Errorf("settings %+v remain, expected none", scopes)
	}
}
