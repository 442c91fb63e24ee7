package scenario

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	"pathmesh.example/pathmesh/internal/config/fields"
	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
)

func (s *Scenario) resolveInventoryEdit(event *Event, spec *inventoryEditSpec) error {
	if spec == nil {
		return nil
	}
	if spec.Sites.Role == roleLeader {
		return yamlfile.Errorf("sites.role", "an edit is signed before the run, so it cannot select the %s", roleLeader)
	}
	sites, err := s.selectSites(&spec.Sites, s.NewRandom("changed sites", event.Index))
	event.Edit.ChangedSites, event.Edit.SiteChanges = sites, spec.Set
	err = cmp.Or(
		yamlfile.PrefixPath("sites", err), checkLength("sites", len(sites), 0, maxChangedSiteCount), checkPresent("set", len(spec.Set) > 0))
	for _, site := range sites {
		err = cmp.Or(err, yamlfile.PrefixPath("set", s.checkSiteChanges(s.Topology.Site(site), spec.Set)))
	}
	return err
}

// checkSiteChanges permits only the fields that leave the set of paths as the ground truth has it.
func (s *Scenario) checkSiteChanges(site *Site, changes []fields.Field) error {
	spec := s.buildSiteSpec(site, func(UplinkID) netip.AddrPort { return netip.AddrPort{} })
	paths := []string{"region", "prefixes"}
	for _, uplink := range spec.Uplinks {
		paths = append(paths, "uplinks."+uplink.Carrier+".capacity", "uplinks."+uplink.Carrier+".metered")
	}
	for _, change := range changes {
		if !slices.Contains(paths, change.Path) {
			return fmt.Errorf("cannot set field %q of site %s, expected one of %v", change.Path, site.Name, paths)
		}
	}
	return fields.Apply(&spec, changes)
}
