package limitedfile

import (
	"os"
	"path/filepath"
	"testing"
)

func TestReadEnforcesSizeLimit(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, []byte("1234"), 0o600); err != nil {
		t.Fatal(err)
	}
	for maxSize, isAccepted := range map[int]bool{3: false, 4: true} {
		if _, err := Read(path, maxSize); (err == nil) != isAccepted {
			t.Errorf("4 bytes with limit %d: error %v", maxSize, err)
		}
	}
}
