package main

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// listKeys are the keys whose value is a list even if it has one item.
var listKeys = []string{"names", "regions", "between", "transports", "default_path"}

var plainScalarPattern = regexp.MustCompile(`^\w[\w.%-]*$`)

// convertFlagValue converts the value of a fault flag to YAML:
//
//	30ms                       30ms
//	regions=a,b,count=3        {count: 3, regions: [a, b]}
//	name=x,sla.latency=70ms    {name: x, sla: {latency: 70ms}}
//	{region: a}                unchanged
func convertFlagValue(text string) (string, error) {
	text = strings.TrimSpace(text)
	if strings.HasPrefix(text, "{") {
		return text, nil
	}
	if !strings.Contains(text, "=") {
		return formatScalar(text), nil
	}
	values := map[string][]string{}
	var key string
	for item := range strings.SplitSeq(text, ",") {
		if nextKey, value, hasKey := strings.Cut(item, "="); hasKey {
			key, item = strings.TrimSpace(nextKey), value
			if values[key] != nil {
				return "", fmt.Errorf("key %q occurs twice", key)
			}
		}
		if key == "" {
			return "", fmt.Errorf("value %q has no key, expected KEY=VALUE", item)
		}
		values[key] = append(values[key], formatScalar(strings.TrimSpace(item)))
	}
	return formatMapping(values), nil
}

// formatMapping nests the keys that contain a dot.
func formatMapping(values map[string][]string) string {
	var fields []string
	nestedValues := map[string]map[string][]string{}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		if parent, child, isNested := strings.Cut(key, "."); isNested {
			if nestedValues[parent] == nil {
				nestedValues[parent] = map[string][]string{}
			}
			nestedValues[parent][child] = values[key]
			continue
		}
		value := strings.Join(values[key], ", ")
		if len(values[key]) > 1 || slices.Contains(listKeys, key) {
			value = "[" + value + "]"
		}
		fields = append(fields, formatScalar(key)+": "+value)
	}
	for _, key := range slices.Sorted(maps.Keys(nestedValues)) {
		fields = append(fields, formatScalar(key)+": "+formatMapping(nestedValues[key]))
	}
	return "{" + strings.Join(fields, ", ") + "}"
}

func formatScalar(text string) string {
	if plainScalarPattern.MatchString(text) {
		return text
	}
	return strconv.Quote(text)
}
