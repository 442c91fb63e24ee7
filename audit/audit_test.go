package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

// shortRun has 21 gateways and takes 70 s.
var shortRun = options{seed: 1, scale: 0.003, flowsPerSecond: 4, editsPerSecond: 1.5, duration: 45 * time.Second}

func TestPromisesHoldUnderRandomFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("runs a cluster for 70 s")
	}
	result := buildAndAudit(t, shortRun)
	if result.ViolationCount > 0 {
		t.Errorf("%d violations, expected none", result.ViolationCount)
	}
	for _, name := range []check{checkEditDurability, checkVersionOrder, checkFailedLink, checkMeasurementAge, checkOwnerDwell, checkSymmetry} {
		if result.Checks[name] == nil {
			t.Errorf("check %q never ran", name)
		}
	}
}

// buildAndAudit audits a gateway that is built with gatewayBuildFlags.
func buildAndAudit(t *testing.T, o options, gatewayBuildFlags ...string) *result {
	t.Helper()
	directory, err := os.MkdirTemp("", "audit") // The name of t.TempDir is too long for a socket path.
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	o.directory = directory
	o.labBinary, o.gatewayBinary = buildCommand(t, directory, "pathmesh-lab"), buildCommand(t, directory, "pathmesh", gatewayBuildFlags...)
	r, err := recordRun(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	result := checkRecord(r)
	t.Log(result)
	return result
}

func buildCommand(t *testing.T, outputDirectory, name string, flags ...string) string {
	t.Helper()
	binary := filepath.Join(outputDirectory, name)
	command := exec.CommandContext(t.Context(), "go", slices.Concat([]string{"build", "-o", binary}, flags, []string{"../cmd/" + name})...)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%s", command, err, output)
	}
	return binary
}
