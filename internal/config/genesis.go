package config

import (
	"cmp"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
)

// NewGenesis returns version 1 of a new mesh. The site, service or carrier at index i of
// spec has ID i+1, and the sites' further gateways follow.
// An error is a *yamlfile.FieldError whose path is in spec or under "policies".
func NewGenesis(spec InventorySpec, policies []policy.Spec) (*Config, error) {
	return NewGenesisAtLevel(MaxFeatureLevel, spec, policies)
}

// NewGenesisAtLevel is NewGenesis for a mesh that has gateways of an older release. spec and policies must need no higher level.
func NewGenesisAtLevel(level FeatureLevel, spec InventorySpec, policies []policy.Spec) (*Config, error) {
	set, err := policy.NewSet(policies)
	if err != nil {
		return nil, err
	}
	genesis := &Config{Version: 1, FeatureLevel: level, Policies: set, lastPolicyID: policy.ID(len(set.All()))}
	listedSites := spec.Sites
	spec.Sites = FlattenSites(listedSites)
	if genesis.inventory, err = buildInventory(spec); err != nil {
		return nil, locateGatewayError(listedSites, err)
	}
	if err := cmp.Or(genesis.checkSharedPrefixes(&inventory{}), genesis.checkPolicySegments(), genesis.checkPolicyClusters()); err != nil {
		return nil, err
	}
	if err := genesis.bindApplications(); err != nil {
		return nil, err
	}
	genesis.updateDigest()
	genesis.MeshID = genesis.digest
	genesis.updateDigest()
	return genesis, nil
}

func buildInventory(spec InventorySpec) (_ *inventory, err error) {
	builder := newInventoryBuilder(&inventory{})
	if err := createAll(builder.carrierTable(), "carriers", spec.Carriers); err != nil {
		return nil, err
	}
	if err := createAll(builder.segmentTable(), "segments", spec.ListSegmentSpecs()); err != nil {
		return nil, err
	}
	if err := createAll(builder.siteTable(), "sites", spec.Sites); err != nil {
		return nil, err
	}
	if err := createAll(builder.serviceTable(), "services", spec.Services); err != nil {
		return nil, err
	}
	if err := createAll(builder.operatorTable(), "operators", spec.Operators); err != nil {
		return nil, err
	}
	if err := builder.putAddressSpace(AddressSpaceSpec{spec.AddressSpace, spec.UnguardedPrefixes}); err != nil {
		return nil, err
	}
	if err := builder.createApplications(spec.Applications); err != nil {
		return nil, err
	}
	if err := builder.putAllSettings(spec.Settings); err != nil {
		return nil, err
	}
	if builder.replicas, err = builder.resolveSites("replicas", spec.Replicas); err != nil {
		return nil, err
	}
	return builder.build()
}

func createAll[Spec namedSpec](table entryTable[Spec], path string, specs []Spec) error {
	for index, spec := range specs {
		if _, exists := table.get(spec.getName()); exists {
			return yamlfile.Errorf(yamlfile.IndexPath(path, index)+".name", "%q is defined twice", spec.getName())
		}
		if err := table.put(spec); err != nil {
			return yamlfile.PrefixPath(yamlfile.IndexPath(path, index), err)
		}
	}
	return nil
}

// NewEmpty returns the configuration that precedes version 1. It has no inventory and only the built-in policy.
func NewEmpty() *Config {
	set, _ := policy.NewSet(nil) // the built-in policy is valid
	empty := &Config{Policies: set, inventory: &inventory{}}
	_ = empty.updateRoutes(&inventory{}) // fails only for a duplicate prefix
	return empty
}
