package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/client"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/daemon/daemontest"
)

func writeOperatorKey(t *testing.T, key config.PrivateKey) (path string) {
	path = filepath.Join(t.TempDir(), "operator.key")
	if err := config.WriteKeyFile(path, key); err != nil {
		t.Fatal(err)
	}
	return path
}

// waitForOutput repeats commandLine until its output matches pattern. On a busy machine, a site can miss a fleet query's timeout.
func waitForOutput(t *testing.T, commandLine, pattern string) {
	t.Helper()
	daemontest.WaitUntil(t, fmt.Sprintf("pathmesh %s matches %q", commandLine, pattern), func() bool {
		return regexp.MustCompile(pattern).MatchString(expectCommandOutput(t, commandLine, 0, `(?s).*`)[0])
	})
}

// expectUninterruptedCalls requires that one client can make more consecutive calls than the burst of the site's rate limit.
func expectUninterruptedCalls(t *testing.T, socketPath, site string) {
	operator, err := client.LoadOperator(os.Getenv(operatorKeyVariable))
	if err != nil {
		t.Fatal(err)
	}
	remoteClient := client.NewRemote(socketPath, site, operator)
	defer remoteClient.Close()
	for index := range 70 {
		if _, err := remoteClient.Flows.ListFlows(t.Context(), &pathmeshv1.ListFlowsRequest{}); err != nil {
			t.Fatalf("call %d: %v", index, err)
		}
	}
}

func TestCommandsAtRemoteSite(t *testing.T) {
	gateways, viewerKey := daemontest.StartMesh(t, 7), config.GeneratePrivateKey()
	t.Setenv(socketVariable, gateways[5].Settings.APISocket)
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	t.Setenv(operatorKeyVariable, "")
	expectCommandOutput(t, "status --gateway site-7", 1, "must be signed")
	t.Setenv(operatorKeyVariable, writeOperatorKey(t, configtest.OperatorKey()))
	asViewer := " --key " + writeOperatorKey(t, viewerKey)
	expectCommandOutput(t, "status --gateway site-7"+asViewer, 1, "site site-7 refused the request: no operator in version 1")
	expectCommandOutput(t, fmt.Sprint("operator add viewer read_only=true public_key=", viewerKey.Public()), 0, "version 2")
	daemontest.WaitUntil(t, "site-7 applies version 2", func() bool { return gateways[6].GetStatus().Version == 2 })

	for commandLine, pattern := range map[string]string{
		"ping site-6 --duration 2s --gateway site-7": `(?s)^PATH +STATE +LATENCY.*> site-6:.*\n\d+ of \d+ paths to site-6 answered within 2s\.\n`,
		"status --gateway SITE-7":                    `Site: +site-7 `,
		"status --gateway site-6":                    `Site: +site-6 `,
		"peers --gateway site-7":                     `\nsite-1 +region-1 `,
		"paths site-1 --gateway site-7":              `\n\w+ > site-1:\w+ `,
		"flows --gateway site-7 --json":              `"flows": \[\]`,
		"explain --site site-1 --gateway site-7":     `SLA: +no limits`,
		"events --gateway site-7":                    `version_applied`,
		"operator list --gateway site-7":             `\nviewer .* read-only`,
		"policy history --gateway site-7":            `version 2 .* by admin`,
		"replica status --gateway site-7":            `leader`,
	} {
		expectCommandOutput(t, commandLine+asViewer, 0, pattern)
	}
	for commandLine, pattern := range map[string]string{
		"uplink drain isp --gateway site-7" + asViewer:        `operator "viewer" is read-only`,
		"uplink drain fiber --gateway site-7":                 `^pathmesh: site site-7: this site has no uplink named "fiber"`,
		"status --gateway site-77":                            `site-77`,
		"status --gateway=":                                   `--gateway is empty`,
		"replica found --gateway site-1":                      `only on the gateway's own socket`,
		"replica vouch --gateway site-1":                      `only on the gateway's own socket`,
		"replica restore --gateway site-1":                    `only on the gateway's own socket`,
		"accept-local-version --gateway site-7":               `only on the gateway's own socket`,
		"flow open --site site-1 --gateway site-7":            `only on the gateway's own socket`,
		"flow watch --gateway site-7":                         `cannot stream`,
		"repair site/site-1 relay=true --gateway site-1":      `cannot run at another site`,
		"policy set default priority=5 --gateway site-7":      `cannot run at another site`,
		"service drain service-1 --gateway site-7" + asViewer: `is read-only`,
	} {
		expectCommandOutput(t, commandLine, 1, pattern)
	}
	expectCommandOutput(t, "policy set default priority=5"+asViewer, 2, `operator "viewer" is read-only`)

	waitForOutput(t, "fleet --gateway site-7"+asViewer, `^7 of 7 sites answered site-7 `)
	expectUninterruptedCalls(t, gateways[5].Settings.APISocket, "site-7")

	expectCommandOutput(t, "service drain service-1 --gateway site-2", 0, "is draining")
	if !gateways[1].GetStatus().Services[0].Drained {
		t.Error("service-1 is not drained at site-2")
	}
	for _, replica := range gateways[1:config.ReplicaCount] {
		replica.Stop()
	}
	expectCommandOutput(t, "uplink drain isp --wait --gateway site-7", 0, "Uplink isp is drained")
	if gateways[5].GetStatus().Uplinks[1].Drained || !gateways[6].GetStatus().Uplinks[1].Drained {
		t.Error("expected uplink isp to be drained at site-7 only")
	}
	waitForOutput(t, "fleet", `(?s)^3 of 7 sites answered site-6 .*\nsite-7 +region-2 +.*isp up, drained.*did not answer: 4\n`)
}
