package config

import (
	"iter"
	"maps"
	"slices"

	"pathmesh.example/pathmesh/internal/mesh"
)

// A prefix that several sites have leads to an implicit service: one without a name, whose only property is its set of sites.
// So such a prefix gets the placement, the affinity and the failover of a service. All prefixes with the same sites share one.
//
// Its ID is a hash of its sites. So it is the same after a restart and at the remote end of a flow, and no part of a version's digest.
const (
	// ImplicitServiceFlag is set in the ID of an implicit service. The IDs of the inventory count up from 1.
	ImplicitServiceFlag mesh.ServiceID = 1 << 30
	// LearnedServiceFlag is set in addition if a learned route leads to the service. No Config resolves such an ID.
	LearnedServiceFlag mesh.ServiceID = 1 << 29

	serviceHashMask = LearnedServiceFlag - 1
)

// ImplicitServices is a set of implicit services, each with the number of routes that lead to it. The zero value is empty.
type ImplicitServices struct {
	entries map[mesh.ServiceID]implicitService
}

type implicitService struct {
	service    *Service
	routeCount int
}

// Get returns the service with id, or nil.
func (s ImplicitServices) Get(id mesh.ServiceID) *Service { return s.entries[id].service }

// Len returns the number of services.
func (s ImplicitServices) Len() int { return len(s.entries) }

// All iterates over the services in ID order.
func (s ImplicitServices) All() iter.Seq[*Service] {
	return func(yield func(*Service) bool) {
		for _, id := range slices.Sorted(maps.Keys(s.entries)) {
			if !yield(s.Get(id)) {
				return
			}
		}
	}
}

// HasSameServices reports whether s and other differ at most in their route counts.
func (s ImplicitServices) HasSameServices(other ImplicitServices) bool {
	return maps.EqualFunc(s.entries, other.entries, func(a, b implicitService) bool { return slices.Equal(a.service.Sites, b.service.Sites) })
}

// Clone returns a copy of s on which Acquire and Release may be called.
func (s ImplicitServices) Clone() ImplicitServices {
	entries := make(map[mesh.ServiceID]implicitService, len(s.entries))
	maps.Copy(entries, s.entries)
	return ImplicitServices{entries}
}

// Acquire returns the destination of a new route to sites, which must be sorted: none, the only site, or a service whose ID has idFlags.
func (s ImplicitServices) Acquire(sites []mesh.SiteID, idFlags mesh.ServiceID) mesh.Destination {
	switch len(sites) {
	case 0:
		return mesh.Destination{}
	case 1:
		return mesh.Destination{Site: sites[0]}
	}
	var hash mesh.SiteID
	for _, site := range sites {
		hash = mesh.SiteID(hashSitePair(hash, site))
	}
	for ; ; hash++ { // linear probing
		id := mesh.ServiceID(hash)&serviceHashMask | idFlags
		entry, exists := s.entries[id]
		if !exists {
			entry.service = &Service{ID: id, Sites: slices.Clone(sites), FailoverDelay: DefaultFailoverDelay}
		}
		if slices.Equal(entry.service.Sites, sites) {
			s.entries[id] = implicitService{entry.service, entry.routeCount + 1}
			return mesh.Destination{Service: id}
		}
	}
}

// Release undoes one Acquire. It ignores a destination that is no service of s.
func (s ImplicitServices) Release(destination mesh.Destination) {
	if entry := s.entries[destination.Service]; entry.routeCount > 1 {
		s.entries[destination.Service] = implicitService{entry.service, entry.routeCount - 1}
	} else {
		delete(s.entries, destination.Service)
	}
}

// IsImplicit reports whether s stands for the sites that share a prefix. Such a service has no Name and no Prefixes.
func (s *Service) IsImplicit() bool { return s.ID&ImplicitServiceFlag != 0 }
