package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

const (
	// The plot area of a chart, in the units of the viewBox in report.html. The height is also in pixels.
	plotWidth  = 480
	plotHeight = 170

	maxTickCount = 6
)

// chart is a line chart in data coordinates. Its exported methods serve the template.
type chart struct {
	Title  string
	X, Y   axis
	Lines  []line
	Events []eventBand
}

// line is one curve of a chart.
type line struct {
	Label       string // empty for a line that the legend omits
	ColorIndex  int
	DashPattern string // the SVG attribute stroke-dasharray; empty for a solid line
	Points      []point
}

type point struct{ x, y float64 }

// eventBand marks the period of a scenario event on a time axis.
type eventBand struct {
	Number      int
	Description string
	Start, End  float64
	Label       string // empty if the label of an earlier band includes Number
}

// labelCharacterWidth is the width of one character of a label, as a share of the x axis on a phone.
const labelCharacterWidth = 0.022

// labelEventBands sorts bands by start and sets their labels, joining the numbers that would overlap.
func labelEventBands(bands []eventBand, axisLength float64) {
	slices.SortStableFunc(bands, func(a, b eventBand) int { return cmp.Compare(a.Start, b.Start) })
	var labelled *eventBand
	for index := range bands {
		band, number := &bands[index], strconv.Itoa(bands[index].Number)
		if labelled != nil && band.Start-labelled.Start < float64(len(labelled.Label)+1)*labelCharacterWidth*axisLength {
			labelled.Label += "," + number
		} else {
			labelled, band.Label = band, number
		}
	}
}

// axis maps the values from 0 to maxValue onto Length units.
type axis struct {
	Label    string
	Length   float64
	maxValue float64
}

// newChart returns a chart whose axes contain every point of lines.
func newChart(title, xLabel, yLabel string, lines ...line) chart {
	result := chart{Title: title, X: axis{
		Label: xLabel, Length: plotWidth, maxValue: 1,
	}, Y: axis{Label: yLabel, Length: plotHeight, maxValue: 1}, Lines: lines}
	for _, line := range lines {
		for _, point := range line.Points {
			result.X.maxValue, result.Y.maxValue = max(result.X.maxValue, point.x), max(result.Y.maxValue, point.y)
		}
	}
	result.Y.maxValue = math.Ceil(result.Y.maxValue/result.Y.getTickStep()) * result.Y.getTickStep()
	return result
}

// getTickStep returns the smallest of 1, 2 and 5 times a power of ten that gives at most maxTickCount steps.
func (a axis) getTickStep() float64 {
	magnitude := math.Pow(10, math.Floor(math.Log10(a.maxValue/maxTickCount)))
	for _, factor := range []float64{1, 2, 5} {
		if factor*magnitude*maxTickCount >= a.maxValue {
			return factor * magnitude
		}
	}
	return 10 * magnitude
}

// ListTicks returns the values that the axis labels.
func (a axis) ListTicks() []float64 {
	ticks := make([]float64, int(a.maxValue/a.getTickStep()+1e-9)+1)
	for index := range ticks {
		ticks[index] = float64(index) * a.getTickStep()
	}
	return ticks
}

// GetOffset returns the distance of value from the axis's origin.
func (a axis) GetOffset(value float64) float64 {
	return math.Round(10*a.Length*min(value/a.maxValue, 1)) / 10
}

// GetPercent returns GetOffset as a percentage of the axis.
func (a axis) GetPercent(value float64) float64 {
	return math.Round(1e4*a.GetOffset(value)/a.Length) / 100
}

// GetSpanPercent returns the distance between two values as a percentage of the axis, but enough that an instant is visible.
func (a axis) GetSpanPercent(start, end float64) float64 { return max(a.GetPercent(end-start), 0.3) }

// GetY returns the distance of value from the top of the plot area.
func (c chart) GetY(value float64) float64 {
	return math.Round(10*(c.Y.Length-c.Y.GetOffset(value))) / 10
}

// formatDashPattern returns dashes for one of lineCount lines, in a phase that none of the others has. So equal lines all show.
func formatDashPattern(index, lineCount int) string {
	const dashLength = 6
	return fmt.Sprintf("0 %d %d %d", index*dashLength, dashLength, (lineCount-index)*dashLength)
}

// FormatPoints returns the "points" attribute of a polyline. The SVG y axis points down, so y is negated.
func (c chart) FormatPoints(line line) string {
	var text strings.Builder
	for _, point := range line.Points {
		fmt.Fprintf(&text, "%v,-%v ", c.X.GetOffset(point.x), c.Y.GetOffset(point.y))
	}
	return text.String()
}
