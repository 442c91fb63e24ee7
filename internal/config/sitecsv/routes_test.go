package sitecsv

import (
	"fmt"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config/configtest"
)

func TestRoutingColumns(t *testing.T) {
	const file = "Site,Region,Permitted Prefixes,Route Preference,route_preference_by_region.Region-2,carrier,capacity\n" +
		"depot,region-1,10.64.0.0/16; fd00:64::/32,200,0,mpls,50Mbit\n"
	base := configtest.NewWithAddressSpace(t, 5)
	next, err := importFile(t, base, file+"depot,,,200,0,isp,50Mbit\n", false)
	if err != nil {
		t.Fatal(err)
	}
	if actual, expected := fmt.Sprint(next.SiteByName("depot").SiteRouting), "{[10.64.0.0/16 fd00:64::/32] 200 map[region-2:0]}"; actual != expected {
		t.Errorf("routing %s, expected %s", actual, expected)
	}
	for row, expected := range map[string]string{
		"depot,,10.65.0.0/16,,,isp,50Mbit": "permitted_prefixes: \"10.65.0.0/16\" contradicts",
		"depot,,,100,,isp,50Mbit":          "route_preference: \"100\" contradicts",
		"depot,,,,5,isp,50Mbit":            "region-2: \"5\" contradicts",
		"other,region-1,,high,,isp,50Mbit": "expected a non-negative 16-bit integer",
	} {
		if _, err := importFile(t, base, file+row, false); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error %v, expected %q", row, err, expected)
		}
	}
}

func TestSegmentColumns(t *testing.T) {
	const file = "Site,Region,Segments,Segments.Cards.Prefixes,segments.cards.permitted prefixes,carrier,capacity\n" +
		"depot,region-1,default; Guest cards,10.9.0.0/24 fd00:9::/64,10.64.0.0/16,mpls,50Mbit\n"
	base := configtest.NewWithSegments(t, 5)
	next, err := importFile(t, base, file+"depot,,guest,,10.64.0.0/16,isp,50Mbit\n", false)
	if err != nil {
		t.Fatal(err)
	}
	actual, expected := fmt.Sprint(next.SiteByName("depot").Segments), "[{1 {[10.9.0.0/24 fd00:9::/64] [10.64.0.0/16]}} {2 {[] []}}]"
	if actual != expected {
		t.Errorf("segments %s, expected %s", actual, expected)
	}
	for row, expected := range map[string]string{"depot,,,10.8.0.0/24,,isp,50Mbit": "contradicts", "depot,,iot,,,isp,50Mbit": `names segment "iot"`} {
		if _, err := importFile(t, base, file+row, false); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("row %s: error %v, expected %q", row, err, expected)
		}
	}
}
