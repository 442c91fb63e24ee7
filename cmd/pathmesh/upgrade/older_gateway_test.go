package upgrade

import (
	"fmt"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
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

	var refusal error
	if output, _ := older.runCommand("site", "revoke", "site-7", "--allow", "removed-prefixes"); strings.Contains(output, "unknown hazard") {
		refusal = fmt.Errorf("the flag that the leader requires is refused: %s", output)
	}
	knownbug.ExpectFailure(t, 255, refusal)

	sites[0].waitForCommand(fmt.Sprint("feature-level raise ", config.MaxFeatureLevel), 0)
	older.waitForCommand("export-genesis --force --output export.bin", 1, "has not yet received version")
}
