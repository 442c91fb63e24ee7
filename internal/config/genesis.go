package config

import (
	"bytes"
	"crypto/sha256"
	"fmt"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/encoding/limitedfile"
	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
	"pathmesh.example/pathmesh/internal/sys/durable"
)

// NewGenesis returns version 1 of a new mesh. The site, service or carrier at index i of
// spec has ID i+1. An error is a *yamlfile.FieldError whose path is in spec or under "policies".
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
	if genesis.inventory, err = buildInventory(spec); err != nil {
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
	if err := createAll(builder.siteTable(), "sites", spec.Sites); err != nil {
		return nil, err
	}
	if err := createAll(builder.serviceTable(), "services", spec.Services); err != nil {
		return nil, err
	}
	if err := createAll(builder.operatorTable(), "operators", spec.Operators); err != nil {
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

// WriteGenesisFile atomically writes the version that a gateway trusts at its first start: version 1,
// or a later version for a site that was added later. The file is the snapshot, then its SHA-256 hash.
func WriteGenesisFile(path string, genesis *Config) error {
	snapshot := genesis.EncodeSnapshot()
	checksum := sha256.Sum256(snapshot)
	if err := durable.ReplaceFile(path, append(snapshot, checksum[:]...), 0o644); err != nil {
		return fmt.Errorf("write genesis file %s: %w", path, err)
	}
	return nil
}

// ReadGenesisFile reads a file that WriteGenesisFile wrote.
func ReadGenesisFile(path string) (*Config, error) {
	data, err := limitedfile.Read(path, MaxSnapshotSize+sha256.Size)
	if err != nil {
		return nil, fmt.Errorf("read genesis file: %w", err)
	}
	snapshot := data[:max(len(data)-sha256.Size, 0)]
	if checksum := sha256.Sum256(snapshot); !bytes.Equal(checksum[:], data[len(snapshot):]) {
		return nil, fmt.Errorf("%s: checksum mismatch: the file is damaged, or was not written by pathmesh init or pathmesh export-genesis", path)
	}
	genesis, err := DecodeSnapshot(snapshot)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return genesis, nil
}

// NewEmpty returns the configuration that precedes version 1. It has no inventory and only the built-in policy.
func NewEmpty() *Config {
	set, _ := policy.NewSet(nil) // the built-in policy is valid
	empty := &Config{Policies: set, inventory: &inventory{}}
	_ = empty.buildRoutes() // fails only for a duplicate prefix
	return empty
}
