package pathgroup

import (
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// Package legacy uses these methods to stand in for a site without wire.GroupVersion.

// ApplyRecord applies a record, as its receiver sees it, as if site had sent it in the update with sequence.
// It returns false if the record would have been deferred.
func (t *Table) ApplyRecord(now mesh.Time, site mesh.SiteID, sequence uint64, record *wire.GroupRecord) bool {
	return t.options.Config.Site(site) != nil && t.applyRecord(now, site, sequence, record)
}

// ActiveConfig returns the argument of the last SetConfig.
func (t *Table) ActiveConfig() *config.Config { return t.options.Config }

// FindOwnedGroup returns the owned group with label, or nil.
func (t *Table) FindOwnedGroup(label mesh.GroupLabel) *Group { return t.groups[label] }

// FindMirrorRoute returns the route of the mirror of the group that site has with label, or nil.
func (t *Table) FindMirrorRoute(site mesh.SiteID, label mesh.GroupLabel) *Route {
	_, route := t.directory.findMirror(mirrorKey{site, label})
	return route
}

// CountMirrorMembers returns the number of members of that mirror, which must exist.
func (t *Table) CountMirrorMembers(site mesh.SiteID, label mesh.GroupLabel) int {
	mirror, _ := t.directory.findMirror(mirrorKey{site, label})
	return len(mirror.members)
}

// ListMirrorLabels returns the labels of the mirrors of site.
func (t *Table) ListMirrorLabels(site mesh.SiteID) (labels []mesh.GroupLabel) {
	for _, group := range t.getSiteState(site).groups {
		if !group.IsOwned {
			labels = append(labels, group.Label)
		}
	}
	return labels
}
