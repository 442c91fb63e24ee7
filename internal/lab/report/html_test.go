package report

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/testing/browsertest"
)

func TestPageInBrowser(t *testing.T) {
	const markup = `<b id="injected">R&D</b>`
	h := buildForkedHistory(t, markup)
	h.Scenario.Name = markup
	_, outputDirectory := generateReport(t, h)
	page := browsertest.Open(t, "file://"+filepath.Join(outputDirectory, HTMLFileName))
	page.Click("#trunks summary")

	for selector, expected := range map[string][]string{
		"h1":                                     {"Pathmesh report: " + markup},
		"#injected, script, [src], [href^=http]": {},
		"#outcome.failed":                        {"FAILED: a promise was violated, so the figures do not count"},
		"#verdicts > :nth-child(2) td:nth-child(2)":   {"held", "VIOLATED", "held", "held", "held", "held"},
		"#flows figcaption b":                         {"Critical flows", "All flows"},
		"#recovery figcaption b":                      {"2. fail trunk east/mpls"},
		"#trunks > .charts figcaption b":              {"east", "far"},
		"#trunks details figcaption b":                {"west", "north", "south"},
		"#trunks > .charts > figure:first-child span": {"mpls", "isp", "lte"},
	} {
		if actual := page.ListTexts(selector); !slices.Equal(actual, expected) {
			t.Errorf("texts of %q are %q, expected %q", selector, actual, expected)
		}
	}
	if text := page.ListTexts("#verdicts")[0]; !strings.Contains(text, "version 2 has digest "+markup) {
		t.Errorf("the verdicts lack the violation:\n%s", text)
	}
	// The isp trunk rises to 12.3% of the axis's 1,000 Mbit/s, and its line spans the run.
	size := browsertest.Evaluate[[]int](page,
		`(box => [box.width, box.height].map(Math.round))(document.querySelector("#trunks polyline.color-1").getBBox())`)
	if expected := []int{plotWidth - 1, 21}; !slices.Equal(size, expected) {
		t.Errorf("width and height of the isp line are %v, expected %v", size, expected)
	}
}
