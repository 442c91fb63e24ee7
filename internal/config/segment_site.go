package config

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"net/netip"
	"slices"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
	"pathmesh.example/pathmesh/internal/mesh"
)

// SiteSegmentSpec holds the addresses of a site in one segment other than the default one. Both lists may be empty.
// They need no address space, because a gateway sends no packet of such a segment to an uplink unencrypted.
type SiteSegmentSpec struct {
	Prefixes          []netip.Prefix `json:"prefixes,omitempty"`
	PermittedPrefixes []netip.Prefix `json:"permitted_prefixes,omitempty"`
}

// SiteSegment is an element of Site.Segments.
type SiteSegment struct {
	ID mesh.SegmentID
	SiteSegmentSpec
}

// OmitEmptyLists returns s with nil for an empty list, which is how a snapshot restores it.
func (s SiteSegmentSpec) OmitEmptyLists() SiteSegmentSpec {
	return SiteSegmentSpec{append([]netip.Prefix(nil), s.Prefixes...), append([]netip.Prefix(nil), s.PermittedPrefixes...)}
}

func (s SiteSegmentSpec) validate() error {
	return cmp.Or(policy.ValidatePrefixes("prefixes", s.Prefixes), validateRanges("permitted_prefixes", s.PermittedPrefixes, maxPermittedPrefixCount))
}

// findSegment returns the addresses of s, which may be nil, in segment, and whether s lists that segment or it is the default one.
func (s *Site) findSegment(segment mesh.SegmentID) (SiteSegmentSpec, bool) {
	if s == nil {
		return SiteSegmentSpec{}, false
	}
	if segment == mesh.DefaultSegment {
		return SiteSegmentSpec{s.Prefixes, s.PermittedPrefixes}, true
	}
	index, isListed := slices.BinarySearchFunc(s.Segments, segment, func(entry SiteSegment, id mesh.SegmentID) int { return cmp.Compare(entry.ID, id) })
	if !isListed {
		return SiteSegmentSpec{}, false
	}
	return s.Segments[index].SiteSegmentSpec, true
}

// ListsSegment reports whether s, which may be nil, may have LANs in segment.
func (s *Site) ListsSegment(segment mesh.SegmentID) bool {
	_, isListed := s.findSegment(segment)
	return isListed
}

// GetPrefixes returns the static prefixes of s, which may be nil, in segment.
func (s *Site) GetPrefixes(segment mesh.SegmentID) []netip.Prefix {
	spec, _ := s.findSegment(segment)
	return spec.Prefixes
}

// GetPermittedPrefixes returns the ranges within which s, which may be nil, may announce routes in segment.
func (s *Site) GetPermittedPrefixes(segment mesh.SegmentID) []netip.Prefix {
	spec, _ := s.findSegment(segment)
	return spec.PermittedPrefixes
}

// PermitsSegmentRoute reports whether s, which may be nil, may announce prefix in segment.
func (s *Site) PermitsSegmentRoute(segment mesh.SegmentID, prefix netip.Prefix) bool {
	return slices.ContainsFunc(s.GetPermittedPrefixes(segment), func(permitted netip.Prefix) bool { return CoversPrefix(permitted, prefix) })
}

// MayAnnounce reports whether s has permitted prefixes in any segment.
func (s *Site) MayAnnounce() bool {
	return len(s.PermittedPrefixes) > 0 || slices.ContainsFunc(s.Segments, func(entry SiteSegment) bool { return len(entry.PermittedPrefixes) > 0 })
}

// ListSiteSegments returns, in ascending order, the segments whose routes and packets the site with id gets: the default one,
// those that it lists, and those with which a service that it serves is shared. It returns nil for an unknown site.
func (v *inventory) ListSiteSegments(id mesh.SiteID) []mesh.SegmentID {
	site := v.Site(id)
	if site == nil {
		return nil
	}
	segments := []mesh.SegmentID{mesh.DefaultSegment}
	for _, entry := range site.Segments {
		segments = append(segments, entry.ID)
	}
	for _, service := range v.sharedServices {
		if slices.Contains(service.Sites, id) {
			segments = append(segments, service.SharedWith...)
		}
	}
	slices.Sort(segments)
	return slices.Compact(segments)
}

// HasSegment reports whether ListSiteSegments(id) contains segment. It does not allocate.
func (v *inventory) HasSegment(id mesh.SiteID, segment mesh.SegmentID) bool {
	return v.Site(id).ListsSegment(segment) || slices.ContainsFunc(v.sharedServices, func(service *Service) bool {
		return service.IsSharedWith(segment) && slices.Contains(service.Sites, id)
	})
}

// ListSitesWithNewSegments returns the sites that are installed in previous, and have a segment in c that they lack there.
func (c *Config) ListSitesWithNewSegments(previous *Config) (sites []mesh.SiteID) {
	if len(c.segments) == 0 || c.SharesInventory(previous) {
		return nil
	}
	for site := range previous.InstalledSites() {
		if slices.ContainsFunc(c.ListSiteSegments(site.ID), func(segment mesh.SegmentID) bool { return !previous.HasSegment(site.ID, segment) }) {
			sites = append(sites, site.ID)
		}
	}
	return sites
}

func (v *inventory) exportSiteSegments(site *Site) map[string]SiteSegmentSpec {
	if len(site.Segments) == 0 {
		return nil
	}
	specs := make(map[string]SiteSegmentSpec, len(site.Segments))
	for _, entry := range site.Segments {
		specs[v.SegmentName(entry.ID)] = entry.SiteSegmentSpec
	}
	return specs
}

func (b *inventoryBuilder) resolveSiteSegments(specs map[string]SiteSegmentSpec) (segments []SiteSegment, _ error) {
	if len(specs) > MaxSegmentCount {
		return nil, yamlfile.Errorf("segments", "segment count is %d, expected at most %d", len(specs), MaxSegmentCount)
	}
	for _, name := range slices.Sorted(maps.Keys(specs)) {
		id, err := b.internSegment(name)
		if err == nil && slices.ContainsFunc(segments, func(entry SiteSegment) bool { return entry.ID == id }) {
			err = fmt.Errorf("segment %q is listed twice", name)
		}
		if err := cmp.Or(err, specs[name].validate()); err != nil {
			return nil, yamlfile.PrefixPath("segments."+name, err)
		}
		segments = append(segments, SiteSegment{id, specs[name].OmitEmptyLists()})
	}
	slices.SortFunc(segments, func(a, b SiteSegment) int { return cmp.Compare(a.ID, b.ID) })
	return segments, nil
}

func appendSegmentID(data []byte, id mesh.SegmentID) []byte {
	return binary.AppendUvarint(data, uint64(id))
}

func (v *inventory) appendSiteSegments(data []byte) []byte {
	sites := slices.DeleteFunc(slices.Collect(v.Sites()), func(site *Site) bool { return len(site.Segments) == 0 })
	return appendList(data, sites, func(data []byte, site *Site) []byte {
		return appendList(appendSiteID(data, site.ID), site.Segments, func(data []byte, entry SiteSegment) []byte {
			return appendList(appendList(appendSegmentID(data, entry.ID), entry.Prefixes, appendPrefix), entry.PermittedPrefixes, appendPrefix)
		})
	})
}

func (d *snapshotDecoder) readSiteSegments(int) struct{} {
	id, previousID := d.readSiteID(0), mesh.DefaultSegment
	segments := readList(d, MaxSegmentCount, func(int) SiteSegment {
		entry := SiteSegment{d.readSegmentID(0), SiteSegmentSpec{d.readPrefixes(), d.readPrefixes()}}
		if d.recordError(entry.validate()); entry.ID <= previousID {
			d.recordError(fmt.Errorf("segment ID of site ID %d is %d, expected more than %d", id, entry.ID, previousID))
		}
		previousID = entry.ID
		return entry
	})
	if site := d.builder.Site(id); site != nil {
		site.Segments = segments
	} else {
		d.recordError(fmt.Errorf("segments of unknown site ID %d", id))
	}
	return struct{}{}
}
