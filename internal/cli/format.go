package cli

import (
	"fmt"
	"strings"
	"time"

	"pathmesh.example/pathmesh/internal/units"
)

// formatNameList abbreviates a long list to its first and last names.
func formatNameList(names []string) string {
	const namesPerEnd = 4
	if len(names) <= 2*namesPerEnd+1 {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s, (%d more), %s", formatNameList(names[:namesPerEnd]),
		len(names)-2*namesPerEnd, formatNameList(names[len(names)-namesPerEnd:]))
}

func formatQuantity(count int, singular, plural string) string {
	if count == 1 {
		return "1 " + singular
	}
	return fmt.Sprintf("%d %s", count, plural)
}

func joinValues[T fmt.Stringer](values []T, separator string) string {
	texts := make([]string, len(values))
	for index, value := range values {
		texts[index] = value.String()
	}
	return strings.Join(texts, separator)
}

func formatMilliseconds(milliseconds float64) string { return fmt.Sprintf("%.1fms", milliseconds) }

func appendQualifier(text, qualifier string, applies bool) string {
	if applies {
		return text + ", " + qualifier
	}
	return text
}

func formatSeconds(seconds float64) string { return (time.Duration(seconds) * time.Second).String() }

// formatRoundedRate keeps three significant digits.
func formatRoundedRate(bitsPerSecond uint64) string {
	step := uint64(1)
	for bitsPerSecond/step >= 1000 {
		step *= 10
	}
	return units.Rate((bitsPerSecond + step/2) / step * step).String()
}
