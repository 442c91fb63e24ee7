package main

import (
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/lab/scenario"
)

func TestExcessScaleWarningSuggestsAScale(t *testing.T) {
	s, err := scenario.Load("veltora", scenario.Options{Scale: 0.5})
	if err != nil {
		t.Fatal(err)
	}
	if warning := describeExcessScale(s, 16); warning != "" {
		t.Errorf("warning %q for 16 cores, expected none", warning)
	}
	warning := describeExcessScale(s, 15)
	if !strings.HasPrefix(warning, "1506 gateway processes need at least 16 cores") || !strings.Contains(warning, "--scale 0.1,") {
		t.Errorf("warning %q for 15 cores, expected 1506 processes, 16 cores and --scale 0.1", warning)
	}
}
