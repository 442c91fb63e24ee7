package cli

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"pathmesh.example/pathmesh/internal/daemon/daemontest"
)

func TestStalledDiskIsLoggedAsNotReady(t *testing.T) {
	gateways := startEditableMesh(t)
	gateway := gateways[5]
	logFile, err := os.Create(filepath.Join(t.TempDir(), "log"))
	if err != nil {
		t.Fatal(err)
	}
	defer logFile.Close()
	gateway.Stop()
	gateway.LogOutput = logFile
	gateway.Start()
	gateway.WaitUntilReady()
	waitForLine := func(text string) {
		t.Helper()
		daemontest.WaitUntil(t, "the log has "+text, func() bool {
			content, err := os.ReadFile(logFile.Name())
			return err == nil && strings.Contains(string(content), text)
		})
	}

	// Writing a version opens this path if it exists, which blocks until the FIFO has a reader.
	fifoPath := gateway.Settings.VersionFile + ".previous"
	if err := syscall.Mkfifo(fifoPath, 0o600); err != nil {
		t.Fatal(err)
	}
	resumeDisk := sync.OnceFunc(func() {
		reader, err := os.OpenFile(fifoPath, os.O_RDWR, 0)
		if err != nil {
			t.Fatal(err)
		}
		_ = os.Remove(fifoPath)
		_ = reader.Close()
	})
	defer resumeDisk()
	expectOutputWithQuorum(t, gateways[0], "policy add voice priority=1 match.dscp=ef", 0, "")
	waitForLine(`msg="not ready" cause=disk error="a write to the disk has not completed`)
	resumeDisk()
	waitForLine(`msg="readiness problem resolved" cause=disk`)
}
