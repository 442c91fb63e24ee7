package config

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
	"pathmesh.example/pathmesh/internal/mesh"
)

// inventoryBuilder is a modifiable copy of an inventory. It shares the entries of base, and so
// replaces an entry instead of modifying it. Its derived fields are invalid until build returns.
//
// For each kind of entry, get returns the file form (with only the name set if the
// entry does not exist), put adds or replaces the entry, and delete removes an existing one.
type inventoryBuilder struct {
	*inventory
	ownsSettings     bool // the map is no longer that of base
	base             *inventory
	applicationSpecs []policy.ApplicationSpec // see applicationTable
	addedSites       map[string]mesh.SiteID   // by folded name
	featureLevel     FeatureLevel             // of the version that an edit is applied to
}

func newInventoryBuilder(base *inventory) *inventoryBuilder {
	return &inventoryBuilder{base: base, addedSites: map[string]mesh.SiteID{}, inventory: &inventory{
		regions: slices.Clone(base.regions), networks: slices.Clone(base.networks), carriers: slices.Clone(base.carriers),
		sites: slices.Clone(base.sites), services: slices.Clone(base.services), replicas: base.replicas, segments: slices.Clone(base.segments),
		operators: slices.Clone(base.operators), revokedKeys: slices.Clone(base.revokedKeys), settings: base.settings,
		removedPrefixes: base.removedPrefixes, releasedPrefixes: base.releasedPrefixes, addressSpace: base.addressSpace, applications: base.applications,
	}}
}

func (b *inventoryBuilder) build() (*inventory, error) {
	changedKeyCount := 0
	for _, id := range b.base.replicas {
		if b.Site(id).PublicKey != b.base.Site(id).PublicKey {
			changedKeyCount++
		}
	}
	if changedKeyCount > 1 {
		return nil, fmt.Errorf("the edit changes the keys of %d replicas, expected at most 1, so that a majority can sign the result",
			changedKeyCount)
	}
	if err := cmp.Or(b.expandClusters(), b.compileApplications()); err != nil {
		return nil, err
	}
	if err := b.finalize(b.base); err != nil {
		return nil, err
	}
	return b.inventory, b.checkAddressSpace()
}

// putByID stores entry under id, which is an existing ID or the next one.
func putByID[Entry any](entries *[]Entry, id int, entry Entry, maxCount int) error {
	switch {
	case id <= len(*entries):
		(*entries)[id-1] = entry
	case id > maxCount:
		return fmt.Errorf("entry count exceeds the maximum of %d", maxCount)
	default:
		*entries = append(*entries, entry)
	}
	return nil
}

// internName returns the ID of name in names, and appends name if it is new.
func internName(names *[]string, name string) (int, error) {
	if index := slices.IndexFunc(*names, func(other string) bool { return policy.IsSameName(other, name) }); index >= 0 {
		return index + 1, nil
	}
	id := len(*names) + 1
	return id, cmp.Or(policy.ValidateName(name), putByID(names, id, name, maxTableSize))
}

func (b *inventoryBuilder) getCarrier(name string) (CarrierSpec, bool) {
	if id := b.findCarrier(name); id != 0 {
		return getByID(b.carriers, id).CarrierSpec, true
	}
	return CarrierSpec{Name: name}, false
}

func (b *inventoryBuilder) putCarrier(spec CarrierSpec) error {
	if existing, exists := b.getCarrier(spec.Name); exists {
		if existing == spec {
			return nil
		}
		return errCarrierImmutable
	}
	if !spec.Transport.IsValid() {
		return yamlfile.Errorf("transport", "a transport is required: private, broadband or cellular")
	}
	networkID, err := internName(&b.networks, spec.Network)
	if err := cmp.Or(yamlfile.PrefixPath("name", policy.ValidateName(spec.Name)), yamlfile.PrefixPath("network", err)); err != nil {
		return err
	}
	spec.Network = b.networks[networkID-1]
	return putByID(&b.carriers, len(b.carriers)+1, carrier{spec, NetworkID(networkID)}, maxTableSize)
}

// errCarrierImmutable keeps the meaning of a CarrierID the same for gateways on different versions.
var errCarrierImmutable = errors.New("a carrier cannot be changed or deleted; add another carrier and move the uplinks to it")

func (b *inventoryBuilder) deleteCarrier(string) error { return errCarrierImmutable }

func (b *inventoryBuilder) resolveSite(name string) *Site {
	if id, ok := b.addedSites[policy.FoldName(name)]; ok {
		return b.Site(id)
	}
	if site := b.base.SiteByName(name); site != nil {
		return b.Site(site.ID)
	}
	return nil
}

func (b *inventoryBuilder) resolveSites(path string, names []string) ([]mesh.SiteID, error) {
	ids := make([]mesh.SiteID, len(names))
	for index, name := range names {
		site := b.resolveSite(name)
		if site == nil {
			return nil, yamlfile.Errorf(yamlfile.IndexPath(path, index), "site %q does not exist", name)
		}
		if slices.Contains(ids[:index], site.ID) {
			return nil, yamlfile.Errorf(yamlfile.IndexPath(path, index), "site %q is listed twice", name)
		}
		ids[index] = site.ID
	}
	return ids, nil
}

func (b *inventoryBuilder) getSite(name string) (SiteSpec, bool) {
	if site := b.resolveSite(name); site != nil {
		return b.ExportSite(site), true
	}
	return SiteSpec{Name: name}, false
}

func (b *inventoryBuilder) putSite(spec SiteSpec) error {
	first, err := b.resolveCluster(&spec)
	if err != nil {
		return err
	}
	var cluster Cluster
	if first != nil {
		spec.Region, cluster = first.Region, Cluster{first.ID, first.Name}
	}
	regionID, err := internName(&b.regions, spec.Region)
	if err != nil {
		return yamlfile.PrefixPath("region", err)
	}
	site := &Site{
		ID: b.MaxSiteID() + 1, Name: spec.Name, RegionID: RegionID(regionID), Region: b.regions[regionID-1],
		Relay: spec.Relay, PublicKey: spec.PublicKey, Prefixes: spec.Prefixes, Cluster: cluster,
		SiteRouting: SiteRouting{spec.PermittedPrefixes, spec.RoutePreference, spec.RoutePreferenceByRegion},
	}
	if site.Uplinks, err = b.resolveUplinks(spec.Uplinks); err != nil {
		return err
	}
	if site.Segments, err = b.resolveSiteSegments(spec.Segments); err != nil {
		return err
	}
	if err := site.validate(); err != nil {
		return err
	}
	if previous := b.resolveSite(spec.Name); previous != nil {
		if site.IsPlanned() && !previous.IsPlanned() {
			return yamlfile.Errorf("public_key", "a public key is required once a site is installed; set another, or revoke the site")
		}
		site.ID, site.tokenGeneration = previous.ID, previous.tokenGeneration
		site.assignUplinkIndexes(previous)
		if b.featureLevel >= levelUplinkRestoration {
			site.recordRemovedUplinks(previous)
		}
	} else {
		b.addedSites[policy.FoldName(site.Name)] = site.ID
	}
	return putByID(&b.sites, int(site.ID), site, maxSiteCount)
}

func (b *inventoryBuilder) resolveUplinks(specs []UplinkSpec) ([]Uplink, error) {
	if err := checkUplinkCount(len(specs)); err != nil {
		return nil, err
	}
	uplinks := make([]Uplink, len(specs))
	for index, spec := range specs {
		carrierName := cmp.Or(spec.Carrier, spec.Name)
		carrierID := b.findCarrier(carrierName)
		if carrierID == 0 {
			return nil, yamlfile.Errorf(yamlfile.IndexPath("uplinks", index)+".carrier", "carrier %q does not exist", carrierName)
		}
		uplinks[index] = b.newUplink(carrierID, spec)
	}
	return uplinks, nil
}

// newUplink returns the uplink of spec with the properties of the existing carrier carrierID.
func (v *inventory) newUplink(carrierID CarrierID, spec UplinkSpec) Uplink {
	entry := &v.carriers[carrierID-1]
	if spec.Name == "" || policy.IsSameName(spec.Name, entry.Name) {
		spec.Name = GetDefaultUplinkName(entry.Name)
	}
	return Uplink{
		Name: spec.Name, Carrier: entry.Name, CarrierID: carrierID,
		NetworkID: entry.networkID, Transport: entry.Transport,
		Capacity: spec.Capacity, DownloadCapacity: spec.DownloadCapacity, Metered: spec.Metered, NAT: spec.NAT, Endpoint: spec.Endpoint,
	}
}

// GetDefaultUplinkName returns the name of an uplink of carrierName that is given none.
func GetDefaultUplinkName(carrierName string) string {
	return strings.ReplaceAll(carrierName, ".", "-")
}

func (b *inventoryBuilder) revokeSite(name string) error {
	if site := b.resolveSite(name); !site.IsPlanned() {
		b.revokedKeys = append(b.revokedKeys, site.PublicKey)
	}
	return b.removeSite(name)
}

// removeSite also removes the site from its services.
func (b *inventoryBuilder) removeSite(name string) error {
	site := b.resolveSite(name)
	if b.IsReplica(site.ID) {
		return errors.New("a replica cannot be revoked, because the replica group is fixed; pathmesh replica replace changes its key")
	}
	for service := range b.Services() {
		listed := service.ListedSites()
		if index := slices.Index(listed, site.ID); index >= 0 {
			reduced := *service
			reduced.Sites, reduced.listedSites = slices.Concat(listed[:index], listed[index+1:]), nil
			b.services[service.ID-1] = &reduced
		}
	}
	b.storeSettings(ScopedSettings{Scope: NewSiteScope(site.Name)})
	b.sites[site.ID-1] = nil
	return nil
}

func (b *inventoryBuilder) getService(name string) (ServiceSpec, bool) {
	if service := b.ServiceByName(name); service != nil {
		return b.ExportService(service), true
	}
	return ServiceSpec{Name: name}, false
}

func (b *inventoryBuilder) putService(spec ServiceSpec) error {
	sites, err := b.resolveSites("sites", spec.Sites)
	if err != nil {
		return err
	}
	service := &Service{
		ID: mesh.ServiceID(len(b.services) + 1), Name: spec.Name, Sites: sites, Prefixes: spec.Prefixes,
		FailoverDelay: spec.ResolveFailoverDelay(),
	}
	if previous := b.ServiceByName(spec.Name); previous != nil {
		service.ID = previous.ID
	}
	return cmp.Or(b.resolveServiceSegments(service, spec), putByID(&b.services, int(service.ID), service, maxTableSize))
}

func (b *inventoryBuilder) deleteService(name string) error {
	b.services[b.ServiceByName(name).ID-1] = nil
	return nil
}

func (b *inventoryBuilder) getOperator(name string) (OperatorSpec, bool) {
	if index := b.findOperator(name); index >= 0 {
		return b.operators[index], true
	}
	return OperatorSpec{Name: name}, false
}

func (b *inventoryBuilder) putOperator(spec OperatorSpec) error {
	return putByID(&b.operators, cmp.Or(b.findOperator(spec.Name)+1, len(b.operators)+1), spec, maxTableSize)
}

func (b *inventoryBuilder) revokeOperator(name string) error {
	b.revokedKeys = append(b.revokedKeys, b.operators[b.findOperator(name)].PublicKey)
	return b.removeOperator(name)
}

func (b *inventoryBuilder) removeOperator(name string) error {
	index := b.findOperator(name)
	b.operators = slices.Delete(b.operators, index, index+1)
	return nil
}
