package apiserver

import (
	"context"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
)

func (s *configService) GetLocalState(
	ctx context.Context, _ *pathmeshv1.GetLocalStateRequest,
) (state *pathmeshv1.GetLocalStateResponse, err error) {
	err = callLoop(ctx, s.loop, func(_ mesh.Time, g *gateway.Gateway) error {
		current, plane := g.Config(), g.ConfigPlane()
		state = &pathmeshv1.GetLocalStateResponse{
			Version: current.Version, Digest: current.Digest().String(), MeshId: current.MeshID.String(),
			State: plane.State().String(), IsReplica: current.IsReplica(s.localSite), IsLeader: plane.IsLeader(),
			FeatureLevel: uint32(current.FeatureLevel), MaxFeatureLevel: uint32(config.MaxFeatureLevel),
		}
		if site := current.Site(s.localSite); site != nil {
			state.Site = site.Name
		}
		return nil
	})
	return state, err
}

func (s *configService) GetReplicationStatus(
	ctx context.Context, _ *pathmeshv1.GetReplicationStatusRequest,
) (*pathmeshv1.GetReplicationStatusResponse, error) {
	response := &pathmeshv1.GetReplicationStatusResponse{}
	var queries errgroup.Group
	queries.Go(func() (err error) { response.Local, err = s.GetLocalState(ctx, nil); return err })
	queries.Go(func() (err error) { response.Replicas, err = s.queryReplicas(ctx); return err })
	var survey siteSurvey
	queries.Go(func() (err error) { survey, err = s.surveySites(ctx); return err })
	if err := queries.Wait(); err != nil {
		return nil, err
	}
	response.Versions, response.FeatureLevels = survey.encodeVersions(), survey.encodeFeatureLevels()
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

func (s *configService) FoundReplicaGroup(
	ctx context.Context, _ *pathmeshv1.FoundReplicaGroupRequest,
) (*pathmeshv1.FoundReplicaGroupResponse, error) {
	return awaitResult(ctx, s.loop, func(now mesh.Time, g *gateway.Gateway, complete func(*pathmeshv1.FoundReplicaGroupResponse, error)) {
		hasGroup, err := g.ConfigPlane().FoundGroup(now)
		if err != nil {
			err = connect.NewError(connect.CodeFailedPrecondition, err)
		}
		complete(&pathmeshv1.FoundReplicaGroupResponse{HasGroup: hasGroup}, err)
	})
}

func (s *configService) VouchForReplica(
	ctx context.Context, _ *pathmeshv1.VouchForReplicaRequest,
) (*pathmeshv1.VouchForReplicaResponse, error) {
	return awaitResult(ctx, s.loop, func(now mesh.Time, g *gateway.Gateway, complete func(*pathmeshv1.VouchForReplicaResponse, error)) {
		g.ConfigPlane().MarkCurrent(now, newRepairCallback(complete))
	})
}

func (s *configService) RestoreReplicas(
	ctx context.Context, request *pathmeshv1.RestoreReplicasRequest,
) (*pathmeshv1.RestoreReplicasResponse, error) {
	return awaitResult(ctx, s.loop, func(now mesh.Time, g *gateway.Gateway, complete func(*pathmeshv1.RestoreReplicasResponse, error)) {
		options := replication.RestoreOptions{AllowMissing: request.AllowMissing, AllowLoss: request.AllowLoss, Date: time.Now()}
		g.ConfigPlane().Restore(now, options, newRepairCallback(func(response *pathmeshv1.RestoreReplicasResponse, err error) {
			if err == nil {
				response.Version = g.Config().Version
			}
			complete(response, err)
		}))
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
