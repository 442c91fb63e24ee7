package scenario

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"pathmesh.example/pathmesh/internal/encoding/limitedfile"
	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
	"pathmesh.example/pathmesh/internal/units"
	"pathmesh.example/pathmesh/scenarios"
)

const (
	fileExtension = ".yaml"
	// maxExtendsDepth is the maximum length of a chain of files. It also ends cycles.
	maxExtendsDepth = 16
	defaultSeed     = 1
)

// Options adjusts the expansion of a file. The zero value expands the file as written.
type Options struct {
	// Scale multiplies branch counts, trunk capacities and named sites' uplink capacities. 0 means 1.
	Scale float64
	// Seed, if not nil, replaces the file's seed.
	Seed *uint64
	// Warmup, if not nil, replaces the file's warmup.
	Warmup *units.Duration
	// OmitsRandomRoutes leaves the announce and withdraw events out of the scenario RandomName.
	OmitsRandomRoutes bool
}

// Load expands the scenario file at nameOrPath or, if there is no such file, the built-in scenario of that name.
func Load(nameOrPath string, options Options) (*Scenario, error) {
	if hasClusters := nameOrPath == RandomClustersName; hasClusters || nameOrPath == RandomName {
		data, err := encodeFile(generateFile(yamlfile.GetOrDefault(options.Seed, defaultSeed), !options.OmitsRandomRoutes, hasClusters))
		if err != nil {
			return nil, err
		}
		return Parse(nameOrPath, data, options)
	}
	document, err := findDocument(nameOrPath, nameOrPath)
	if err != nil {
		return nil, err
	}
	return expandDocument(document, options)
}

// LoadBuiltin expands the built-in scenario file with the given name, even if a file has that path.
func LoadBuiltin(name string, options Options) (*Scenario, error) {
	document, err := findBuiltinDocument(name)
	if err != nil {
		return nil, err
	}
	return expandDocument(document, options)
}

// Parse expands the scenario in data. path labels errors and is the base of a relative "extends".
func Parse(path string, data []byte, options Options) (*Scenario, error) {
	return expandDocument(document{path: path, data: data}, options)
}

// ListBuiltinNames returns the sorted names of the built-in scenarios.
func ListBuiltinNames() []string {
	names, _ := fs.Glob(scenarios.Files, "*"+fileExtension) // fails only on a malformed pattern
	for index, name := range names {
		names[index] = strings.TrimSuffix(name, fileExtension)
	}
	names = append(names, RandomName, RandomClustersName)
	slices.Sort(names)
	return names
}

// document is the text of one scenario file.
type document struct {
	path      string
	data      []byte
	isBuiltin bool
}

// findDocument reads the file at path or, if there is none, the built-in scenario builtinName.
// A directory at path does not count, because an output directory often has its scenario's name.
func findDocument(path, builtinName string) (document, error) {
	if info, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) || (err == nil && info.IsDir()) {
		return findBuiltinDocument(builtinName)
	}
	data, err := limitedfile.Read(path, yamlfile.MaxFileSize)
	return document{path: path, data: data}, err
}

func findBuiltinDocument(name string) (document, error) {
	path := strings.TrimSuffix(name, fileExtension) + fileExtension
	data, err := scenarios.Files.ReadFile(path)
	if err != nil {
		return document{}, fmt.Errorf("%q is neither a file nor a built-in scenario (%s)", name, strings.Join(ListBuiltinNames(), ", "))
	}
	return document{path: path, data: data, isBuiltin: true}, nil
}

// findBase returns the document that d's "extends" field names.
func (d document) findBase(name string) (document, error) {
	switch {
	case d.isBuiltin:
		return findBuiltinDocument(name)
	case filepath.IsAbs(name):
		return findDocument(name, name)
	}
	return findDocument(filepath.Join(filepath.Dir(d.path), name), name)
}

func expandDocument(top document, options Options) (*Scenario, error) {
	if options.Scale == 0 {
		options.Scale = 1
	}
	if isInRange := options.Scale > 0 && options.Scale <= maxScale; !isInRange {
		return nil, fmt.Errorf("scale %v is out of range, expected more than 0 and at most %d", options.Scale, maxScale)
	}
	if err := checkRange("warmup", yamlfile.GetOrDefault(options.Warmup, 0), 0, maxDuration); err != nil {
		return nil, err
	}
	file := &fileSpec{Seed: defaultSeed}
	sources, err := decodeChain(top, file, maxExtendsDepth)
	if err != nil {
		return nil, err
	}
	file.Extends = ""
	file.Seed = yamlfile.GetOrDefault(options.Seed, file.Seed)
	file.Warmup = yamlfile.GetOrDefault(options.Warmup, file.Warmup)
	if file.Name == "" {
		file.Name = strings.TrimSuffix(filepath.Base(top.path), filepath.Ext(top.path))
	}
	expanded, err := expandFile(file, options.Scale)
	return expanded, locateError(sources, err)
}

// decodeChain decodes d's bases and then d into file. It returns their sources, d's first.
func decodeChain(d document, file *fileSpec, remainingDepth int) ([]*yamlfile.Source, error) {
	var ownFields fileSpec
	source, err := yamlfile.Decode(d.path, d.data, &ownFields)
	if err != nil {
		return nil, err
	}
	sources := []*yamlfile.Source{source}
	if ownFields.Extends != "" {
		if remainingDepth == 1 {
			return nil, source.Locate(yamlfile.Errorf("extends", "the chain of files is cyclic or longer than %d", maxExtendsDepth))
		}
		base, err := d.findBase(ownFields.Extends)
		if err != nil {
			return nil, source.Locate(yamlfile.PrefixPath("extends", err))
		}
		baseSources, err := decodeChain(base, file, remainingDepth-1)
		if err != nil {
			return nil, err
		}
		sources = append(sources, baseSources...)
	}
	_, err = yamlfile.Decode(d.path, d.data, file)
	return sources, err
}

// locateError attributes err to the first of sources that defines its top-level key.
func locateError(sources []*yamlfile.Source, err error) error {
	if fieldError, ok := errors.AsType[*yamlfile.FieldError](err); ok {
		key, _, _ := strings.Cut(strings.ReplaceAll(fieldError.Path, "[", "."), ".")
		for _, source := range sources {
			if source.Has(key) {
				return source.Locate(err)
			}
		}
	}
	return sources[0].Locate(err)
}
