package daemon

import (
	"os"
	"path/filepath"
	"testing"
)

func FuzzLoadDrainFile(f *testing.F) {
	f.Add([]byte(`{"format":1,"services":["payments"]}`))
	directory := f.TempDir()
	f.Fuzz(func(t *testing.T, data []byte) {
		if err := os.WriteFile(filepath.Join(directory, "drained-services.json"), data, 0o600); err != nil {
			t.Fatal(err)
		}
		file, err := loadDrainFile(directory, drainedServices)
		if err != nil && len(*file.names.Load()) > 0 {
			t.Errorf("the damaged file %q drains a service", data)
		}
	})
}
