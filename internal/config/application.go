package config

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"pathmesh.example/pathmesh/internal/config/fields"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
	"pathmesh.example/pathmesh/internal/mesh"
)

// KindApplication is the kind of the entries that policy.MatchSpec.Applications names.
const KindApplication Kind = "application"

// LevelApplications is the feature level that adds applications.
const LevelApplications FeatureLevel = 5

// LearnedNames holds the addresses that a gateway has seen in DNS answers. It is safe for concurrent use.
type LearnedNames interface {
	// FindApplications returns those of applications that have a domain with address, for the clients in segment.
	FindApplications(segment mesh.SegmentID, address netip.Addr, applications *policy.Applications) policy.ApplicationSet
}

// ExportApplications returns the applications in the order of their names. The caller must not modify them.
func (v *inventory) ExportApplications() []policy.ApplicationSpec { return v.applications.Specs() }

func findApplication(specs []policy.ApplicationSpec, name string) (index int, exists bool) {
	return slices.BinarySearchFunc(specs, policy.FoldName(name), func(spec policy.ApplicationSpec, folded string) int {
		return strings.Compare(policy.FoldName(spec.Name), folded)
	})
}

// applicationTable changes b.applicationSpecs, which is nil until then.
func (b *inventoryBuilder) applicationTable() entryTable[policy.ApplicationSpec] {
	if b.applicationSpecs == nil {
		b.applicationSpecs = append([]policy.ApplicationSpec{}, b.applications.Specs()...)
	}
	return entryTable[policy.ApplicationSpec]{
		get: func(name string) (policy.ApplicationSpec, bool) {
			if index, exists := findApplication(b.applicationSpecs, name); exists {
				return b.applicationSpecs[index], true
			}
			return policy.ApplicationSpec{Name: name}, false
		},
		put: func(spec policy.ApplicationSpec) error {
			if index, exists := findApplication(b.applicationSpecs, spec.Name); exists {
				b.applicationSpecs[index] = spec
			} else {
				b.applicationSpecs = slices.Insert(b.applicationSpecs, index, spec)
			}
			return spec.Validate()
		},
		delete: func(name string) error {
			index, _ := findApplication(b.applicationSpecs, name)
			b.applicationSpecs = slices.Delete(b.applicationSpecs, index, index+1)
			return nil
		},
	}
}

func (b *inventoryBuilder) createApplications(specs []policy.ApplicationSpec) error {
	table := b.applicationTable()
	for index, spec := range specs {
		_, exists := table.get(spec.Name)
		err := table.put(spec)
		if exists {
			err = yamlfile.Errorf("name", "%q is defined twice", spec.Name)
		}
		if err != nil {
			return yamlfile.PrefixPath(yamlfile.IndexPath("applications", index), err)
		}
	}
	return nil
}

func (b *inventoryBuilder) compileApplications() (err error) {
	if b.applicationSpecs != nil {
		b.applications, err = policy.NewApplications(b.applicationSpecs)
	}
	return yamlfile.PrefixPath("applications", err)
}

// bindApplications must follow each change of c.Policies or c.inventory.
func (c *Config) bindApplications() error {
	bound, err := c.Policies.BindApplications(c.applications)
	c.Policies = cmp.Or(bound, c.Policies)
	return err
}

// checkApplicationOperation refuses text whose meaning would depend on a release's Unicode tables. The Speller converts a domain.
func (t *transaction) checkApplicationOperation(operation Operation) error {
	if operation.Kind != KindApplication {
		return nil
	}
	if t.base.FeatureLevel < LevelApplications {
		return fmt.Errorf("an application %w", t.base.newLevelError(LevelApplications))
	}
	for _, change := range operation.Changes {
		for _, element := range fields.SplitList(change.Value) {
			if !policy.IsASCII(element) {
				return fmt.Errorf("%.32s has the value %.80q, expected ASCII text, such as a valid international domain in its xn-- form",
					change.Path, element)
			}
		}
	}
	return nil
}

// respellDomains converts the valid domains in the value of a list field to ASCII.
func respellDomains(list string) string {
	if policy.IsASCII(list) {
		return list
	}
	elements := fields.SplitList(list)
	for index, element := range elements {
		if domain := new(policy.Domain); domain.UnmarshalText([]byte(element)) == nil {
			elements[index] = string(*domain)
		}
	}
	return strings.Join(elements, ",")
}

// diffApplications returns the operations that turn the applications of from into those of to.
func diffApplications(from, to *inventory) (operations []Operation) {
	if from.applications == to.applications {
		return nil
	}
	sources, targets := from.ExportApplications(), to.ExportApplications()
	for _, source := range sources {
		if index, exists := findApplication(targets, source.Name); exists {
			operations = AppendUpdate(operations, KindApplication, source.Name, source, targets[index])
		} else {
			operations = append(operations, newDeletion(KindApplication, source.Name, source))
		}
	}
	for _, target := range targets {
		if _, exists := findApplication(sources, target.Name); !exists {
			operations = append(operations, NewCreation(KindApplication, target.Name, target))
		}
	}
	return operations
}

// appendApplications appends extensionApplications, unless there is no application.
func (v *inventory) appendApplications(data []byte) []byte {
	if v.applications == nil {
		return data
	}
	return appendString(append(data, extensionApplications), v.applications.Encode())
}

func (d *snapshotDecoder) readApplications() {
	var specs []policy.ApplicationSpec
	encoded := d.readBytes()
	if !policy.IsASCII(string(encoded)) || strings.Contains(string(encoded), `\`) {
		d.recordError(errors.New("the applications have text that is not plain ASCII"))
	} else if d.recordError(json.Unmarshal(encoded, &specs)); d.err == nil && len(specs) > policy.MaxApplicationCount {
		d.recordError(fmt.Errorf("application count is %d, expected at most %d", len(specs), policy.MaxApplicationCount))
	} else {
		d.recordError(d.builder.createApplications(specs))
	}
}
