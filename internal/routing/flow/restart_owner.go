package flow

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// A restarted site that waits for a packet of an owner gets its bindings after one and a half round trips: that packet, the
// initiation, and the response. P6 allows one, so the site starts the handshakes itself, on the paths of its former bindings.

// A hub with over maxImmediateContacts such paths waits for hubContactDelay, so that its budget of handshakes goes first to the owners
// that it hears. P6's second starts at most 2 s after the restart, which leaves time for that.
const (
	maxImmediateContacts = 256
	hubContactDelay      = 2300 * time.Millisecond
)

const (
	// maxSweptSites is the size of the largest mesh in which a site without a summary contacts every other, if it is cut off.
	maxSweptSites = 64
	// sweepDelay is the time after the start at which that is decided. After a shorter outage, the owners' packets come in time.
	sweepDelay = 2*time.Second - pollInterval
)

// assumeAllOwners makes every site a former owner, on every tunnel, if the mesh is small and no site has answered since the start.
func (t *Table) assumeAllOwners() {
	previous, local := &t.summary.previous, t.config.Site(t.site)
	if local == nil || t.config.SiteCount() > maxSweptSites {
		return
	}
	for site := range t.config.InstalledSites() {
		if site.ID != t.site && t.sender.GetWireVersion(site.ID) != 0 {
			return
		}
	}
	for site := range t.config.InstalledSites() {
		for index := range len(local.Uplinks) * len(site.Uplinks) {
			path := mesh.Path{Site: site.ID, Local: mesh.UplinkIndex(index / len(site.Uplinks)), Remote: mesh.UplinkIndex(index % len(site.Uplinks))}
			if site.ID != t.site && t.config.HasPath(t.site, path) {
				previous.inboundPaths = append(previous.inboundPaths, path)
			}
		}
	}
}

func (s *summaryState) addInboundPath(path mesh.Path) {
	if _, exists := s.inboundPaths[path]; !exists {
		s.isMarkerStale, s.isFileStale = true, true
	}
	s.inboundPaths[path] = s.scanCount
}

// listInboundPaths returns the paths for the next summary.
func (s *summaryState) listInboundPaths() []mesh.Path {
	return slices.AppendSeq(slices.Clone(s.previous.inboundPaths), maps.Keys(s.inboundPaths))
}

// sortPaths returns the distinct paths in a deterministic order.
func sortPaths(paths []mesh.Path) []mesh.Path {
	slices.SortFunc(paths, func(a, b mesh.Path) int {
		return cmp.Or(cmp.Compare(a.Site, b.Site), cmp.Compare(a.Relay, b.Relay), slices.Compare(listUplinks(a), listUplinks(b)))
	})
	return slices.Compact(paths)
}

func listUplinks(path mesh.Path) []mesh.UplinkIndex {
	return []mesh.UplinkIndex{path.Local, path.Remote, path.RelayIn, path.RelayOut}
}

// contactFormerOwners sends an empty update on each path of a former binding, until its site has a session.
func (t *Table) contactFormerOwners(now mesh.Time) {
	previous := &t.summary.previous
	if !previous.hasInboundPaths && now.Sub(t.bootTime) >= sweepDelay {
		previous.hasInboundPaths = true
		t.assumeAllOwners()
	}
	previous.inboundPaths = slices.DeleteFunc(previous.inboundPaths, func(path mesh.Path) bool {
		return t.haveBindingsExpired(now) || t.sender.GetWireVersion(path.Site) != 0
	})
	if len(previous.inboundPaths) > maxImmediateContacts && now.Sub(t.bootTime) < hubContactDelay {
		return
	}
	for _, path := range previous.inboundPaths {
		if t.hasPath(path) {
			t.writer.Reset(t.newUntrackedHeader(now, t.getPeer(now, path.Site)))
			t.sender.Send(now, path, mesh.Urgent, t.writer.Bytes())
		}
	}
}
