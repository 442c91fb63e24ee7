package hazard_test

import (
	"fmt"
	"regexp"
	"testing"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/hazard"
)

func TestReviewOfSettings(t *testing.T) {
	base := configtest.ApplyText(t, configtest.New(t, 7),
		"update settings region:region-1 routes.import_table=100 services.old.health_check=tcp://old:1")
	const withdrawal = `^\[\{removed-prefixes %s would stop using the table of routes.import_table[^}]*\}\]$`
	for edit, expected := range map[string]string{
		"update settings region:region-1 !routes.import_table":       fmt.Sprintf(withdrawal, "site-1, site-6"),
		"update settings site:site-6 routes.import_table=0":          fmt.Sprintf(withdrawal, "site-6"),
		"update settings site:site-6 routes.export_table=100":        fmt.Sprintf(withdrawal, "site-6"),
		"update site site-6 region=region-2":                         fmt.Sprintf(withdrawal, "site-6"),
		"update settings mesh forwarder.dscp=typo=ef":                `unknown-scope .* carrier "typo"`,
		"update settings mesh services.typo.health_check=tcp://a:1":  `unknown-scope .* service "typo"`,
		"update settings mesh routes.segments.typo.import_table=101": `unknown-scope .* segment "typo"`,

		"update settings mesh routes.import_table=101 routes.export_table=102":                                 `^\[\]$`,
		"update settings region:region-1 forwarder.dscp=MPLS=ef services.Service-1.virtual_address=172.16.0.1": `^\[\]$`,
	} {
		if findings := fmt.Sprint(hazard.Detect(base, configtest.ApplyText(t, base, edit))); !regexp.MustCompile(expected).MatchString(findings) {
			t.Errorf("%s: findings %s, expected a match of %s", edit, findings, expected)
		}
	}
}
