package cli

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/daemon/daemontest"
)

func TestReplicasWithOldGenesisFileWaitForFoundingCommand(t *testing.T) {
	gateways := daemontest.NewMesh(t, 5)
	for _, gateway := range gateways {
		file := config.GenesisFile{Config: gateway.Genesis, CreationTime: time.Now().Add(-config.FoundingPeriod)}
		if err := file.Write(gateway.Settings.GenesisFile); err != nil {
			t.Fatal(err)
		}
		gateway.Start()
	}
	daemontest.WaitUntil(t, "the replicas ask for the command", func() bool {
		_, output := executeAtGateway(t, gateways[0], "replica status")
		return strings.Count(output, "pathmesh replica found") == len(gateways)
	})
	if code, output := executeAtGateway(t, gateways[2], "replica found"); code != 0 {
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
