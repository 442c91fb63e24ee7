package settings

import (
	"path/filepath"
	"testing"
)

var expectedGuardFilesByText = map[string]string{
	"": "/var/lib/pathmesh-guard/guard.json",
	"log_levl: debug\r\ndata_directory: /srv/mesh data  # a disk\r\n":        "/srv/mesh data-guard/guard.json",
	"# data_directory: /old\n\tdata_directory: 'data'\nuplinks: [":           "/etc/data-guard/guard.json",
	`{"a": 1, "data_directory": "/srv/a,b", "forwarder": {"enabled": true}}`: "/srv/a,b-guard/guard.json",
	"data_directory: data\nforwarder: {guard_file: /boot/guard, mtu: 5}":     "/boot/guard",
	"data_directory:\"/srv/data\n":                                           "/srv/data-guard/guard.json",
}

func TestSalvageFindsTheGuardFile(t *testing.T) {
	for text, expected := range expectedGuardFilesByText {
		if path := salvageText(text, "/etc").Forwarder.GuardFile; path != expected {
			t.Errorf("%q: guard file %s, expected %s", text, path, expected)
		}
	}
}

func FuzzSalvageText(f *testing.F) {
	for text := range expectedGuardFilesByText {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if forwarder := salvageText(text, "/etc").Forwarder; !filepath.IsAbs(forwarder.GuardFile) || forwarder.Device == "" {
			t.Errorf("forwarder %+v, expected an absolute guard file and a device", forwarder)
		}
	})
}
