package apiserver

import (
	"maps"
	"slices"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

// pathRepair is a call of mesh.LossRepairer.SetRepairPlan.
type pathRepair struct {
	path mesh.Path
	plan *mesh.RepairPlan
}

// externalLossRepairer is an externalStandbyCopier whose reporting stream has also declared its support of repair.
type externalLossRepairer struct{ externalStandbyCopier }

// SetRepairPlan implements mesh.LossRepairer.
func (d externalLossRepairer) SetRepairPlan(path mesh.Path, plan *mesh.RepairPlan) {
	d.requestMutex.Lock()
	defer d.requestMutex.Unlock()
	d.repairs = append(d.repairs, pathRepair{path: path, plan: plan})
}

func (d *externalDataPlane) declareRepairSupport(subscriber *flowSubscriber) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	subscriber.supportsRepair = true
}

func (e encoder) encodeRepairs(changes []pathRepair) (messages []*pathmeshv1.PathRepair) {
	encoded := map[*mesh.RepairPlan][]*pathmeshv1.RepairMethod{} // Many paths share a plan.
	for _, change := range changes {
		message := &pathmeshv1.PathRepair{Path: e.encodePath(change.path)}
		if plan := change.plan; plan != nil {
			if encoded[plan] == nil {
				encoded[plan] = encodeRepairMethods(plan)
			}
			message.RoundTripNs, message.Methods = int64(plan.RoundTrip), encoded[plan]
		}
		messages = append(messages, message)
	}
	return messages
}

func encodeRepairMethods(plan *mesh.RepairPlan) (messages []*pathmeshv1.RepairMethod) {
	byMethod := map[mesh.RepairMethod]*pathmeshv1.RepairMethod{}
	for _, policyID := range slices.Sorted(maps.Keys(plan.Methods)) {
		method := plan.Methods[policyID]
		if byMethod[method] == nil {
			byMethod[method] = &pathmeshv1.RepairMethod{
				MaxDelayNs: int64(method.MaxDelay), MaxWaitNs: int64(method.MaxWait),
				ParityGroupSize: uint32(method.ParityGroupSize), CopyCount: uint32(method.CopyCount), KeepsOrder: method.KeepsOrder,
			}
			messages = append(messages, byMethod[method])
		}
		byMethod[method].PolicyIds = append(byMethod[method].PolicyIds, policyID)
	}
	return messages
}

func encodeRepairStatus(g *gateway.Gateway, counters mesh.RepairCounters) *pathmeshv1.RepairStatus {
	return &pathmeshv1.RepairStatus{
		PathCount: uint32(g.Shards().CountRepairedPaths()), SentPackets: counters.SentPackets, SentBytes: counters.SentBytes,
		ParityPackets: counters.ParityPackets, RetransmittedPackets: counters.RetransmittedPackets, LostPackets: counters.LostPackets,
	}
}

// describeRepair returns the field repair of a flow.
func describeRepair(g *gateway.Gateway, info *flow.Info) string {
	if method := g.FindRepairMethod(info.Decision.Decision, info.Policy); !method.IsZero() {
		return method.String()
	}
	return ""
}
