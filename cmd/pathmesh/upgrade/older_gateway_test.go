package upgrade

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/daemon/daemontest"
	"pathmesh.example/pathmesh/internal/testing/releasetest"
	"pathmesh.example/pathmesh/internal/testing/slowtest"
)

func TestCommandsThroughAGatewayOfThePreviousRelease(t *testing.T) {
	slowtest.SkipIfShort(t)
	current := requireValue(buildCurrentRelease())(t)
	sites := startRelease(t, release{program: current, level: config.PreviousFeatureLevel})
	older := sites[config.ReplicaCount]
	older.stopProcess()
	older.startProcess(releasetest.BuildPrevious(t))
	older.program = current // of its commands only
	older.waitForCommand("status --wait 1s", 0)

	daemontest.WaitUntil(t, "the dry run names the hazard", func() bool {
		output, exitCode := older.runCommand("site", "revoke", "site-7", "--dry-run")
		return exitCode == exitRefused && strings.Contains(output, "removed-prefixes")
	})
	older.waitForCommand("site revoke site-7", exitRefused, "--allow removed-prefixes")
	older.waitForCommand("site revoke site-7 --allow removed-prefixes", 0)

	sites[0].waitForCommand(fmt.Sprint("feature-level raise ", config.MaxFeatureLevel), 0)
	older.waitForCommand("export-genesis --force --output export.bin", 1, "has not yet received version")

	for _, replica := range sites[:config.ReplicaCount] {
		replica.stopProcess()
	}
	older.waitForCommand("site set site-6 prefixes=10.99.0.0/24 --allow removed-prefixes", exitRefused, "no quorum")
}

func TestRestoreIsCrossedThroughAGatewayOfThePreviousRelease(t *testing.T) {
	slowtest.SkipIfShort(t)
	current, previous := requireValue(buildCurrentRelease())(t), releasetest.BuildPrevious(t)
	sites := startRelease(t, release{program: current, level: config.PreviousFeatureLevel})
	older := sites[config.ReplicaCount]
	older.stopProcess()
	older.startProcess(previous)
	older.program = current // of its commands only
	sites[0].waitForCommand("policy set payment labels.edit=first", 0)
	sites[0].waitForCommand("policy get payment", 0, "first")
	export, _ := sites[0].runCommand("policy", "get")
	checkNoError(t, os.WriteFile(older.getPath("export.yaml"), []byte(strings.Replace(export, "first", "second", 1)), 0o600))
	waitUntilConverged(sites)

	sites[3].stopProcess()
	sites[4].stopProcess()
	restartSites(sites[:3])
	sites[0].waitForCommand("replica restore --allow-missing", 0)
	waitUntilConverged(slices.Concat(sites[:3], sites[config.ReplicaCount:]))
	older.waitForCommand("policy apply -f export.yaml", 0)
	older.waitForCommand("policy get payment", 0, "second")
	older.waitForCommand("policy rollback 2 --policies-only", 0)
	older.waitForCommand("policy get payment", 0, "first")

	older.program = previous
	older.waitForCommand("policy set payment labels.edit=third", 0)
	older.waitForCommand("policy rollback 2", 0)
}
