package flow

import (
	"cmp"
	"hash/crc32"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

// A service that is created again, as by a revert, gets a new ID. Its flows and their bindings have the old one, so the table follows the name.
// The owner may lose that name with its disk. So while the service is deleted, they have an alias instead: an ID that is a hash of the name.

// serviceAliasFlag separates the aliases from the IDs of the configuration, which count up from 1.
const serviceAliasFlag mesh.ServiceID = 1 << 31

func computeServiceAlias(name string) mesh.ServiceID {
	return mesh.ServiceID(crc32.ChecksumIEEE([]byte(policy.FoldName(name)))) | serviceAliasFlag
}

// aliasDeletedService returns the alias of the service with id if that was deleted and its name is known, and otherwise id.
func (t *Table) aliasDeletedService(id mesh.ServiceID) mesh.ServiceID {
	if name, isDeleted := t.deletedServiceNames[id]; isDeleted && t.config.Service(id) == nil {
		return computeServiceAlias(name)
	}
	return id
}

// findServiceByAlias returns nil unless exactly one service of the active version has alias.
func (t *Table) findServiceByAlias(alias mesh.ServiceID) *config.Service {
	if t.serviceByAlias == nil {
		t.serviceByAlias = make(map[mesh.ServiceID]*config.Service)
		for service := range t.config.Services() {
			key := computeServiceAlias(service.Name)
			if _, isAmbiguous := t.serviceByAlias[key]; isAmbiguous {
				service = nil
			}
			t.serviceByAlias[key] = service
		}
	}
	return t.serviceByAlias[alias]
}

// recordDeletedServices stores the name of each service of the active version that next lacks.
func (t *Table) recordDeletedServices(now mesh.Time, next *config.Config) {
	for service := range t.config.Services() {
		if next.Service(service.ID) == nil {
			t.deletedServiceNames[service.ID] = service.Name
			t.log.putEntry(now, logServiceName, ID(service.ID), []byte(service.Name))
			t.SyncLog(now)
			t.sweepCursor, t.sweepTime, t.deadline = 0, now, now // The sweep gives its flows' bindings the alias.
		}
	}
}

// updateServiceID gives a placed flow and its binding the ID of its service, if that was created again, or else its alias.
func (t *Table) updateServiceID(now mesh.Time, flow *Flow) {
	id, followsRoute := t.findImplicitService(flow)
	if !followsRoute {
		id = flow.group.Destination.Service
	}
	if !followsRoute && id == 0 && flow.service != 0 {
		id = cmp.Or(t.findServiceByAddress(flow), t.aliasDeletedService(flow.service))
	}
	if id != flow.service && flow.group.Offer == nil {
		flow.service = id
		t.regroupFlow(now, flow, flow.group.key.paths)
		t.enqueueRecord(now, flow.group.peer, flow, mesh.Routine)
	}
}

// findServiceByAddress identifies the successor of a flow's service whose name was lost with the disk: a later service that has
// both the flow's address and its site. It returns 0 if there is none, as for an alias.
func (t *Table) findServiceByAddress(flow *Flow) mesh.ServiceID {
	if _, hasName := t.deletedServiceNames[flow.service]; hasName || t.isCatchingUp || flow.tuple == nil || flow.tuple.isUnverified {
		return 0
	}
	destination, _ := t.config.LookupDestination(flow.tuple.key.FiveTuple().Destination.Addr())
	if destination.Service <= flow.service || !t.isSiteOf(destination, flow.path.Site) {
		return 0
	}
	return destination.Service
}

// resolveService returns the service with id or, if that was deleted, the one that has its name now. It returns nil if there is neither.
func (t *Table) resolveService(id mesh.ServiceID) *config.Service {
	if id&serviceAliasFlag != 0 {
		return t.findServiceByAlias(id)
	}
	if name, isDeleted := t.deletedServiceNames[id]; isDeleted && t.config.Service(id) == nil {
		return t.config.ServiceByName(name)
	}
	return t.config.Service(id)
}
