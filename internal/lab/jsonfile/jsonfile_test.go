package jsonfile

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestReadRefusesOversizedFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "report.json")
	if err := errors.Join(os.WriteFile(path, nil, 0o600), os.Truncate(path, 256<<20+1)); err != nil {
		t.Fatal(err)
	}
	if _, err := Read[int](path); err == nil || !strings.Contains(err.Error(), path+": file size exceeds") {
		t.Errorf("error %v, expected one that names the file and the size limit", err)
	}
}
