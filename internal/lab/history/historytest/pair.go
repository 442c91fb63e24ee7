package historytest

import (
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/mesh"
)

// DecidePair records a decision of the source that has a second path.
func (f Flow) DecidePair(instant float64, kind history.FlowEventKind, path mesh.Path, second mesh.SecondPath) Flow {
	return f.AddEvent(EastBranch, instant, history.FlowEvent{Kind: kind, Path: path, Second: second, Reason: mesh.ReasonWithinSLA})
}

// BindPair records that the destination installed both of the source's paths.
func (f Flow) BindPair(instant float64, path mesh.Path, second mesh.SecondPath) Flow {
	event := history.FlowEvent{Kind: history.FlowBound, Path: path.Reverse(EastBranch), Second: second.Reverse(EastBranch)}
	return f.AddEvent(path.Site, instant, event)
}

// PlacePair records a first decision with a second path, which the destination installs at once.
func (f Flow) PlacePair(instant float64, path mesh.Path, second mesh.SecondPath) Flow {
	return f.DecidePair(instant, history.FlowPlaced, path, second).BindPair(instant, path, second)
}
