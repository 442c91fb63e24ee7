package config

import (
	"encoding/binary"
	"fmt"
	"slices"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

// A site whose only working uplink is removed never receives that edit, and keeps sending from the uplink's index.
// So an uplink that is added again under its name returns to that index, which reconnects the site.

// levelUplinkRestoration records the names of removed uplinks.
const levelUplinkRestoration FeatureLevel = 4

// CheckUplinksRestorable returns an error if an uplink that is removed from c would not get its index back.
func (c *Config) CheckUplinksRestorable() error {
	if c.FeatureLevel < levelUplinkRestoration {
		return c.newLevelError(levelUplinkRestoration)
	}
	return nil
}

// assignUplinkIndexes arranges the uplinks of s so that each one that previous has, or had last at a vacant index, keeps
// its index. A new uplink takes an index that was never used if there is one, because a
// peer on an older version still associates a vacant index with the removed uplink.
func (s *Site) assignUplinkIndexes(previous *Site) {
	assigned := make([]Uplink, len(previous.Uplinks), max(len(previous.Uplinks), len(s.Uplinks)))
	var added []Uplink
	for _, uplink := range s.Uplinks {
		hasName := func(name string) bool { return policy.IsSameName(name, uplink.Name) }
		if index := slices.IndexFunc(previous.listLastUplinkNames(), hasName); index >= 0 {
			assigned[index] = uplink
		} else {
			added = append(added, uplink)
		}
	}
	for _, uplink := range added {
		if len(assigned) < mesh.MaxUplinks {
			assigned = append(assigned, uplink)
		} else {
			assigned[slices.Index(assigned, Uplink{})] = uplink
		}
	}
	s.Uplinks = assigned
}

// listLastUplinkNames returns, by index, the name of the uplink or of the removed one, or "" if that is not recorded.
func (s *Site) listLastUplinkNames() []string {
	names := make([]string, len(s.Uplinks))
	for index := range s.Uplinks {
		if names[index] = s.Uplinks[index].Name; s.Uplinks[index].IsVacant() && s.removedUplinkNames != nil {
			names[index] = s.removedUplinkNames[index]
		}
	}
	return names
}

func (s *Site) recordRemovedUplinks(previous *Site) {
	for index, name := range previous.listLastUplinkNames() {
		if s.Uplinks[index].IsVacant() && name != "" {
			s.setRemovedUplinkName(index, name)
		}
	}
}

func (s *Site) setRemovedUplinkName(index int, name string) {
	if s.removedUplinkNames == nil {
		s.removedUplinkNames = new([mesh.MaxUplinks]string)
	}
	s.removedUplinkNames[index] = name
}

func (v *inventory) appendRemovedUplinks(data []byte) []byte {
	var entries []byte
	var entryCount uint64
	for site := range v.Sites() {
		for index := 0; site.removedUplinkNames != nil && index < len(site.Uplinks); index++ {
			if name := site.removedUplinkNames[index]; name != "" {
				entries = appendString(append(binary.AppendUvarint(entries, uint64(site.ID)), byte(index)), name)
				entryCount++
			}
		}
	}
	if entryCount == 0 {
		return data
	}
	return append(binary.AppendUvarint(append(data, extensionRemovedUplinks), entryCount), entries...)
}

func (d *snapshotDecoder) readRemovedUplink(int) struct{} {
	id, index, name := mesh.SiteID(d.readCount(len(d.builder.sites))), int(d.ReadUint8()), d.readString()
	if site := d.builder.Site(id); site != nil && index < len(site.Uplinks) && site.Uplinks[index].IsVacant() && name != "" {
		site.setRemovedUplinkName(index, name)
	} else {
		d.recordError(fmt.Errorf("removed uplink %.128q has index %d, which is not vacant at site ID %d", name, index, id))
	}
	return struct{}{}
}
