package flow

import (
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/rib"
)

// Routes returns the active configuration with its routes.
func (t *Table) Routes() *rib.Table { return t.config }

// SetRoutes activates next, which differs from the active table only in its learned routes.
func (t *Table) SetRoutes(now mesh.Time, next *rib.Table) {
	previous := t.config
	if t.config = next; next.HasSameLearnedServices(previous) {
		return
	}
	for _, peer := range t.peers {
		for _, group := range peer.groups {
			if group.key.service&config.LearnedServiceFlag != 0 {
				t.resolveGroup(now, group)
			}
		}
	}
}

// findImplicitService returns the service that a placed flow has now that sites may have joined or left the prefix of its
// destination: the implicit one of that prefix, or 0 if only the flow's own site remains. So the flow keeps its site, and
// can fail over to exactly the others. followsRoute is false if its client named the destination, or the prefix is not shared.
func (t *Table) findImplicitService(flow *Flow) (id mesh.ServiceID, followsRoute bool) {
	isShared := flow.service&(serviceAliasFlag|config.ImplicitServiceFlag) == config.ImplicitServiceFlag
	mayBecomeShared := flow.service == 0 && !flow.HasClientLease() && t.config.HasImplicitServices()
	if !isShared && !mayBecomeShared || flow.tuple == nil || flow.tuple.isUnverified || t.isCatchingUp {
		return 0, false
	}
	destination, _ := t.config.LookupDestination(flow.tuple.key.FiveTuple().Destination.Addr())
	if destination.Service&config.ImplicitServiceFlag != 0 {
		return destination.Service, isShared || t.isSiteOf(destination, flow.path.Site)
	}
	return 0, destination.Site == flow.path.Site
}
