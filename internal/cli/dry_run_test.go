package cli

import (
	"fmt"
	"net"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/daemon/daemontest"
)

func TestDryRunJudgesAnImportOfSeveralEditsAsAWhole(t *testing.T) {
	branch := startEditableMesh(t)[5]
	expectOutputWithQuorum(t, branch, "carrier add dark network=dark transport=private", 0, "acknowledged")
	var file strings.Builder
	fmt.Fprintf(&file, "site,region,public_key,carrier,capacity,relay,endpoint\nhub,south,%v,dark,1Gbit,yes,127.9.0.1:1\n"+
		"hub,,,isp,1Gbit,,127.9.0.2:1\n", config.PublicKey{Exchange: [32]byte{2}})
	for index := range 600 {
		fmt.Fprintf(&file, "depot-%d,south,%v,dark,50Mbit\n", index, config.PublicKey{Exchange: [32]byte{1, byte(index >> 8), byte(index)}})
	}
	expectOutputWithQuorum(t, branch, "site import --dry-run "+writeInputFile(t, file.String()), 0, `(?s)takes 2 edits.*\+ site depot-599`)
}

func TestDryRunCountsTheFlowsOfASiteThatLeavesAService(t *testing.T) {
	branch := startEditableMesh(t)[5]
	daemontest.WaitUntil(t, "a flow has a path", func() bool {
		code, _ := executeAtGateway(t, branch, "flow open --source 10.0.6.1:1000 --destination 172.16.0.1:443")
		return code == 0
	})
	expectOutputWithQuorum(t, branch, "service set service-1 sites=site-3 --dry-run", 0, "on this gateway, (1 live flow would move|.* and 1 would lose)")
}

func TestDryRunNamesNoRelayedPathOverAnUplinkThatIsDown(t *testing.T) {
	setOperatorKey(t)
	gateways := daemontest.NewMesh(t, 6, policy.Spec{Name: "voice"})
	branch := gateways[5]
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(branch.Site.Uplinks[0].Endpoint)) // the only private uplink
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	for _, gateway := range gateways {
		gateway.Start()
	}
	branch.WaitUntilReady()
	daemontest.WaitUntil(t, "a flow has a path", func() bool {
		code, _ := executeAtGateway(t, branch, "flow open --policy voice --site site-3")
		return code == 0
	})
	expectOutputWithQuorum(t, branch, "policy set voice transports=private --dry-run", 0, "on this gateway, 0 live flows would move and 1 would lose")
}
