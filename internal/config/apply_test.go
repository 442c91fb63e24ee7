package config_test

import (
	"bytes"
	"errors"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

var unusedKeyField = "public_key=" + configtest.SiteKey(1000).Public().String()

// applyText applies operations, and checks that base is unchanged and that the result survives a snapshot.
func applyText(tb testing.TB, base *config.Config, operations string) *config.Config {
	tb.Helper()
	baseSnapshot := base.EncodeSnapshot()
	next := configtest.Apply(tb, base, configtest.ParseOperations(tb, operations)...)
	if !bytes.Equal(baseSnapshot, base.EncodeSnapshot()) {
		tb.Fatalf("%s: the edit modified version %d", operations, base.Version)
	}
	checkSnapshotRoundTrip(tb, next)
	return next
}

func newTestConfig(tb testing.TB) *config.Config {
	return applyText(tb, configtest.New(tb, 7),
		"create policy payment priority=0 match.dst_ports=443 sla.latency=80ms sla.loss=0.5% labels.owner=finance;"+
			"create policy web match.dst_ports=80-443; create service edge sites=site-6,site-7 prefixes=fd00::/64")
}

func TestEditsOfDifferentFieldsBothSurvive(t *testing.T) {
	base := newTestConfig(t)
	first := applyText(t, base, "update policy payment sla.latency=70ms priority=1 labels.a=")
	second := applyText(t, first, "set policy Payment sla.loss=0.4% priority=2 labels.b=")
	payment := second.Policies.ByName("payment")
	if payment.SLA.Latency != 70*time.Millisecond || payment.SLA.LossPercent != 0.4 || payment.Priority != 2 || len(payment.Labels) != 3 {
		t.Errorf("policy %+v, expected 70ms, 0.4%%, priority 2 and 3 labels", payment)
	}
	if second.Version != base.Version+2 || second.Policies.ByName("web") != base.Policies.ByName("web") || second.Site(1) != base.Site(1) {
		t.Errorf("version %d does not follow version %d or does not share its unchanged parts", second.Version, base.Version)
	}
}

func TestClassificationFollowsEdits(t *testing.T) {
	base := newTestConfig(t)
	tuple := policy.FiveTuple{Protocol: policy.ProtocolTCP, Destination: netip.MustParseAddrPort("10.0.1.1:443")}
	reorder := config.Operation{Action: config.ActionReorder, Kind: config.KindPolicy, Order: []string{"web", "payment"}}
	for version, expected := range map[*config.Config]string{
		base:                               "payment",
		configtest.Apply(t, base, reorder): "web",
		applyText(t, base, "update policy payment !match.dst_ports"):                      "web",
		applyText(t, base, "delete policy web; update policy payment match.dst_ports=22"): "default",
	} {
		if actual := version.Policies.Classify(policy.Origin{}, tuple, 0).Name; actual != expected {
			t.Errorf("policies %+v: flow classified as %q, expected %q", version.Policies.Specs(), actual, expected)
		}
	}
}

func TestIDsAreNeverReused(t *testing.T) {
	base := newTestConfig(t)
	deleted := checkSnapshotRoundTrip(t,
		applyText(t, base, "delete policy web; delete site site-7; delete service edge; update site site-6 region=a"))
	next := applyText(t, deleted, "create policy web; create service edge sites=site-1; update site site-6 region=REGION-2;"+
		"create site site-7 region=b uplinks.isp.capacity=1Mbit "+unusedKeyField)
	if next.Policies.ByID(base.Policies.ByName("web").ID) != nil || next.Site(7) != nil || next.Service(2) != nil {
		t.Error("the ID of a deleted policy, site or service is in use again")
	}
	if site := next.SiteByName("SITE-7"); site.ID != 8 || site.RegionID != 7 || next.Site(6).RegionID != 2 {
		t.Errorf("new site has ID %d and region ID %d, site 6 has region ID %d; expected 8, 7 and 2",
			site.ID, site.RegionID, next.Site(6).RegionID)
	}
}

func TestUplinksKeepTheirIndexes(t *testing.T) {
	checkUplinkIndexes(t, configtest.WithFeatureLevel(t, newTestConfig(t), 3), "lte,isp,,backup")
	checkUplinkIndexes(t, newTestConfig(t), ",isp,lte,backup")
}

func checkUplinkIndexes(t *testing.T, version *config.Config, expectedLastNames string) {
	for _, step := range []struct{ changes, expectedNames string }{
		{"!uplinks.mpls", ",isp,lte"},
		{"!uplinks.lte", ",isp,"},
		{"uplinks.backup.carrier=isp uplinks.backup.capacity=1Mbit", ",isp,,backup"},
		{"uplinks.lte.capacity=1Mbit uplinks.isp.nat=true", expectedLastNames},
	} {
		version = applyText(t, version, "update site site-6 "+step.changes)
		var names []string
		for index, uplink := range version.Site(6).Uplinks {
			names = append(names, uplink.Name)
			if isUsable := version.Site(6).Uplink(mesh.UplinkIndex(index)) != nil || uplink.CanReach(&uplink); isUsable == uplink.IsVacant() {
				t.Errorf("%s: uplink %d: usable is %t, vacant is %t", step.changes, index, isUsable, uplink.IsVacant())
			}
		}
		if actual := strings.Join(names, ","); actual != step.expectedNames {
			t.Fatalf("%s: uplinks %q, expected %q", step.changes, actual, step.expectedNames)
		}
	}
}

func TestRevokedSiteDisappearsFromEveryIndex(t *testing.T) {
	next := applyText(t, newTestConfig(t), "delete site site-7")
	key := configtest.SiteKey(7).Public()
	_, isRouted := next.StaticRoutes().Lookup(netip.MustParseAddr("10.0.7.1"))
	if isRouted || next.SiteByName("site-7") != nil || next.SiteByPublicKey(key) != nil || next.SiteByExchangeKey(key.Exchange) != nil ||
		next.SiteCount() != 6 || !slices.Equal(next.ServiceByName("edge").Sites, []mesh.SiteID{6}) {
		t.Error("the revoked site is still routed, indexed, counted or part of a service")
	}
}

func TestApplyRefusesInvalidEdits(t *testing.T) {
	base := newTestConfig(t)
	baseSnapshot := base.EncodeSnapshot()
	usedKeyField := "public_key=" + configtest.SiteKey(7).Public().String()
	for operations, expected := range map[string]string{
		"update policy web priority=1; update policy payment labels.x=1 cost=speed":     `policy "payment": cost: unknown variable`,
		"update policy missing priority=1":                                              "does not exist",
		"create policy WEB":                                                             "already exists",
		"update policy web priority=1; delete policy web":                               "more than one operation",
		"rename policy web":                                                             "unsupported action",
		"delete replica site-1":                                                         "unknown kind",
		"update service edge sites=site-99":                                             `site "site-99" does not exist`,
		"delete site site-6; delete site site-7":                                        `service "edge" requires at least one site`,
		"delete site site-1":                                                            "a replica cannot be revoked",
		"update site site-1 region=Region-2":                                            `"site-1" and "site-2" are both in region "region-2"`,
		"update site site-6 prefixes=10.0.7.0/24":                                       `assigned to both site "site-6" and site "site-7"`,
		"update site site-6 !uplinks":                                                   "uplink count is 0",
		"update site site-6 uplinks.dsl.capacity=1Mbit":                                 `carrier "dsl" does not exist`,
		"update site site-6 uplinks.isp.endpoint=0.0.0.0:1":                             "peers cannot send to",
		"update site site-6 !public_key":                                                "a public key is required",
		"update site site-6 " + usedKeyField:                                            "have the same public key",
		"create operator bob " + usedKeyField:                                           "have the same public key",
		"delete site site-7; update site site-6 " + usedKeyField:                        "was revoked",
		"update site site-1 " + usedKeyField + "; update site site-2 " + unusedKeyField: "changes the keys of 2 replicas",
		"delete operator admin":                                                         "at least one operator",
		"update carrier lte network=private":                                            "cannot be changed",
	} {
		_, err := base.Apply(configtest.SignEdit(t, base, "id", configtest.ParseOperations(t, operations)...))
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error %v, expected %q", operations, err, expected)
		}
		if !bytes.Equal(baseSnapshot, base.EncodeSnapshot()) {
			t.Fatalf("%s: the refused edit modified the configuration", operations)
		}
	}
}

func TestIfVersionMustEqualCurrentVersion(t *testing.T) {
	base := newTestConfig(t)
	for ifVersion, expected := range map[uint64]error{
		base.Version - 1: config.ErrConflict, base.Version: nil, base.Version + 1: config.ErrConflict,
	} {
		if _, err := base.ApplyUnverified(&config.Edit{IfVersion: ifVersion}); !errors.Is(err, expected) {
			t.Errorf("if_version %d on version %d: error %v, expected %v", ifVersion, base.Version, err, expected)
		}
	}
}

func TestDiffIsRefusedOnlyAfterConflictingEdit(t *testing.T) {
	base := applyText(t, newTestConfig(t), "create policy empty")
	reorder := func(names ...string) *config.Config {
		return configtest.Apply(t, base, config.Operation{Action: config.ActionReorder, Kind: config.KindPolicy, Order: names})
	}
	for name, testCase := range map[string]struct {
		intended, concurrent *config.Config
		expected             error
	}{
		"other field":     {applyText(t, base, "set policy web priority=1"), applyText(t, base, "set policy web cost=1"), nil},
		"same field":      {applyText(t, base, "set policy web priority=1"), applyText(t, base, "set policy web priority=2"), config.ErrConflict},
		"deletion":        {applyText(t, base, "delete policy web"), applyText(t, base, "set policy empty cost=1"), nil},
		"changed deleted": {applyText(t, base, "delete policy empty"), applyText(t, base, "set policy empty cost=1"), config.ErrConflict},
		"order":           {reorder("web", "payment"), applyText(t, base, "create policy added"), nil},
		"both reorder":    {reorder("web", "payment"), reorder("empty", "web"), config.ErrConflict},
	} {
		edit := configtest.SignEdit(t, base, "id", config.DiffPolicies(base.Policies, testCase.intended.Policies)...)
		if _, err := testCase.concurrent.Apply(edit); !errors.Is(err, testCase.expected) {
			t.Errorf("%s: error %v, expected %v", name, err, testCase.expected)
		}
	}
}

// FuzzApply checks that every edit that commits yields a version that all gateways can load, and that its undo record works.
func FuzzApply(f *testing.F) {
	base := newTestConfig(f)
	for _, operations := range []string{
		"set policy voice match.dscp=ef match.src_prefixes=::/0 sla.jitter=15ms cost=min(jitter_ms,2) transports=private labels.a=b !sla.loss",
		"delete policy payment; delete policy default; set policy web !match match={} sla={}",
		"create carrier dsl network=internet transport=broadband; " +
			"create site s region=r uplinks.dsl.capacity=1Mbit uplinks.dsl.endpoint=[::1]:1 " + unusedKeyField,
		"delete site site-7; update site site-6 !uplinks.isp relay=true; delete service service-1; create operator bob " + unusedKeyField,
	} {
		f.Add(configtest.SignEdit(f, base, "id", configtest.ParseOperations(f, operations)...).Payload())
	}
	f.Add([]byte(`{"id":"x","operations":[{"action":"reorder","kind":"policy","order":["web","payment"]}]}`))
	f.Fuzz(func(t *testing.T, payload []byte) {
		edit, err := config.ParseEdit(payload, make([]byte, 64))
		if err != nil {
			return
		}
		next, err := base.ApplyUnverified(edit)
		if err != nil {
			return
		}
		checkSnapshotRoundTrip(t, next)
		undo, err := config.DecodeUndo(config.EncodeUndo(base, next))
		if err != nil {
			t.Fatal(err)
		}
		isInventory := func(operation config.Operation) bool { return operation.Kind != config.KindPolicy }
		if restored, err := config.ApplyToPolicies(next.Policies, slices.DeleteFunc(undo.Operations, isInventory)); err != nil ||
			len(config.DiffPolicies(restored, base.Policies)) > 0 {
			t.Errorf("undo record %v does not restore the policies, error %v", undo, err)
		}
	})
}
