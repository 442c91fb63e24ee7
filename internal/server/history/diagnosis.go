package history

import (
	"cmp"
	"math"
	"slices"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/gateway"
)

// Diagnosis is what the gateway's other measurements showed during a breach.
type Diagnosis struct {
	_         struct{} `cbor:",toarray"`
	Location  Location
	StayCause StayCause
}

// Location is the part of a path that its breach has in common with other paths.
type Location uint8

// The locations, whose numbers are stored.
const (
	LocationUnknown      Location = iota
	LocationLocalUplink           // most paths on the local uplink, to several peers
	LocationRemoteSite            // every path to the remote site
	LocationRemoteUplink          // every path to the remote uplink
	LocationBeyondUplink          // most paths on the local uplink were unaffected
	LocationLocalTrunk            // most of its paths to several other regions
	locationCount
)

// String returns the name that the API uses.
func (l Location) String() string {
	return getName(l, "", "local_uplink", "remote_site", "remote_uplink", "beyond_local_uplink", "local_trunk")
}

// StayCause is why a flow did not leave a path that broke its SLA.
type StayCause uint8

// The causes, whose numbers are stored.
const (
	StayUnknown       StayCause = iota
	StayRemoteOwner             // the remote site decides
	StayNoAlternative           // no other permitted path was alive
	StayNoBetterPath            // those that were alive broke the SLA too
	StayDwell                   // the flow had moved, or taken a second path, within mesh.MinDwellTime
	StayPending                 // a path met the SLA, but routing was still confirming it or pacing moves
	stayCauseCount
)

// String returns the name that the API uses.
func (c StayCause) String() string {
	return getName(c, "", "remote_owner", "no_alternative", "no_better_path", "dwell", "pending")
}

// getName returns "" for a value that a later release stored.
func getName[Enum ~uint8](value Enum, names ...string) string {
	if int(value) >= len(names) {
		return ""
	}
	return names[value]
}

// locateBreach compares a path that breaks sla with the alternatives to its site and with the other paths on its local uplink.
func locateBreach(
	current *gateway.PathQuality, sla policy.SLA, alternatives []gateway.Alternative, uplink *uplinkState, leavesRegion bool,
) Location {
	breaches := current.FindBreaches(sla)
	isAffected := func(other *gateway.PathQuality) bool { return other.IsDown || other.FindBreaches(sla)&breaches != 0 }
	var knownCount, affectedCount, sameRemoteCount, sameRemoteAffectedCount int
	for _, other := range alternatives {
		if !other.IsDown && !other.IsMeasured {
			continue
		}
		isSameRemote := other.Path.Remote == current.Path.Remote
		knownCount++
		affectedCount += countIf(isAffected(&other.PathQuality))
		sameRemoteCount += countIf(isSameRemote)
		sameRemoteAffectedCount += countIf(isSameRemote && isAffected(&other.PathQuality))
	}
	switch {
	case uplink.all.isShared && isAffected(&uplink.all.quality):
		return LocationLocalUplink
	case leavesRegion && uplink.trunk.isShared && isAffected(&uplink.trunk.quality):
		return LocationLocalTrunk
	case knownCount > sameRemoteCount && affectedCount == knownCount:
		return LocationRemoteSite
	case sameRemoteCount > 0 && sameRemoteAffectedCount == sameRemoteCount:
		return LocationRemoteUplink
	case uplink.all.isShared:
		return LocationBeyondUplink
	}
	return LocationUnknown
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// findStayCause returns the cause for an owned flow whose dwell time has expired.
func findStayCause(sla policy.SLA, alternatives []gateway.Alternative) StayCause {
	cause := StayNoAlternative
	for _, other := range alternatives {
		if !other.IsPermitted || !other.IsMeasured {
			continue
		}
		if other.FindBreaches(sla) == 0 {
			return StayPending
		}
		cause = StayNoBetterPath
	}
	return cause
}

// observation is one sample of a breach.
type observation struct {
	time      Offset
	seconds   uint32
	sample    Sample
	breaches  gateway.Breaches
	limits    Quality
	diagnosis Diagnosis
}

// withObservation leaves i, which may be nil, unchanged, because a copy of the interval may share it.
func (i *Incident) withObservation(observed *observation) *Incident {
	incident := *cmp.Or(i, &Incident{})
	incident.addObservation(observed)
	return &incident
}

func (i *Incident) addObservation(observed *observation) {
	if i.Seconds == 0 {
		i.First = observed.time
	}
	i.Last, i.Limits = observed.time, observed.limits
	i.Seconds += observed.seconds
	i.Breaches |= observed.breaches
	i.Summary.addSample(observed.sample, observed.seconds)
	i.Diagnosis.Location = updateMode(i.locationCounts[:], observed.diagnosis.Location)
	i.Diagnosis.StayCause = updateMode(i.stayCauseCounts[:], observed.diagnosis.StayCause)
}

// updateMode counts value, and returns the most frequent value. It returns 0, which means unknown, only if no other occurred.
func updateMode[Enum ~uint8](counts []uint8, value Enum) Enum {
	if value != 0 && int(value) < len(counts) && counts[value] < math.MaxUint8 {
		counts[value]++
	}
	return Enum(slices.Index(counts, slices.Max(counts)))
}
