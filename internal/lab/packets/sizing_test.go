package packets

import (
	"math"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay/underlaytest"
)

func loadScenario(t *testing.T, scale float64) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Load("cellular-rush", scenario.Options{Scale: scale})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestSelectScaleFollowsTheCores(t *testing.T) {
	full := loadScenario(t, 1)
	for coreCount, expectedCount := range map[int]int{6: 18, 8: 24, 32: 50} {
		small := loadScenario(t, SelectScale(full, coreCount))
		if siteCount := len(small.Topology.Sites); siteCount < expectedCount-4 || siteCount > expectedCount+4 {
			t.Errorf("%d sites at scale %v for %d cores, expected about %d", siteCount, small.Scale, coreCount, expectedCount)
		}
	}
	if scale := SelectScale(underlaytest.NewScenario(t, 1), 2); scale != 1 {
		t.Errorf("scale %v for 6 sites, expected 1", scale)
	}
}

func TestRateScaleLimitsPacketsAndPreservesUtilization(t *testing.T) {
	const maxPacketRate = 32000
	original := loadScenario(t, 0.013)
	rateScale, _, err := SelectRateScale(original, maxPacketRate)
	if err != nil || rateScale >= 1 {
		t.Fatalf("rate scale %v, error %v; expected less than 1", rateScale, err)
	}
	scaled, err := original.ScaleRates(rateScale)
	if err != nil {
		t.Fatal(err)
	}
	// A history stores the source, so the source must have the scaled rates.
	if scaled, err = scenario.Parse("scaled.yaml", scaled.Source(), scenario.Options{Scale: scaled.Scale}); err != nil {
		t.Fatal(err)
	}
	nextScale, packetRate, _ := SelectRateScale(scaled, maxPacketRate)
	if nextScale != 1 || packetRate < rateScaleStep*rateScaleStep*maxPacketRate {
		t.Errorf("the scaled scenario has %.0f packets/s at rate scale %v, expected almost %d at 1", packetRate, nextScale, maxPacketRate)
	}
	listRates := func(s *scenario.Scenario) map[string]float64 {
		branch := s.Topology.Sites[len(s.Topology.Sites)-1]
		return map[string]float64{
			"flow": float64(s.Traffic[0].FlowRate), "trunk": float64(s.Topology.Trunks[0].Capacity),
			"uplink": float64(branch.Uplinks[0].Capacity), "event": float64(s.Events[0].Degradation.Capacity),
		}
	}
	originalRates := listRates(original)
	for name, rate := range listRates(scaled) {
		if ratio := rate / originalRates[name]; math.Abs(ratio/rateScale-1) > 0.001 {
			t.Errorf("the %s rate changed by the factor %v, expected %v", name, ratio, rateScale)
		}
	}
}

func TestPacketRateIncludesCopiesAndControlPackets(t *testing.T) {
	countDataPackets := func(redundancy string, maxPacketRate float64) (float64, error) {
		_, packetRate, err := SelectRateScale(underlaytest.NewExtendedScenario(t, "policies: [{name: call, redundancy: "+redundancy+"}]\n"+
			"traffic: [{policy: call, to: {any: true}, flows_per_second: 1, flow_duration: 10s, flow_rate: 96kbit}]"), maxPacketRate)
		return packetRate - 6*controlPacketRate, err
	}
	single, _ := countDataPackets("none", 1e6)
	if double, _ := countDataPackets("always", 1e6); single <= 0 || double != 2*single {
		t.Errorf("%v data packets/s with copies, expected twice %v", double, single)
	}
	if _, err := countDataPackets("none", 6*controlPacketRate); err == nil || !strings.Contains(err.Error(), "more cores") {
		t.Errorf("error %v with room only for control packets, expected a refusal", err)
	}
}

func TestScenariosBeyondTheAddressPlanAreRefused(t *testing.T) {
	const manyFlows = "traffic: [{policy: default, to: {any: true}, flows_per_second: 70000, flow_duration: 1ms, flow_rate: 1kbit}]"
	for expectedError, s := range map[string]*scenario.Scenario{
		"runs at most 255":          loadScenario(t, 0.1),
		"more than the 65536 flows": underlaytest.NewExtendedScenario(t, manyFlows),
	} {
		if err := checkLimits(s); err == nil || !strings.Contains(err.Error(), expectedError) {
			t.Errorf("error %v, expected %q", err, expectedError)
		}
	}
}
