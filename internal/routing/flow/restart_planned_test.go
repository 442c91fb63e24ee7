package flow

import (
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

func TestRestartDoesNotWaitForAPlannedSiteOfAService(t *testing.T) {
	network, site, _, owner := newTestNetwork(t, 1)
	inventory := configtest.NewRolloutInventory(6, 7)
	inventory.Carriers[0].Network = inventory.Carriers[1].Network
	inventory.Services[0].Sites = append(inventory.Services[0].Sites, inventory.Sites[6].Name)
	genesis, err := config.NewGenesis(inventory, []policy.Spec{{Name: "voice"}})
	expectNoError(t, err)
	network.config = genesis
	network.addSite(7).isPaused = true
	owner.restart(true)
	request := owner.newTupleRequest(site, 1)
	request.Destination = mesh.Destination{Service: testService}
	owner.openFlow(request)
	network.runFor(symmetryTimeout)
	owner.restartWithEmptyDisk()
	request = owner.newTupleRequest(site, 2)
	request.Destination, request.IsEstablished = mesh.Destination{Service: testService}, true
	owner.openFlow(request)
	network.runFor(4 * tickInterval)
	expectEqual(t, "restored flow count", len(owner.listEvents(EventRestored)), 1)
	expectEqual(t, "placed flow count", len(owner.listEvents(EventDecided)), 1)
}
