package config

// FeatureLevel numbers the sets of fields and rules that a configuration may use.
type FeatureLevel uint8

// MaxFeatureLevel is the highest level that this release supports.
const MaxFeatureLevel FeatureLevel = 1
