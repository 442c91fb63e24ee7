package yamlfile

import (
	"fmt"
	"strings"
	"testing"

	textunicode "golang.org/x/text/encoding/unicode"
)

type syntaxSample struct {
	Name   string            `json:"name"`
	Limit  *int              `json:"limit"`
	List   []string          `json:"list"`
	Labels map[string]string `json:"labels"`
	Nested *syntaxSample     `json:"nested"`
}

func TestSurprisingSyntaxIsReadAsMeantOrRejected(t *testing.T) {
	for text, expected := range map[string]string{
		"list: [! cellular]":                   `:1: list[0]: "!" is a YAML tag`,
		"name: é\nlist: [é, &anchor ! b]":      `:2: list[1]: "!" is a YAML tag`,
		"name: a\nlist: !\n  - b":              `list: "!" is a YAML tag`,
		"list:\n  - !cellular":                 "list[0]: ",
		"list: !not [cellular]":                `list: "!not" is a YAML tag`,
		"labels: {site: !env SITE}":            `labels.site: "!env" is a YAML tag`,
		"labels: {!env site: a}":               `"!env" is a YAML tag`,
		"name: !!binary YQ==":                  `"!!binary" is a YAML tag`,
		"name: a\nlimit:\nlist: [b]":           ":2: limit: value is blank",
		"nested:\n  # name: a":                 "nested: value is blank",
		"labels:\n  ticket: #4711":             "labels.ticket: value is blank",
		"labels: {owner: null}":                "labels.owner: value is null",
		"name: [::]:7470\nlimit: 1":            `as in "[::]:7470"`,
		"limit: 1\nname:\u00a0a\nlist: [b]":    "line 2 has a no-break space",
		"name: !!str 010":                      "{010 <nil> [] map[] <nil>}",
		"name: a ! b # ! c\nlist: ['! d', e!]": "{a ! b <nil> [! d e!] map[] <nil>}",
		"limit: null\nlabels:\nname: a":        "{a <nil> [] map[] <nil>}",
		"%YAML 1.2\n---\nname: a":              "{a <nil> [] map[] <nil>}",
	} {
		utf16Text, err := textunicode.UTF16(textunicode.LittleEndian, textunicode.UseBOM).NewEncoder().String(text)
		if err != nil {
			t.Fatal(err)
		}
		for _, variant := range []string{text, "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n"), utf16Text} {
			var sample syntaxSample
			_, err := Decode("sample.yaml", []byte(variant), &sample)
			actual := fmt.Sprint(sample)
			if err != nil {
				actual = err.Error()
			}
			if !strings.Contains(actual, expected) {
				t.Errorf("%q gives %s, expected %s", variant, actual, expected)
			}
		}
	}
}
