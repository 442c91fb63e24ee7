// Package figures produces the documentation's tables of measured figures. Measure saves results
// to a directory, on one machine or several, and Load and Results.RenderDocument turn it into Markdown.
package figures

import (
	"fmt"
	"slices"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/routing/selector"
)

// variant is one configuration of the gateways that the tables compare.
type variant struct {
	name, title      string
	strategy         selector.Strategy
	disabledFeatures history.Features
}

const defaultVariantName = "default"

var variants = []variant{
	{name: defaultVariantName, title: "Default"},
	{name: "no-redundancy", title: "No redundancy", disabledFeatures: history.Features{history.FeatureRedundancy, history.FeatureRepair}},
	{name: "no-rate-control", title: "No rate control", disabledFeatures: history.Features{history.FeatureRateControl}},
	{
		name: "selection-only", title: "Selection only",
		disabledFeatures: history.Features{history.FeatureRateControl, history.FeatureRedundancy},
	},
	{name: "tuned", title: "`tuned`", strategy: selector.StrategyTuned},
	{name: "conventional", title: "`conventional`", strategy: selector.StrategyConventional},
}

// headlineVariants omits the variants without rate control, to keep the tables narrow.
var headlineVariants = slices.DeleteFunc(slices.Clone(variants), func(next variant) bool {
	return next.disabledFeatures.Contains(history.FeatureRateControl)
})

// ListHeadlineVariantNames returns the names of the variants that the documentation publishes, in the tables' order.
func ListHeadlineVariantNames() []string { return listNames(headlineVariants) }

func listNames(listed []variant) []string {
	names := make([]string, len(listed))
	for index, next := range listed {
		names[index] = next.name
	}
	return names
}

// findVariant returns the variant with the given strategy and the given features, separated by commas, disabled.
func findVariant(strategy, disabledFeatures string) (variant, error) {
	index := slices.IndexFunc(variants, func(next variant) bool {
		// The results of a release without repair do not name it.
		formerFeatures := slices.DeleteFunc(slices.Clone(next.disabledFeatures), func(f history.Feature) bool { return f == history.FeatureRepair })
		return next.strategy.String() == strategy && (next.disabledFeatures.String() == disabledFeatures || formerFeatures.String() == disabledFeatures)
	})
	if index < 0 {
		return variant{}, fmt.Errorf("strategy %q with disabled features %q is none of the variants %q",
			strategy, disabledFeatures, listNames(variants))
	}
	return variants[index], nil
}
