package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/client"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/editplan"
	"pathmesh.example/pathmesh/internal/config/hazard"
	"pathmesh.example/pathmesh/internal/query/remote"
	"pathmesh.example/pathmesh/internal/wire"
)

// A gateway of the previous release knows neither the hazards that upgraded replicas demand, nor the gap that their
// restore leaves in the version numbers. It still submits any signed edit, so an upgraded replica plans for it.

// plannerSearchTimeout keeps the refusal on a minority side within 2.5 s, after the second that the local plan takes there.
const plannerSearchTimeout = 1500 * time.Millisecond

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
	obstacle := "no upgraded replica answered"
	if operator == nil {
		obstacle = "no replica plans for it without --key"
	} else if size := proto.Size(request); size > remote.MaxRequestSize {
		obstacle = fmt.Sprintf("a replica plans at most %d bytes for it, not %d", remote.MaxRequestSize, size)
	} else if name, answerCount := e.findUpgradedReplica(operator, current); name != "" {
		e.command.PrintErrf("pathmesh: this gateway runs the previous release, so %s plans the edit, and lists its own flows in a dry run\n", name)
		return e.requestPlan(client.NewRemote(e.options.socketPath, name, operator).Config, operator, request)
	} else if answerCount < wire.ReplicaQuorum {
		return nil, connect.NewError(connect.CodeFailedPrecondition,
			fmt.Errorf("no quorum: %d replicas answered within %v, expected at least %d", answerCount, plannerSearchTimeout, wire.ReplicaQuorum))
	}
	return nil, connect.NewError(refusal.Code(), fmt.Errorf(
		"%s; this gateway's release cannot plan across a restore or allow %s, and %s, so an upgraded gateway may accept the command",
		refusal.Message(), config.HazardRemovedPrefixes, obstacle))
}

// findUpgradedReplica asks all replicas at once. It returns the first that is upgraded and has current, or "" and the number of answers.
func (e *editor) findUpgradedReplica(operator *client.Operator, current *config.Config) (name string, answerCount int) {
	ctx, cancel := context.WithTimeout(e.command.Context(), plannerSearchTimeout)
	defer cancel()
	names := current.ListSiteNames(current.Replicas())
	states := make(chan *pathmeshv1.GetLocalStateResponse, len(names))
	for _, replica := range names {
		go func() {
			state, _ := client.NewRemote(e.options.socketPath, replica, operator).Config.GetLocalState(ctx, &pathmeshv1.GetLocalStateRequest{})
			states <- state // nil after any error
		}()
	}
	for range names {
		state := <-states
		if state == nil {
			continue
		}
		if answerCount++; state.MaxFeatureLevel > uint32(config.PreviousFeatureLevel) && state.Version >= current.Version {
			return state.Site, answerCount
		}
	}
	return "", answerCount
}

// addRemovedPrefixes adds to the plan of a dry run the findings that a gateway of the previous release lacks, if a replica is upgraded.
func (e *editor) addRemovedPrefixes(plan *pathmeshv1.PlanEditResponse) error {
	service := e.options.newClient().Config
	isListed := func(finding *pathmeshv1.HazardFinding) bool {
		return finding.Hazard == string(config.HazardRemovedPrefixes)
	}
	state, err := service.GetLocalState(e.command.Context(), &pathmeshv1.GetLocalStateRequest{})
	if err != nil || state.MaxFeatureLevel > uint32(config.PreviousFeatureLevel) || slices.ContainsFunc(plan.Hazards, isListed) {
		return err
	}
	current, err := e.options.fetchConfig(e.command)
	if err != nil {
		return err
	}
	next, err := current.ApplyUnverified(&config.Edit{Operations: editplan.DecodeOperations(plan.Operations)})
	if err != nil {
		return err
	}
	findings := slices.DeleteFunc(hazard.Detect(current, next), func(finding hazard.Finding) bool {
		return finding.Hazard != config.HazardRemovedPrefixes
	})
	if len(findings) == 0 {
		return nil
	}
	status, err := service.GetReplicationStatus(e.command.Context(), &pathmeshv1.GetReplicationStatusRequest{})
	replicaNames := current.ListSiteNames(current.Replicas())
	if slices.ContainsFunc(status.GetFeatureLevels(), func(spread *pathmeshv1.FeatureLevelSpread) bool {
		return spread.MaxFeatureLevel > uint32(config.PreviousFeatureLevel) &&
			slices.ContainsFunc(spread.Sites, func(name string) bool { return slices.Contains(replicaNames, name) })
	}) {
		plan.Hazards = append(plan.Hazards, editplan.EncodeFindings(findings)...)
	}
	return err
}
