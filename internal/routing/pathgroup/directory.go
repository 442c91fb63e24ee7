package pathgroup

import (
	"sync"
	"sync/atomic"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// siteShareFactor is how many times the free amount of mirrors or inbound members one site may hold.
// A site alone can take eight ninths, and no number of sites leaves a small one without room.
const siteShareFactor = 8

// Class is what the flows of a group have in common before a path is chosen.
type Class struct {
	Segment     mesh.SegmentID
	Destination mesh.Destination
	Policy      policy.ID
	// FormerSite is the site of the service at which the flow has been, or 0. Such a flow needs a placement of its own.
	FormerSite mesh.SiteID
	// MayHaveSecondPath means that the data plane and the rate of each flow allow a second path.
	MayHaveSecondPath bool
}

// Directory is the data plane's view of a Table. It is safe for concurrent use.
type Directory struct {
	// routes is indexed by slot. Growing it publishes a copy, so readers need no lock.
	routes atomic.Pointer[[]atomic.Pointer[Route]]

	// mutex guards the fields below, and serializes the writers of routes.
	mutex          sync.RWMutex
	store          *store
	lastSerial     uint32
	openGroups     map[Class]openGroup
	mirrors        map[mirrorKey]mirrorEntry
	mirrorCounts   map[mesh.SiteID]int
	maxMirrors     int
	changedMirrors []*Group // by the data plane, since takeChangedMirrors
}

// openGroup is a decision that new flows may share.
type openGroup struct {
	handle     Handle
	version    uint64    // that made the placement
	expiryTime mesh.Time // of its round trips (P3) or its oldest sample (P4), whichever is first
}

type mirrorKey struct {
	site  mesh.SiteID
	label mesh.GroupLabel
}

type mirrorEntry struct {
	handle    Handle
	group     *Group // only the core reads its fields
	isChanged bool   // group is in changedMirrors
}

func newDirectory(store *store, maxMirrors int, lastSerial uint32) *Directory {
	d := &Directory{
		store: store, lastSerial: lastSerial, maxMirrors: maxMirrors,
		openGroups: make(map[Class]openGroup), mirrors: make(map[mirrorKey]mirrorEntry), mirrorCounts: make(map[mesh.SiteID]int),
	}
	d.routes.Store(new([]atomic.Pointer[Route]))
	return d
}

// FindRoute returns the current route of the group or mirror with handle, or nil if that has ended. It takes no lock.
func (d *Directory) FindRoute(handle Handle) *Route {
	if routes := *d.routes.Load(); int(handle.getSlot()) < len(routes) {
		if route := routes[handle.getSlot()].Load(); route != nil && route.Handle == handle {
			return route
		}
	}
	return nil
}

// JoinGroup returns the route of the group that a new flow of class may join at now. version is the one that classified
// the flow. If it returns nil, the core must decide: see Table.OpenGroup.
func (d *Directory) JoinGroup(now mesh.Time, class Class, version uint64) *Route {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if open := d.openGroups[class]; now < open.expiryTime && open.version == version {
		return d.FindRoute(open.handle)
	}
	return nil
}

// ObservePacket takes the header of an authenticated packet that arrived on path, of a group that its sender owns. It creates the
// mirror or applies a newer epoch, and returns its route. It returns nil if the packet does not show the paths of a new mirror,
// or the sender has too many. cached is the route that the packet's connection has, and may be nil.
func (d *Directory) ObservePacket(path mesh.Path, header *wire.FlowHeader, cached *Route) *Route {
	key := mirrorKey{path.Site, header.Label}
	if cached == nil || cached.IsOwned || (mirrorKey{cached.Site(), cached.Label}) != key {
		_, cached = d.findMirror(key)
	}
	paths := header.Paths
	if paths.Primary.Site == 0 && header.Role == wire.RoleOriginal {
		paths.Primary = path
	}
	if header.Label == 0 || paths.Primary.Site == 0 || cached != nil && !header.Epoch.IsAfter(cached.Epoch) {
		return cached
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	state := wire.GroupState{Segment: header.Segment}
	if current := d.FindRoute(d.mirrors[key].handle); current != nil {
		if !header.Epoch.IsAfter(current.Epoch) {
			return current
		}
		state = current.GroupState
	}
	// The owner sends nothing while the group is suspended.
	state.Epoch, state.Paths, state.IsSuspended = header.Epoch, paths, false
	entry := d.storeMirrorLocked(key, &state)
	if entry.group != nil && !entry.isChanged {
		entry.isChanged = true
		d.mirrors[key], d.changedMirrors = entry, append(d.changedMirrors, entry.group)
	}
	return d.FindRoute(entry.handle)
}

// findMirror returns nil if there is none.
func (d *Directory) findMirror(key mirrorKey) (*Group, *Route) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	entry := d.mirrors[key]
	return entry.group, d.FindRoute(entry.handle)
}

// applyRecord gives a mirror the state of a record, unless its epoch is newer. It returns nil if the site has too many mirrors.
func (d *Directory) applyRecord(key mirrorKey, state *wire.GroupState) *Group {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	entry := d.mirrors[key]
	if current := d.FindRoute(entry.handle); current != nil && (current.Epoch.IsAfter(state.Epoch) || current.GroupState == *state) {
		return entry.group
	}
	return d.storeMirrorLocked(key, state).group
}

// storeMirrorLocked creates or updates a mirror. It returns the zero value if the site has too many.
func (d *Directory) storeMirrorLocked(key mirrorKey, state *wire.GroupState) mirrorEntry {
	entry, route := d.mirrors[key], &Route{GroupState: *state, Label: key.label}
	switch {
	case entry.group != nil:
		route.Handle, route.usage = entry.handle, d.FindRoute(entry.handle).usage
	case d.mirrorCounts[key.site] >= siteShareFactor*(d.maxMirrors-len(d.mirrors)):
		return mirrorEntry{}
	default:
		route.Handle, route.usage = d.allocateHandleLocked(), new(usage)
		entry = d.addMirrorLocked(route)
	}
	d.store.writeSlot(&slotContent{
		handle: route.Handle, site: key.site, record: wire.GroupRecord{Kind: wire.RecordReturn, Label: key.label, State: *state},
	})
	d.publishLocked(route)
	return entry
}

func (d *Directory) addMirrorLocked(route *Route) mirrorEntry {
	entry := mirrorEntry{handle: route.Handle, group: &Group{Route: route}}
	d.mirrors[mirrorKey{route.Site(), route.Label}] = entry
	d.mirrorCounts[route.Site()]++
	return entry
}

func (d *Directory) takeChangedMirrors() (mirrors []*Group) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, mirror := range d.changedMirrors {
		if key := (mirrorKey{mirror.Site(), mirror.Label}); d.mirrors[key].group == mirror {
			d.mirrors[key], mirrors = mirrorEntry{handle: mirror.Handle, group: mirror}, append(mirrors, mirror)
		}
	}
	d.changedMirrors = nil
	return mirrors
}

func (d *Directory) allocateHandle() Handle {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.allocateHandleLocked()
}

func (d *Directory) allocateHandleLocked() Handle {
	d.lastSerial++
	return newHandle(d.store.allocateSlot(), d.lastSerial)
}

// storeSlot writes content, and then publishes route unless that is nil.
func (d *Directory) storeSlot(content *slotContent, route *Route) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.store.writeSlot(content)
	if route != nil {
		d.publishLocked(route)
	}
}

func (d *Directory) publishLocked(route *Route) {
	routes, slot := *d.routes.Load(), int(route.Handle.getSlot())
	if slot >= len(routes) {
		grown := make([]atomic.Pointer[Route], 2*slot)
		for index := range routes {
			grown[index].Store(routes[index].Load())
		}
		routes = grown
		d.routes.Store(&grown)
	}
	routes[slot].Store(route)
}

// freeSlot ends the group, mirror or member with handle.
func (d *Directory) freeSlot(handle Handle) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if route := d.FindRoute(handle); route != nil {
		(*d.routes.Load())[handle.getSlot()].Store(nil)
		if site := route.Site(); !route.IsOwned {
			delete(d.mirrors, mirrorKey{site, route.Label})
			if d.mirrorCounts[site]--; d.mirrorCounts[site] == 0 {
				delete(d.mirrorCounts, site)
			}
		}
	}
	d.store.freeSlot(handle.getSlot())
}

func (d *Directory) allowJoins(class Class, open openGroup) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.openGroups[class] = open
}

func (d *Directory) suspendJoins(class Class, handle Handle) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.openGroups[class].handle == handle {
		delete(d.openGroups, class)
	}
}

func (d *Directory) suspendAllJoins() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	clear(d.openGroups)
}
