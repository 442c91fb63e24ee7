package gateway_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

// expectOpenToEnd opens a flow, calls changeNetwork after delay, and expects a decision within timeout of the open.
func (f *fixture) expectOpenToEnd(t *testing.T, caseName string, timeout, delay time.Duration, changeNetwork func()) {
	t.Helper()
	info, err := f.source.Flows().Open(f.Now, flow.Request{Destination: toTarget, Policy: f.source.Config().Policies.ByName("voice")})
	if err != nil {
		t.Fatal(err)
	}
	f.RunFor(delay)
	changeNetwork()
	f.RunFor(timeout - delay)
	if _, isDecided := f.decisions[info.ID]; !isDecided {
		t.Errorf("%s: no decision within %v of the open", caseName, timeout)
	}
}

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}

func cutOffOneDirection(node *gatewaytest.Node, dropsOutbound bool) {
	for _, uplink := range []mesh.UplinkIndex{mpls, isp, lte} {
		node.Impairments[uplink] = func(isOutbound bool) (time.Duration, bool) { return 0, isOutbound == dropsOutbound }
	}
}

func TestOpenEndsInTimeIfItsSiteReturnsOnSlowPaths(t *testing.T) {
	for seed := range uint64(41) {
		random, f := rand.New(rand.NewPCG(seed, 1)), newFixture(t)
		failUplinks(f.target, mpls, isp, lte)
		f.expectOpenToEnd(t, fmt.Sprint("seed ", seed), 6550*time.Millisecond, drawDuration(random, 3*time.Second), func() {
			failUplinks(f.target, mpls)
			f.target.Impairments[isp] = addDelay(drawDuration(random, 2*time.Second))
			f.target.Impairments[lte] = addDelay(drawDuration(random, 2*time.Second))
		})
	}
}

func TestOpenIsRefusedInTimeIfItsSiteIsCutOffInOneDirection(t *testing.T) {
	for seed := range uint64(8) {
		random, f := rand.New(rand.NewPCG(seed, 2)), newFixture(t)
		if seed%4 < 2 {
			f.openFlow(toTarget, "voice")
		}
		cutOffOneDirection(f.target, seed%2 == 0)
		f.RunFor(3*time.Second + drawDuration(random, 40*time.Second))
		f.expectOpenToEnd(t, fmt.Sprint("seed ", seed), 4050*time.Millisecond, 0, func() {})
	}
}

// The packets of such a site open its tunnels, which shows nothing about the other direction.
func TestOpenIsRefusedInTimeIfOnlyPacketsOfItsSiteArrive(t *testing.T) {
	f := newFixtureWithInventory(t, newModifiedInventory(placeCellularUplinkBehindNAT))
	f.openFlow(toTarget, "voice")
	failUplinks(f.target, mpls, isp, lte)
	f.RunFor(time.Minute)
	f.expectOpenToEnd(t, "tunnels that open", 4050*time.Millisecond, 2*time.Second, func() {
		failUplinks(f.target)
		cutOffOneDirection(f.target, false)
	})
}
