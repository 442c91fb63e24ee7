package gateway

import (
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/routing/steering"
)

// Steering exposes the steering to benchmarks.
func (g *Gateway) Steering() *steering.Steering { return g.steering }

// Prober exposes the prober to tests.
func (g *Gateway) Prober() *probe.Prober { return g.prober }
