// Package inventoryplan derives the edits that make the inventory equal to a file.
package inventoryplan

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/fields"
	"pathmesh.example/pathmesh/internal/config/hazard"
	"pathmesh.example/pathmesh/internal/config/policy"
)

// Export returns the inventory of current as a file. Only replicas keep their keys: an enrollment changes any other's without the file.
func Export(current *config.Config) config.InventorySpec {
	spec := exportWithKeys(current)
	for index, site := range spec.Sites {
		if !slices.Contains(spec.Replicas, site.Name) {
			spec.Sites[index].PublicKey = config.PublicKey{}
		}
	}
	spec.Sites = config.NestSites(spec.Sites)
	return spec
}

func exportWithKeys(current *config.Config) config.InventorySpec {
	addressSpace := current.AddressSpace()
	spec := config.InventorySpec{
		Carriers: current.Carriers(), Replicas: current.ListSiteNames(current.Replicas()), Operators: slices.Clone(current.Operators()),
		// A list that is not nil tells an empty address space from an omitted one.
		AddressSpace: append([]netip.Prefix{}, addressSpace.AddressSpace...), UnguardedPrefixes: addressSpace.UnguardedPrefixes,
	}
	spec.Applications = current.ExportApplications()
	spec.Segments = current.ListSegmentNames(slices.Collect(current.Segments()))
	if len(current.ListSettings()) > 0 {
		spec.Settings = current.ExportSettings()
	}
	for site := range current.Sites() {
		spec.Sites = append(spec.Sites, current.ExportSite(site))
	}
	for service := range current.Services() {
		spec.Services = append(spec.Services, current.ExportService(service))
	}
	return spec
}

// Plan is the difference between the inventory and a file.
type Plan struct {
	// Batches are the operations of one or more edits, in order.
	Batches [][]config.Operation
	// OmittedEntries describes the entries that the file lacks, and that no operation removes.
	OmittedEntries []string
}

// PlanApply gives each entry of desired exactly its fields. With prune it removes the other sites, services, operators and settings,
// without revoking their keys, so that a wrong file can be reverted. A hazard that is not allowed is an error.
func PlanApply(current *config.Config, desired config.InventorySpec, prune bool, allowed []config.Hazard) (Plan, error) {
	desired.Sites = config.FlattenSites(desired.Sites)
	if err := cmp.Or(checkReplicas(current, desired.Replicas), completeSites(current, desired.Sites)); err != nil {
		return Plan{}, err
	}
	draft, err := diffInventories(current, desired, prune)
	if err != nil {
		return Plan{}, err
	}
	next, err := current.ApplyUnverified(&config.Edit{Operations: draft.operations})
	if err != nil {
		return Plan{}, err
	}
	// The result has the stored spelling and order of every value, so a file that differs only in those changes nothing.
	final, err := diffInventories(current, exportWithKeys(next), true)
	if err != nil {
		return Plan{}, err
	}
	if _, err := hazard.Review(current, next, &config.Edit{Operations: final.operations, Allow: allowed}); err != nil {
		return Plan{}, err
	}
	batches, err := SplitIntoEdits(current, final.operations, allowed)
	return Plan{Batches: batches, OmittedEntries: draft.omittedEntries}, err
}

func checkReplicas(current *config.Config, names []string) error {
	expected := current.ListSiteNames(current.Replicas())
	isMissing := func(replica string) bool {
		return !slices.ContainsFunc(names, func(name string) bool { return policy.IsSameName(name, replica) })
	}
	if len(names) > 0 && (len(names) != len(expected) || slices.ContainsFunc(expected, isMissing)) {
		return fmt.Errorf("replicas is %q, expected %q: the five are permanent, and the file may be of another mesh", names, expected)
	}
	return nil
}

// completeSites fills in the uplinks' default names and the installed sites' keys. A file that predates a hardware swap must not undo it.
func completeSites(current *config.Config, sites []config.SiteSpec) error {
	for index := range sites {
		site := &sites[index]
		site.Uplinks, site.Segments = slices.Clone(site.Uplinks), maps.Clone(site.Segments)
		for name, spec := range site.Segments {
			site.Segments[name] = spec.OmitEmptyLists() // An edit that unsets the last list would remove the segment.
		}
		names := map[string]bool{}
		for index := range site.Uplinks {
			uplink := &site.Uplinks[index]
			if uplink.Name = cmp.Or(uplink.Name, uplink.Carrier); names[policy.FoldName(uplink.Name)] {
				return fmt.Errorf("site %q: uplink %q is defined twice", site.Name, uplink.Name)
			}
			names[policy.FoldName(uplink.Name)] = true
		}
		existing := current.SiteByName(site.Name)
		if !existing.IsInstalled() {
			continue
		}
		if site.PublicKey = cmp.Or(site.PublicKey, existing.PublicKey); site.PublicKey != existing.PublicKey {
			return fmt.Errorf("site %q has another public_key than the file, as after a hardware swap: "+
				"delete it from the file, or change it with 'pathmesh site set'", site.Name)
		}
	}
	return nil
}

// difference collects operations in an order in which each entry exists before another names it.
type difference struct {
	prune          bool
	operations     []config.Operation
	removals       []config.Operation
	omittedEntries []string
	err            error
}

func diffInventories(current *config.Config, desired config.InventorySpec, prune bool) (*difference, error) {
	existing, d := exportWithKeys(current), &difference{prune: prune}
	// A file that declares no address space keeps the one that 'pathmesh init' has proposed.
	addressSpace := current.AddressSpace()
	if desired.AddressSpace != nil {
		addressSpace.AddressSpace = append([]netip.Prefix(nil), desired.AddressSpace...)
	}
	if desired.AddressSpace != nil || desired.UnguardedPrefixes != nil {
		addressSpace.UnguardedPrefixes = desired.UnguardedPrefixes
	}
	d.operations = config.AppendUpdate(nil, config.KindAddressSpace, "", current.AddressSpace(), addressSpace)
	sites := slices.SortedStableFunc(slices.Values(desired.Sites), func(a, b config.SiteSpec) int { return rankSite(a) - rankSite(b) })
	diffEntries(d, config.KindCarrier, existing.Carriers, desired.Carriers, func(spec config.CarrierSpec) string { return spec.Name })
	diffEntries(d, config.KindSegment, current.ExportSegments(), desired.ListSegmentSpecs(), func(spec config.SegmentSpec) string { return spec.Name })
	diffEntries(d, config.KindApplication, existing.Applications, desired.Applications, func(spec policy.ApplicationSpec) string { return spec.Name })
	diffEntries(d, config.KindSite, existing.Sites, sites, func(spec config.SiteSpec) string { return spec.Name })
	diffEntries(d, config.KindService, existing.Services, desired.Services, func(spec config.ServiceSpec) string { return spec.Name })
	diffEntries(d, config.KindOperator, existing.Operators, desired.Operators, func(spec config.OperatorSpec) string { return spec.Name })
	d.diffSettings(current, desired.Settings)
	for index := range d.operations {
		d.operations[index].Changes = config.CollapseUplinkRemovals(unsetEmptyLists(d.operations[index].Changes))
	}
	slices.Reverse(d.removals) // services before their sites
	d.operations = append(d.operations, d.removals...)
	return d, d.err
}

// diffSettings follows the sites, which a scope may name.
func (d *difference) diffSettings(current *config.Config, desired *config.SettingsSpec) {
	scopes, err := desired.ListScopes()
	omitted := current.ListOmittedSettings(scopes)
	if d.prune {
		scopes = append(scopes, omitted...)
	} else {
		for _, entry := range omitted {
			d.omittedEntries = append(d.omittedEntries, fmt.Sprint(config.KindSettings, " ", entry.Scope))
		}
	}
	d.operations, d.err = append(d.operations, current.DiffSettings(scopes)...), errors.Join(d.err, err)
}

// unsetEmptyLists modifies changes in place. An edit cannot assign an empty list, which a file writes as [].
func unsetEmptyLists(changes []fields.Field) []fields.Field {
	for index := range changes {
		changes[index].Absent = changes[index].Value == ""
	}
	return changes
}

// rankSite orders the operations on sites. A relay precedes the sites that may need it for their paths, and a site its further gateways.
func rankSite(site config.SiteSpec) int {
	switch {
	case site.GatewayOf != "":
		return 2
	case site.Relay:
		return 0
	}
	return 1
}

func diffEntries[Spec any](d *difference, kind config.Kind, existing, desired []Spec, getName func(Spec) string) {
	existingByName, isDesired := map[string]Spec{}, map[string]bool{}
	for _, spec := range existing {
		existingByName[policy.FoldName(getName(spec))] = spec
	}
	for _, spec := range desired {
		name := getName(spec)
		switch previous, exists := existingByName[policy.FoldName(name)]; {
		case isDesired[policy.FoldName(name)]:
			d.err = errors.Join(d.err, fmt.Errorf("%s %q is defined twice", kind, name))
		case exists:
			d.operations = config.AppendUpdate(d.operations, kind, getName(previous), previous, spec)
		default:
			d.operations = append(d.operations, config.NewCreation(kind, name, spec))
		}
		isDesired[policy.FoldName(name)] = true
	}
	for _, spec := range existing {
		switch name := getName(spec); {
		case isDesired[policy.FoldName(name)] || kind == config.KindCarrier: // carriers are permanent
		case d.prune && (kind == config.KindService || kind == config.KindSegment || kind == config.KindApplication): // it has no key
			d.removals = append(d.removals, config.Operation{Action: config.ActionDelete, Kind: kind, Name: name})
		case d.prune:
			d.removals = append(d.removals, config.Operation{Action: config.ActionRemove, Kind: kind, Name: name})
		default:
			d.omittedEntries = append(d.omittedEntries, fmt.Sprint(kind, " ", name))
		}
	}
}
