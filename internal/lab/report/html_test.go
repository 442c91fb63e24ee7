package report

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	fixture "pathmesh.example/pathmesh/internal/lab/history/historytest"
	"pathmesh.example/pathmesh/internal/lab/metrics"
	"pathmesh.example/pathmesh/internal/mesh"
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
		"#verdicts > :nth-child(2) td:nth-child(2)": {
			"held", "VIOLATED", "held", "held", "held", "held", "not exercised", "not exercised", "held", "held", "not exercised",
		},
		"#flows figcaption b":                         {"Critical flows", "Interactive flows", "All flows"},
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
	colors := browsertest.Evaluate[[]string](page,
		`[...document.querySelectorAll("#verdicts td:nth-child(2) span")].map(verdict => getComputedStyle(verdict).color)`)
	if colors[0] == colors[1] || colors[0] != colors[2] {
		t.Errorf("the verdicts have the colors %q, expected VIOLATED alone to differ", colors)
	}
	terms := strings.Join(page.ListTexts("#terms dt"), "\n")
	verdicts, causes := page.ListTexts("#verdicts > :nth-child(2) td:nth-child(-n+2)"), page.ListTexts("#figures > :nth-child(2) th:nth-child(n+3)")
	for _, term := range slices.Concat(verdicts, causes, []string{"unrecovered", "load swing", "rate limit"}) {
		if !strings.Contains(terms, term) {
			t.Errorf("the term %q is not explained", term)
		}
	}
	dashes := browsertest.Evaluate[[]string](page, `[...document.querySelectorAll("#trunks > .charts > :first-child [stroke-dasharray]")]
		.map(line => getComputedStyle(line).strokeDasharray)`)
	if expected := []string{"0px, 0px, 6px, 18px", "0px, 6px, 6px, 12px", "0px, 12px, 6px, 6px"}; !slices.Equal(dashes, expected) {
		t.Errorf("the capacities have the dashes %q, expected %q, of which none covers another", dashes, expected)
	}
	page.SaveScreenshot("desktop")
	// The isp trunk rises to 12.3% of the axis's 1,000 Mbit/s, and its line spans the run.
	size := browsertest.Evaluate[[]int](page,
		`(box => [box.width, box.height].map(Math.round))(document.querySelector("#trunks polyline.color-1").getBBox())`)
	if expected := []int{plotWidth - 1, 21}; !slices.Equal(size, expected) {
		t.Errorf("width and height of the isp line are %v, expected %v", size, expected)
	}
}

func TestPageShowsWhatDidNotRecoverOrWasNotMeasured(t *testing.T) {
	b := fixture.NewBuilder(t,
		"{at: 10s, for: 10s, action: fail, trunk: {region: east, carrier: mpls}}",
		"{at: 30s, for: 10s, action: degrade, uplinks: {name: dc-west}, delay: 90ms}")
	b.OpenFlow(0, 25).Place(0, fixture.MPLSPath).Move(10.2, fixture.ISPPath, mesh.ReasonPathFailed)
	b.OpenFlow(0, 50).Place(0, fixture.MPLSPath)
	_, outputDirectory := generateReport(t, b.Build())
	page := browsertest.Open(t, "file://"+filepath.Join(outputDirectory, HTMLFileName))

	page.ExpectTexts("#recovery figcaption .color-0", "all: 1 of 2 recovered", "all: 0 of 1 recovered")
	heights := browsertest.Evaluate[[]int](page,
		`[...document.querySelectorAll("#recovery polyline.color-0")].map(line => line.getBBox().height)`)
	if expected := []int{plotHeight / 2, 0}; !slices.Equal(heights, expected) {
		t.Errorf("the curves rise by %v, expected %v", heights, expected)
	}
	page.ExpectTexts("#figures > :nth-child(4) tbody tr:last-child td:nth-child(n+3)", "1", "0", "1", "-", "-", "-")
	page.ExpectTexts("#figures > :nth-child(6) tr > :nth-child(4)", "load swing", "-", "-")
	page.ExpectReadableOnPhone()
	page.ExpectNoneCutOff("#outcome, td, #recovery svg, #recovery text, #terms dd")
	page.SaveScreenshot("phone")
}

func TestMeteredUseThatGrewAfterARepairIsNoShare(t *testing.T) {
	report := &Report{}
	report.Redundancy.CopyGB = 1
	report.Events = []metrics.Event{{MeteredUse: metrics.MeteredUse{
		ObservedSeconds: 60, AtRepair: metrics.MeteredCounts{Flows: 1}, Remaining: metrics.MeteredCounts{Flows: 1, Copies: 2},
	}}}
	rows := report.buildRedundancyTable().Rows
	if actual, expected := rows[len(rows)-1][1], "flows: 1 (1 at its end), copies: 2 (0 at its end)"; actual != expected {
		t.Errorf("the metered use reads %q, expected %q", actual, expected)
	}
}
