package replica

import (
	"errors"
	"fmt"
	"slices"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

const foundingAdvice = "if no edit was ever made, run `pathmesh replica found` on a replica; " +
	"otherwise reconnect the other gateways and run `pathmesh replica restore`"

// FoundGroup permits the first group to form at version 1, on the operator's statement that no edit was ever made.
// Five empty disks cannot show that, so the first group needs the statement at any one replica, which passes it on: see prepareFirstGroup.
// If it is wrong, version numbers are used again. It does nothing if a group has formed, and reports that.
func (r *Replica) FoundGroup(now mesh.Time) (hasGroup bool, err error) {
	group, _ := r.getGroupStatus(now, allReplicas)
	switch version := max(group.getNewestVersion(), r.versions.Config().Version); {
	case version > 1:
		return false, fmt.Errorf("the mesh is not new: version %d exists; see `pathmesh replica status`", version)
	case r.describeLaterVersion(now, 1) != "":
		return false, fmt.Errorf("the mesh is not new: %s", r.describeLaterVersion(now, 1))
	case r.member != nil || group.hasFormerMember():
		return true, nil
	case !r.versions.HasLostData():
		return false, errors.New("this replica has accepted its local version: use another replica, or `pathmesh replica restore`")
	}
	if !r.mayFoundGroup {
		r.options.Logger.Warn("an operator declared that the mesh is new")
	}
	r.mayFoundGroup = true
	return false, nil
}

// describeUnprovenFounding returns why replicas that have never been members must not form the first group, or "".
func (r *Replica) describeUnprovenFounding(group *groupStatus) string {
	hasRecordedPermit := func(status *wire.ReplicaStatus) bool {
		return status != nil && !status.HasLostLog && !status.HasIntactData
	}
	if r.mayFoundGroup || slices.ContainsFunc(group[:], hasRecordedPermit) {
		return ""
	}
	return "all five logs are empty, which does not show that the mesh is new: " + foundingAdvice
}
