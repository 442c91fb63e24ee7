package gateway

import (
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/rib"
)

// Routes returns the route tables of all segments. The caller must not modify them.
func (g *Gateway) Routes() *rib.RIB { return g.routes }

// RouteTable returns the active configuration with the routes of the default segment.
func (g *Gateway) RouteTable() *rib.Table { return g.routes.Table(mesh.DefaultSegment) }
