// Package editplan derives the operations of an edit from a policy file or from an earlier version.
package editplan

import (
	"fmt"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
)

// MaxFileSize is the maximum size of a policy file in bytes. A file of 200 policies takes about 60 kB.
const MaxFileSize = 3 << 20

// Document is the content of a policy file.
type Document struct {
	// BaseVersion and MeshID identify the version from which the file was exported, if it was.
	BaseVersion uint64        `json:"base_version,omitempty"`
	MeshID      string        `json:"mesh_id,omitempty"`
	Policies    []policy.Spec `json:"policies"`
}

// File is a valid policy file.
type File struct {
	Document

	name   string
	source *yamlfile.Source
	set    *policy.Set // Policies, compiled; it has a default policy even if Policies has none
}

// ParseFile decodes and validates a policy file. An error names the file, the line and the field.
func ParseFile(name string, content []byte) (*File, error) {
	if len(content) > MaxFileSize {
		return nil, fmt.Errorf("%s: file size exceeds the maximum of %d bytes", name, MaxFileSize)
	}
	file := &File{name: name}
	source, err := yamlfile.Decode(name, content, &file.Document)
	if err != nil {
		return nil, err
	}
	if file.Policies == nil {
		return nil, source.Locate(yamlfile.Errorf("policies", "a list is required; write [] for no policies"))
	}
	if err := file.compile(); err != nil {
		return nil, source.Locate(err)
	}
	file.source = source
	return file, nil
}

// CheckCosts refuses the costs that a committed version may have, and a new one may not.
func (f *File) CheckCosts() error {
	for index, spec := range f.Policies {
		if err := policy.CheckCostComment(spec.Cost); err != nil {
			return f.source.Locate(yamlfile.PrefixPath(yamlfile.IndexPath("policies", index)+".cost", err))
		}
	}
	return nil
}

func (f *File) compile() (err error) {
	if f.set, err = policy.NewSet(f.Policies); err != nil {
		return err
	}
	for index, spec := range f.Policies {
		f.Policies[index] = f.set.ByName(spec.Name).Spec()
	}
	return nil
}

// respell returns f with each policy name in the Unicode normal form that it has in current.
func (f *File) respell(current *config.Config) (*File, error) {
	if !slices.ContainsFunc(f.Policies, func(spec policy.Spec) bool { return !policy.IsASCII(spec.Name) }) {
		return f, nil
	}
	respelled := *f
	respelled.Policies = slices.Clone(f.Policies)
	config.NewSpeller(current).RespellPolicies(respelled.Policies)
	if err := respelled.compile(); err != nil {
		return nil, fmt.Errorf("%s: %w", f.name, err)
	}
	return &respelled, nil
}

// Set returns the compiled policies of f.
func (f *File) Set() *policy.Set { return f.set }

// ExportPolicies returns the document that holds the named policies of version, or all of them if names is empty.
func (h *History) ExportPolicies(version uint64, names []string) (Document, error) {
	set, _, err := h.rebuildPolicies(version)
	if err != nil {
		return Document{}, err
	}
	selected, speller := map[string]bool{}, config.NewSpeller(h.Current)
	for _, name := range names {
		name = speller.RespellName(config.KindPolicy, name)
		if set.ByName(name) == nil {
			return Document{}, fmt.Errorf("%s %q does not exist in version %d", config.KindPolicy, name, version)
		}
		selected[set.ByName(name).Name] = true
	}
	specs := slices.DeleteFunc(set.Specs(), func(spec policy.Spec) bool { return len(names) > 0 && !selected[spec.Name] })
	return Document{BaseVersion: version, MeshID: h.Current.MeshID.String(), Policies: specs}, nil
}
