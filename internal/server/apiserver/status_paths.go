package apiserver

import (
	"cmp"
	"context"
	"slices"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/routing/steering"
	"pathmesh.example/pathmesh/internal/units"
)

// peerBatchSize is the number of peers described in one task, so that listing a hub's peers does not delay its probes.
const peerBatchSize = 64

// ListPeers implements the status API.
func (s *StatusService) ListPeers(ctx context.Context, _ *pathmeshv1.ListPeersRequest) (*pathmeshv1.ListPeersResponse, error) {
	response := &pathmeshv1.ListPeersResponse{}
	return response, s.visitPeers(ctx, func(now mesh.Time, g *gateway.Gateway, peer gateway.Peer) {
		site := g.Config().Site(peer.Site)
		ownedCount, inboundCount := g.Flows().PeerFlowCount(peer.Site)
		message := &pathmeshv1.PeerStatus{
			Site: site.Name, SiteId: uint32(site.ID), Region: site.Region, Version: peer.Version,
			PathCount: uint32(peer.PathCount), LivePathCount: uint32(peer.LivePathCount),
			OwnedFlowCount: uint32(ownedCount), InboundFlowCount: uint32(inboundCount),
		}
		livePaths := slices.DeleteFunc(g.ListPaths(now, peer.Site), func(path steering.PathStatus) bool {
			return path.State != probe.StateAlive || path.SampleCount == 0
		})
		if len(livePaths) > 0 {
			fastest := slices.MinFunc(livePaths, func(a, b steering.PathStatus) int { return cmp.Compare(a.Metrics.LatencyMs, b.Metrics.LatencyMs) })
			message.FastestPath = encoder{g.Config(), s.localSite}.encodePathStatus(&fastest)
		}
		response.Peers = append(response.Peers, message)
	})
}

// ListPaths implements the status API.
func (s *StatusService) ListPaths(ctx context.Context, request *pathmeshv1.ListPathsRequest) (*pathmeshv1.ListPathsResponse, error) {
	response := &pathmeshv1.ListPathsResponse{}
	var livePaths []listedPath
	appendPaths := func(now mesh.Time, g *gateway.Gateway, site mesh.SiteID) {
		paths := g.ListPaths(now, site)
		slices.SortStableFunc(paths, func(a, b steering.PathStatus) int {
			return cmp.Or(cmp.Compare(a.Path.Relay, b.Path.Relay),
				cmp.Compare(a.Path.Local, b.Path.Local), cmp.Compare(a.Path.Remote, b.Path.Remote))
		})
		for _, status := range paths {
			message := encoder{g.Config(), s.localSite}.encodePathStatus(&status)
			encoder{g.Config(), s.localSite}.addProtection(now, g, status.Path, message)
			response.Paths = append(response.Paths, message)
			if status.State == probe.StateAlive {
				livePaths = append(livePaths, listedPath{path: status.Path, message: message, isMetered: s.isMetered(g.Config(), status.Path)})
			}
		}
	}
	var err error
	if request.Site == "" {
		err = s.visitPeers(ctx, func(now mesh.Time, g *gateway.Gateway, peer gateway.Peer) { appendPaths(now, g, peer.Site) })
	} else {
		err = callLoop(ctx, s.loop, func(now mesh.Time, g *gateway.Gateway) error {
			site, err := findSiteID(g.Config(), request.Site)
			if err == nil {
				appendPaths(now, g, site)
			}
			return err
		})
	}
	if err != nil {
		return nil, err
	}
	s.fillMTUs(ctx, livePaths)
	return response, nil
}

// visitPeers calls visit on the loop's goroutine for each peer that is still in the configuration.
func (s *StatusService) visitPeers(ctx context.Context, visit func(now mesh.Time, g *gateway.Gateway, peer gateway.Peer)) error {
	var peers []gateway.Peer
	err := callLoop(ctx, s.loop, func(now mesh.Time, g *gateway.Gateway) error {
		peers = g.ListPeers(now)
		return nil
	})
	for batch := range slices.Chunk(peers, peerBatchSize) {
		if err != nil {
			break
		}
		err = callLoop(ctx, s.loop, func(now mesh.Time, g *gateway.Gateway) error {
			for _, peer := range batch {
				if g.Config().Site(peer.Site) != nil {
					visit(now, g, peer)
				}
			}
			return nil
		})
	}
	return err
}

func (e encoder) encodePathStatus(status *steering.PathStatus) *pathmeshv1.PathStatus {
	message := &pathmeshv1.PathStatus{Path: e.encodePath(status.Path), State: status.State.String()}
	if metrics := &status.Metrics; status.SampleCount > 0 {
		message.Measurements = &pathmeshv1.PathMeasurements{
			LatencyMs: metrics.LatencyMs, LatencyStddevMs: metrics.LatencyStddevMs, LatencyMaxMs: metrics.LatencyMaxMs,
			JitterMs: metrics.JitterMs, LossPercent: metrics.LossPercent, LossStddevPercent: metrics.LossStddevPercent,
			SampleCount: uint32(status.SampleCount), AgeMs: units.ToMilliseconds(status.MeasurementAge),
		}
	}
	return message
}

// addProtection adds the standbys and the repair of path to its message.
func (e encoder) addProtection(now mesh.Time, g *gateway.Gateway, path mesh.Path, message *pathmeshv1.PathStatus) {
	standbys := []mesh.Path{{}}
	for priority := range mesh.PriorityCount {
		if standby, _ := g.Shards().FindStandby(now, path, priority); !slices.Contains(standbys, standby) {
			standbys, message.Standbys = append(standbys, standby), append(message.Standbys, e.encodePath(standby))
		}
	}
	if plan := g.Shards().GetRepairPlan(path); plan != nil {
		for _, method := range plan.Methods {
			if !method.IsZero() && !slices.Contains(message.RepairMethods, method.String()) {
				message.RepairMethods = append(message.RepairMethods, method.String())
			}
		}
		slices.Sort(message.RepairMethods)
	}
}
