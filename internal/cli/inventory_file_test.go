package cli

import (
	"strings"
	"testing"
)

func TestInventoryFileDrivesTheMesh(t *testing.T) {
	gateway := startEditableMesh(t)[0]
	_, exported := executeAtGateway(t, gateway, "inventory get")
	if count := strings.Count(exported, "pmpub1_"); count != 6 {
		t.Fatalf("%d keys in the file, expected those of five replicas and one operator:\n%s", count, exported)
	}
	apply := "inventory apply -f " + writeInputFile(t, exported)
	expectOutputWithQuorum(t, gateway, apply+" --prune", 0, "no changes")
	sites := " --sites " + writeInputFile(t, "site,region,carrier,capacity,nat\ndepot,east,isp,10Mbit,true\n")
	expectOutputWithQuorum(t, gateway, apply+sites, 0, `\+ site depot`)
	expectOutputWithQuorum(t, gateway, "site set site-6 --unset uplinks.lte", 0, "acknowledged")
	expectOutputWithQuorum(t, gateway, apply, 0, "(?s)kept without --prune: site depot.*uplinks.lte.capacity")
	expectOutputWithQuorum(t, gateway, apply+" --prune", 0, "- site depot")
	if _, final := executeAtGateway(t, gateway, "inventory get"); final != exported {
		t.Errorf("the inventory is\n%s\nexpected\n%s", final, exported)
	}
}
