package flow

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
)

func TestFlowOfEachPolicyAndServiceIsRestored(t *testing.T) {
	network, _, _, owner := newTestNetwork(t, 1)
	for index := range 200 {
		network.config = configtest.ApplyText(t, network.config, fmt.Sprintf("create policy policy-%d priority=3", index))
	}
	for index := range 11 {
		network.config = configtest.ApplyText(t, network.config, fmt.Sprintf("create service extra-%d sites=site-1 prefixes=172.20.%d.0/24", index, index))
	}
	owner.SetConfig(network.now, network.config)
	for _, flowPolicy := range network.config.Policies.All() {
		for service := range network.config.Services() {
			owner.openFlow(Request{Destination: mesh.Destination{Service: service.ID}, Policy: flowPolicy})
		}
	}
	flowCount := owner.OwnedCount()
	network.runFor(time.Second)
	owner.restart(true)
	network.runFor(time.Second)
	expectEqual(t, "restored flow count", owner.OwnedCount(), flowCount)
}
