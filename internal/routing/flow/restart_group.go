package flow

import (
	"slices"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/wire"
)

// The selector's work grows faster than the number of groups, and any site can send restore records that would each create one.
const (
	// maxUnresolvedGroups is the number of groups to one site beyond which a restored flow loses a policy or service that no longer exists.
	maxUnresolvedGroups = 256
	// A restoration creates no group beyond maxRestoredGroups, or maxGroupsPerClass for each pair of a policy and a destination at the site.
	maxRestoredGroups = 2048
	maxGroupsPerClass = 4
)

// hasGroupCapacity reports whether the flow of record may be restored with decision. It may reset the policy and service of record.
func (t *Table) hasGroupCapacity(peer *peer, record *wire.FlowRecord, decision *Decision) bool {
	if len(peer.groups) < maxUnresolvedGroups {
		return true
	}
	if t.config.Policies.ByID(policy.ID(record.Policy)) == nil && !t.isCatchingUp {
		record.Policy = uint32(policy.DefaultID)
	}
	if t.resolveService(record.Service) == nil && !t.isCatchingUp {
		record.Service = 0
	}
	key := groupKey{
		paths: getPathPair(&decision.Decision), policy: policy.ID(record.Policy), service: record.Service, mayHaveSecondPath: decision.Second.Exists(),
	}
	if len(peer.groups) < maxRestoredGroups || t.groups[key] != nil {
		return true
	}
	destinationCount := 1
	for service := range t.config.Services() {
		if slices.Contains(service.Sites, peer.site) {
			destinationCount++
		}
	}
	return len(peer.groups) < maxGroupsPerClass*destinationCount*len(t.config.Policies.All())
}
