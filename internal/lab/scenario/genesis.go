package scenario

import (
	"fmt"
	"net/netip"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
)

// operatorName is the name of the operator that signs a scenario's edits.
const operatorName = "lab"

// SiteKey returns a site's private key. Lab keys follow from the seed, so that every host derives the same ones.
func (s *Scenario) SiteKey(site mesh.SiteID) config.PrivateKey {
	return s.DeriveSeed("site key", int(site))
}

// OperatorKey returns the private key of the genesis configuration's only operator.
func (s *Scenario) OperatorKey() config.PrivateKey { return s.DeriveSeed("operator key", 0) }

// BuildGenesis returns version 1 of the configuration. Its site and service IDs equal
// those of the topology. getEndpoint returns the endpoint that the inventory lists
// for an uplink, which is invalid if it lists none.
func (s *Scenario) BuildGenesis(getEndpoint func(UplinkID) netip.AddrPort) (*config.Config, error) {
	return s.BuildGenesisFrom(s.BuildInventory(getEndpoint), config.MaxFeatureLevel)
}

// BuildInventory returns the inventory of BuildGenesis, with the sites and services in order of ID.
func (s *Scenario) BuildInventory(getEndpoint func(UplinkID) netip.AddrPort) config.InventorySpec {
	inventory := config.InventorySpec{
		Replicas:  s.file.Replicas,
		Operators: []config.OperatorSpec{{Name: operatorName, PublicKey: s.OperatorKey().Public()}},
	}
	if s.HasRoutes() {
		inventory.AddressSpace = routeAddressSpace
	}
	for _, carrier := range s.file.Carriers {
		inventory.Carriers = append(inventory.Carriers, config.CarrierSpec{
			Name: carrier.Name, Network: carrier.Network, Transport: carrier.Transport,
		})
	}
	for index := range s.Topology.Sites {
		inventory.Sites = append(inventory.Sites, s.buildSiteSpec(&s.Topology.Sites[index], getEndpoint))
	}
	for _, service := range s.file.Services {
		inventory.Services = append(inventory.Services, service.toInventorySpec())
	}
	for _, service := range s.Topology.Services[len(s.file.Services):] {
		inventory.Services = append(inventory.Services, config.ServiceSpec{Name: service.Name, Sites: []string{s.Topology.Site(service.Sites[0]).Name}})
	}
	return inventory
}

// BuildGenesisFrom is BuildGenesis for a result of BuildInventory that the caller has extended.
func (s *Scenario) BuildGenesisFrom(inventory config.InventorySpec, level config.FeatureLevel) (*config.Config, error) {
	genesis, err := config.NewGenesisAtLevel(level, inventory, s.Policies)
	if err != nil {
		return nil, fmt.Errorf("build the genesis configuration of scenario %q: %w", s.Name, err)
	}
	return genesis, nil
}

func (s *Scenario) buildSiteSpec(site *Site, getEndpoint func(UplinkID) netip.AddrPort) config.SiteSpec {
	spec := config.SiteSpec{
		Name:      site.Name,
		Region:    s.Topology.Regions[site.Region].Name,
		Relay:     site.Relay,
		PublicKey: s.SiteKey(site.ID).Public(),
	}
	if site.IsFurtherGateway() {
		spec.GatewayOf = s.Topology.Site(site.Members[0]).Name
	} else if slices.ContainsFunc(s.Topology.ListGateways(site.ID), s.MayAnnounce) {
		spec.PermittedPrefixes = PermittedRanges
	}
	for index, uplink := range site.Uplinks {
		spec.Uplinks = append(spec.Uplinks, config.UplinkSpec{
			Carrier:  s.Topology.Carriers[uplink.Carrier].Name,
			Capacity: uplink.Capacity,
			Metered:  uplink.Metered,
			NAT:      uplink.NAT,
			Endpoint: getEndpoint(UplinkID{Site: site.ID, Index: mesh.UplinkIndex(index)}),
		})
	}
	return spec
}
