package figures

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/jsonfile"
	"pathmesh.example/pathmesh/internal/lab/report"
	"pathmesh.example/pathmesh/internal/lab/suite"
)

// Results is the content of a results directory.
type Results struct {
	version          string          // of the program that made every simulated run
	suite, scenarios []variantResult // in the order of variants
	reports          []variantReport // in the order of their directories' names
}

type variantResult struct {
	variant
	*suite.Result
}

type variantReport struct {
	variant
	*report.Report
}

// Load reads the suite results directory/*.json, and the reports of real processes directory/*/report.json.
func Load(directory string) (*Results, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, fmt.Errorf("read the results directory: %w", err)
	}
	results := &Results{}
	var suitePaths []string
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		if entry.IsDir() {
			if err := results.loadReport(filepath.Join(path, report.JSONFileName)); err != nil {
				return nil, err
			}
		} else if filepath.Ext(path) == ".json" {
			suitePaths = append(suitePaths, path)
		}
	}
	if len(suitePaths)+len(results.reports) == 0 {
		return nil, fmt.Errorf("%s has no results, expected *.json or */%s", directory, report.JSONFileName)
	}
	return results, results.loadSuiteResults(suitePaths)
}

func (r *Results) loadReport(path string) error {
	loaded, err := jsonfile.Read[report.Report](path)
	if err != nil {
		return err
	}
	if loaded.Mode != history.ModeProcess {
		return fmt.Errorf("%s: mode is %q, expected %q", path, loaded.Mode, history.ModeProcess)
	}
	found, err := findVariant(loaded.Strategy, loaded.DisabledFeatures.String())
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	r.reports = append(r.reports, variantReport{found, loaded})
	return nil
}

// resultKey identifies the result of which a file is a shard.
type resultKey struct {
	variantName string
	isBuiltin   bool
}

func (r *Results) loadSuiteResults(paths []string) error {
	shardPaths := map[resultKey][]string{}
	for _, path := range paths {
		shard, err := suite.Load(path)
		if err != nil {
			return err
		}
		found, err := findVariant(shard.Subject.Strategy, shard.Subject.DisabledFeatures)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		r.version = cmp.Or(r.version, shard.Subject.Version)
		if shard.Subject.Version != r.version {
			return fmt.Errorf("%s is from version %s, expected %s as in %s", path, shard.Subject.Version, r.version, paths[0])
		}
		key := resultKey{found.name, shard.Plan.Builtin}
		shardPaths[key] = append(shardPaths[key], path)
	}
	var suiteError, scenariosError error
	r.suite, suiteError = mergeShards(shardPaths, false)
	r.scenarios, scenariosError = mergeShards(shardPaths, true)
	return cmp.Or(suiteError, scenariosError)
}

// mergeShards returns the result of each variant that has one, for the built-in scenarios or for the generated families.
func mergeShards(shardPaths map[resultKey][]string, isBuiltin bool) ([]variantResult, error) {
	var results []variantResult
	for _, next := range variants {
		paths := shardPaths[resultKey{next.name, isBuiltin}]
		if len(paths) == 0 {
			continue
		}
		merged, err := suite.Load(paths...)
		if err != nil {
			return nil, err
		}
		results = append(results, variantResult{next, merged})
		expected := results[0].Plan
		if merged.Plan.GatewayCount != expected.GatewayCount || merged.Plan.SeedSet != expected.SeedSet {
			return nil, fmt.Errorf("%s has %d gateways and %s seeds, expected %d and %s as in variant %s",
				paths[0], merged.Plan.GatewayCount, merged.Plan.SeedSet, expected.GatewayCount, expected.SeedSet, results[0].name)
		}
	}
	return results, nil
}
