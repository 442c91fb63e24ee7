package history

import (
	"fmt"
	"slices"
	"strings"
)

// Feature names a part of the gateways that a run can switch off, to measure what it gains.
type Feature string

const (
	// FeatureRateControl is congestion reports and rate limits.
	FeatureRateControl Feature = "rate-control"
	// FeatureGrants is the admission of moves by their receiver.
	FeatureGrants Feature = "grants"
	// FeatureRedundancy is copies on a second path.
	FeatureRedundancy Feature = "redundancy"
	// FeatureRepair is parity and retransmission on a lossy path.
	FeatureRepair Feature = "repair"
	// FeatureStandby is copies on a standby while a path is suspect.
	FeatureStandby Feature = "standby"
)

var knownFeatures = []Feature{FeatureGrants, FeatureRateControl, FeatureRedundancy, FeatureRepair, FeatureStandby}

// Features is a sorted set of features. A pointer to it is a command-line flag.
type Features []Feature

// Contains reports whether feature is in f.
func (f Features) Contains(feature Feature) bool { return slices.Contains(f, feature) }

// String returns the names, separated by commas.
func (f Features) String() string {
	names := make([]string, len(f))
	for index, feature := range f {
		names[index] = string(feature)
	}
	return strings.Join(names, ",")
}

// DescribeDisabled returns a clause that names f as disabled and starts with a comma, or nothing if f is empty.
func (f Features) DescribeDisabled() string {
	if len(f) == 0 {
		return ""
	}
	return ", without " + f.String()
}

// Set adds the features that text names, separated by commas.
func (f *Features) Set(text string) error {
	for name := range strings.SplitSeq(text, ",") {
		feature := Feature(strings.ToLower(strings.TrimSpace(name)))
		if !slices.Contains(knownFeatures, feature) {
			return fmt.Errorf("unknown feature %q, expected one of %q", name, knownFeatures)
		}
		*f = append(*f, feature)
	}
	*f = slices.Compact(slices.Sorted(slices.Values(*f)))
	return nil
}

// Type implements pflag.Value.
func (*Features) Type() string { return "features" }
