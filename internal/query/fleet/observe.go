package fleet

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// Tunnels are impaired beyond these limits. Breaking an SLA is not enough, because a tunnel that
// is too long for a strict policy has no fault. Those for loss and jitter are the usual limits of a call.
const (
	maxLossPercent = 1
	maxJitterMs    = 15
	// A gateway remembers no baseline, so the reference for delay is the fastest tunnel to the same peer.
	// Carriers differ in the length of their routes, by a factor, and in their access lines, by a constant.
	maxDelayFactor = 1.5
	maxExtraMs     = 30
	// A carrier that is slower but meets every SLA does no harm. This is the latency limit if no policy has a lower one.
	maxHarmlessLatency = 150 * time.Millisecond
	// These are added to the limits for each cellular end of a tunnel.
	cellularExtraMs, cellularJitterMs = 60, 15

	// The idle tunnels of a peer that has just died still look alive. So a tunnel that is down counts only
	// if the peer answered on another one this much later, which is the probe interval of a tunnel in use.
	minSurvivalTime = time.Second

	// minLostCount lost packets are needed to call one uplink degraded. Fewer happen by chance somewhere in a large mesh.
	minLostCount = 4
)

// Tunnel is the measured state of a direct path.
type Tunnel struct {
	Local, Remote mesh.UplinkIndex
	IsDown        bool
	RoundTripTime mesh.Time // when its latest round trip began
	// The remaining fields are void if IsDown is set. The counts cover both directions.
	LatencyMs, JitterMs    float64
	PacketCount, LostCount float64
}

// Observer turns the tunnels of one site into observations.
type Observer struct {
	site              *config.Site
	harmlessLatencyMs float64
	totals            [mesh.MaxUplinks]map[Group]*tunnelTotals
}

// tunnelTotals holds sums over the tunnels of one observation.
type tunnelTotals struct {
	tunnelCount, downCount  int
	packetCount, lostCount  float64
	slowCount, jitteryCount int
	extraDelayMs, jitterMs  float64 // of the slow and of the jittery tunnels
}

// NewObserver returns an Observer for the local site.
func NewObserver(site *config.Site, policies *policy.Set) *Observer {
	harmlessLatency := maxHarmlessLatency
	for _, entry := range policies.All() {
		harmlessLatency = min(harmlessLatency, entry.SLA.Latency)
	}
	return &Observer{site: site, harmlessLatencyMs: units.ToMilliseconds(harmlessLatency)}
}

// AddPeer adds the tunnels to peer. It ignores a peer without a live one, whose silence says nothing about a carrier.
func (o *Observer) AddPeer(peer *config.Site, tunnels []Tunnel) {
	fastestMs, aliveTime := math.Inf(1), mesh.Time(0)
	for _, tunnel := range tunnels {
		if !tunnel.IsDown {
			fastestMs, aliveTime = min(fastestMs, tunnel.LatencyMs), max(aliveTime, tunnel.RoundTripTime)
		}
	}
	if math.IsInf(fastestMs, 1) {
		return
	}
	for _, tunnel := range tunnels {
		local, remote := o.site.Uplink(tunnel.Local), peer.Uplink(tunnel.Remote)
		isPeerSuspect := tunnel.IsDown && aliveTime.Sub(tunnel.RoundTripTime) < minSurvivalTime
		if local == nil || remote == nil || isPeerSuspect {
			continue
		}
		if tunnel.IsDown && tunnel.RoundTripTime == 0 && local.NAT && remote.NAT {
			continue // Some NATs never open to each other, and none does without a relay.
		}
		cellularCount := 0.0
		for _, end := range [...]*config.Uplink{local, remote} {
			if end.Transport == policy.TransportCellular {
				cellularCount++
			}
		}
		o.ensureTotals(tunnel.Local, GetGroup(peer, remote)).addTunnel(tunnel, fastestMs, o.harmlessLatencyMs, cellularCount)
	}
}

func (o *Observer) ensureTotals(uplink mesh.UplinkIndex, remote Group) *tunnelTotals {
	if o.totals[uplink] == nil {
		o.totals[uplink] = map[Group]*tunnelTotals{}
	}
	if o.totals[uplink][remote] == nil {
		o.totals[uplink][remote] = &tunnelTotals{}
	}
	return o.totals[uplink][remote]
}

func (t *tunnelTotals) addTunnel(tunnel Tunnel, fastestMs, harmlessMs, cellularCount float64) {
	t.tunnelCount++
	if tunnel.IsDown {
		t.downCount++
		return
	}
	t.packetCount, t.lostCount = t.packetCount+tunnel.PacketCount, t.lostCount+tunnel.LostCount
	if tunnel.LatencyMs > max(harmlessMs, maxDelayFactor*fastestMs+maxExtraMs+cellularCount*cellularExtraMs) {
		t.slowCount++
		t.extraDelayMs += tunnel.LatencyMs - fastestMs
	}
	if tunnel.JitterMs > maxJitterMs+cellularCount*cellularJitterMs {
		t.jitteryCount++
		t.jitterMs += tunnel.JitterMs
	}
}

// findSymptom returns the gravest symptom of most of the tunnels, and its magnitude. Jitter precedes delay, which it also raises.
func (t *tunnelTotals) findSymptom() (Symptom, float64) {
	liveCount, lossPercent := t.tunnelCount-t.downCount, 100*t.lostCount/max(t.packetCount, 1)
	switch {
	case t.downCount > liveCount:
		return SymptomDown, 0
	case lossPercent >= maxLossPercent:
		return SymptomLoss, 100 * lossPercent
	case 2*t.jitteryCount > liveCount:
		return SymptomJitter, t.jitterMs / float64(t.jitteryCount)
	case 2*t.slowCount > liveCount:
		return SymptomDelay, t.extraDelayMs / float64(t.slowCount)
	}
	return SymptomNone, 0
}

// Observe returns the observations of uplink, and the symptom with which it is degraded, if any.
//
// An uplink is degraded if most of its observations beyond its own group, which cross its trunk, have one
// symptom. They must concern two regions if it observes that many: the fault of one region is in that region.
func (o *Observer) Observe(uplink mesh.UplinkIndex) (observations []Observation, degradation Symptom) {
	ownGroup := GetGroup(o.site, o.site.Uplink(uplink))
	var (
		counts                      [symptomCount]int
		impairedRegions, allRegions []config.RegionID
		trunkCount                  int
		lostCount                   float64
	)
	for _, remote := range slices.SortedFunc(maps.Keys(o.totals[uplink]), compareGroups) {
		totals := o.totals[uplink][remote]
		symptom, magnitude := totals.findSymptom()
		observation := Observation{Remote: remote, Symptom: symptom, Magnitude: uint16(min(magnitude, math.MaxUint16))}
		observations = append(observations, observation)
		allRegions = append(allRegions, remote.Region)
		if symptom != SymptomNone {
			impairedRegions = append(impairedRegions, remote.Region)
		}
		if remote != ownGroup || len(o.totals[uplink]) == 1 {
			trunkCount++
			counts[symptom]++
			lostCount += totals.lostCount
		}
	}
	if len(slices.Compact(impairedRegions)) < min(2, len(slices.Compact(allRegions))) {
		return observations, SymptomNone
	}
	for symptom := SymptomDown; symptom < symptomCount; symptom++ {
		if 2*counts[symptom] > trunkCount && (symptom != SymptomLoss || lostCount >= minLostCount) {
			return observations, symptom
		}
	}
	return observations, SymptomNone
}

func compareGroups(a, b Group) int {
	return cmp.Or(cmp.Compare(a.Region, b.Region), cmp.Compare(a.Carrier, b.Carrier))
}
