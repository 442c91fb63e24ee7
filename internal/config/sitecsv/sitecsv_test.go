package sitecsv

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/fields"
	"pathmesh.example/pathmesh/internal/config/hazard"
)

const (
	header    = "site,region,public_key,prefixes,carrier,capacity,metered,endpoint\n"
	firstRow  = "München 7,south,$KEY,10.7.0.0/24 fd07::/64,mpls,50Mbit,,192.0.2.7:7470\n"
	secondRow = "München 7,south,$KEY,10.7.0.0/24 fd07::/64,lte,30Mbit,true,\n"
	cleanFile = header + firstRow + secondRow
)

var testKey = configtest.SiteKey(100).Public().String()

func insertKey(text string) string { return strings.ReplaceAll(text, "$KEY", testKey) }

// importFile returns the configuration after the import.
func importFile(t *testing.T, base *config.Config, text string, update bool) (*config.Config, error) {
	sites, err := Parse("sites.csv", []byte(insertKey(text)))
	if err != nil {
		return nil, err
	}
	batches, err := PlanImport(base, "sites.csv", sites, update)
	for _, batch := range batches {
		if len(batch) > 0 {
			base = configtest.Apply(t, base, batch...)
		}
	}
	return base, err
}

func TestSpreadsheetVariantsGiveTheSameSite(t *testing.T) {
	base := configtest.New(t, 5)
	expected := insertKey(
		"[region=south public_key=$KEY prefixes=10.7.0.0/24,fd07::/64 uplinks.mpls.carrier=mpls uplinks.mpls.capacity=50Mbit " +
			"uplinks.mpls.endpoint=192.0.2.7:7470 uplinks.lte.carrier=lte uplinks.lte.capacity=30Mbit uplinks.lte.metered=true]")
	utf16File := []byte{0xff, 0xfe}
	for _, character := range strings.ReplaceAll(insertKey(cleanFile), ",", "\t") {
		utf16File = append(utf16File, byte(character), 0)
	}
	for name, text := range map[string]string{
		"clean":                  cleanFile,
		"BOM, CRLF, semicolons":  "\ufeffsep=;\r\n" + strings.NewReplacer("\n", "\r\n", ",", ";").Replace(cleanFile),
		"CR, decomposed accents": strings.NewReplacer("\n", "\r", "ü", "u\u0308").Replace(cleanFile),
		"UTF-16 with tabs":       string(utf16File),
		"title and empty rows":   "Site list,,\n\n" + header + ",,,\n" + firstRow + header + secondRow + ",,,\n",
		"padding, empty columns": strings.NewReplacer("\n", ",,\n", ",", " , ").Replace(cleanFile),
		"merged cells":           header + firstRow + ",,,,LTE,30 Mbps,YES\n",
		"numbered columns": "Site Name,Region,Public Key,Prefixes,Notes,# Contract,Carrier " +
			"1,Capacity 1 (Mbps),Endpoint 1,Uplink 2 carrier,capacity_2,metered2\n" +
			"München 7,south,$KEY,\"10.7.0.0/24,\nfd07::/64\",new,A-1,mpls,50,192.0.2.7:7470,lte,30Mbit,TRUE",
	} {
		next, err := importFile(t, base, text, false)
		if err != nil {
			t.Errorf("%s: %v", name, err)
		} else if actual := fmt.Sprint(fields.Flatten(next.ExportSite(next.SiteByName("münchen 7")))); actual != expected {
			t.Errorf("%s: site %s, expected %s", name, actual, expected)
		}
	}
}

func TestErrorsNameLineAndColumn(t *testing.T) {
	base := configtest.New(t, 5)
	for _, testCase := range []struct{ old, new, expected string }{
		{"metered", "meterd", `sites.csv:1: unknown column "meterd"`},
		{"metered", "carrier", `sites.csv:1: column "carrier" appears twice`},
		{"region", "notes", `sites.csv:1: required column "region" is missing`},
		{header, "", "sites.csv: no header"},
		{firstRow + secondRow, "", "sites.csv:1: the header is followed by no site"},
		{"ü", "\xfc", "sites.csv:2: site: \"M\ufffdnchen 7\" is not valid UTF-8"},
		{"$KEY", testKey[:50], "sites.csv:2: public_key: invalid or mistyped"},
		{"/24 ", "/24,", "sites.csv:2: column 9 has a value and no header"},
		{"south", `"south`, "sites.csv:2: extraneous or missing"},
		{"south", "north", `sites.csv:3: region: "south" contradicts an earlier row`},
		{"30Mbit", "30", `sites.csv:3: capacity: invalid rate "30"`},
		{"30Mbit", "", "sites.csv:3: an uplink of site"},
		{",lte", ",mpls", `sites.csv:3: site "München 7" has uplink "mpls" twice`},
		{",lte", ",dsl", `sites.csv:3: carrier: carrier "dsl" does not exist`},
	} {
		if _, err := importFile(t, base, strings.Replace(cleanFile, testCase.old, testCase.new, 1), false); err == nil ||
			!strings.HasPrefix(err.Error(), testCase.expected) {
			t.Errorf("error %v, expected %q", err, testCase.expected)
		}
	}
}

func TestExistingSiteChangesOnlyWithUpdate(t *testing.T) {
	imported, err := importFile(t, configtest.New(t, 5), cleanFile, false)
	if err != nil {
		t.Fatal(err)
	}
	if repeated, err := importFile(t, imported, cleanFile, false); err != nil || repeated != imported {
		t.Errorf("importing a file again made an edit or failed with %v", err)
	}
	const changedFile = header + "München 7,,,,lte,30Mbit,no,\n"
	if _, err := importFile(t, imported, changedFile, false); err == nil || !strings.Contains(err.Error(), "--update") {
		t.Errorf("error %v, expected one that mentions --update", err)
	}
	updated, err := importFile(t, imported, changedFile, true)
	if err != nil {
		t.Fatal(err)
	}
	expected := imported.ExportSite(imported.Site(6))
	expected.Uplinks[1].Metered = false
	if actual := updated.ExportSite(updated.Site(6)); !reflect.DeepEqual(actual, expected) {
		t.Errorf("site %+v, expected %+v", actual, expected)
	}
}

func TestLargeFileIsSplitIntoValidEdits(t *testing.T) {
	var text strings.Builder
	text.WriteString(header)
	for index := range 1000 {
		key := config.PublicKey{Exchange: [32]byte{1, byte(index >> 8), byte(index)}}
		fmt.Fprintf(&text, "depot-%d,south,%v,,mpls,50Mbit\n,,,,isp,1Gbit\n,,,,lte,30Mbit,true\n", index, key)
	}
	next, err := importFile(t, configtest.New(t, 5), text.String(), false)
	if err != nil {
		t.Fatal(err)
	}
	if next.SiteCount() != 1005 || next.Version < 3 {
		t.Errorf("%d sites in version %d, expected 1005 after at least two edits", next.SiteCount(), next.Version)
	}
}

func FuzzImport(f *testing.F) {
	base := configtest.New(f, 5)
	f.Add(cleanFile)
	f.Add("name;region;publickey;uplink2;carrier2;capacity2(kbit);nat2;relay\nsite-3;r;$KEY;b;isp;5;y;n")
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := importFile(t, base, text, true); err != nil && !strings.HasPrefix(err.Error(), "sites.csv:") {
			t.Errorf("error %q does not name the file", err)
		}
	})
}

func TestEveryEditOfAValidImportPassesTheReview(t *testing.T) {
	var depots strings.Builder
	for index := range 600 {
		fmt.Fprintf(&depots, "depot-%d,south,%v,dark,50Mbit\n", index, config.PublicKey{Exchange: [32]byte{1, byte(index >> 8), byte(index)}})
	}
	const hub = "hub,south,$KEY,dark,1Gbit,yes,127.9.0.1:1\nhub,,,isp,1Gbit,,127.9.0.2:1\n"
	sites, err := Parse("sites.csv", []byte("site,region,public_key,carrier,capacity,relay,endpoint\n"+depots.String()+insertKey(hub)))
	if err != nil {
		t.Fatal(err)
	}
	current := configtest.ApplyText(t, configtest.New(t, 5), "create carrier dark network=dark transport=private")
	batches, err := PlanImport(current, "sites.csv", sites, false)
	if err != nil || len(batches) < 2 {
		t.Fatalf("%d batches and error %v, expected at least 2", len(batches), err)
	}
	for index, batch := range batches {
		next := configtest.Apply(t, current, batch...)
		if _, err := hazard.Review(current, next, &config.Edit{Operations: batch}); err != nil {
			t.Errorf("batch %d: %v", index, err)
		}
		current = next
	}
}

func TestImportThatReaddressesThreeReplicasIsRefusedBeforeAnyEdit(t *testing.T) {
	const rows = "site-3,,,,isp,1Gbit,,127.9.0.3:1\nsite-4,,,,isp,1Gbit,,127.9.0.4:1\nsite-5,,,,isp,1Gbit,,127.9.0.5:1\n"
	if _, err := importFile(t, configtest.New(t, 5), header+rows, true); !strings.Contains(fmt.Sprint(err), "one replica at a time") {
		t.Errorf("error is %v, expected one about the replicas", err)
	}
}
