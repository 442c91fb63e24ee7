package config

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"slices"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
	"pathmesh.example/pathmesh/internal/mesh"
)

// A segment is an isolated set of LANs, routes and flows. The default segment always exists, and every site has it.
// Any other name keeps its ID for good, also while it is deleted. So an ID means the same to gateways on different versions,
// and the operations of an edit may name a segment before the one that creates it.

// KindSegment is the kind of the segments other than the default one.
const KindSegment Kind = "segment"

// LevelSegments is the feature level that adds segments.
const LevelSegments FeatureLevel = 5

const (
	// MaxSegmentCount is the number of segments that a mesh may have besides the default one.
	MaxSegmentCount = 128
	// MaxSegmentID keeps an ID within 12 bits of a packet mark, and leaves a value for each uplink.
	MaxSegmentID mesh.SegmentID = 1<<12 - 1 - mesh.MaxUplinks
)

// SegmentSpec is the entry of KindSegment.
type SegmentSpec struct {
	Name string `json:"name"`
}

func (s SegmentSpec) getName() string { return s.Name }

type segmentEntry struct {
	name   string
	exists bool
}

// Segments iterates over the IDs of the segments other than the default one, in ascending order.
func (v *inventory) Segments() iter.Seq[mesh.SegmentID] {
	return func(yield func(mesh.SegmentID) bool) {
		for index, entry := range v.segments {
			if entry.exists && !yield(mesh.SegmentID(index+1)) {
				return
			}
		}
	}
}

// SegmentName returns the name of the segment with id, which may be deleted, or "" if the ID is unknown.
func (v *inventory) SegmentName(id mesh.SegmentID) string {
	if id == mesh.DefaultSegment {
		return policy.DefaultSegmentName
	}
	return getByID(v.segments, id).name
}

// SegmentByName returns the ID of the segment with name, ignoring case. The empty name is that of the default segment.
func (v *inventory) SegmentByName(name string) (id mesh.SegmentID, exists bool) {
	if IsDefaultSegmentName(name) {
		return mesh.DefaultSegment, true
	}
	id = v.findSegmentID(name)
	return id, getByID(v.segments, id).exists
}

// IsDefaultSegmentName reports whether name is empty or names the default segment.
func IsDefaultSegmentName(name string) bool {
	return name == "" || policy.IsSameName(name, policy.DefaultSegmentName)
}

// findSegmentID also finds a deleted segment. It returns 0 for a name that has no ID.
func (v *inventory) findSegmentID(name string) mesh.SegmentID {
	return mesh.SegmentID(1 + slices.IndexFunc(v.segments, func(entry segmentEntry) bool { return policy.IsSameName(entry.name, name) }))
}

// ListSegmentNames returns the names of the segments with ids.
func (v *inventory) ListSegmentNames(ids []mesh.SegmentID) (names []string) {
	for _, id := range ids {
		names = append(names, v.SegmentName(id))
	}
	return names
}

// ExportSegments returns the file form of the segments other than the default one.
func (v *inventory) ExportSegments() (specs []SegmentSpec) {
	for id := range v.Segments() {
		specs = append(specs, SegmentSpec{v.SegmentName(id)})
	}
	return specs
}

// ListSegmentSpecs returns the entries of s.Segments.
func (s *InventorySpec) ListSegmentSpecs() (specs []SegmentSpec) {
	for _, name := range s.Segments {
		if !policy.IsSameName(name, policy.DefaultSegmentName) {
			specs = append(specs, SegmentSpec{name})
		}
	}
	return specs
}

func (b *inventoryBuilder) segmentTable() entryTable[SegmentSpec] {
	return entryTable[SegmentSpec]{
		get: func(name string) (SegmentSpec, bool) {
			return SegmentSpec{name}, getByID(b.segments, b.findSegmentID(name)).exists
		},
		put: func(spec SegmentSpec) error {
			id, err := b.internSegment(spec.Name)
			if err == nil {
				b.segments[id-1].exists = true
			}
			return err
		},
		delete: func(name string) error {
			b.segments[b.findSegmentID(name)-1].exists = false
			return nil
		},
	}
}

// internSegment returns the ID of name, which need not exist until the inventory is built, and must not be the default one.
func (b *inventoryBuilder) internSegment(name string) (mesh.SegmentID, error) {
	if id := b.findSegmentID(name); id != 0 {
		return id, nil
	}
	if policy.IsSameName(name, policy.DefaultSegmentName) {
		return 0, fmt.Errorf("segment %q is built in, and every site has it; expected another name", policy.DefaultSegmentName)
	}
	id := len(b.segments) + 1
	return mesh.SegmentID(id), cmp.Or(policy.ValidateSegmentName(name), putByID(&b.segments, id, segmentEntry{name: name}, int(MaxSegmentID)))
}

func (t *transaction) checkSegmentLevel(operation Operation) error {
	if operation.Kind == KindSegment && t.base.FeatureLevel < LevelSegments {
		return fmt.Errorf("a segment %w", t.base.newLevelError(LevelSegments))
	}
	return nil
}

// checkSegments returns an error if there are too many segments, or if a site or a service names one that does not exist.
func (v *inventory) checkSegments() error {
	if count := len(slices.Collect(v.Segments())); count > MaxSegmentCount {
		return yamlfile.Errorf("segments", "segment count is %d, expected at most %d besides the default one", count, MaxSegmentCount)
	}
	for site := range v.Sites() {
		for _, entry := range site.Segments {
			if !getByID(v.segments, entry.ID).exists {
				return newMissingSegmentError(formatEntryPath("sites", site.ID)+".segments", KindSite, site.Name, v.SegmentName(entry.ID))
			}
		}
	}
	for service := range v.Services() {
		if err := v.checkServiceSegments(service); err != nil {
			return yamlfile.PrefixPath(formatEntryPath("services", service.ID), err)
		}
	}
	return nil
}

// checkPolicySegments refuses a policy for a segment that does not exist, because a misspelled denial would deny nothing.
func (c *Config) checkPolicySegments() error {
	for index, entry := range c.Policies.All() {
		for _, name := range entry.ListSegments() {
			if _, exists := c.SegmentByName(name); !exists {
				return newMissingSegmentError(yamlfile.IndexPath("policies", index)+".match.segments", KindPolicy, entry.Name, name)
			}
		}
	}
	return nil
}

func newMissingSegmentError(path string, kind Kind, name, segmentName string) error {
	return yamlfile.Errorf(path, "%s %q names segment %q, which would not exist; see 'pathmesh segment list'", kind, name, segmentName)
}

// diffSegments returns the operations that turn the segments of from into those of to.
func diffSegments(from, to *inventory) (operations []Operation) {
	for id := mesh.SegmentID(1); int(id) <= max(len(from.segments), len(to.segments)); id++ {
		switch source, target := getByID(from.segments, id), getByID(to.segments, id); {
		case target.exists && !source.exists:
			operations = append(operations, NewCreation(KindSegment, target.name, SegmentSpec{}))
		case source.exists && !target.exists:
			operations = append(operations, newDeletion(KindSegment, source.name, SegmentSpec{}))
		}
	}
	return operations
}

// appendSegments appends extensionSegments, unless the mesh never had a segment.
func (v *inventory) appendSegments(data []byte) []byte {
	if len(v.segments) == 0 {
		return data
	}
	data = appendList(append(data, extensionSegments), v.segments, func(data []byte, entry segmentEntry) []byte {
		return append(appendString(data, entry.name), encodeFlag(entry.exists, 1))
	})
	return v.appendServiceSegments(v.appendSiteSegments(data))
}

func (d *snapshotDecoder) readSegments() {
	readList(d, int(MaxSegmentID), func(index int) struct{} {
		name := d.readString()
		id, err := d.builder.internSegment(name)
		if err == nil && int(id) != index+1 {
			err = fmt.Errorf("segment %q is listed twice", name)
		}
		if d.recordError(err); err == nil {
			d.builder.segments[index].exists = d.readCount(math.MaxInt8) != 0
		}
		return struct{}{}
	})
	readList(d, len(d.builder.sites), d.readSiteSegments)
	readList(d, len(d.builder.services), d.readServiceSegments)
}

func (d *snapshotDecoder) readSegmentID(int) mesh.SegmentID {
	return mesh.SegmentID(d.readCount(len(d.builder.segments)))
}
