package simulator

import (
	"cmp"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/lab/datamodel"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/player"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/units"
)

// apiCall is a request that the gateway executes when it next wakes.
type apiCall func(now mesh.Time, g *gateway.Gateway)

// apiClient implements player.Client with the calls into the core that the API server makes.
type apiClient struct{ node *node }

// OpenFlow implements player.Client.
func (c apiClient) OpenFlow(request player.OpenRequest) {
	c.node.process.queueCall(func(now mesh.Time, g *gateway.Gateway) {
		_, err := g.Flows().Open(now, flow.Request{
			Destination: request.Destination, Policy: g.Config().Policies.ByName(request.Policy),
			Rate: request.Rate, Tuple: request.Tuple, SupportsSecondPath: c.node.simulation.options.hasRedundancy(),
		})
		if err != nil {
			id := history.FlowID{Source: c.node.site.ID, Number: request.Number}
			c.node.player.HandleFlowEvent(history.FlowEvent{Time: c.node.now, FlowID: id, Kind: history.FlowRefused}, 0)
			c.node.logText("open failed: " + err.Error())
		}
	})
}

// CloseFlow implements player.Client.
func (c apiClient) CloseFlow(gatewayFlowID uint64) {
	c.node.process.queueCall(func(now mesh.Time, g *gateway.Gateway) {
		if err := g.Flows().Close(now, flow.ID(gatewayFlowID)); err != nil {
			c.node.logText("close failed: " + err.Error())
		}
	})
}

// ClaimFlow implements player.Client.
func (c apiClient) ClaimFlow(gatewayFlowID uint64, rate units.Rate) {
	c.node.process.queueCall(func(now mesh.Time, g *gateway.Gateway) {
		id := flow.ID(gatewayFlowID)
		if err := cmp.Or(g.Flows().Renew(now, id, flow.Lease{}), g.Flows().SetRate(now, id, rate)); err != nil {
			c.node.logText("claim failed: " + err.Error())
		}
	})
}

// SubmitEdit implements player.Client.
func (c apiClient) SubmitEdit(edit *config.Edit) {
	c.node.process.queueCall(func(now mesh.Time, g *gateway.Gateway) {
		g.ConfigPlane().SubmitEdit(now, edit, func(_ mesh.Time, result replication.EditResult) {
			c.node.player.HandleEditResult(c.node.now, player.EditResult{
				ID: edit.ID, Outcome: history.EditOutcome(result.Outcome.String()), Version: result.Version, Detail: result.Reason,
			})
		})
	})
}

// handleFlowEvent passes an event of the flow table to the player.
func (n *node) handleFlowEvent(event flow.Event) {
	n.process.chargeFlowEvent(event.Kind)
	id, isLabFlow := player.DecodeTuple(event.Tuple.FiveTuple())
	if !isLabFlow || event.Kind == flow.EventSuspensionChanged { // The history records decisions, and a suspension is none.
		return
	}
	decision := event.Decision
	record := history.FlowEvent{
		Time: n.now, FlowID: id, Kind: convertEventKind(event), Path: decision.Path, Second: decision.Second, Reason: decision.Reason,
		Provisional: decision.Provisional, Version: decision.Version, MeasurementAge: decision.MeasurementAge,
	}
	if n.dataPlane != nil {
		n.dataPlane.HandleFlowEvent(record, datamodel.Traffic{
			Rate: event.Rate, Elastic: player.IsElastic(event.Tuple.FiveTuple()), Priority: n.player.GetPriority(event.Policy),
			Policy: event.Policy, Pattern: n.simulation.scenario.GetPattern(player.DecodePattern(event.Tuple.FiveTuple())),
		})
	}
	n.player.HandleFlowEvent(record, uint64(event.ID))
}

func convertEventKind(event flow.Event) history.FlowEventKind {
	switch event.Kind {
	case flow.EventOpened, flow.EventDecided:
		if event.Decision.Path == (mesh.Path{}) {
			return history.FlowRefused
		} else if event.IsRestored {
			return history.FlowBound
		}
		return history.FlowPlaced
	case flow.EventMoved:
		return history.FlowMoved
	case flow.EventRestored, flow.EventBound, flow.EventRebound:
		return history.FlowBound
	case flow.EventSecondPathChanged:
		return history.FlowSecondPathChanged
	default:
		return history.FlowRemoved
	}
}
