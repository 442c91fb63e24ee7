package hazard_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/hazard"
	"pathmesh.example/pathmesh/internal/units"
)

// parseEdit extends configtest.ParseOperations by "order NAME...", and by the prefix "unconfirmed ".
func parseEdit(t *testing.T, text string) *config.Edit {
	t.Helper()
	edit := &config.Edit{}
	text, isUnconfirmed := strings.CutPrefix(text, "unconfirmed ")
	if isUnconfirmed {
		edit.ConfirmWithin = units.Duration(time.Minute)
	}
	for operation := range strings.SplitSeq(text, "; ") {
		if names, isReorder := strings.CutPrefix(operation, "order "); isReorder {
			edit.Operations = append(edit.Operations, config.Operation{Action: config.ActionReorder, Kind: config.KindPolicy, Order: strings.Fields(names)})
		} else {
			edit.Operations = append(edit.Operations, configtest.ParseOperations(t, operation)...)
		}
	}
	return edit
}

// checkLastReview applies edits, which are separated by " | ", and matches the review of the last against expectedPattern.
func checkLastReview(t *testing.T, previous *config.Config, edits, expectedPattern string, allowed ...config.Hazard) {
	t.Helper()
	var refusal error
	for text := range strings.SplitSeq(edits, " | ") {
		edit := parseEdit(t, text)
		edit.Allow = allowed
		next, err := previous.ApplyUnverified(edit)
		if err != nil {
			t.Fatalf("%s: %v", text, err)
		}
		_, refusal = hazard.Review(previous, next, edit)
		previous = next
	}
	if !regexp.MustCompile(expectedPattern).MatchString(fmt.Sprint(refusal)) {
		t.Errorf("%s: error is %v, expected a match of %q", edits, refusal, expectedPattern)
	}
}

const accepted = "^<nil>$"

func newOrderedConfig(t *testing.T) *config.Config {
	t.Helper()
	return configtest.ApplyText(t, configtest.New(t, 8), "create policy a sla.latency=80ms; create policy b; create policy c")
}

func TestNoFlagAllowsAnEditThatAnAutomaticRevertWouldUndo(t *testing.T) {
	const latency, undone = "unconfirmed update policy a sla.latency=70ms | ", "^conflict: the automatic revert of version 3 would change "
	for edits, expected := range map[string]string{
		latency + "update policy a sla.latency=70ms":                 undone + `policy "a"`,
		latency + "update policy A SLA.latency=0.07s priority=1":     undone,
		latency + "unconfirmed update policy a sla.latency=70ms":     undone,
		latency + "update policy a sla.latency=71ms":                 accepted,
		latency + "update policy a sla.jitter=5ms":                   accepted,
		latency + "confirm edit 3; update policy a sla.latency=70ms": accepted,

		"unconfirmed update policy a !sla | update policy a !sla.latency":             undone,
		"unconfirmed create policy d priority=1 | set policy d priority=1":            undone,
		"unconfirmed update site site-6 relay=true | update site site-6 relay=true":   undone,
		"unconfirmed update site site-6 relay=true | update site site-6 !uplinks.lte": accepted,
		"unconfirmed delete policy b | unconfirmed delete policy a":                   undone + "the order",
		"unconfirmed delete policy b | unconfirmed delete policy c":                   undone + "the order",
		"unconfirmed delete policy b | unconfirmed create policy d":                   accepted,
		"unconfirmed order b a c | create policy d; order b d a c":                    undone + "the order",
		"unconfirmed order b a c | order b a":                                         undone + "the order",
		"unconfirmed order b a c | create policy d; order b a d c":                    accepted,
	} {
		checkLastReview(t, newOrderedConfig(t), edits, expected, config.HazardAll)
	}
}

func TestEditThatCancelsPartOfAnAutomaticRevertIsReported(t *testing.T) {
	const uplink = "unconfirmed update site site-6 uplinks.b.carrier=isp uplinks.b.capacity=1Mbit | "
	const blocked = "blocked-revert: version 3 awaits confirmation, and its revert would no longer cover "
	for edits, expected := range map[string]string{
		"unconfirmed create policy d | update policy d labels.ticket=1":                 blocked + `policy "d"`,
		"unconfirmed create policy d | confirm edit 3; update policy d labels.ticket=1": accepted,
		"unconfirmed create policy d | confirm edit 3":                                  accepted,
		"unconfirmed create policy d | delete policy d":                                 accepted,
		"unconfirmed delete policy b | create policy b; order a b c":                    accepted,
		"unconfirmed update policy a priority=1 | delete policy a":                      accepted,
		"unconfirmed " + newSite + " | update site depot relay=true":                    blocked + `site "depot"`,
		"unconfirmed " + newSite + " | update service service-1 sites=site-1,depot":     blocked + `site "depot"`,
		uplink + "update site site-6 uplinks.b.nat=true":                                blocked + "uplinks.b.",
		uplink + "update site site-6 !uplinks.b":                                        accepted,
		uplink + "update site site-6 uplinks.lte.nat=true":                              accepted,
		"unconfirmed order b a c | order b c a":                                         blocked + "the order",
		"unconfirmed order b a c | order a b c":                                         accepted,

		"unconfirmed update site site-6 uplinks.lte.metered=false | update site site-6 !uplinks.lte": accepted,
	} {
		checkLastReview(t, newOrderedConfig(t), edits, expected)
	}
}

func TestHazardThatFollowsAutomaticRevertsIsReported(t *testing.T) {
	const guests, payment = "create policy guests action=deny match.src_prefixes=10.0.6.128/25", "create policy payment match.dst_ports=443"
	const bypassed = `blocked-revert: after .* "guests" would not deny`
	const addUplink = " | unconfirmed update site site-6 uplinks.%s.capacity=1Mbit"
	for edits, expected := range map[string]string{
		guests + "; create policy a; " + payment + " | unconfirmed delete policy guests | order payment a": bypassed,
		payment + " | unconfirmed update policy payment match.src_prefixes=10.0.7.0/24 | " + guests:        bypassed,
		"update site site-6 !uplinks.isp !uplinks.lte" + fmt.Sprintf(addUplink+addUplink, "isp", "lte") +
			" | update site site-6 !uplinks.mpls": "blocked-revert: .* uplink count is 0",
	} {
		checkLastReview(t, configtest.New(t, 8), edits, expected)
	}
}

func TestNoFlagAllowsAValueThatWouldBeIgnored(t *testing.T) {
	const rule = "update policy a match.dst_ports=445 | "
	for edits, expected := range map[string]string{
		rule + "update policy a match={}":        "match={} would keep the fields",
		rule + "update policy a !match match={}": accepted,
		"update policy a match={} labels.x={}":   accepted,
		"create policy d match={}":               accepted,
		"update policy a sla={}":                 "sla={} would keep the fields",
		"update policy a cost=latency_ms//10":    `cost: "//" would hide`,
		"update policy a cost=latency_ms/10":     accepted,

		"update policy a cost=latency_ms//10 | update policy a transports=private": accepted,
	} {
		checkLastReview(t, newOrderedConfig(t), edits, expected, config.HazardAll)
	}
}

func TestUnconfirmedRemovalOfAnUplinkNeedsLevel4(t *testing.T) {
	const removal = "update site site-6 !uplinks.isp"
	earlier := configtest.WithFeatureLevel(t, configtest.New(t, 8), 3)
	checkLastReview(t, earlier, "unconfirmed "+removal, "site-6/isp needs feature level 4", config.HazardAll)
	checkLastReview(t, earlier, removal, accepted)
	checkLastReview(t, configtest.New(t, 8), "unconfirmed "+removal, accepted)
}

func TestServiceKeepsAnInstalledSite(t *testing.T) {
	const planned = "create site depot region=region-1 uplinks.isp.capacity=1Mbit; update service service-1 sites=site-7,depot | "
	for edits, expected := range map[string]string{
		planned + "delete site site-7":                   "last installed site",
		planned + "update service service-1 sites=depot": "last installed site",
		planned + "create service future sites=depot":    accepted,
	} {
		checkLastReview(t, configtest.New(t, 8), edits, expected, config.HazardAll)
	}
}
