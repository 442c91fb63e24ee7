package kernelfilter

import (
	"fmt"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
)

func (h *firewallHost) reinstall() {
	if err := h.table.Install(h.table.spec); err != nil {
		h.t.Fatal(err)
	}
}

func TestUnrelatedChangeKeepsTheTableAndASelectiveFirewallUnreported(t *testing.T) {
	h := newFirewallHost(t)
	runProgram(t, "nft", "table inet host { set allowed { type inet_service; elements = { 161 }; }\n}", "--file", "-")
	h.addChain("prerouting", "drop", "udp dport @allowed accept")
	h.reinstall()
	h.checkReport("")
	for _, command := range []string{"delete element inet host allowed { 161 }", "add table inet other"} {
		runProgram(t, "nft", "", command)
		changeCount := h.table.generation + 1
		if h.reinstall(); h.table.generation != changeCount {
			t.Errorf("after %q the table was replaced", command)
		}
		h.checkReport("")
	}
	runProgram(t, "nft", "", "delete table inet pathmesh")
	h.reinstall()
	h.checkReport("")
	runProgram(t, "nft", "", "flush chain inet host filter")
	h.reinstall()
	h.checkReport(`table "host"`)
}

func TestChangedTableIsReplaced(t *testing.T) {
	h := newFirewallHost(t)
	for _, command := range []string{
		"flush set inet pathmesh own_IPv4", "insert rule inet pathmesh egress accept", "flush chain inet pathmesh forward_first",
		"add table inet pathmesh { flags dormant; }", "flush ruleset",
	} {
		runProgram(t, "nft", "", command)
		changeCount := h.table.generation + 1
		if h.reinstall(); h.table.generation != changeCount+1 {
			t.Errorf("after %q the table was not replaced", command)
		}
	}
}

func TestTableOfTheMostSegmentsCanBeLocked(t *testing.T) {
	h := newFirewallHost(t)
	spec := h.table.spec
	for id := mesh.SegmentID(1); id <= config.MaxSegmentCount; id++ {
		spec.Segments = append(spec.Segments, Segment{ID: id, LANs: []string{fmt.Sprint("lan", id)}})
	}
	defer h.table.Unlock()
	if err := h.table.Lock(spec); err != nil {
		t.Fatal(err)
	}
}
