package history

import (
	"testing"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
)

func TestLocateBreach(t *testing.T) {
	sla := policy.SLA{Latency: policy.NoDurationLimit, Jitter: policy.NoDurationLimit, LossPercent: 1}
	newPath := func(remote mesh.UplinkIndex, lossPercent float64) gateway.Alternative {
		return gateway.Alternative{PathQuality: gateway.PathQuality{Path: mesh.Path{Remote: remote}, IsMeasured: true, LossPercent: lossPercent}}
	}
	newMedian := func(lossPercents []float64) (m median) {
		for source, percent := range lossPercents {
			m.addPath(new(newPath(mpls, percent).PathQuality), uint32(source))
		}
		m.finishRound(false)
		return m
	}
	type paths = []gateway.Alternative
	healthy := []float64{7, 0, 0, 0, 0}
	for name, testCase := range map[string]struct {
		byPeer, byRegion []float64 // the loss of the paths on the local uplink
		staysInRegion    bool
		alternatives     paths
		expected         Location
	}{
		"most peers":               {byPeer: []float64{7, 7, 0}, expected: LocationLocalUplink},
		"one of two peers":         {byPeer: []float64{7, 0}, expected: LocationBeyondUplink},
		"the only peer":            {byPeer: []float64{7}, expected: LocationUnknown},
		"most regions":             {byPeer: healthy, byRegion: []float64{7, 7}, expected: LocationLocalTrunk},
		"the only other region":    {byPeer: healthy, byRegion: []float64{7}, expected: LocationBeyondUplink},
		"a trunk that it avoids":   {byPeer: healthy, byRegion: []float64{7, 7}, staysInRegion: true, expected: LocationBeyondUplink},
		"every path to the site":   {byPeer: healthy, alternatives: paths{newPath(isp, 7)}, expected: LocationRemoteSite},
		"every path to the uplink": {byPeer: healthy, alternatives: paths{newPath(mpls, 7), newPath(isp, 0)}, expected: LocationRemoteUplink},
		"one path to the uplink":   {byPeer: healthy, alternatives: paths{newPath(mpls, 0)}, expected: LocationBeyondUplink},
	} {
		uplink := uplinkState{all: newMedian(testCase.byPeer), trunk: newMedian(testCase.byRegion)}
		location := locateBreach(new(newPath(mpls, 7).PathQuality), sla, testCase.alternatives, &uplink, !testCase.staysInRegion)
		if location != testCase.expected {
			t.Errorf("loss on %s: location %q, expected %q", name, location, testCase.expected)
		}
	}
}

func TestFewProbesDoNotExcludeTheLocalUplink(t *testing.T) {
	for name, testCase := range map[string]struct {
		windowCount      int
		otherLostCount   float64
		expectedExcluded bool
	}{
		"one clean window":    {windowCount: 1},
		"six clean windows":   {windowCount: 6, expectedExcluded: true},
		"loss on other paths": {windowCount: 6, otherLostCount: 2},
	} {
		var pool lossPool
		var evidence lossEvidence
		lossy := &gateway.PathQuality{PacketCount: 1000, LostCount: 50}
		pool.addPath(lossy, 1)
		pool.addPath(&gateway.PathQuality{PacketCount: 60, LostCount: testCase.otherLostCount}, 1)
		for range testCase.windowCount {
			evidence.addWindow(pool, lossy)
		}
		if evidence.excludesUplink() != testCase.expectedExcluded {
			t.Errorf("%s: evidence %+v, expected that it excludes the uplink: %t", name, evidence, testCase.expectedExcluded)
		}
	}
}
