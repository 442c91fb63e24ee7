package fields

import (
	"fmt"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/units"
)

type testLink struct {
	Name     string     `json:"name"`
	Capacity units.Rate `json:"capacity"`
	Metered  bool       `json:"metered"`
}

type testRule struct {
	Ports []int `json:"ports"`
}

type testEntry struct {
	Name     string            `json:"name"`
	Priority *int              `json:"priority"`
	Rule     *testRule         `json:"rule"`
	Labels   map[string]string `json:"labels"`
	Links    []testLink        `json:"links"`
}

func applyText(entry *testEntry, text string) error {
	for word := range strings.FieldsSeq(text) {
		var change Field
		if err := change.UnmarshalText([]byte(word)); err != nil {
			return err
		}
		if err := Apply(entry, []Field{change}); err != nil {
			return err
		}
	}
	return nil
}

func TestApplyThenFlatten(t *testing.T) {
	for changes, expected := range map[string]string{
		"priority=0":                      "[priority=0]",
		"priority=1 !priority":            "[]",
		"Rule.Ports=[1,2]":                "[rule.ports=1,2]",
		"rule.ports=1 !rule.ports":        "[]",
		"rule={} !rule.ports":             "[rule={}]",
		"labels.b.c=x=y labels.A=":        "[labels.A= labels.b.c=x=y]",
		"labels.a=1 labels.b=2 !labels.a": "[labels.b=2]",
		"!labels.a":                       "[]",
		"links.z.capacity=1000kbit links.a.metered=yes links.Z.metered=true": "[links.z.capacity=1Mbit links.z.metered=true links.a.metered=true]",
		"links.z.metered=true links.a.metered=true !links.z":                 "[links.a.metered=true]",
	} {
		var entry testEntry
		err := applyText(&entry, changes)
		if actual := fmt.Sprint(Flatten(entry)); err != nil || actual != expected {
			t.Errorf("%s: fields %s, error %v, expected %s", changes, actual, err, expected)
		}
	}
}

func TestApplyRejectsInvalidChanges(t *testing.T) {
	for change, expected := range map[string]string{
		"priority":       "expected FIELD=VALUE",
		"priority=":      "priority: value is empty",
		"priority.x=1":   "priority.x: unknown field",
		"name=other":     "expected one of: priority, rule, labels, links",
		"rule=1":         "expected one of: ports",
		"rule.ports=1,x": `rule.ports: invalid value "x"`,
		"labels=x":       "expected labels.KEY=VALUE",
		"!links.missing": `"missing" does not exist`,
		"!labels.":       "ends with a dot",
	} {
		if err := applyText(&testEntry{}, change); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error %v, expected %q", change, err, expected)
		}
	}
}

func TestDiffListsRemovalsBeforeAssignments(t *testing.T) {
	previous := testEntry{Priority: new(1), Rule: &testRule{}, Labels: map[string]string{"a": "1"}}
	next := testEntry{Priority: new(2), Rule: &testRule{Ports: []int{80}}, Labels: previous.Labels}
	if actual, expected := fmt.Sprint(Diff(Flatten(previous), Flatten(next))), "[!rule priority=2 rule.ports=80]"; actual != expected {
		t.Errorf("changes %s, expected %s", actual, expected)
	}
}
