package scenario

import (
	"strings"
	"testing"
)

func TestParseRefusesInvalidLinkFields(t *testing.T) {
	const trunk, degrade = "trunks: [{region: south, carrier: mpls, capacity: 1Gbit, ", "events: [{action: degrade, "
	for text, expectedError := range map[string]string{
		trunk + "buffer: 2m}]": "trunks[0].buffer: value",
		trunk + "capacity_variation: {depth: 100%, period: 1s}}]":        "trunks[0].capacity_variation.depth: value 100% is out of range",
		trunk + "delay_variation: {mean: 5ms}}]":                         "trunks[0].delay_variation.period: value is missing",
		"peerings: [{between: [mpls, lte], capacity: 1Gbit}]":            "expected two different carriers of one network",
		degrade + "peering: {between: [isp-a, lte]}}]":                   `has no peering between "isp-a" and "lte"`,
		degrade + "uplinks: {conduit: street}}]":                         `events[0].uplinks.conduit: unknown conduit "street"`,
		degrade + "uplinks: {}, ramp: 5s, capacity: 1Mbit}]":             "events[0].ramp: an event with flap or capacity",
		degrade + "core: {between: [south, europe]}, foreign_load: 5%}]": "the core has no capacity limit",
	} {
		_, err := Parse("test.yaml", []byte("extends: veltora\n"+text), Options{Scale: 0.01})
		if err == nil || !strings.Contains(err.Error(), expectedError) {
			t.Errorf("%s: error %v, expected %q", text, err, expectedError)
		}
	}
}

func TestConduitSelectorDrawsSites(t *testing.T) {
	s := mustParseVeltora(t, `profiles:
  - {name: datacenter, weight: 0, uplinks: [{carrier: mpls, capacity: 1Gbit}]}
  - name: branch
    uplinks: [{carrier: mpls, capacity: 1Gbit, conduit: street}, {carrier: isp-a, capacity: 1Gbit, conduit: street}, {carrier: lte, capacity: 1Gbit}]
events: [{action: fail, uplinks: {conduit: Street, count: 7}}]
`, 0.02)
	uplinks := s.Events[0].Uplinks
	if len(uplinks) != 14 {
		t.Fatalf("%d uplinks, expected two at each of 7 sites", len(uplinks))
	}
	for index := 0; index < len(uplinks); index += 2 {
		if site := uplinks[index].Site; uplinks[index] != (UplinkID{Site: site}) || uplinks[index+1] != (UplinkID{Site: site, Index: 1}) {
			t.Errorf("uplinks %v, expected the first two of one site", uplinks[index:index+2])
		}
	}
}
