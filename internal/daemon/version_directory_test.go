package daemon_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/daemon/daemontest"
)

func TestReadinessNamesAnUnwritableVersionFile(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "guard")
	gateway := daemontest.NewMesh(t, 5)[0]
	gateway.Settings.VersionFile = filepath.Join(directory, "data.version")
	gateway.Start()
	isReported := func() bool { return strings.Contains(gateway.GetStatus().NotReadyReason, "version_file") }
	// The gateway may create the directory again between the two calls.
	daemontest.WaitUntil(t, "a file replaces the directory", func() bool {
		return errors.Join(os.RemoveAll(directory), os.WriteFile(directory, nil, 0o600)) == nil
	})
	daemontest.WaitUntil(t, "the status names version_file", isReported)
	if err := os.Remove(directory); err != nil {
		t.Fatal(err)
	}
	daemontest.WaitUntil(t, "the directory is created again", func() bool {
		_, err := os.Stat(directory)
		return err == nil && !isReported()
	})
}
