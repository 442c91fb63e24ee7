package metrics

import (
	"iter"

	"pathmesh.example/pathmesh/internal/config/policy"
)

// ByPriority holds a figure for the flows with priority 0 or 1, for those with priority 2 or 3, and for all flows.
type ByPriority[Figure any] struct {
	Critical    Figure `json:"critical"`
	Interactive Figure `json:"interactive"`
	All         Figure `json:"all"`
}

// Classes yields the name and the figure of each priority class, in the order of the fields.
func (b *ByPriority[Figure]) Classes() iter.Seq2[string, *Figure] {
	return func(yield func(string, *Figure) bool) {
		_ = yield("critical", &b.Critical) && yield("interactive", &b.Interactive) && yield("all", &b.All)
	}
}

// Merge calls merge with each figure of target and the figure of the same class in source.
func Merge[Target, Source any](target *ByPriority[Target], source *ByPriority[Source], merge func(*Target, Source)) {
	merge(&target.Critical, source.Critical)
	merge(&target.Interactive, source.Interactive)
	merge(&target.All, source.All)
}

// mapClasses converts the figure of each class.
func mapClasses[Source, Figure any](source ByPriority[Source], convert func(Source) Figure) (figures ByPriority[Figure]) {
	Merge(&figures, &source, func(figure *Figure, value Source) { *figure = convert(value) })
	return figures
}

// groupByClass returns the items of each class in their original order. All is items itself.
func groupByClass[Item any](items []Item, getFlow func(Item) *evaluatedFlow) ByPriority[[]Item] {
	groups := ByPriority[[]Item]{All: items}
	for _, item := range items {
		switch flow := getFlow(item); {
		case flow.isCritical():
			groups.Critical = append(groups.Critical, item)
		case flow.priority <= policy.LowestInteractivePriority:
			groups.Interactive = append(groups.Interactive, item)
		}
	}
	return groups
}

func groupFlowsByClass(flows []*evaluatedFlow) ByPriority[[]*evaluatedFlow] {
	return groupByClass(flows, func(flow *evaluatedFlow) *evaluatedFlow { return flow })
}

func groupRecoveriesByClass(recoveries []recovery) ByPriority[[]recovery] {
	return groupByClass(recoveries, func(r recovery) *evaluatedFlow { return r.flow })
}

func (f *evaluatedFlow) isCritical() bool { return f.priority <= policy.LowestCriticalPriority }
