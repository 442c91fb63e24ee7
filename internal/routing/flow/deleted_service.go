package flow

import (
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
)

// A service that is created again, as by a revert, gets a new ID. Its flows and their bindings have the old one, so the table follows the name.

// recordDeletedServices stores the name of each service of the active version that next lacks.
func (t *Table) recordDeletedServices(now mesh.Time, next *config.Config) {
	for service := range t.config.Services() {
		if next.Service(service.ID) == nil {
			t.deletedServiceNames[service.ID] = service.Name
			t.log.putEntry(now, logServiceName, ID(service.ID), []byte(service.Name))
			t.SyncLog(now)
		}
	}
}

// updateServiceID gives a placed flow and its binding the ID of its service, if that was created again. They then need the name no longer.
func (t *Table) updateServiceID(now mesh.Time, flow *Flow) {
	if id := flow.group.Destination.Service; id != 0 && id != flow.service && flow.group.Offer == nil {
		flow.service = id
		t.regroupFlow(now, flow, flow.group.key.paths)
		t.enqueueRate(now, flow.group.peer, flow)
	}
}

// resolveService returns the service with id or, if that was deleted, the one that has its name now. It returns nil if there is neither.
func (t *Table) resolveService(id mesh.ServiceID) *config.Service {
	if name, isDeleted := t.deletedServiceNames[id]; isDeleted && t.config.Service(id) == nil {
		return t.config.ServiceByName(name)
	}
	return t.config.Service(id)
}
