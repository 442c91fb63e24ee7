package cli

import "testing"

func TestCommandsGiveASiteFurtherGateways(t *testing.T) {
	gateway := startEditableMesh(t)[0]
	const addition = "site add site-6b gateway_of=site-6 uplinks.isp.capacity=10Mbit uplinks.isp.nat=true"
	expectOutputWithQuorum(t, gateway, addition+" --dry-run", 0, `\+ site site-6b`)
	expectOutputWithQuorum(t, gateway, addition, 0, "acknowledged")
	expectOutputWithQuorum(t, gateway, "site list", 0, `site-6b +region-1 +planned,gateway of site-6 +isp +10\.0\.6\.0/24`)
	expectOutputWithQuorum(t, gateway, "site set site-6b prefixes=10.9.0.0/24", 2, `takes prefixes from site "site-6"`)
	expectOutputWithQuorum(t, gateway, "site revoke site-6", 2, `still has the gateway "site-6b"`)
	expectOutputWithQuorum(t, gateway, "inventory get", 0, `(?s)gateways:\s+- name: site-6b`)
	_, exported := executeAtGateway(t, gateway, "inventory get")
	expectOutputWithQuorum(t, gateway, "site revoke site-6b", 0, "acknowledged")
	expectOutputWithQuorum(t, gateway, "inventory apply -f "+writeInputFile(t, exported), 0, `\+ site site-6b`)
}
