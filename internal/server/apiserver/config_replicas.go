package apiserver

import (
	"context"
	"maps"
	"slices"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
)

func (s *configService) GetLocalState(ctx context.Context, _ *pathmeshv1.GetLocalStateRequest) (state *pathmeshv1.GetLocalStateResponse, err error) {
	err = callLoop(ctx, s.loop, func(_ mesh.Time, g *gateway.Gateway) error {
		current, plane := g.Config(), g.ConfigPlane()
		state = &pathmeshv1.GetLocalStateResponse{
			Version: current.Version, Digest: current.Digest().String(), MeshId: current.MeshID.String(),
			State: plane.State().String(), IsReplica: current.IsReplica(s.localSite), IsLeader: plane.IsLeader(),
		}
		if site := current.Site(s.localSite); site != nil {
			state.Site = site.Name
		}
		return nil
	})
	return state, err
}

func (s *configService) GetReplicationStatus(ctx context.Context, _ *pathmeshv1.GetReplicationStatusRequest) (*pathmeshv1.GetReplicationStatusResponse, error) {
	response := &pathmeshv1.GetReplicationStatusResponse{}
	var queries errgroup.Group
	queries.Go(func() (err error) { response.Local, err = s.GetLocalState(ctx, nil); return err })
	queries.Go(func() (err error) { response.Replicas, err = s.queryReplicas(ctx); return err })
	queries.Go(func() (err error) { response.Versions, err = s.surveyVersions(ctx); return err })
	if err := queries.Wait(); err != nil {
		return nil, err
	}
	return response, nil
}

func (s *configService) queryReplicas(ctx context.Context) ([]*pathmeshv1.ReplicaStatus, error) {
	return awaitResult(ctx, s.loop, func(now mesh.Time, g *gateway.Gateway, complete func([]*pathmeshv1.ReplicaStatus, error)) {
		g.ConfigPlane().QueryReplicas(now, func(_ mesh.Time, statuses []replication.ReplicaStatus) {
			complete(encodeReplicaStatuses(g.Config(), statuses), nil)
		})
	})
}

func encodeReplicaStatuses(current *config.Config, statuses []replication.ReplicaStatus) []*pathmeshv1.ReplicaStatus {
	messages := make([]*pathmeshv1.ReplicaStatus, len(statuses))
	for index, status := range statuses {
		messages[index] = &pathmeshv1.ReplicaStatus{
			Site: status.Name, Region: current.Site(status.Site).Region, State: status.Phase.String(),
			Term: status.Term, Version: status.Version, Detail: status.Detail,
		}
		if status.IsLeader {
			messages[index].State = "leader"
		}
	}
	return messages
}

func (s *configService) surveyVersions(ctx context.Context) ([]*pathmeshv1.VersionSpread, error) {
	var current *config.Config
	versions, err := awaitResult(ctx, s.loop, func(now mesh.Time, g *gateway.Gateway, complete func(map[mesh.SiteID]uint64, error)) {
		current = g.Config()
		g.ConfigPlane().Survey().CollectVersions(now, func(versions map[mesh.SiteID]uint64) { complete(versions, nil) })
	})
	if err != nil {
		return nil, err
	}
	sitesByVersion := map[uint64][]string{}
	for site := range current.Sites() {
		sitesByVersion[versions[site.ID]] = append(sitesByVersion[versions[site.ID]], site.Name)
	}
	var spreads []*pathmeshv1.VersionSpread
	for _, version := range slices.Backward(slices.Sorted(maps.Keys(sitesByVersion))) {
		spreads = append(spreads, &pathmeshv1.VersionSpread{Version: version, Sites: sitesByVersion[version]})
	}
	return spreads, nil
}

func (s *configService) VouchForReplica(ctx context.Context, _ *pathmeshv1.VouchForReplicaRequest) (*pathmeshv1.VouchForReplicaResponse, error) {
	return awaitResult(ctx, s.loop, func(now mesh.Time, g *gateway.Gateway, complete func(*pathmeshv1.VouchForReplicaResponse, error)) {
		g.ConfigPlane().Vouch(now, newRepairCallback(complete))
	})
}

func (s *configService) RestoreReplicas(ctx context.Context, request *pathmeshv1.RestoreReplicasRequest) (*pathmeshv1.RestoreReplicasResponse, error) {
	return awaitResult(ctx, s.loop, func(now mesh.Time, g *gateway.Gateway, complete func(*pathmeshv1.RestoreReplicasResponse, error)) {
		g.ConfigPlane().Restore(now, request.AllowMissing, newRepairCallback(complete))
	})
}

func (s *configService) AcceptLocalVersion(
	ctx context.Context, _ *pathmeshv1.AcceptLocalVersionRequest,
) (*pathmeshv1.AcceptLocalVersionResponse, error) {
	return awaitResult(ctx, s.loop, func(now mesh.Time, g *gateway.Gateway, complete func(*pathmeshv1.AcceptLocalVersionResponse, error)) {
		g.ConfigPlane().AcceptLocalVersion(now, newRepairCallback(func(response *pathmeshv1.AcceptLocalVersionResponse, err error) {
			if err == nil {
				response.Version = g.Config().Version
			}
			complete(response, err)
		}))
	})
}

// newRepairCallback completes a call with an empty response, or with the replica's refusal.
func newRepairCallback[Response any](complete func(*Response, error)) func(mesh.Time, error) {
	return func(_ mesh.Time, err error) {
		if err != nil {
			complete(nil, connect.NewError(connect.CodeFailedPrecondition, err))
			return
		}
		complete(new(Response), nil)
	}
}
