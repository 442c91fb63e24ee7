package cli

import (
	"fmt"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/client"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/editplan"
	"pathmesh.example/pathmesh/internal/query/remote"
)

// A gateway of the previous release knows neither the hazards that upgraded replicas demand, nor the gap that their
// restore leaves in the version numbers. It still submits any signed edit, so an upgraded replica plans for it.

// needsUpgradedPlanner reports whether the local gateway runs the previous release, and its refusal can be due to that.
func (e *editor) needsUpgradedPlanner(refusal *connect.Error) bool {
	if !strings.Contains(refusal.Message(), "unknown hazard") && !strings.Contains(refusal.Message(), editplan.ErrHistoryUnavailable.Error()) {
		return false
	}
	state, err := e.options.newClient().Config.GetLocalState(e.command.Context(), &pathmeshv1.GetLocalStateRequest{})
	return err == nil && state.MaxFeatureLevel <= uint32(config.PreviousFeatureLevel)
}

// planAtReplica plans request, which the local gateway answered with refusal, at the first upgraded replica that answers.
func (e *editor) planAtReplica(
	operator *client.Operator, request *pathmeshv1.PlanEditRequest, refusal *connect.Error,
) (*pathmeshv1.PlanEditResponse, error) {
	current, err := e.options.fetchConfig(e.command)
	if err != nil {
		return nil, err
	}
	obstacle, replicaNames := "no upgraded replica answered", current.ListSiteNames(current.Replicas())
	if operator == nil {
		obstacle, replicaNames = "no replica plans for it without --key", nil
	} else if size := proto.Size(request); size > remote.MaxRequestSize {
		obstacle, replicaNames = fmt.Sprintf("a replica plans at most %d bytes for it, not %d", remote.MaxRequestSize, size), nil
	}
	for _, name := range replicaNames {
		service := client.NewRemote(e.options.socketPath, name, operator).Config
		state, err := service.GetLocalState(e.command.Context(), &pathmeshv1.GetLocalStateRequest{})
		if err == nil && state.MaxFeatureLevel > uint32(config.PreviousFeatureLevel) && state.Version >= current.Version {
			e.command.PrintErrf("pathmesh: this gateway runs the previous release, so %s plans the edit, and lists its own flows in a dry run\n", name)
			return e.requestPlan(service, operator, request)
		}
	}
	return nil, connect.NewError(refusal.Code(), fmt.Errorf(
		"%s; this gateway's release cannot plan across a restore or allow %s, and %s, so an upgraded gateway may accept the command",
		refusal.Message(), config.HazardRemovedPrefixes, obstacle))
}
