package hazard_test

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/hazard"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/units"
)

var newSite = "create site depot region=region-1 uplinks.isp.capacity=1Mbit public_key=" + configtest.SiteKey(1000).Public().String()

// formatSiteEdits returns the operations that make changes to the sites with IDs 1 to lastID. "#" stands for the ID.
func formatSiteEdits(lastID int, changes string) string {
	var operations []string
	for id := 1; id <= lastID; id++ {
		operations = append(operations, strings.ReplaceAll("update site site-# "+changes, "#", fmt.Sprint(id)))
	}
	return strings.Join(operations, ";")
}

func TestReviewNamesWhatAnEditNewlyHarms(t *testing.T) {
	const mplsOnly, internetOnly = "update site site-6 !uplinks.isp !uplinks.lte;", "update site site-7 !uplinks.mpls"
	const noPrefix = "update site site-8 !prefixes"
	for name, testCase := range map[string]struct {
		setup, edit string
		expected    string // a pattern for the only finding; empty for none
	}{
		"transport that no hub has": {
			formatSiteEdits(5, "!uplinks.lte"), "update policy voice transports=cellular",
			"stranded-sites: under policy voice, site-1, site-2, site-3, site-4, site-5 would lose every path to site-6, site-7, site-8$"},
		"transport that every site has": {"", "update policy voice transports=cellular", ""},
		"new policy without a path":     {mplsOnly + internetOnly, "create policy video transports=private", "policy video, site-7 would lose"},
		"last permitted uplink":         {"update policy voice transports=private", internetOnly, "policy voice, site-7 would lose"},
		"already stranded site":         {"update policy voice transports=private;" + internetOnly, "update site site-7 !uplinks.lte", ""},
		"wider match of a narrow policy": {
			"update policy voice transports=private;" + internetOnly, "update policy voice match.dscp=ef,va", "policy voice, site-7 would lose"},
		"narrower match of a narrow policy": {
			"update policy voice transports=private;" + internetOnly, "update policy voice match.protocols=udp", "",
		},
		"deletion into a narrow default": {
			"update policy default transports=private;" + internetOnly, "delete policy voice", "takes over from voice, site-7 would lose"},
		"relays forbidden between networks": {
			mplsOnly + internetOnly, "update policy voice allow_relay=false", "site-6 would lose every path to site-7$",
		},
		"last relay between networks": {
			mplsOnly + internetOnly, formatSiteEdits(2, "relay=false"), "sites: site-6 would lose every path to site-7$",
		},
		"one of two relays": {mplsOnly + internetOnly, formatSiteEdits(1, "relay=false"), ""},
		"last relay for NAT traversal": {
			"update site site-6 !uplinks.mpls !uplinks.lte !uplinks.isp.endpoint; " +
				"update site site-7 !uplinks.mpls !uplinks.lte !uplinks.isp.endpoint",
			formatSiteEdits(2, "relay=false"), "site-6, site-7 would lose every path to each other"},
		"service moved out of reach": {
			"update policy voice allow_relay=false;" + mplsOnly + internetOnly, "update service service-1 sites=site-6",
			`site-7 would lose every path to service "service-1"`},
		"site on a network of its own": {
			"create carrier dark network=dark transport=private",
			strings.Replace(newSite, "isp", "dark", 1), "depot would have no path to any replica"},
		"revoked site": {noPrefix, "delete site site-8", ""},
		"removed site": {noPrefix, "remove site site-8", "site-8 would be removed"},

		"mistyped prefix":          {"", "update site site-6 prefixes=10.9.6.0/24", `removed-prefixes: 10.0.6.0/24 of site "site-6" .* discarded`},
		"narrowed prefix":          {"", "update site site-6 prefixes=10.0.6.0/25", "removed-prefixes: 10.0.6.0/24"},
		"widened prefix":           {"", "update site site-8 prefixes=10.0.8.0/23", ""},
		"revoked site's prefix":    {"", "delete site site-8", "removed-prefixes: 10.0.8.0/24"},
		"deleted service's prefix": {"", "delete service service-1", `removed-prefixes: 172.16.0.0/24 of service "service-1"`},
		"prefix within a summary":  {"update site site-1 prefixes=10.0.0.0/8", noPrefix, `sent to 10.0.0.0/8 of site "site-1"`},
		"prefix within a default route": {
			"update site site-8 prefixes=10.0.8.0/24,0.0.0.0/0", "update site site-8 prefixes=0.0.0.0/0", "10.0.8.0/24 .* discarded"},
		"service within its site's prefix": {"update service service-1 prefixes=10.0.1.9/32", "delete service service-1", ""},

		"canary without a path": {
			internetOnly, "create policy video transports=private sites=site-7", "policy video, site-7 would lose every path to site-1, "},
		"canary with every path": {
			formatSiteEdits(5, "!uplinks.lte") + "; update site site-6 !uplinks.lte", "create policy video transports=broadband sites=site-6", ""},
		"scope that spares two disconnected sites": {mplsOnly + internetOnly, "update policy voice allow_relay=false sites=site-8", ""},
		"scope that gains a disconnected site": {
			mplsOnly + internetOnly + "; update policy voice allow_relay=false sites=site-8", "update policy voice sites=site-7,site-8",
			"policy voice, site-7 would lose every path to site-6$"},
		"site that moves into a scope": {
			mplsOnly + internetOnly + "; update site site-8 region=lab; update policy voice allow_relay=false regions=lab",
			"update site site-7 region=lab", "policy voice, site-7 would lose every path to site-6$"},
		"denial with unusable transports": {internetOnly, "create policy guests action=deny transports=private", ""},
		"default that denies": {
			"", "update policy default action=deny", `stranded-sites: policy "default" would deny every flow from site-1, `,
		},
		"denial of every address": {"", "create policy all action=deny match.src_prefixes=0.0.0.0/0,::/0", `"all" would deny every flow`},
		"denial of every route": {
			"", "create policy all action=deny match.dst_prefixes=10.0.0.0/8,172.16.0.0/12", `"all" would deny every flow`},
		"denial of most routes": {"", "create policy sites action=deny match.dst_prefixes=10.0.0.0/8", ""},
		"site that moves behind a region's policy": {
			"create policy web match.dst_ports=443 regions=region-2; create policy canary match.dst_ports=443 sites=site-6",
			"update site site-6 region=region-2", `shadowed-policies: policy "canary"`},
		"new site under a default that denies": {"update policy default action=deny", newSite, ""},
		"denial behind a wider policy": {
			"create policy web match.dst_ports=443", "create policy guests action=deny match.src_prefixes=10.0.6.128/25",
			`bypassed-denials: policy "guests" would not deny the flows that policy "web" matches first`},
		"denial behind its exception": {
			"create policy portal match.dst_ports=443 match.src_prefixes=10.0.6.128/25",
			"create policy guests action=deny match.src_prefixes=10.0.6.128/25", ""},
		"denial behind a policy of other sites": {
			"create policy web match.dst_ports=443 sites=site-7",
			"create policy guests action=deny match.dst_prefixes=10.0.1.0/24 sites=site-6", ""},
		"denial behind a DSCP policy": {"", "create policy guests action=deny match.src_prefixes=10.0.6.128/25", ""},
		"misspelled site":             {"", "update policy voice sites=site-60", `unknown-scope: policy "voice" lists site "site-60"`},
		"misspelled region":           {"", "update policy voice regions=regoin-1", `unknown-scope: .* region "regoin-1"`},
		"revoked site of a scope":     {"update policy voice sites=SITE-8;" + noPrefix, "delete site site-8", ""},
		"policy behind its canary":    {"create policy canary match.dst_ports=443 sites=site-6", "create policy web match.dst_ports=443", ""},
		"canary behind its policy": {
			"create policy web match.dst_ports=443", "create policy canary match.dst_ports=443 sites=site-6", `shadowed-policies: policy "canary"`},
		"site behind its region": {
			"create policy web match.dst_ports=443 regions=region-1", "create policy canary match.dst_ports=443 sites=site-1",
			`shadowed-policies: policy "canary"`},

		"half of another site's prefix": {
			"", "update site site-7 prefixes=10.0.7.0/24,10.0.6.128/25", `address-takeover: 10.0.6.128/25 of site "site-7" .* 10.0.6.0/24 of site "site-6"`},
		"part of a service's prefix": {"", newSite + " prefixes=172.16.0.1/32", `of site "depot" .* of service "service-1"`},
		"service in another site's prefix": {
			"", "update service service-1 prefixes=172.16.0.0/24,10.0.6.9/32", `of service "service-1" .* of site "site-6"`},
		"service in its own site's prefix": {"", "update service service-1 prefixes=172.16.0.0/24,10.0.1.9/32", ""},
		"second part of a hub's LAN": {
			"update site site-6 prefixes=10.0.1.0/26", "update site site-7 prefixes=10.0.7.0/24,10.0.1.64/26", `10.0.1.0/24 of site "site-1"`},
		"nested in one edit": {
			"", "update site site-6 prefixes=10.0.6.0/24,fd00::/48; update site site-7 prefixes=10.0.7.0/24,fd00::/64", `fd00::/64 of site "site-7"`,
		},
		"moved prefix":         {"", "update site site-6 !prefixes; update site site-7 prefixes=10.0.7.0/24,10.0.6.0/25,10.0.6.128/25", ""},
		"summary route":        {"", "update site site-1 prefixes=10.0.0.0/8", ""},
		"within summary route": {"update site site-1 prefixes=10.0.0.0/8", newSite + " prefixes=10.9.0.0/24", ""},

		"default route": {
			"", "update site site-1 prefixes=10.0.1.0/24,0.0.0.0/0", `covered-endpoints: 0.0.0.0/0 of site "site-1" .* of site-1, site-2`,
		},
		"endpoint in a prefix": {
			"", "update site site-7 uplinks.isp.endpoint=10.0.6.1:1", `10.0.6.0/24 of site "site-6" .* endpoints of site-7$`,
		},
		"under default route": {"update site site-1 prefixes=0.0.0.0/0", newSite + " prefixes=10.9.0.0/24 uplinks.isp.endpoint=192.0.2.1:1", ""},

		"shared endpoint": {
			"", "update site site-7 uplinks.lte.endpoint=127.2.0.6:7470", "shared-endpoints: .* site-6/isp, site-7/lte$",
		},
		"shared within a site":           {"", "update site site-7 uplinks.lte.endpoint=127.2.0.7:7470", "site-7/isp, site-7/lte$"},
		"same address in other networks": {"", "update site site-7 uplinks.mpls.endpoint=127.2.0.6:7470", ""},
		"other address family": {
			"", "update site site-7 uplinks.isp.endpoint=[2001:db8::1]:1", "unreachable-endpoints: .* site-7/isp is an IPv6",
		},
		"endpoints of two replicas": {"", formatSiteEdits(2, "uplinks.isp.endpoint=127.9.0.#:1"), ""},

		"narrower rule after a wider": {
			"", "create policy sip match.dscp=ef match.protocols=udp", `shadowed-policies: policy "sip" .* match voice first`,
		},
		"rule covered by two": {
			"create policy low match.dst_ports=0-99; create policy high match.dst_ports=100-65535", "create policy tcp match.protocols=tcp",
			`"tcp" .* match voice, low, high first`},
		"earlier rule widened": {"create policy video match.dscp=af41", "update policy voice match.dscp=ef,af41", `policy "video"`},
		"partly covered rule":  {"", "create policy video match.dscp=ef,af41", ""},
		"mixed families":       {"", "create policy none match.src_prefixes=10.0.0.0/8 match.dst_prefixes=fd00::/8", "share no address family"},

		"region in two normal forms": {
			"update site site-6 region=Z\u00fcrich", "update site site-7 region=zu\u0308rich", "similar-names: region",
		},
		"policy in two normal forms": {"create policy caf\u00e9", "set policy cafe\u0301 priority=1", "similar-names: policy"},
		"region in two cases":        {"update site site-6 region=Z\u00fcrich", "update site site-7 region=Z\u00dcRICH", ""},
	} {
		t.Run(name, func(t *testing.T) {
			previous := configtest.ApplyText(t, configtest.New(t, 8), "create policy voice match.dscp=ef")
			if testCase.setup != "" {
				previous = configtest.ApplyText(t, previous, testCase.setup)
			}
			next, edit := configtest.ApplyText(
				t,
				previous,
				testCase.edit,
			), &config.Edit{
				Operations: configtest.ParseOperations(t, testCase.edit),
			}
			findings, err := hazard.Review(previous, next, edit)
			if testCase.expected == "" {
				if err != nil {
					t.Fatal(err)
				}
				return
			}
			if len(findings) != 1 || !errors.Is(err, hazard.ErrHazardous) || !regexp.MustCompile(testCase.expected).MatchString(err.Error()) {
				t.Fatalf("error is %v, expected one finding that matches %q", err, testCase.expected)
			}
			for allowed, isAccepted := range map[config.Hazard]bool{
				findings[0].Hazard: true, config.HazardAll: true, config.HazardBlockedRevert: false,
			} {
				edit.Allow = []config.Hazard{allowed}
				if _, err := hazard.Review(previous, next, edit); (err == nil) != isAccepted {
					t.Errorf("with %s allowed the error is %v, expected acceptance %v", allowed, err, isAccepted)
				}
			}
		})
	}
}

func TestNoFlagAllowsReaddressingThreeReplicas(t *testing.T) {
	previous, text := configtest.New(t, 8), formatSiteEdits(3, "uplinks.isp.endpoint=127.9.0.#:1")
	edit := &config.Edit{Operations: configtest.ParseOperations(t, text), Allow: []config.Hazard{config.HazardAll}}
	_, err := hazard.Review(previous, configtest.ApplyText(t, previous, text), edit)
	if expected := "replicas site-1, site-2, site-3 at once"; err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected %q", err, expected)
	}
}

func TestEditThatBlocksAnAutomaticRevertIsReported(t *testing.T) {
	operations := configtest.ParseOperations(t, "update site site-6 prefixes=10.9.0.0/24")
	previous, err := configtest.New(t, 8).ApplyUnverified(&config.Edit{ConfirmWithin: units.Duration(time.Minute), Operations: operations})
	if err != nil {
		t.Fatal(err)
	}
	findings := hazard.Detect(previous, configtest.ApplyText(t, previous, "update site site-7 prefixes=10.0.7.0/24,10.0.6.0/24"))
	if len(findings) != 1 || findings[0].Hazard != config.HazardBlockedRevert {
		t.Errorf("findings are %v, expected %s", findings, config.HazardBlockedRevert)
	}
}

func TestSigningKeyGoesOnlyWithProofOfAnother(t *testing.T) {
	signer, successor, unrelatedKey := configtest.OperatorKey().Public(), configtest.SiteKey(1000), configtest.SiteKey(1001)
	replacement := "update operator admin public_key=" + successor.Public().String()
	forged := config.ProvePossession(unrelatedKey, signer)
	forged.PublicKey = successor.Public()
	for name, testCase := range map[string]struct {
		operations    string
		proof         *config.PossessionProof
		expectedError string
	}{
		"replacement without proof": {replacement, nil, "no remaining key is known to work"},
		"handover without proof": {
			"delete operator admin; create operator bob public_key=" + successor.Public().String(), nil, "known to work",
		},
		"proof of another key":     {replacement, config.ProvePossession(unrelatedKey, signer), "belongs to no operator"},
		"proof by another key":     {replacement, forged, "does not prove"},
		"proof for another signer": {replacement, config.ProvePossession(successor, unrelatedKey.Public()), "does not prove"},
		"replacement with proof":   {replacement, config.ProvePossession(successor, signer), "<nil>"},
		"addition":                 {"create operator bob public_key=" + successor.Public().String(), nil, "<nil>"},
	} {
		previous := configtest.New(t, 5)
		edit := &config.Edit{
			Operator: "admin", Operations: configtest.ParseOperations(t, testCase.operations),
			Successor: testCase.proof, Allow: []config.Hazard{config.HazardAll},
		}
		_, err := hazard.Review(previous, configtest.ApplyText(t, previous, testCase.operations), edit)
		if !strings.Contains(fmt.Sprint(err), testCase.expectedError) {
			t.Errorf("%s: error is %v, expected %q", name, err, testCase.expectedError)
		}
	}
}

func BenchmarkDetect(b *testing.B) {
	var policies []policy.Spec
	for index := range 200 {
		match := &policy.MatchSpec{DestinationPorts: []policy.PortRange{{First: uint16(index), Last: uint16(index)}}}
		transports := []policy.Transport{policy.TransportPrivate, policy.TransportBroadband, policy.TransportCellular}[index%3:]
		policies = append(
			policies,
			policy.Spec{Name: fmt.Sprint("p", index), Match: match, Transports: transports, AllowRelay: new(index%2 == 0)},
		)
	}
	for _, siteCount := range []int{3000, 30000} {
		previous := configtest.New(b, siteCount, policies...)
		for name, operations := range map[string]string{
			"site":       "update site site-7 !uplinks.lte uplinks.isp.endpoint=127.9.9.9:1 prefixes=10.0.6.0/25",
			"transports": "update policy p0 transports=private",
			"match":      "update policy p0 match.dst_ports=0-9",
		} {
			next := configtest.ApplyText(b, previous, operations)
			b.Run(fmt.Sprintf("%d/%s", siteCount, name), func(b *testing.B) {
				for b.Loop() {
					hazard.Detect(previous, next)
				}
			})
		}
	}
}
