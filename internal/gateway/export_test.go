package gateway

import (
	"slices"

	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/routing/steering"
)

// Steering exposes the steering to benchmarks.
func (g *Gateway) Steering() *steering.Steering { return g.steering }

// Prober exposes the prober to tests.
func (g *Gateway) Prober() *probe.Prober { return g.prober }

// Probes returns the probes of the first shard.
func (g *Gateway) Probes() *probe.Shard { return slices.Collect(g.shards.Probes)[0] }
