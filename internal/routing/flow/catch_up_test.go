package flow

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/rib"
)

func TestVersionThatACatchUpPassesRefusesNoWaitingOpen(t *testing.T) {
	network, site, _, owner := newTestNetwork(t, 1)
	owner.SetCatchingUp(true)
	owner.placementReason = mesh.ReasonPending
	request := owner.newRequest(site)
	request.Classify = func(active *rib.Table) (mesh.Destination, *policy.Policy) {
		return mesh.Destination{Service: active.ServiceByName("service-1").ID}, active.Policies.Default()
	}
	request.Destination, _ = request.Classify(owner.config)
	id := owner.openFlow(request).ID
	for _, edit := range []string{"delete service service-1", "create service service-1 sites=site-1 prefixes=172.16.0.0/24"} {
		owner.SetConfig(network.now, configtest.ApplyText(t, owner.config.Config, edit))
		network.runFor(time.Second)
	}
	owner.SetCatchingUp(false)
	owner.placementReason = mesh.ReasonWithinSLA
	network.runFor(time.Second)
	decided := owner.getOnlyEvent(EventDecided)
	expectEqual(t, "decided flow", decided.ID, id)
	expectEqual(t, "reason", decided.Decision.Reason, mesh.ReasonWithinSLA)
}
