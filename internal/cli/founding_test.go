package cli

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/daemon/daemontest"
)

func TestNewReplicasWaitForFoundingCommand(t *testing.T) {
	gateways := daemontest.NewMesh(t, 5)
	for _, gateway := range gateways {
		gateway.IsFounder = false
		gateway.Start()
	}
	daemontest.WaitUntil(t, "the replicas ask for the command", func() bool {
		_, output := executeAtGateway(t, gateways[0], "replica status")
		return strings.Count(output, "pathmesh replica found") == len(gateways)
	})
	if code, output := executeAtGateway(t, gateways[2], "replica found --wait 1m"); code != 0 || !strings.Contains(output, "has formed") {
		t.Fatal(output)
	}
	for _, gateway := range gateways {
		gateway.WaitUntilReady()
	}

	path := filepath.Join(t.TempDir(), "export.bin")
	if code, output := executeAtGateway(t, gateways[0], "export-genesis --local --output "+path); code != 0 {
		t.Fatal(output)
	}
	if file, err := config.LoadGenesisFile(path); err != nil || file.Config.Version != 1 || file.IsNewMesh(time.Now()) {
		t.Errorf("the export is %+v with error %v, expected version 1 without a creation time", file, err)
	}
}
