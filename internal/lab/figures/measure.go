package figures

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"pathmesh.example/pathmesh/internal/lab/suite"
)

// MeasureOptions configures Measure.
type MeasureOptions struct {
	// Suite has what all runs share. Measure sets its plan, strategy and disabled features.
	Suite            suite.Options
	Plans            []suite.Plan
	VariantNames     []string
	ResultsDirectory string
	// OnStart is called before the runs of each result file.
	OnStart func(path string)
}

// Measure simulates each plan with each variant, and saves one file for each combination.
// Of the built-in scenarios, the variants other than the default run only the main job.
// A run that fails or violates a promise is saved as such, and returned as an error after all runs.
func Measure(ctx context.Context, options MeasureOptions) error {
	if err := options.validate(); err != nil {
		return err
	}
	if err := os.MkdirAll(options.ResultsDirectory, 0o755); err != nil {
		return fmt.Errorf("create the results directory: %w", err)
	}
	var runErrors []error
	for _, next := range variants {
		if !slices.Contains(options.VariantNames, next.name) {
			continue
		}
		for _, plan := range options.Plans {
			if plan.Builtin && next.name != defaultVariantName {
				if !slices.Contains(plan.Families, mainScenario) {
					continue
				}
				plan.Families = []string{mainScenario}
			}
			result, err := options.measurePlan(ctx, plan, next)
			if err != nil {
				return err
			}
			if err := result.Err(); err != nil {
				runErrors = append(runErrors, fmt.Errorf("variant %s: %w", next.name, err))
			}
		}
	}
	return errors.Join(runErrors...)
}

func (o *MeasureOptions) validate() error {
	for _, name := range o.VariantNames {
		if !slices.Contains(listNames(variants), name) {
			return fmt.Errorf("unknown variant %q, expected one of %q", name, listNames(variants))
		}
	}
	for _, plan := range o.Plans {
		if err := plan.Validate(); err != nil {
			return err
		}
	}
	return nil
}

func (o *MeasureOptions) measurePlan(ctx context.Context, plan suite.Plan, measured variant) (*suite.Result, error) {
	options, planName := o.Suite, "suite"
	if plan.Builtin {
		planName = "scenarios"
	}
	options.Plan, options.Simulation.Strategy, options.Simulation.DisabledFeatures = plan, measured.strategy, measured.disabledFeatures
	fileName := fmt.Sprintf("%s-%s.%d-of-%d.json", planName, measured.name, options.Shard.Index, options.Shard.Count)
	path := filepath.Join(o.ResultsDirectory, fileName)
	o.OnStart(path)
	result, err := suite.Execute(ctx, options)
	if err != nil {
		return nil, err
	}
	return result, result.Save(path)
}
