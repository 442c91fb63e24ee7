package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

func TestStandbyTakesNewFlowsOnlyFromADrainedSite(t *testing.T) {
	t.Parallel()
	// Site 1 is the nearer.
	for _, states := range [][2]mesh.ServiceState{{mesh.ServiceDraining, mesh.ServiceStandby}, {mesh.ServiceStandby, mesh.ServiceAvailable}} {
		f, established := newServiceFixture(t)
		for index, state := range states {
			f.Nodes[index].SetServiceState(f.Now, toService.Service, state)
		}
		f.RunFor(1500 * time.Millisecond)
		newSite := f.decisions[f.openFlow(toService, "voice")].Path.Site
		if establishedSite := f.decisions[established].Path.Site; newSite != 2 || establishedSite != 1 {
			t.Errorf("states %d: the new flow is at site %d and the established one at %d, expected 2 and 1", states, newSite, establishedSite)
		}
	}
}
