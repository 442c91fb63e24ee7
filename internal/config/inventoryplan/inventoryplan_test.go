package inventoryplan

import (
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
)

var allHazards = []config.Hazard{config.HazardAll}

// applyFile returns the version after the plan's edits, and expects that a second plan is empty.
func applyFile(t *testing.T, current *config.Config, desired config.InventorySpec, prune bool) (*config.Config, Plan) {
	t.Helper()
	plan, err := PlanApply(current, desired, prune, allHazards)
	for _, batch := range plan.Batches {
		if err == nil && len(batch) > 0 {
			current, err = current.ApplyUnverified(&config.Edit{Operations: batch})
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	if second, err := PlanApply(current, desired, prune, nil); err != nil || len(slices.Concat(second.Batches...)) > 0 {
		t.Errorf("a second plan has %v and error %v, expected no operation", second.Batches, err)
	}
	return current, plan
}

func TestFileOfInitAndExportChangeNothing(t *testing.T) {
	current := configtest.New(t, 8)
	respelled := Export(current)
	respelled.Sites[6].Name, respelled.Services[0].Sites = "SITE-7", []string{"Site-1", "site-2"}
	slices.Reverse(respelled.Sites[7].Uplinks)
	respelled.Sites[7].PermittedPrefixes, respelled.UnguardedPrefixes = []netip.Prefix{}, []netip.Prefix{}
	for name, desired := range map[string]config.InventorySpec{"init": configtest.NewInventory(8), "export": Export(current), "respelled": respelled} {
		if next, plan := applyFile(t, current, desired, true); next != current {
			t.Errorf("%s: operations %v, expected none", name, plan.Batches)
		}
	}
}

func TestInventoryBecomesEqualToTheFile(t *testing.T) {
	current := configtest.New(t, 8)
	desired := Export(current)
	desired.Sites[5].Uplinks, desired.Sites[5].Prefixes = desired.Sites[5].Uplinks[:2], nil
	desired.Sites[7].Name = "renamed" // takes the prefix and the endpoints of site-8
	desired.Services = []config.ServiceSpec{{Name: "payments", Sites: []string{"site-1", "site-7"}}}
	desired.AddressSpace = []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}
	next, _ := applyFile(t, current, desired, true)
	if exported := Export(next); !reflect.DeepEqual(exported, desired) {
		t.Errorf("the inventory is %+v, expected %+v", exported, desired)
	}
	if next.Site(6).PublicKey != current.Site(6).PublicKey || !next.SiteByName("renamed").IsPlanned() || next.IsRevoked(current.Site(8).PublicKey) {
		t.Error("expected that site-6 keeps its key, that the new site is planned, and that no key is revoked")
	}
}

func TestOmittedEntriesStayWithoutPrune(t *testing.T) {
	current := configtest.New(t, 7)
	desired := Export(current)
	desired.Sites, desired.Services = desired.Sites[:6], nil
	next, plan := applyFile(t, current, desired, false)
	if expected := []string{"site site-7", "service service-1"}; next != current || !slices.Equal(plan.OmittedEntries, expected) {
		t.Errorf("plan %+v, expected no operation and the omitted entries %q", plan, expected)
	}
}

func TestLargeChangeTakesSeveralEdits(t *testing.T) {
	grown, plan := applyFile(t, configtest.New(t, 6), configtest.NewInventory(1000), true)
	shrunk, _ := applyFile(t, grown, configtest.NewInventory(6), true)
	if len(plan.Batches) < 2 || grown.SiteCount() != 1000 || shrunk.SiteCount() != 6 {
		t.Errorf("%d edits led to %d sites, and the next to %d, expected several, 1000 and 6", len(plan.Batches), grown.SiteCount(), shrunk.SiteCount())
	}
}

func TestHarmfulFileIsRefused(t *testing.T) {
	current := configtest.New(t, 7)
	for expected, modify := range map[string]func(*config.InventorySpec){
		"another public_key":             func(spec *config.InventorySpec) { spec.Sites[6].PublicKey = configtest.SiteKey(99).Public() },
		`site "site-7" is defined twice`: func(spec *config.InventorySpec) { spec.Sites = append(spec.Sites, spec.Sites[6]) },
		`uplink "mpls" is defined twice`: func(spec *config.InventorySpec) { spec.Sites[6].Uplinks[1] = spec.Sites[6].Uplinks[0] },
		"the five are permanent":         func(spec *config.InventorySpec) { spec.Replicas[0] = "site-7" },
		"site-7 would be removed":        func(spec *config.InventorySpec) { spec.Sites = spec.Sites[:6] },
		"at least one operator":          func(spec *config.InventorySpec) { spec.Operators = nil },
		"replica":                        func(spec *config.InventorySpec) { *spec = config.InventorySpec{} },
	} {
		desired := Export(current)
		modify(&desired)
		if _, err := PlanApply(current, desired, true, nil); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v, expected %q", err, expected)
		}
	}
}

func TestBatchesThatAreValidOnlyTogetherAreJoined(t *testing.T) {
	operations := configtest.ParseOperations(t,
		"update site site-6 prefixes=10.0.7.0/24; update site site-7 prefixes=10.0.6.0/24; update site site-8 relay=true")
	joined, err := joinDependentBatches(configtest.New(t, 8), slices.Collect(slices.Chunk(operations, 1)), nil)
	if expected := [][]config.Operation{operations[:2], operations[2:]}; err != nil || !reflect.DeepEqual(joined, expected) {
		t.Errorf("batches are %v with error %v, expected %v", joined, err, expected)
	}
}
