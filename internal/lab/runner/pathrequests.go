package runner

import (
	"time"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/client"
	"pathmesh.example/pathmesh/internal/lab/datamodel"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/clock"
	"pathmesh.example/pathmesh/internal/units"
)

// pathRequest makes a plane obey what its gateway has asked for one path.
type pathRequest func(plane *datamodel.Plane, now time.Duration, path mesh.Path)

// appendPathRequests appends the updates for the padding, the rate limits, the standbys and the repair in response.
// It ignores a path to a site that an operator added.
func (s *site) appendPathRequests(updates []planeUpdate, response *pathmeshv1.StreamFlowsResponse) []planeUpdate {
	c := s.cluster
	add := func(message *pathmeshv1.Path, obey pathRequest) {
		if path := decodePath(message); hasPath(c.scenario.Topology, s.spec.ID, path) {
			updates = append(updates, func(plane *datamodel.Plane) { obey(plane, c.Now(), path) })
		}
	}
	for _, request := range response.Padding {
		add(request.Path, func(plane *datamodel.Plane, now time.Duration, path mesh.Path) {
			c.links.addLoad(loadUpdate{controlBytes: plane.SendPadding(now, path, int(request.PacketCount))})
		})
	}
	for _, request := range response.RateLimits {
		add(request.Path, func(plane *datamodel.Plane, now time.Duration, path mesh.Path) {
			plane.SetRateLimits(now, path, decodeRateLimits(request))
		})
	}
	for _, request := range response.Standbys {
		add(request.Path, func(plane *datamodel.Plane, now time.Duration, path mesh.Path) {
			c.links.addLoad(loadUpdate{controlBytes: plane.SetStandbys(now, clock.Read(), path, s.decodeStandbys(request))})
		})
	}
	for _, request := range response.Repairs {
		add(request.Path, func(plane *datamodel.Plane, now time.Duration, path mesh.Path) {
			plane.SetRepairPlan(now, path, decodeRepairPlan(request))
		})
	}
	return updates
}

func decodeRateLimits(message *pathmeshv1.PathRateLimits) (limits mesh.RateLimits) {
	for priority := range limits {
		limits[priority] = units.Rate(client.GetRateLimit(message, priority))
	}
	return limits
}

func (s *site) decodeStandbys(message *pathmeshv1.PathStandbys) (standbys []mesh.Standby) {
	for _, standby := range message.Standbys {
		if tunnel := decodePath(standby.Path); hasPath(s.cluster.scenario.Topology, s.spec.ID, tunnel) {
			standbys = append(standbys, mesh.Standby{Path: tunnel, Policies: standby.PolicyIds, ResendTime: mesh.Time(standby.ResendBoottimeNs)})
		}
	}
	return standbys
}

// decodeRepairPlan returns nil if message ends the repair.
func decodeRepairPlan(message *pathmeshv1.PathRepair) *mesh.RepairPlan {
	if len(message.Methods) == 0 {
		return nil
	}
	plan := &mesh.RepairPlan{RoundTrip: time.Duration(message.RoundTripNs), Methods: map[uint32]mesh.RepairMethod{}}
	for _, method := range message.Methods {
		for _, policyID := range method.PolicyIds {
			plan.Methods[policyID] = mesh.RepairMethod{
				MaxDelay: time.Duration(method.MaxDelayNs), MaxWait: time.Duration(method.MaxWaitNs),
				ParityGroupSize: uint8(method.ParityGroupSize), CopyCount: uint8(method.CopyCount), KeepsOrder: method.KeepsOrder,
			}
		}
	}
	return plan
}
