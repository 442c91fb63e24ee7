package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
	"pathmesh.example/pathmesh/internal/units"
)

// measureOutage runs the mesh for duration, and returns for how long the flow used only failed uplinks of source.
func (f *pairFixture) measureOutage(id flow.ID, duration time.Duration) (outage time.Duration) {
	for range duration / gatewaytest.StepDuration {
		f.RunFor(gatewaytest.StepDuration)
		decision, isFailed := f.decisions[id], f.source.IsUplinkFailed
		if isFailed[decision.Path.Local] && (!decision.Second.IsActive() || isFailed[decision.Second.Path.Local]) {
			outage += gatewaytest.StepDuration
		}
	}
	return outage
}

func TestSecondPathIsKeptWhileItAloneDelivers(t *testing.T) {
	for name, change := range map[string]func(*pairFixture, flow.ID) error{
		"flow becomes a transfer": func(f *pairFixture, id flow.ID) error { return f.source.Flows().SetRate(f.Now, id, 10*units.Mbit) },
		"uplink is drained":       func(f *pairFixture, _ flow.ID) error { f.source.SetUplinkDrained(f.Now, isp, true); return nil },
	} {
		t.Run(name, func(t *testing.T) {
			f := newPairFixture(t)
			id := f.openPairedFlow("voice", callRate)
			failUplinks(f.source, mpls, lte)
			f.RunFor(700 * time.Millisecond)
			if err := change(f, id); err != nil {
				t.Fatal(err)
			}
			if outage := f.measureOutage(id, 2*mesh.MaxFailoverTime); outage > 0 {
				t.Errorf("the flow had no working path for %v, expected isp throughout", outage)
			}
		})
	}
}

func TestSecondFailureBesideAMeteredUplinkLosesNothing(t *testing.T) {
	f := newPairFixture(t)
	id := f.openPairedFlow("voice", callRate)
	failUplinks(f.source, mpls)
	f.RunFor(10 * time.Second)
	failUplinks(f.source, mpls, isp)
	var violation error
	if outage := f.measureOutage(id, mesh.MaxFailoverTime); outage > 0 {
		violation = fmt.Errorf("the flow had no working path for %v", outage)
	}
	knownbug.ExpectFailure(t, 18, violation)
}

func TestSecondFailureLosesNothingIfCopiesMayAlwaysBeMetered(t *testing.T) {
	f := newPairFixture(t)
	f.applyEdit("update policy voice redundancy=always")
	id := f.openPairedFlow("voice", callRate)
	failUplinks(f.source, mpls)
	f.RunFor(10 * time.Second)
	failUplinks(f.source, mpls, isp)
	if outage := f.measureOutage(id, mesh.MaxFailoverTime); outage > 0 {
		t.Errorf("the flow had no working path for %v, expected copies on lte", outage)
	}
}

// The third uplink is down too when the failed first path is dropped, so it cannot replace that path at once.
func TestFlowWithinDwellTimeGetsCopiesAgainBeforeASecondFailure(t *testing.T) {
	for name, testCase := range map[string]struct {
		oneWayDelay    time.Duration
		hasMovableFlow bool
	}{
		"alone":                 {},
		"beside a movable flow": {hasMovableFlow: true},
		"slow paths":            {oneWayDelay: 400 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			inventory := newModifiedInventory(func(site *config.SiteSpec) { site.Uplinks[lte].Metered = false })
			f := &pairFixture{fixture: newFixtureWithInventory(t, inventory)}
			for uplink := range lte + 1 {
				f.source.Impairments[uplink] = addDelay(testCase.oneWayDelay + time.Duration(uplink)*3*time.Millisecond)
			}
			f.source.SetAcceptsCopies(true)
			f.openSettledFlow(toTarget, "default")
			ids := []flow.ID{f.openPairedFlow("voice", callRate)}
			f.RunFor(time.Second)
			f.target.SetAcceptsCopies(true) // The added second path starts a dwell time.
			f.RunFor(5 * time.Second)
			if testCase.hasMovableFlow {
				ids = append(ids, f.openPairedFlow("voice", callRate))
			}
			decision, dwellEnd := f.decisions[ids[0]], f.source.Flows().Find(ids[0]).DwellEnd()
			if dwellEnd <= f.Now || decision.Path.Local != mpls || decision.Second.Path.Local != isp {
				t.Fatalf("decision %+v, expected mpls and isp within a dwell time", decision)
			}
			failUplinks(f.source, mpls, lte)
			f.RunFor(mesh.MaxFailoverTime)
			if id := ids[len(ids)-1]; testCase.hasMovableFlow && f.source.Flows().Find(id).DwellEnd() != 0 {
				t.Errorf("flow %d has a dwell time, expected none after a dropped path", id)
			}
			failUplinks(f.source, mpls)
			f.RunFor(15 * time.Second)
			failUplinks(f.source, mpls, isp)
			if outage := f.measureOutage(ids[0], mesh.MaxFailoverTime); outage > 0 {
				t.Errorf("the flow had no working path for %v, expected copies on the third uplink", outage)
			}
		})
	}
}
