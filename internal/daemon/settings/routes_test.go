package settings

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestImportTable(t *testing.T) {
	for text, expectedError := range map[string]string{
		"routes: {import_table: 100}":                                      "",
		"routes: {import_table: 100}\nforwarder: {enabled: true}\nlan: []": "",
		"routes: {import_table: 100}\nforwarder: {enabled: true}":          "requires the setting lan",
		"routes: {import_table: 255}":                                      "the kernel's local table",
		"routes: {import_table: bird}":                                     "32-bit integer",
	} {
		path := filepath.Join(t.TempDir(), "gateway.yaml")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		loaded, err := Load(path)
		if expectedError == "" && (err != nil || loaded.Routes.ImportTable != 100) ||
			expectedError != "" && (err == nil || !strings.Contains(err.Error(), expectedError)) {
			t.Errorf("%q: error %v, expected %q", text, err, expectedError)
		}
	}
}
