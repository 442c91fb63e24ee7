// Package fleet describes the health of many sites, and finds the faults that they share. It does no I/O.
// A site builds a Report, a collector adds reports to a Summary, and the gateway that asked merges the summaries.
//
// The structs that cross the network are CBOR maps with integer keys, so a release may add fields.
package fleet

import (
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

// Group identifies the uplinks of one carrier in one region, which share a trunk.
type Group struct {
	_       struct{} `cbor:",toarray"`
	Region  config.RegionID
	Carrier config.CarrierID
}

// GetGroup returns the group of uplink, which belongs to site.
func GetGroup(site *config.Site, uplink *config.Uplink) Group {
	return Group{Region: site.RegionID, Carrier: uplink.CarrierID}
}

// Software is what a site runs.
type Software struct {
	Version uint64 `cbor:"1,keyasint,omitempty"` // of the configuration; 0 while the site is catching up
	Release string `cbor:"2,keyasint,omitempty"`
}

// Report describes one site now.
type Report struct {
	Software Software `cbor:"1,keyasint"`
	// Problems holds the reasons why the gateway is not ready, such as "disk".
	Problems []string                 `cbor:"2,keyasint,omitempty"`
	Uplinks  []UplinkReport           `cbor:"3,keyasint,omitempty"`
	Flows    map[policy.ID]FlowCounts `cbor:"4,keyasint,omitempty"`
	Peers    PeerCounts               `cbor:"5,keyasint,omitzero"`
	// WithdrawnServices holds the services of the site that take no new flows there.
	WithdrawnServices []mesh.ServiceID `cbor:"6,keyasint,omitempty"`
	// UnappliedSettings names the settings of the inventory that the site's file overrides, or that the site cannot use.
	UnappliedSettings []string `cbor:"7,keyasint,omitempty"`
}

// PeerCounts counts the sites that a gateway probes.
type PeerCounts struct {
	_                struct{} `cbor:",toarray"`
	Total, Reachable uint64
}

// UplinkReport describes one uplink of a site.
type UplinkReport struct {
	Index     mesh.UplinkIndex `cbor:"1,keyasint,omitempty"`
	IsDown    bool             `cbor:"2,keyasint,omitempty"`
	IsDrained bool             `cbor:"3,keyasint,omitempty"`
	// Symptom is set if the uplink is degraded: its paths to most regions have that symptom.
	Symptom   Symptom `cbor:"4,keyasint,omitempty"`
	FlowCount uint64  `cbor:"5,keyasint,omitempty"` // owned and inbound
	Rate      uint64  `cbor:"6,keyasint,omitempty"` // of those flows, in bit/s
	// Observations has one element for each group to which the uplink has measured tunnels.
	Observations []Observation `cbor:"7,keyasint,omitempty"`
	// IsUnknown is set instead of IsDown if the uplink gets no answer, but has tunnels only to peers that are dead.
	IsUnknown bool `cbor:"8,keyasint,omitempty"`
}

// FlowCounts counts the flows that sites own, so each flow counts once in the mesh.
type FlowCounts struct {
	_        struct{} `cbor:",toarray"`
	Total    uint64
	OutOfSLA uint64
}

// Add adds other to c.
func (c FlowCounts) Add(other FlowCounts) FlowCounts {
	return FlowCounts{Total: c.Total + other.Total, OutOfSLA: c.OutOfSLA + other.OutOfSLA}
}

// Observation is the state of the tunnels from one uplink to the uplinks of one group.
type Observation struct {
	_       struct{} `cbor:",toarray"`
	Remote  Group
	Symptom Symptom
	// Magnitude is in hundredths of a percent for SymptomLoss, and in milliseconds for SymptomDelay and SymptomJitter.
	Magnitude uint16
}

// Symptom is the way in which tunnels are impaired.
type Symptom uint8

// The values are part of the protocol.
const (
	SymptomNone Symptom = iota
	SymptomDown
	SymptomLoss
	SymptomDelay
	SymptomJitter
	symptomCount
)

func (s Symptom) String() string {
	if s >= symptomCount {
		return "unknown"
	}
	return [...]string{"none", "down", "loss", "delay", "jitter"}[s]
}
