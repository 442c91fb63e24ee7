package editplan

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/fields"
	"pathmesh.example/pathmesh/internal/config/hazard"
	"pathmesh.example/pathmesh/internal/mesh"
)

func formatKeyField(id int) string {
	return "public_key=" + configtest.SiteKey(mesh.SiteID(id)).Public().String()
}

func formatSiteCreation(id int) string {
	return fmt.Sprintf("create site site-%d region=region-1 uplinks.isp.capacity=1Mbit %s", id, formatKeyField(id))
}

func commitTexts(t *testing.T, log *testLog, edits ...string) {
	t.Helper()
	for _, text := range edits {
		log.commitPlan("alice", Plan{Operations: configtest.ParseOperations(t, text)})
	}
}

// describeConfig returns the fields of every entry. Only the order of the policies matters.
func describeConfig(version *config.Config) string {
	var entries, policies []string
	addEntry := func(name string, list []fields.Field) {
		for _, field := range list {
			entries = append(entries, name+" "+field.String())
		}
	}
	for site := range version.Sites() {
		addEntry(site.Name, fields.Flatten(version.ExportSite(site)))
	}
	for service := range version.Services() {
		addEntry(service.Name, fields.Flatten(version.ExportService(service)))
	}
	for _, operator := range version.Operators() {
		addEntry(operator.Name, fields.Flatten(operator))
	}
	for _, spec := range version.Policies.Specs() {
		policies = append(policies, fmt.Sprint(spec.Name, fields.Flatten(spec)))
	}
	slices.Sort(entries)
	return strings.Join(append(entries, policies...), "\n")
}

func drawEdit(random *rand.Rand) string {
	site, number, name := 1+random.IntN(8), 1+random.IntN(3), string(rune('a'+random.IntN(4)))
	uplink := []string{"mpls", "isp", "lte"}[random.IntN(3)]
	edits := []string{
		formatSiteCreation(site),
		fmt.Sprintf("update site site-%d !uplinks.%s", site, uplink),
		fmt.Sprintf("update site site-%d uplinks.%s.capacity=%dMbit uplinks.%[2]s.nat=%[4]v", site, uplink, number, number == 1),
		fmt.Sprintf("update site site-%d uplinks.%s.carrier=isp", site, uplink),
		fmt.Sprintf("update site site-%d prefixes=10.9.%d.0/24 relay=%v", site, number, number == 1),
		fmt.Sprintf("set service %s sites=site-%d failover_delay=%ds", name, site, number),
		"delete service " + name,
		fmt.Sprintf("set policy %s priority=%d labels.%[2]d=x match={}", name, number),
		fmt.Sprintf("update policy %s match.dst_ports=%d redundancy=%s", name, number, []string{"none", "auto", "always"}[number-1]),
		"delete policy " + name,
	}
	return edits[random.IntN(len(edits))]
}

func TestRollbackAndRevertRestoreEveryField(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 100 {
		log := newTestLog(t, "{name: a}, {name: b}, {name: c}")
		descriptions := []string{1: describeConfig(log.Current)} // by version
		for len(descriptions) < 25 {
			edit := &config.Edit{Operations: configtest.ParseOperations(t, drawEdit(random)+";"+drawEdit(random))}
			if _, err := log.Current.ApplyUnverified(edit); err == nil {
				log.commitPlan("alice", Plan{Operations: edit.Operations})
				descriptions = append(descriptions, describeConfig(log.Current))
			}
		}
		newest, target := log.Current.Version, 1+random.Uint64N(log.Current.Version)
		revert, revertErr := log.PlanRevert(newest)
		rollback, rollbackErr := log.PlanRollback(target, false)
		for version, plan := range map[uint64]Plan{newest - 1: revert, target: rollback} {
			restored, err := log.Current.ApplyUnverified(&config.Edit{Operations: plan.Operations})
			if err := errors.Join(revertErr, rollbackErr, err); err != nil || len(plan.Omissions) > 0 {
				t.Fatalf("%s: error %v and omissions %q, expected none", plan.Source, err, plan.Omissions)
			}
			if actual := describeConfig(restored); actual != descriptions[version] {
				t.Fatalf("%s gives\n%s\nexpected\n%s", plan.Source, actual, descriptions[version])
			}
		}
	}
}

func TestRevertTouchesOnlyFieldsUnchangedSince(t *testing.T) {
	for name, testCase := range map[string]struct {
		reverted, later string
		// expected leads from the version before the reverted edit to the expected result. Its default is later.
		expected, expectedOmission string
	}{
		"other field": {reverted: "update policy a priority=1", later: "update policy a sla.loss=1%"},
		"one of two fields": {
			"update policy a priority=1 sla.loss=1%", "update policy a priority=2", "", `priority was changed from "1" to "2"`,
		},
		"deleted policy":      {reverted: "delete policy a", later: "create policy d"},
		"deleted last policy": {reverted: "delete policy c", later: "create policy d"},
		"changed new policy":  {"create policy d", "update policy d priority=1", "create policy d priority=1", "changed after it was added"},
		"changed new uplink": {
			"update site site-1 uplinks.b.carrier=isp uplinks.b.capacity=1Mbit", "update site site-1 uplinks.b.nat=true",
			"update site site-1 uplinks.b.carrier=isp uplinks.b.capacity=1Mbit uplinks.b.nat=true", "an uplink that was changed"},
		"removed uplink": {"update site site-1 uplinks.lte.metered=false", "update site site-1 !uplinks.lte", "", "an uplink that was changed"},
		"new site in a service": {
			formatSiteCreation(7), "update service service-1 sites=site-7",
			formatSiteCreation(7) + "; update service service-1 sites=site-7", "now serves"},
		"revoked site":     {"delete site site-6", "create policy d", "delete site site-6; create policy d", "never restores a key"},
		"revoked operator": {"delete operator bob", "create policy d", "delete operator bob; create policy d", "never restores a key"},
		"replaced key": {
			"update site site-6 relay=true " + formatKeyField(9), "create policy d",
			"create policy d; update site site-6 " + formatKeyField(9), "never restores a public_key"},
		"added operator": {
			"create operator carol " + formatKeyField(9), "create policy d",
			"create policy d; create operator carol " + formatKeyField(9), "never changes an operator"},
		"read-only operator": {
			"update policy a priority=1; update operator bob read_only=true", "create policy d",
			"create policy d; update operator bob read_only=true", "never changes an operator"},
	} {
		log := newTestLog(t, "{name: a}, {name: b}, {name: c}")
		commitTexts(t, log, formatSiteCreation(6)+"; update service service-1 sites=site-1,site-6; create operator bob "+formatKeyField(8))
		expected := configtest.ApplyText(t, log.Current, cmp.Or(testCase.expected, testCase.later))
		commitTexts(t, log, testCase.reverted, testCase.later)
		plan, err := log.PlanRevert(3)
		if omissions := fmt.Sprint(plan.Omissions, err); !strings.Contains(omissions, cmp.Or(testCase.expectedOmission, "[] <nil>")) {
			t.Errorf("%s: omissions and error are %s, expected %q", name, omissions, testCase.expectedOmission)
		}
		log.commitPlan("alice", plan)
		if describeConfig(log.Current) != describeConfig(expected) {
			t.Errorf("%s: the revert gives\n%s\nexpected\n%s", name, describeConfig(log.Current), describeConfig(expected))
		}
	}
}

func TestRollbackLeavesKeysAndReportsThem(t *testing.T) {
	log := newTestLog(t, "{name: a}")
	commitTexts(t, log, formatSiteCreation(6), "delete site site-6; create operator bob "+formatKeyField(8))
	if _, err := log.PlanRollback(2, false); !errors.Is(err, config.ErrConflict) {
		t.Errorf("error is %v, expected a conflict, because nothing can be restored", err)
	}
	commitTexts(t, log, "update policy a priority=1; update site site-1 relay=false")
	for policiesOnly, expected := range map[bool][2]int{false: {2, 2}, true: {1, 0}} {
		plan, err := log.PlanRollback(2, policiesOnly)
		if actual := [2]int{len(plan.Operations), len(plan.Omissions)}; err != nil || actual != expected {
			t.Errorf("policies only %v: plan %v and error %v, expected operation and omission counts %v", policiesOnly, plan, err, expected)
		}
	}
}

func TestUndoRecordsInTheFirstFormat(t *testing.T) {
	log := newTestLog(t, "{name: a, priority: 3}")
	commitTexts(t, log, "update site site-1 relay=false", "update policy a priority=1")
	for index, record := range []string{`[{"action":"update","kind":"policy","name":"a","changes":["priority=3"]}]`, "null"} {
		var err error
		if log.entries[index].Undo, err = config.DecodeUndo([]byte(record)); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := log.PlanRollback(1, false); !errors.Is(err, ErrHistoryUnavailable) {
		t.Errorf("rollback error is %v, expected %v, because the site's old value is unknown", err, ErrHistoryUnavailable)
	}
	rollback, rollbackErr := log.PlanRollback(1, true)
	revert, revertErr := log.PlanRevert(3)
	const expected = "[{update policy a [priority=3] [priority=1] [] []}]"
	if fmt.Sprint(rollback.Operations) != expected || fmt.Sprint(revert.Operations) != expected {
		t.Errorf(
			"operations %v and %v with error %v, expected %s",
			rollback.Operations,
			revert.Operations,
			errors.Join(rollbackErr, revertErr),
			expected,
		)
	}
}

func TestOversizedUndoDependsOnTheVersionOrSuggestsSteps(t *testing.T) {
	current := configtest.New(t, 6)
	encodeRemovals := func(count int) (*config.Edit, error) {
		removal := config.Operation{Action: config.ActionRemove, Preconditions: []fields.Field{{Path: "region", Value: strings.Repeat("x", 500)}}}
		plan, _ := Plan{}.addRevert(config.Revert{Operations: slices.Repeat([]config.Operation{removal}, count)})
		payload, err := plan.EncodePayload(current, &config.Edit{ID: "undo", Operations: plan.Operations})
		if err != nil {
			return nil, err
		}
		return config.SignPayload(configtest.OperatorKey(), payload)
	}
	for count, expectedVersion := range map[int]uint64{1000: 0, 3000: current.Version} {
		edit, err := encodeRemovals(count)
		if err != nil || edit.IfVersion != expectedVersion || (edit.Operations[0].Preconditions == nil) != (expectedVersion != 0) {
			t.Errorf("%d removals: error %v, expected if_version %d, or else preconditions", count, err, expectedVersion)
		}
	}
	if _, err := encodeRemovals(5000); err == nil || !strings.Contains(err.Error(), "roll back in steps") {
		t.Errorf("error %v, expected one that suggests steps", err)
	}
}

func TestRollbackRestoresADeletedPlannedSite(t *testing.T) {
	log := newTestLog(t, "")
	commitTexts(t, log, "create site depot region=region-1 uplinks.isp.capacity=1Mbit; update service service-1 sites=site-1,depot")
	expected := describeConfig(log.Current)
	commitTexts(t, log, "delete site depot", "update service service-1 failover_delay=1s")
	plan, err := log.PlanRollback(2, false)
	if err != nil {
		t.Fatal(err)
	}
	if log.commitPlan("alice", plan); describeConfig(log.Current) != expected {
		t.Errorf("the rollback omits %q, expected nothing", plan.Omissions)
	}
}

func TestUndoMayRestoreACommittedCostWithALineComment(t *testing.T) {
	log := newTestLog(t, "{name: a, cost: latency_ms // round trip}")
	commitTexts(t, log, "delete policy a")
	revert, revertErr := log.PlanRevert(2)
	rollback, rollbackErr := log.PlanRollback(1, false)
	for _, plan := range []Plan{revert, rollback} {
		edit := &config.Edit{Source: plan.Source, Operations: plan.Operations}
		_, err := hazard.Review(log.Current, configtest.Apply(t, log.Current, plan.Operations...), edit)
		if err := errors.Join(revertErr, rollbackErr, err); err != nil {
			t.Errorf("%s: %v", plan.Source, err)
		}
	}
}
