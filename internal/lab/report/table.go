package report

import (
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"
	"text/tabwriter"

	"pathmesh.example/pathmesh/internal/lab/metrics"
)

// table is rendered both as text and as HTML. A table without rows is omitted.
type table struct {
	Title   string
	Columns []string
	Rows    [][]string
}

func (t *table) addRow(cells ...string) { t.Rows = append(t.Rows, cells) }

var distributionColumns = []string{"figure", "count", "mean", "p50", "p99", "max"}

// addDistributionRow adds a row for distributionColumns, unless the distribution is empty.
func (t *table) addDistributionRow(label string, distribution metrics.Distribution) {
	if distribution.Count > 0 {
		t.addRow(label, strconv.Itoa(distribution.Count),
			FormatNumber(distribution.Mean), FormatNumber(distribution.P50), FormatNumber(distribution.P99), FormatNumber(distribution.Max))
	}
}

// writeTables writes tables as aligned text, each followed by a blank line.
func writeTables(output io.Writer, tables ...table) error {
	writer := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for _, table := range tables {
		if len(table.Rows) == 0 {
			continue
		}
		fmt.Fprintf(writer, "%s\n  %s\n", table.Title, strings.ToUpper(strings.Join(table.Columns, "\t")))
		for _, row := range table.Rows {
			fmt.Fprintf(writer, "  %s\n", strings.Join(row, "\t"))
		}
		fmt.Fprintln(writer)
	}
	return writer.Flush()
}

// FormatNumber rounds value to three significant digits or to an integer, whichever is more precise.
func FormatNumber(value float64) string {
	if value == math.Trunc(value) || math.Abs(value) >= 100 {
		return strconv.FormatFloat(value, 'f', 0, 64)
	}
	decimalCount := min(max(2-int(math.Floor(math.Log10(math.Abs(value)))), 1), 6)
	return strings.TrimSuffix(strings.TrimRight(strconv.FormatFloat(value, 'f', decimalCount, 64), "0"), ".")
}

func formatPercent(percent float64) string { return FormatNumber(percent) + "%" }

// formatRatio formats a cost ratio, which is 0 without samples.
func formatRatio(ratio float64) string {
	if ratio == 0 {
		return "-"
	}
	return strconv.FormatFloat(ratio, 'f', 3, 64)
}
