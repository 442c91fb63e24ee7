package cli

import (
	"fmt"
	"strings"
)

// formatNameList abbreviates a long list to its first and last names.
func formatNameList(names []string) string {
	const namesPerEnd = 4
	if len(names) <= 2*namesPerEnd+1 {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s, (%d more), %s", formatNameList(names[:namesPerEnd]), len(names)-2*namesPerEnd, formatNameList(names[len(names)-namesPerEnd:]))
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
