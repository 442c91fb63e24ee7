package config

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"

	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
	"pathmesh.example/pathmesh/internal/mesh"
)

// A shared service is the only way from one segment to another. Its prefixes are also routes of the segments with which it is shared,
// so a client's flow stays in the client's segment up to the service's site. That site's kernel masquerades it into the service's segment.

// IsSharedWith reports whether s has routes in segment although it belongs to another.
func (s *Service) IsSharedWith(segment mesh.SegmentID) bool {
	_, isShared := slices.BinarySearch(s.SharedWith, segment)
	return isShared
}

// GetPrefixes returns the routes of s, which may be nil, in segment.
func (s *Service) GetPrefixes(segment mesh.SegmentID) []netip.Prefix {
	if s == nil || s.Segment != segment && !s.IsSharedWith(segment) {
		return nil
	}
	return s.Prefixes
}

// SharedServices returns the services that are shared with any segment, in ID order. The caller must not modify the result.
func (v *inventory) SharedServices() []*Service { return v.sharedServices }

// IsSharedAddress reports whether the longest static prefix of segment that contains address is that of a service of another segment.
func (v *inventory) IsSharedAddress(segment mesh.SegmentID, address netip.Addr) bool {
	if len(v.sharedServices) == 0 || segment == mesh.DefaultSegment {
		return false
	}
	destination, _ := v.SegmentRoutes(segment).Lookup(address.Unmap())
	return v.IsSharedService(destination, segment)
}

// IsSharedService reports whether destination, that of a route of segment, is a service of another segment.
func (v *inventory) IsSharedService(destination mesh.Destination, segment mesh.SegmentID) bool {
	service := getByID(v.services, destination.Service)
	return service != nil && service.Segment != segment
}

func (v *inventory) indexSharedServices() {
	v.sharedServices = slices.DeleteFunc(slices.Collect(v.Services()), func(service *Service) bool { return len(service.SharedWith) == 0 })
}

// resolveServiceSegments sets the segments of service from spec.
func (b *inventoryBuilder) resolveServiceSegments(service *Service, spec ServiceSpec) (err error) {
	if !IsDefaultSegmentName(spec.Segment) {
		if service.Segment, err = b.internSegment(spec.Segment); err != nil {
			return yamlfile.PrefixPath("segment", err)
		}
	}
	for index, name := range spec.SharedWith {
		if IsDefaultSegmentName(name) {
			return yamlfile.Errorf(yamlfile.IndexPath("shared_with", index),
				"a service cannot be shared with the default segment; put it in that segment, and share it with the others")
		}
		id, err := b.internSegment(name)
		if err != nil {
			return yamlfile.PrefixPath(yamlfile.IndexPath("shared_with", index), err)
		}
		service.SharedWith = append(service.SharedWith, id)
	}
	slices.Sort(service.SharedWith)
	return nil
}

func (v *inventory) checkServiceSegments(service *Service) error {
	if service.Segment != mesh.DefaultSegment && !getByID(v.segments, service.Segment).exists {
		return newMissingSegmentError("segment", KindService, service.Name, v.SegmentName(service.Segment))
	}
	for index, id := range service.SharedWith {
		switch {
		case !getByID(v.segments, id).exists:
			return newMissingSegmentError("shared_with", KindService, service.Name, v.SegmentName(id))
		case id == service.Segment || index > 0 && id <= service.SharedWith[index-1]:
			return yamlfile.Errorf("shared_with", "service %q names segment %q twice, in segment or shared_with", service.Name, v.SegmentName(id))
		}
	}
	if index := slices.IndexFunc(service.Prefixes, IsDefaultRoute); index >= 0 && len(service.SharedWith) > 0 {
		return yamlfile.Errorf("shared_with", "service %q cannot be shared, because its default route %v contains every address of its segment",
			service.Name, service.Prefixes[index])
	}
	for _, id := range service.Sites {
		if site := v.Site(id); site != nil && !site.ListsSegment(service.Segment) {
			return yamlfile.Errorf("sites", "service %q is in segment %q, which its site %q does not have",
				service.Name, v.SegmentName(service.Segment), site.Name)
		}
	}
	return nil
}

func (v *inventory) appendServiceSegments(data []byte) []byte {
	services := slices.DeleteFunc(slices.Collect(v.Services()), func(service *Service) bool {
		return service.Segment == mesh.DefaultSegment && len(service.SharedWith) == 0
	})
	return appendList(data, services, func(data []byte, service *Service) []byte {
		return appendList(appendSegmentID(binary.AppendUvarint(data, uint64(service.ID)), service.Segment), service.SharedWith, appendSegmentID)
	})
}

func (d *snapshotDecoder) readServiceSegments(int) struct{} {
	id, segment := mesh.ServiceID(d.readCount(maxTableSize)), d.readSegmentID(0)
	sharedWith := readList(d, MaxSegmentCount, d.readSegmentID)
	if service := d.builder.Service(id); service != nil {
		service.Segment, service.SharedWith = segment, sharedWith
	} else {
		d.recordError(fmt.Errorf("segments of unknown service ID %d", id))
	}
	return struct{}{}
}
