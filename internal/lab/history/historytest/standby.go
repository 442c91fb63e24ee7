package historytest

import (
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/mesh"
)

// CopyOnStandby records that site copies the packets of f on path from start to end, and resends those of resendSeconds before start.
// path is given as the flow's source sees it.
func (f Flow) CopyOnStandby(site mesh.SiteID, path mesh.Path, start, end, resendSeconds float64) Flow {
	if site != f.id.Source {
		path = path.Reverse(f.id.Source)
	}
	changes := &f.builder.Site(site).StandbyChanges
	*changes = append(*changes,
		history.StandbyChange{Time: At(start), FlowID: f.id, Path: path, ResendDuration: At(resendSeconds) - At(0)},
		history.StandbyChange{Time: At(end), FlowID: f.id})
	return f
}

// RepairLoss records that site repairs the loss of the packets of f on path by method from start to end.
// path is given as the flow's source sees it.
func (f Flow) RepairLoss(site mesh.SiteID, path mesh.Path, start, end float64, method mesh.RepairMethod) Flow {
	if site != f.id.Source {
		path = path.Reverse(f.id.Source)
	}
	changes := &f.builder.Site(site).RepairChanges
	*changes = append(*changes,
		history.RepairChange{Time: At(start), FlowID: f.id, Path: path, Method: method, RetryInterval: At(0.1) - At(0)},
		history.RepairChange{Time: At(end), FlowID: f.id})
	return f
}
