package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"
)

var binaryDirectory = flag.String("binary-directory", "",
	"the `directory` of the pathmesh and pathmesh-lab to test, such as an earlier release's; by default the tests build both")

// buildBinaries fills binaryDirectory on its first call, unless the flag named one.
var buildBinaries = func() error { return nil }

func TestMain(m *testing.M) {
	flag.Parse()
	if *binaryDirectory == "" {
		directory, err := os.MkdirTemp("", "audit-binaries")
		if err != nil {
			log.Fatal(err)
		}
		defer func() { _ = os.RemoveAll(directory) }()
		*binaryDirectory = directory
		buildBinaries = sync.OnceValue(func() error {
			return errors.Join(buildCommand(directory, "pathmesh-lab"), buildCommand(directory, "pathmesh"))
		})
	}
	m.Run()
}

// shortRun has 21 gateways and takes 70 s.
var shortRun = options{
	scenario: scenarioText, seed: 1, scale: 0.003, flowsPerSecond: 4, editsPerSecond: 1.5, duration: 45 * time.Second, hasSecondPaths: true,
}

func TestPromisesHoldUnderRandomFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("runs a cluster for 70 s")
	}
	result := buildAndAudit(t, shortRun)
	if result.ViolationCount > 0 {
		t.Errorf("%d violations, expected none", result.ViolationCount)
	}
	for _, name := range []check{
		checkEditDurability, checkVersionOrder, checkFailedLink, checkMeasurementAge, checkOwnerDwell, checkSymmetry,
	} {
		if result.Checks[name] == nil {
			t.Errorf("check %q never ran", name)
		}
	}
	if !result.IsConclusive {
		t.Errorf("inconclusive: %d checks failed during stalls", result.UndecidedCount)
	}
}

// buildAndAudit audits a gateway that is built with gatewayBuildFlags.
func buildAndAudit(t *testing.T, o options, gatewayBuildFlags ...string) *result {
	t.Helper()
	r, err := recordRun(t.Context(), prepareRun(t, o, gatewayBuildFlags...))
	requireSuccess(t, err)
	result := checkRecord(r)
	t.Log(result)
	return result
}

// prepareRun returns o with a temporary directory and the two binaries.
func prepareRun(t *testing.T, o options, gatewayBuildFlags ...string) options {
	t.Helper()
	directory, err := os.MkdirTemp("", "audit") // The name of t.TempDir is too long for a socket path.
	requireSuccess(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	o.directory = directory
	requireSuccess(t, buildBinaries())
	o.labBinary, o.gatewayBinary = filepath.Join(*binaryDirectory, "pathmesh-lab"), filepath.Join(*binaryDirectory, "pathmesh")
	if len(gatewayBuildFlags) > 0 {
		requireSuccess(t, buildCommand(directory, "pathmesh", gatewayBuildFlags...))
		o.gatewayBinary = filepath.Join(directory, "pathmesh")
	}
	return o
}

func buildCommand(outputDirectory, name string, flags ...string) error {
	arguments := slices.Concat([]string{"build", "-o", filepath.Join(outputDirectory, name)}, flags, []string{"../cmd/" + name})
	command := exec.Command("go", arguments...)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w\n%s", command, err, output)
	}
	return nil
}
