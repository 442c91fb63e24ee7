package apiserver

import (
	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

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
