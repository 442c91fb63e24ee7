package figures

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A generated table stands between the lines "<!-- figures: NAME -->" and endMarker.
const (
	startMarkerPrefix = "\n<!-- figures: "
	startMarkerSuffix = " -->\n"
	endMarker         = "<!-- end figures -->"
)

var tableBuilders = map[string]func(*Results) table{
	"headline":       (*Results).buildHeadlineTable,
	"suite":          (*Results).buildSuiteTable,
	"suite-families": (*Results).buildFamilyTable,
	"scenarios":      (*Results).buildScenarioTable,
	"processes":      (*Results).buildProcessTable,
	"packets":        (*Results).buildPacketTable,
}

// RenderDocument returns the Markdown document with the text between each pair of markers replaced by the table that they name.
func (r *Results) RenderDocument(document string) (string, error) {
	sections := strings.Split(document, startMarkerPrefix)
	if len(sections) == 1 {
		return "", fmt.Errorf("no line starts with the marker %q", strings.TrimSpace(startMarkerPrefix))
	}
	for index := 1; index < len(sections); index++ {
		name, content, _ := strings.Cut(sections[index], startMarkerSuffix)
		buildTable := tableBuilders[name]
		if buildTable == nil {
			return "", fmt.Errorf("unknown table %.40q, expected one of %q", name, slices.Sorted(maps.Keys(tableBuilders)))
		}
		_, remainder, hasEnd := strings.Cut(content, endMarker)
		if !hasEnd {
			return "", fmt.Errorf("table %q lacks the marker %q", name, endMarker)
		}
		sections[index] = name + startMarkerSuffix + buildTable(r).formatMarkdown() + endMarker + remainder
	}
	return strings.Join(sections, startMarkerPrefix), nil
}

// table has a label in its first column, and figures in the others.
type table struct {
	caption string
	columns []string
	rows    [][]string
}

func (t table) formatMarkdown() string {
	if len(t.rows) == 0 {
		return "Not measured.\n"
	}
	var text strings.Builder
	fmt.Fprintf(&text, "%s\n\n| %s |\n|---|%s\n", t.caption, strings.Join(t.columns, " | "), strings.Repeat("--:|", len(t.columns)-1))
	for _, row := range t.rows {
		fmt.Fprintf(&text, "| %s |\n", strings.Join(row, " | "))
	}
	return text.String() + "\n"
}
