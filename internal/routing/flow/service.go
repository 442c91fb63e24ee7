package flow

import (
	"hash/crc32"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/rib"
)

// A service that is created again, as by a revert, gets a new ID. So while a service is deleted, its groups have
// an alias instead: an ID that is a hash of its name. They store and signal it like any other, so it outlasts a reboot.

// serviceAliasFlag separates the aliases from the IDs of the configuration, which count up from 1.
const serviceAliasFlag mesh.ServiceID = 1 << 31

// serviceAliases holds the services of the active version by alias, with nil for an ambiguous one. It is filled on demand.
type serviceAliases struct {
	byAlias map[mesh.ServiceID]*config.Service
}

func computeServiceAlias(name string) mesh.ServiceID {
	return mesh.ServiceID(crc32.ChecksumIEEE([]byte(policy.FoldName(name)))) | serviceAliasFlag
}

// resolveService returns the service with id or, for an alias, the only one that has its name now. It returns nil if there is neither.
func (t *Table) resolveService(id mesh.ServiceID) *config.Service {
	if id&serviceAliasFlag == 0 {
		return t.config.Service(id)
	}
	if t.services.byAlias == nil {
		t.services.byAlias = make(map[mesh.ServiceID]*config.Service)
		for service := range t.config.Services() {
			alias := computeServiceAlias(service.Name)
			if _, isAmbiguous := t.services.byAlias[alias]; isAmbiguous {
				service = nil
			}
			t.services.byAlias[alias] = service
		}
	}
	return t.services.byAlias[id]
}

func (t *Table) isServiceSite(id mesh.ServiceID, site mesh.SiteID) bool {
	service := t.resolveService(id)
	return service != nil && slices.Contains(service.Sites, site)
}

func isImplicitService(id mesh.ServiceID) bool {
	return id&(serviceAliasFlag|config.ImplicitServiceFlag) == config.ImplicitServiceFlag
}

// resolveGroups applies the active version, which has replaced previous, to every group and mirror.
func (t *Table) resolveGroups(now mesh.Time, previous *rib.Table) {
	for _, base := range slices.Collect(t.groups.Groups()) {
		group := getGroup(base)
		if group.IsOwned && (group.Service != 0 || t.config.Site(group.Site()).ClusterID() != 0) {
			t.setService(now, group, t.findGroupService(group, previous))
		}
		t.resolveGroup(now, group)
	}
}

// findGroupService returns the ID that the service of an owned group has now. The sweep splits off the members that differ from the first.
func (t *Table) findGroupService(group *Group, previous *rib.Table) mesh.ServiceID {
	id := group.Service
	if id == previous.GetSiteDestination(group.Site()).Service { // The group leads to a site, which may have gained or lost a gateway.
		id = t.config.GetSiteDestination(group.Site()).Service
	}
	if deleted := previous.Service(id); deleted != nil && !isImplicitService(id) && t.config.Service(id) == nil {
		id = computeServiceAlias(deleted.Name)
	}
	if service := t.resolveService(id); service != nil && !isImplicitService(id) {
		return service.ID
	}
	if id == group.Service && group.CountMembers() > 0 {
		return t.findFlowService(getFlow(group.GetMember(0)))
	}
	return id
}

// findFlowService returns the service of an owned flow, which differs from that of its group only if its address says so.
func (t *Table) findFlowService(flow *Flow) mesh.ServiceID {
	id, site := flow.group.Service, flow.group.Site()
	isUnknown := id != 0 && id&serviceAliasFlag == 0 && flow.group.Destination.Service == 0
	mayBecomeShared := id == 0 && flow.followsRoute && t.config.HasImplicitServices()
	if !isImplicitService(id) && !isUnknown && !mayBecomeShared || flow.tuple.IsZero() || t.isCatchingUp {
		return id
	}
	destination, _ := t.options.GetRoutes(flow.group.Segment).LookupDestination(flow.tuple.FiveTuple().Destination.Addr())
	switch {
	case isImplicitService(id) && (isImplicitService(destination.Service) || destination.Site == site),
		mayBecomeShared && isImplicitService(destination.Service) && t.isServiceSite(destination.Service, site):
		// Sites have joined or left the prefix. The flow keeps its site, and can fail over to exactly the others.
		return destination.Service
	case isUnknown && !isImplicitService(id) && destination.Service > id && t.isServiceSite(destination.Service, site):
		// This process never saw the name of the deleted service, but a later one has both the flow's address and its site.
		return destination.Service
	}
	return id
}

func (t *Table) setService(now mesh.Time, group *Group, id mesh.ServiceID) {
	if id != group.Service {
		t.groups.SetService(now, group.Group, id)
		t.resolveGroup(now, group)
	}
}
