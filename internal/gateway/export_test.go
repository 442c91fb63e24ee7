package gateway

import "pathmesh.example/pathmesh/internal/selector"

// Selector exposes the selector to benchmarks.
func (g *Gateway) Selector() *selector.Selector { return g.selector }
