package yamlfile

import (
	"fmt"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/google/go-cmp/cmp"

	"pathmesh.example/pathmesh/internal/units"
)

type testItem struct {
	Name    string            `json:"name"`
	Count   int               `json:"count,omitempty"`
	Enabled *bool             `json:"enabled,omitempty"`
	Delay   units.Duration    `json:"delay,omitempty"`
	Labels  map[string]string `json:"labels,omitempty"`
	Tags    []string          `json:"tags,omitempty"`
	Items   []testItem        `json:"items,omitempty"`
}

const cleanDocument = "name: no\nitems:\n  - name: 1.10\n    count: 010\n    enabled: false\n    delay: 80ms\n"

func TestDecodeAcceptsEquivalentSpellings(t *testing.T) {
	expected := testItem{
		Name: "no", Items: []testItem{{Name: "1.10", Count: 10, Enabled: new(false), Delay: units.Duration(80 * time.Millisecond)}},
	}
	for name, document := range map[string]string{
		"clean":            cleanDocument,
		"BOM and CRLF":     "\ufeff" + strings.ReplaceAll(cleanDocument, "\n", "\r\n"),
		"UTF-16":           "\xff\xfe" + strings.Join(strings.Split(cleanDocument, ""), "\x00") + "\x00",
		"document markers": "---\n" + cleanDocument + "---\n",
		"letter case":      "Name: no\nITEMS: [{name: 1.10, count: 10, enabled: No, delay: 80 MS}]",
		"JSON":             `{"name": "no", "items": [{"name": "1.10", "count": 10, "enabled": false, "delay": "80ms", "labels": null}]}`,
		"merge key":        "name: no\nitems:\n  - <<: [{count: 10, name: other}, {count: 3, delay: 80ms}]\n    name: 1.10\n    enabled: off\n",
	} {
		var actual testItem
		if _, err := Decode("test.yaml", []byte(document), &actual); err != nil || !cmp.Equal(expected, actual) {
			t.Errorf("%s: error %v, difference: %s", name, err, cmp.Diff(expected, actual))
		}
	}
}

func TestDecodeErrorsNameFileLineAndField(t *testing.T) {
	exponentialAliases := "items:\n- &a0 {name: x}\n"
	for level := range 9 {
		exponentialAliases += fmt.Sprintf("- &a%d {items: [%s]}\n", level+1, strings.Repeat(fmt.Sprintf("*a%d,", level), 20))
	}
	for document, expected := range map[string]string{
		"name: a\nitems:\n  - size: b":          "test.yaml:3: items[0].size: unknown field, expected one of: count, delay,",
		"items:\n  - {}\n  - delay: 80":         `test.yaml:3: items[1].delay: invalid duration "80"`,
		"name: a\nName: b":                      "test.yaml:2: name: duplicate key, first defined at line 1",
		"\ncount: 1.5":                          "test.yaml:2: count: invalid value",
		"items: a":                              "test.yaml:1: items: found a single value, expected a list",
		"items:\n  - name: a\n  -\n":            "test.yaml:3: items[1]: list element is empty",
		"name: a\nitems:\n\t- name: b":          "line 3: found character that cannot start any token; indent with spaces",
		"name: a\n---\nname: b":                 "a second YAML document starts at line 2",
		"# comment only":                        "test.yaml: file is empty",
		"&cycle {items: [*cycle]}":              "aliases exceed the maximum",
		exponentialAliases:                      "aliases exceed the maximum",
		"items: " + strings.Repeat("[", 20_000): "exceeded max depth",
	} {
		if _, err := Decode("test.yaml", []byte(document), &testItem{}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.40q: error %v, expected %q", document, err, expected)
		}
	}
}

func TestDecodeReplacesTopLevelKeys(t *testing.T) {
	actual := testItem{Name: "base", Labels: map[string]string{"a": "1"}}
	_, err := Decode("test.yaml", []byte("labels: {B: 2}"), &actual)
	if expected := (testItem{Name: "base", Labels: map[string]string{"B": "2"}}); err != nil || !cmp.Equal(expected, actual) {
		t.Errorf("error %v, difference: %s", err, cmp.Diff(expected, actual))
	}
}

func TestLocateUsesEnclosingFieldForMissingField(t *testing.T) {
	source, err := Decode("test.yaml", []byte(cleanDocument), &testItem{})
	if err != nil {
		t.Fatal(err)
	}
	actual := source.Locate(PrefixPath("items[0]", Errorf("labels.owner", "is required"))).Error()
	if expected := "test.yaml:3: items[0].labels.owner: is required"; actual != expected {
		t.Errorf("error %q, expected %q", actual, expected)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(cleanDocument)
	f.Add("items: [&a {labels: {k: v}}, {<<: *a}]")
	f.Fuzz(func(t *testing.T, document string) {
		if _, err := Decode("test.yaml", []byte(document), &testItem{}); err != nil && !strings.HasPrefix(err.Error(), "test.yaml:") {
			t.Errorf("error %q does not name the file", err)
		}
	})
}

func FuzzEncodePreservesText(f *testing.F) {
	for _, seed := range []string{"", "null", "~", "<<", "a: b", " x ", "#", "a\n b\n", "\n", "\tx\ny", "\u0085", "\x7f", "::/0", "*a"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if !utf8.ValidString(text) {
			t.Skip()
		}
		expected := testItem{Items: []testItem{{Name: text, Tags: []string{text}, Labels: map[string]string{text: text}}}}
		encoded, err := Encode(expected)
		if err != nil {
			t.Fatal(err)
		}
		var actual testItem
		if _, err := Decode("test.yaml", encoded, &actual); err != nil || !cmp.Equal(expected, actual) {
			t.Errorf("%q: error %v, difference: %s", encoded, err, cmp.Diff(expected, actual))
		}
	})
}
