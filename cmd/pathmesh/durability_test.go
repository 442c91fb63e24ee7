package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
)

// A power loss keeps only what was synced, so the order of a command's system calls shows what its output may promise.
func TestFilesAreSyncedBeforeTheyAreReported(t *testing.T) {
	if output, err := exec.Command("strace", "-o", os.DevNull, "true").CombinedOutput(); err != nil {
		t.Skipf("the test requires strace: %v: %s", err, output)
	}
	directory, err := filepath.EvalSymlinks(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	executable, executableErr := os.Executable()
	inventory, encodeErr := yamlfile.Encode(configtest.NewInventory(5))
	binary, tracePath := filepath.Join(directory, "pathmesh"), filepath.Join(directory, "trace")
	for _, err := range []error{
		executableErr, encodeErr, os.Symlink(executable, binary), os.WriteFile(filepath.Join(directory, "inventory.yaml"), inventory, 0o600),
	} {
		if err != nil {
			t.Fatal(err)
		}
	}
	for fileName, arguments := range map[string][]string{
		"site.key": {"keygen", "site.key"}, "genesis.bin": {"init", "--inventory", "inventory.yaml"},
	} {
		command := exec.Command("strace", append([]string{"-f", "-y", "-e", "trace=fsync,write", "-o", tracePath, binary}, arguments...)...)
		command.Dir = directory
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v: %v: %s", arguments, err, output)
		}
		pattern := fmt.Sprintf(`(?s)fsync\(\d+<%s/\.?%s.*fsync\(\d+<%[1]s>.*write\(1<`, regexp.QuoteMeta(directory), fileName)
		if trace := readTextFile(t, tracePath); !regexp.MustCompile(pattern).MatchString(trace) {
			t.Errorf("%v: expected a sync of %s, then of its directory, then the output, in:\n%s", arguments, fileName, trace)
		}
	}
}
