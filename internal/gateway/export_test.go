package gateway

import (
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/routing/selector"
)

// Selector exposes the selector to benchmarks.
func (g *Gateway) Selector() *selector.Selector { return g.selector }

// Prober exposes the prober to tests.
func (g *Gateway) Prober() *probe.Prober { return g.prober }
