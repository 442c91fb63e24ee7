package config_test

import (
	"fmt"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/hazard"
	"pathmesh.example/pathmesh/internal/config/inventoryplan"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
	"pathmesh.example/pathmesh/internal/mesh"
)

const cards, guest = configtest.CardSegment, configtest.GuestSegment

func TestEachSegmentHasItsOwnRoutes(t *testing.T) {
	active := configtest.NewWithSegments(t, 5)
	restored, err := config.DecodeSnapshot(active.EncodeSnapshot())
	if err != nil || restored.Digest() != active.Digest() {
		t.Fatalf("decoding the snapshot: error %v, or another digest", err)
	}
	for _, version := range []*config.Config{active, restored} {
		for segment, expected := range map[mesh.SegmentID]string{
			mesh.DefaultSegment: "[{4 0} {5 0} {0 1}]", cards: "[{4 0} {0 0} {0 1}]", guest: "[{5 0} {0 0} {0 1}]", 3: "[{0 0} {0 0} {0 0}]",
		} {
			var actual []string
			for _, address := range []string{"10.0.4.1", "10.0.5.1", "172.16.0.1"} {
				destination, _ := version.SegmentRoutes(segment).Lookup(netip.MustParseAddr(address))
				actual = append(actual, fmt.Sprintf("{%d %d}", destination.Site, destination.Service))
			}
			if fmt.Sprint(actual) != expected {
				t.Errorf("segment %d: sites and services %v, expected %s", segment, actual, expected)
			}
		}
		for site, expected := range map[mesh.SiteID][]mesh.SegmentID{1: {0, cards, guest}, 4: {0, cards}, 5: {0, guest}, 6: nil} {
			actual := version.ListSiteSegments(site)
			if !slices.Equal(actual, expected) || version.HasSegment(site, guest) != slices.Contains(expected, guest) {
				t.Errorf("site %d: segments %v, expected %v", site, actual, expected)
			}
		}
	}
}

func TestPoliciesMatchSegmentsAndGateSharedServices(t *testing.T) {
	active := configtest.ApplyText(t, configtest.NewWithSegments(t, 5),
		"create policy no-ssh action=deny match.segments=Cards,default match.dst_ports=22; create policy guests match.segments=guest")
	for _, testCase := range []struct {
		segment                       mesh.SegmentID
		source, destination, expected string
	}{
		{guest, "10.0.3.9:999", "172.16.0.1:53", "dns"},
		{guest, "10.0.3.9:999", "172.16.0.1:54", policy.Isolation.Name},
		{guest, "172.16.0.1:53", "10.0.3.9:53", policy.Isolation.Name},
		{cards, "10.0.3.9:999", "172.16.0.1:53", policy.Isolation.Name},
		{cards, "10.0.3.9:999", "172.16.0.1:22", "no-ssh"},
		{mesh.DefaultSegment, "10.0.3.9:999", "172.16.0.1:53", "default"},
		{mesh.DefaultSegment, "10.0.3.9:999", "10.0.4.1:22", "no-ssh"},
		{guest, "10.0.3.9:999", "10.0.4.1:22", "guests"},
	} {
		tuple := policy.FiveTuple{
			Protocol: policy.ProtocolUDP, Source: netip.MustParseAddrPort(testCase.source), Destination: netip.MustParseAddrPort(testCase.destination),
		}
		selected := active.ClassifyInSegment(testCase.segment, 3, tuple, 0)
		denial := active.FindDenialInSegment(testCase.segment, 3, policy.DefaultID, tuple)
		if selected.Name != testCase.expected || (denial != nil) != selected.Denies {
			t.Errorf("segment %d, %v: policy %q and denial %v, expected %q", testCase.segment, tuple, selected.Name, denial != nil, testCase.expected)
		}
	}
}

func TestInvalidSegmentEditsAreRefused(t *testing.T) {
	active := configtest.NewWithSegments(t, 5)
	var excess []string
	for index := range config.MaxSegmentCount - 1 {
		excess = append(excess, fmt.Sprint("create segment s", index))
	}
	configtest.ApplyText(t, active, strings.Join(excess[1:], ";"))
	for text, expected := range map[string]string{
		strings.Join(excess, ";"):                                      "segment count is 129",
		"create segment default":                                       "built in",
		"create segment GUEST":                                         "already exists",
		"create segment a.b":                                           "invalid segment name",
		"delete segment cards":                                         `site "site-3" names segment "cards"`,
		"update site site-1 segments.gest={}":                          `names segment "gest"`,
		"update site site-1 segments.guest.prefix=10.0.0.0/24":         "unknown field",
		"update site site-1 segments.guest.prefixes=10.0.0.1/24":       "host bits",
		"update site site-1 segments.guest.prefixes=10.0.3.0/24":       `in segment "guest", prefix 10.0.3.0/24 is assigned to both`,
		"update site site-1 segments.guest.prefixes=172.16.0.0/24":     `in segment "guest", prefix 172.16.0.0/24 is assigned to both`,
		"update service service-1 shared_with=default":                 "cannot be shared with the default segment",
		"update service service-1 shared_with=guest,guest":             "twice",
		"update service service-1 prefixes=0.0.0.0/0":                  "default route",
		"create service s sites=site-4 segment=guest":                  `its site "site-4" does not have`,
		"create policy p action=deny match.segments=gest":              `policy "p" names segment "gest"`,
		"create policy p allow_shared_services=true match.dst_ports=1": "requires match.segments",
		"update policy dns match.dscp=ef":                              "cannot match dscp",
		"update policy dns action=deny":                                "cannot have allow_shared_services",
	} {
		_, err := active.ApplyUnverified(&config.Edit{Operations: configtest.ParseOperations(t, text)})
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.60s: error %v, expected %q", text, err, expected)
		}
	}
}

func TestSegmentsNeedTheirFeatureLevel(t *testing.T) {
	base := configtest.WithFeatureLevel(t, configtest.New(t, 5), config.LevelSegments-1)
	for _, text := range []string{
		"create segment a", "update site site-1 segments.a={}", "update service service-1 segment=default", "create policy p match.segments=default",
	} {
		_, err := base.ApplyUnverified(&config.Edit{Operations: configtest.ParseOperations(t, text)})
		if err == nil || !strings.Contains(err.Error(), "needs feature level 5") {
			t.Errorf("%s: error %v, expected the feature level", text, err)
		}
	}
}

func TestSegmentEditsAreReverted(t *testing.T) {
	base := configtest.ApplyText(t, configtest.NewWithSegments(t, 5), "create segment unused; update site site-2 segments.guest={}")
	for _, text := range []string{
		"update site site-1 segments.iot={}; create segment iot; create policy iot match.segments=iot",
		"delete segment unused",
		"update site site-2 segments.guest.prefixes=10.9.0.0/24 segments.cards.permitted_prefixes=192.168.0.0/16",
		"update site site-2 !segments.guest",
		"update site site-3 !segments.cards.prefixes segments.cards={} !segments.guest",
		"update service service-1 !shared_with; create service till sites=site-4 segment=cards shared_with=guest prefixes=10.0.4.8/32",
		"delete segment cards; update site site-3 !segments.cards; update site site-4 !segments; update service service-1 shared_with=guest",
	} {
		next := configtest.ApplyText(t, base, text)
		undo, err := config.DecodeUndo(config.EncodeUndo(base, next))
		if err != nil {
			t.Fatal(err)
		}
		revert := next.PlanRevert(undo.Operations)
		actual, expected := inventoryplan.Export(configtest.Apply(t, next, revert.Operations...)), inventoryplan.Export(base)
		if len(revert.Omissions) > 0 || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: omissions %q, inventory %+v, expected %+v", text, revert.Omissions, actual, expected)
		}
	}
}

func TestSegmentEditsAreReviewed(t *testing.T) {
	base := configtest.NewWithSegments(t, 5)
	for text, expected := range map[string]config.Hazard{
		"update site site-1 segments.guest.prefixes=10.0.3.128/25":                                config.HazardAddressTakeover,
		"update site site-1 segments.guest.permitted_prefixes=10.0.0.0/16":                        config.HazardAddressTakeover,
		"update site site-4 !segments.cards":                                                      config.HazardRemovedPrefixes,
		"create policy p match.segments=guest match.protocols=udp match.dst_ports=53":             config.HazardShadowedPolicies,
		"update site site-1 segments.guest.prefixes=10.0.5.128/25":                                "",
		"create policy p action=deny match.segments=cards match.protocols=udp match.dst_ports=53": "",
	} {
		var actual config.Hazard
		for _, finding := range hazard.Detect(base, configtest.ApplyText(t, base, text)) {
			actual += finding.Hazard
		}
		if actual != expected {
			t.Errorf("%s: hazard %q, expected %q", text, actual, expected)
		}
	}
}

func TestInventoryFileAddsAndPrunesSegments(t *testing.T) {
	current := configtest.NewWithSegments(t, 5)
	desired := inventoryplan.Export(current)
	desired.Segments = []string{"default", "guest", "iot"}
	desired.Services[0].SharedWith = []string{"guest"}
	desired.Sites[3].Segments = nil
	const segments = "{guest: {prefixes: []}, iot: {prefixes: [10.0.3.0/24]}}"
	desired.Sites[2].Segments = nil
	if _, err := yamlfile.Decode("segments", []byte(segments), &desired.Sites[2].Segments); err != nil {
		t.Fatal(err)
	}
	plan, err := inventoryplan.PlanApply(current, desired, true, []config.Hazard{config.HazardRemovedPrefixes})
	if err != nil {
		t.Fatal(err)
	}
	next := configtest.Apply(t, current, slices.Concat(plan.Batches...)...)
	actual, expected := fmt.Sprint(next.ExportSegments(), next.Site(3).Segments), "[{guest} {iot}] [{2 {[] []}} {3 {[10.0.3.0/24] []}}]"
	if actual != expected {
		t.Errorf("segments %s, expected %s", actual, expected)
	}
}
