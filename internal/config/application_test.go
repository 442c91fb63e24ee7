package config_test

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
)

const createCRM = "create application crm domains=CRM.Example.,*.crm.example resolvers=10.0.0.53,10.9.0.0/24 prefixes=10.0.2.0/24 ports=443"

func TestApplicationsAreEditedStoredAndReverted(t *testing.T) {
	base := configtest.New(t, 5)
	added := configtest.ApplyText(t, base, "create policy crm match.applications=CRM; "+createCRM)
	changed := configtest.ApplyText(t, added, "update application crm ports=8443")
	deleted := configtest.ApplyText(t, changed, "delete policy crm; delete application crm")
	classify := func(version *config.Config) string {
		return checkSnapshotRoundTrip(t, version).Classify(1, policy.FiveTuple{
			Protocol: policy.ProtocolTCP, Source: netip.MustParseAddrPort("10.0.1.2:1"), Destination: netip.MustParseAddrPort("10.0.2.2:443"),
		}, 0).Name
	}
	for name, testCase := range map[string]struct {
		version  *config.Config
		expected string
	}{
		"added": {added, "crm"}, "changed": {changed, "default"}, "deleted": {deleted, "default"},
		"addition reverted": {revertEdit(t, added, base, added), "default"},
		"change reverted":   {revertEdit(t, changed, added, changed), "crm"},
		"both reverted":     {revertEdit(t, revertEdit(t, deleted, changed, deleted), added, changed), "crm"},
	} {
		if actual := classify(testCase.version); actual != testCase.expected {
			t.Errorf("%s: policy %q, expected %q", name, actual, testCase.expected)
		}
	}
	if domains := fmt.Sprint(added.ExportApplications()[0].Domains); domains != "[crm.example *.crm.example]" {
		t.Errorf("domains are %s", domains)
	}
	if !deleted.HasSameInventory(base) || changed.HasSameInventory(added) {
		t.Error("the inventory's digest does not follow the applications")
	}
}

func TestInvalidApplicationsAreRefused(t *testing.T) {
	active := configtest.ApplyText(t, configtest.NewWithSegments(t, 5),
		createCRM+"; create application telnet ports=23; create policy crm match.applications=crm; "+
			"create policy no-telnet action=deny match.applications=telnet")
	segment := active.ExportSegments()[0].Name
	for text, expected := range map[string]string{
		"create application empty":                                               "requires domains, prefixes",
		"create application web domains=example.com":                             "require resolvers",
		"create application a.b ports=1":                                         "invalid application name",
		"create application ping protocols=icmp ports=1":                         "have no ports",
		"update application crm resolvers=10.0.0.53:53":                          "without a port",
		"update application crm domains=bücher.example":                          "xn-- form",
		"update policy crm match.applications=cmr":                               `names application "cmr"`,
		"delete application crm":                                                 `names application "crm"`,
		"update policy crm action=deny":                                          "cannot have domains",
		"update application telnet domains=a.example resolvers=::/0":             "cannot have domains",
		"update policy crm allow_shared_services=true match.segments=" + segment: "cannot have domains",
	} {
		if _, err := applyUnsigned(t, active, text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error %v, expected %q", text, err, expected)
		}
	}
	earlier := configtest.WithFeatureLevel(t, configtest.New(t, 5), config.LevelApplications-1)
	for _, text := range []string{createCRM, "create policy crm match.applications=crm"} {
		_, err := applyUnsigned(t, earlier, text)
		expectErrorText(t, err, "needs feature level 5")
	}
}
