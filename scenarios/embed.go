// Package scenarios embeds the scenario files, so that the lab runs them by name.
package scenarios

import "embed"

// Files holds one NAME.yaml for each built-in scenario.
//
//go:embed *.yaml
var Files embed.FS
