package main

import (
	"os"
	"path/filepath"
	"testing"
)

func TestMeasureDataDirectorySeparatesHistory(t *testing.T) {
	directory := t.TempDir()
	if err := os.Mkdir(filepath.Join(directory, "history"), 0o700); err != nil {
		t.Fatal(err)
	}
	for name, byteCount := range map[string]int{"versions.log": 1, "history.log": 20, "history/hour": 300} {
		if err := os.WriteFile(filepath.Join(directory, name), make([]byte, byteCount), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if stateByteCount, historyByteCount := measureDataDirectory(directory); stateByteCount != 21 || historyByteCount != 300 {
		t.Errorf("%.0f bytes of state and %.0f of history, expected 21 and 300", stateByteCount, historyByteCount)
	}
}
