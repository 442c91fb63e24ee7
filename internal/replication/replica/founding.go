package replica

import (
	"errors"
	"fmt"
	"slices"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// foundingPermit is an operator's statement that no group has ever existed. Five empty disks cannot show that,
// so the first group needs one at any replica. That replica passes it on by its record: see prepareFirstGroup.
type foundingPermit uint8

const (
	permitNone foundingPermit = iota
	// permitByGenesis stems from gossip.Options.IsNewMesh. It also needs the version of another site, if the inventory has one.
	permitByGenesis
	permitByCommand
)

const foundingAdvice = "if no edit was ever made, run `pathmesh replica found` on a replica; " +
	"otherwise reconnect the other gateways and run `pathmesh replica restore`"

// FoundGroup permits the first group to form at version 1, on the operator's statement that no edit was ever made.
// If that is wrong, version numbers are used again. It does nothing if a group has formed, and reports that.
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
	r.options.Logger.Warn("an operator declared that the mesh is new")
	r.foundingPermit = permitByCommand
	return false, nil
}

// describeUnprovenFounding returns why replicas that have never been members must not form the first group, or "".
func (r *Replica) describeUnprovenFounding(group *groupStatus) string {
	hasRecordedPermit := func(status *wire.ReplicaStatus) bool {
		return status != nil && !status.HasLostLog && !status.HasIntactData
	}
	switch {
	case r.foundingPermit == permitByCommand || slices.ContainsFunc(group[:], hasRecordedPermit):
		return ""
	case r.foundingPermit == permitNone:
		return "all five logs are empty, which does not show that the mesh is new: " + foundingAdvice
	case r.versions.MayBeIsolated():
		return "all five logs are empty, and no other gateway has confirmed that the mesh is new: " +
			"start or reconnect one, or, if no edit was ever made, run `pathmesh replica found` on a replica"
	}
	return ""
}
