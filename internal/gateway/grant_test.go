package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// The hub of the grant tests is a relay in another region than the source.
const grantingHub mesh.SiteID = 2

// measureEvacuation fails the hub's uplink under 4 Mbit/s of the lowest priority, and returns when the first and the last flow left it.
func measureEvacuation(t *testing.T, modifiers ...func(*gateway.Options)) (firstDuration, lastDuration time.Duration) {
	const flowCount = 40
	var policies []policy.Spec // One for each flow, so that each has a group of its own.
	for index := range flowCount {
		policies = append(policies, policy.Spec{Name: fmt.Sprint("backup-", index), Priority: new(policy.LowestPriority)})
	}
	f := startFixture(t, configtest.New(t, 7, policies...), modifiers...)
	f.source.Impairments[isp] = addDelay(10 * time.Millisecond)
	destination := mesh.Destination{Site: grantingHub}
	f.RunFor(5 * time.Second)
	for _, spec := range policies {
		if err := f.source.Flows().SetRate(f.Now, f.openFlow(destination, spec.Name), 100*units.Kbit); err != nil {
			t.Fatal(err)
		}
	}
	f.RunFor(3 * time.Second)
	failureTime := f.Now
	failUplinks(f.Nodes[destination.Site-1], mpls)
	f.RunFor(mesh.MaxFailoverTime)
	f.expectMoveCount(flowCount)
	return f.moves[0].Time.Sub(failureTime), f.moves[flowCount-1].Time.Sub(failureTime)
}

func TestGrantedFlowsLeaveSoonerThanPacedOnes(t *testing.T) {
	_, pacedDuration := measureEvacuation(t, func(options *gateway.Options) { options.DisableGrants = true })
	for name, modifyOptions := range map[string]func(*gateway.Options){"inline": func(*gateway.Options) {}, "sharded": gatewaytest.WithShardThreads} {
		if first, last := measureEvacuation(t, modifyOptions); last > pacedDuration-200*time.Millisecond || last == first {
			t.Errorf("%s: flows left from %v to %v, expected several grants and an end well before the %v of paced flows", name, first, last, pacedDuration)
		}
	}
}

func TestFlowsLeaveInTimeIfTheHubNeverGrants(t *testing.T) {
	_, last := measureEvacuation(t, func(options *gateway.Options) { options.DisableGrants = options.Site == grantingHub })
	if last >= mesh.MaxFailoverTime {
		t.Errorf("the last flow left after %v, expected under %v", last, mesh.MaxFailoverTime)
	}
}
