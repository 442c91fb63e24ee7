package config_test

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/hazard"
	"pathmesh.example/pathmesh/internal/config/inventoryplan"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/config/sitecsv"
	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
	"pathmesh.example/pathmesh/internal/mesh"
)

// formatGatewayCreation returns the edit that gives site a further gateway with the key of id.
func formatGatewayCreation(name, site string, id mesh.SiteID) string {
	return fmt.Sprintf("create site %s gateway_of=%s public_key=%v uplinks.isp.capacity=1Gbit", name, site, configtest.SiteKey(id).Public())
}

// newClusterConfig gives site-1, which serves service-1, the further gateways with the IDs 7 and 8.
func newClusterConfig(t *testing.T) *config.Config {
	t.Helper()
	return configtest.ApplyText(t, configtest.New(t, 6), formatGatewayCreation("dc-b", "site-1", 7), formatGatewayCreation("dc-c", "SITE-1", 8))
}

func expectRouteGateways(t *testing.T, version *config.Config, prefix string, expected ...mesh.SiteID) {
	t.Helper()
	destination, _ := version.SegmentRoutes(mesh.DefaultSegment).Get(netip.MustParsePrefix(prefix))
	if actual := version.ListDestinationSites(destination); !slices.Equal(actual, expected) {
		t.Errorf("version %d: %s leads to the gateways %v, expected %v", version.Version, prefix, actual, expected)
	}
}

func TestFurtherGatewaysFollowTheirSite(t *testing.T) {
	version := newClusterConfig(t)
	expectRouteGateways(t, version, "10.0.1.0/24", 1, 7, 8)
	expectRouteGateways(t, version, "172.16.0.0/24", 1, 2, 7, 8)

	version = configtest.ApplyText(t, version, "update site site-1 prefixes=10.9.0.0/24 region=north route_preference=7")
	expectRouteGateways(t, version, "10.0.1.0/24")
	expectRouteGateways(t, version, "10.9.0.0/24", 1, 7, 8)
	if gateway := version.Site(8); gateway.Region != "north" || gateway.RoutePreference != 7 || gateway.Relay || version.IsReplica(8) {
		t.Errorf("gateway is %+v, expected the site's region and preference, and none of its roles", gateway)
	}
	if sites := version.ExportService(version.Service(1)).Sites; !slices.Equal(sites, []string{"site-1", "site-2"}) {
		t.Errorf("service lists %v, expected the sites as they were written", sites)
	}

	version = configtest.ApplyText(t, version, "delete site dc-b")
	expectRouteGateways(t, version, "172.16.0.0/24", 1, 2, 8)
	version = configtest.ApplyText(t, version, "update site dc-c !gateway_of region=south")
	expectRouteGateways(t, version, "10.9.0.0/24", 1)
	expectRouteGateways(t, version, "172.16.0.0/24", 1, 2)
	if version.Site(1).ClusterID() != 0 || version.ImplicitServices().Len() != 0 {
		t.Errorf("site with one gateway has the cluster %+v and %d implicit services", version.Site(1).Cluster, version.ImplicitServices().Len())
	}
}

func TestClusterSurvivesSnapshot(t *testing.T) {
	version := newClusterConfig(t)
	decoded, err := config.DecodeSnapshot(version.EncodeSnapshot())
	if err != nil {
		t.Fatal(err)
	}
	expectRouteGateways(t, decoded, "172.16.0.0/24", 1, 2, 7, 8)
	if !decoded.HasSameInventory(version) || decoded.GetSiteDestination(7) != version.GetSiteDestination(1) {
		t.Errorf("decoded destination is %v, expected the same inventory and %v", decoded.GetSiteDestination(7), version.GetSiteDestination(1))
	}
	const edit = "delete site dc-b"
	if !configtest.ApplyText(t, decoded, edit).HasSameInventory(configtest.ApplyText(t, version, edit)) {
		t.Error("an edit has another result on the decoded version")
	}
}

func TestPolicyScopeCoversAllGateways(t *testing.T) {
	version := configtest.ApplyText(t, newClusterConfig(t), "create policy local sites=site-1 action=deny match.protocols=udp")
	for id, expected := range map[mesh.SiteID]bool{1: true, 7: true, 8: true, 6: false} {
		if actual := version.Policies.ByName("local").AppliesAt(version.Site(id).Origin()); actual != expected {
			t.Errorf("policy applies at gateway %d: %t, expected %t", id, actual, expected)
		}
	}
}

func TestInvalidClusterEditsAreRefused(t *testing.T) {
	version := newClusterConfig(t)
	var additions []string
	for id := mesh.SiteID(9); id <= 14; id++ {
		additions = append(additions, formatGatewayCreation(fmt.Sprint("extra-", id), "site-1", id))
	}
	configtest.ApplyText(t, version, strings.Join(additions[1:], ";"))
	for edit, expected := range map[string]string{
		strings.Join(additions, ";"):                                      "more than the maximum of 8 gateways",
		formatGatewayCreation("x", "nowhere", 9):                          `site "nowhere" does not exist`,
		formatGatewayCreation("x", "dc-b", 9):                             `is itself a gateway of site "site-1"`,
		formatGatewayCreation("x", "site-2", 9) + " region=region-3":      `expected that of site "site-2"`,
		formatGatewayCreation("x", "site-6", 9) + "; delete site site-6":  `site "site-6" still has the gateway "x"`,
		"update site site-6 gateway_of=site-6":                            "cannot be a further gateway of itself",
		"update site site-6 gateway_of=site-1":                            `takes prefixes from site "site-1"`,
		"update site site-2 !region !prefixes gateway_of=site-1":          "region",
		"update site dc-b route_preference=3":                             `takes route_preference from site "site-1"`,
		"update site site-6 prefixes=10.0.1.0/24":                         "route_preference",
		"update site site-1 gateways.x.uplinks.isp.capacity=1Gbit":        "pathmesh site add x gateway_of=site-1",
		"create policy local sites=dc-b action=deny match.protocols=icmp": `is a gateway of site "site-1"`,
	} {
		_, err := version.ApplyUnverified(&config.Edit{Operations: configtest.ParseOperations(t, edit)})
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.80s: error is %v, expected %q", edit, err, expected)
		}
	}
}

func TestClustersNeedFeatureLevel(t *testing.T) {
	version, err := config.NewGenesisAtLevel(config.LevelClusters-1, configtest.NewInventory(5), nil)
	if err != nil {
		t.Fatal(err)
	}
	_, err = version.ApplyUnverified(&config.Edit{Operations: configtest.ParseOperations(t, formatGatewayCreation("x", "site-1", 9))})
	if err == nil || !strings.Contains(err.Error(), "needs feature level 5") {
		t.Errorf("error is %v, expected the feature level", err)
	}
}

func TestClusterEditsHaveNoHazardAndRevert(t *testing.T) {
	base := configtest.ApplyText(t, configtest.New(t, 7), "update site site-7 !prefixes region=region-1")
	cluster := configtest.ApplyText(t, base, "update site site-7 gateway_of=site-6")
	for edit, previous := range map[string]*config.Config{
		"update site site-7 gateway_of=site-6":                base,
		"update site site-7 gateway_of=site-1":                base,
		"update site site-6 prefixes=10.0.6.0/24,10.0.6.0/25": cluster,
		"update site site-6 prefixes=10.0.6.0/24,10.8.0.0/24": cluster,
		"update site site-6 region=region-4":                  cluster,
		"update site site-7 !gateway_of region=region-1":      cluster,
	} {
		next := configtest.ApplyText(t, previous, edit)
		if findings := hazard.Detect(previous, next); len(findings) > 0 {
			t.Errorf("%s: hazards %v, expected none", edit, findings)
		}
		revert := next.PlanRevert(config.NewUndo(previous, next).Operations)
		reverted := configtest.Apply(t, next, revert.Operations...)
		if remaining := config.NewUndo(previous, reverted).Operations; len(remaining)+len(revert.Omissions) > 0 {
			t.Errorf("%s: the revert leaves %v, and omits %v", edit, remaining, revert.Omissions)
		}
	}
}

func TestInventoryFileListsGatewaysUnderTheirSite(t *testing.T) {
	version := newClusterConfig(t)
	exported := inventoryplan.Export(version)
	if len(exported.Sites) != 6 || len(exported.Sites[0].Gateways) != 2 {
		t.Fatalf("export has %d sites and the gateways %+v, expected 6 and 2 gateways", len(exported.Sites), exported.Sites[0].Gateways)
	}
	if plan, err := inventoryplan.PlanApply(version, exported, true, nil); err != nil || len(slices.Concat(plan.Batches...)) > 0 {
		t.Errorf("applying the export gives %v and the error %v, expected no change", plan.Batches, err)
	}

	base := configtest.New(t, 6)
	plan, err := inventoryplan.PlanApply(base, exported, false, nil)
	if err != nil {
		t.Fatal(err)
	}
	expectRouteGateways(t, configtest.Apply(t, base, plan.Batches[0]...), "10.0.1.0/24", 1, 7, 8)

	spec := configtest.NewInventory(6)
	spec.Sites[1].Gateways = exported.Sites[0].Gateways
	genesis, err := config.NewGenesis(spec, []policy.Spec{})
	if err != nil {
		t.Fatal(err)
	}
	expectRouteGateways(t, genesis, "10.0.2.0/24", 2, 7, 8)
	spec.Sites[1].Gateways[1].Uplinks[0].Carrier = "missing"
	_, err = config.NewGenesis(spec, nil)
	if fieldError, ok := errors.AsType[*yamlfile.FieldError](err); !ok || fieldError.Path != "sites[1].gateways[1].uplinks[0].carrier" {
		t.Errorf("error is %v, expected one at the gateway's carrier", err)
	}
}

func TestCSVImportAddsGatewayBeforeItsSite(t *testing.T) {
	sites, err := sitecsv.Parse("sites.csv", []byte(`Site,Gateway of,Region,Relay,Prefixes,Carrier,Capacity
dc-b,dc,east,yes,,isp,1Gbit
dc,,east,,10.9.0.0/24,mpls,1Gbit
`))
	if err != nil {
		t.Fatal(err)
	}
	base := configtest.New(t, 5)
	batches, err := sitecsv.PlanImport(base, "sites.csv", sites, false)
	if err != nil {
		t.Fatal(err)
	}
	imported := configtest.Apply(t, base, batches[0]...)
	expectRouteGateways(t, imported, "10.9.0.0/24", 6, 7)
	if batches, err = sitecsv.PlanImport(imported, "sites.csv", sites, false); err != nil || len(slices.Concat(batches...)) > 0 {
		t.Errorf("second import gives %v and the error %v, expected no change", batches, err)
	}
}

func TestFurtherGatewayEnrollsUnderItsOwnName(t *testing.T) {
	base := configtest.ApplyText(t, configtest.New(t, 6), "create site dc-b gateway_of=site-6 uplinks.isp.capacity=1Gbit")
	enrolled, err := base.Apply(signEnrollment(t, base, "dc-b", configtest.SiteKey(7).Public()))
	if err != nil {
		t.Fatal(err)
	}
	members := []mesh.SiteID{6, 7}
	if base.HasOtherMember(members, 6) || !enrolled.HasOtherMember(members, 6) || enrolled.Site(6).PublicKey != base.Site(6).PublicKey {
		t.Errorf("gateways are %+v and %+v, expected the enrollment to install the second alone", enrolled.Site(6), enrolled.Site(7))
	}
}
