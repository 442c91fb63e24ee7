package policy

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"

	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
	"pathmesh.example/pathmesh/internal/units"
)

var compileDefaultCost = sync.OnceValues(func() (costFunction, error) { return compileCost(DefaultCost) })

// Compile validates spec and returns its policy, which retains what spec references.
// An error is a *yamlfile.FieldError.
func Compile(id ID, spec Spec) (*Policy, error) {
	spec.normalize()
	if err := spec.validate(); err != nil {
		return nil, err
	}
	cost, err := compileDefaultCost()
	if spec.Cost != "" {
		cost, err = compileCost(spec.Cost)
	}
	if err != nil {
		return nil, yamlfile.PrefixPath("cost", err)
	}
	redundancy, err := spec.resolveRedundancy()
	if err != nil {
		return nil, err
	}
	repair, err := spec.resolveRepair()
	if err != nil {
		return nil, err
	}
	transports := AllTransports
	if spec.Transports != nil {
		transports = NewTransportSet(spec.Transports...)
	}
	sla := yamlfile.GetOrDefault(spec.SLA, SLASpec{})
	compiled := &Policy{
		ID:       id,
		Name:     spec.Name,
		Priority: yamlfile.GetOrDefault(spec.Priority, DefaultPriority),
		Denies:   spec.Action == ActionDeny,
		SLA: SLA{
			Latency:     yamlfile.GetOrDefault(sla.Latency, units.Duration(NoDurationLimit)).Duration(),
			Jitter:      yamlfile.GetOrDefault(sla.Jitter, units.Duration(NoDurationLimit)).Duration(),
			LossPercent: float64(yamlfile.GetOrDefault(sla.Loss, units.Percent(NoLossLimit))),
		},
		Transports:  transports,
		DefaultPath: completeDefaultPath(slices.Concat(spec.DefaultPath, spec.Prefer), transports),
		AllowRelay:  yamlfile.GetOrDefault(spec.AllowRelay, true),
		AllowShed:   yamlfile.GetOrDefault(spec.AllowShed, false),
		Prefer:      spec.Prefer,
		Redundancy:  redundancy,
		Repair:      repair,
		Labels:      spec.Labels,
		spec:        spec,
		sites:       newNameSet(spec.Sites),
		regions:     newNameSet(spec.Regions),
		cost:        cost,
	}
	encoded := compiled.Encode()
	compiled.digest, compiled.encodedSize = sha256.Sum256(encoded), len(encoded)
	return compiled, nil
}

// normalize gives equivalent spellings of s one representation, so that they compare equal.
func (s *Spec) normalize() {
	if IsSameName(s.Name, DefaultName) {
		s.Name = DefaultName
	}
	s.Action = Action(strings.ToLower(string(s.Action)))
	if s.SLA != nil && *s.SLA == (SLASpec{}) {
		s.SLA = nil
	}
	if len(s.Labels) == 0 {
		s.Labels = nil
	}
	s.Cost = strings.Join(strings.Fields(strings.ToValidUTF8(s.Cost, "\ufffd")), " ")
}

// completeDefaultPath returns all permitted transports, with those of preferred first.
func completeDefaultPath(preferred []Transport, permitted TransportSet) []Transport {
	var order []Transport
	for _, transport := range slices.Concat(preferred, []Transport{TransportPrivate, TransportBroadband, TransportCellular}) {
		if permitted.Contains(transport) && !slices.Contains(order, transport) {
			order = append(order, transport)
		}
	}
	return order
}

// encodedPolicy is the JSON form of a Policy in a configuration snapshot.
type encodedPolicy struct {
	ID ID `json:"id"`
	Spec
}

// Encode returns the canonical encoding of p.
func (p *Policy) Encode() []byte {
	encoded, err := json.Marshal(encodedPolicy{ID: p.ID, Spec: p.spec})
	if err != nil {
		panic(fmt.Sprintf("encode policy %q: %v", p.Name, err)) // no field type of Spec returns a marshaling error
	}
	return encoded
}

// Decode compiles the policy that Encode returned.
func Decode(encoded []byte) (*Policy, error) {
	var decoded encodedPolicy
	if err := json.Unmarshal(encoded, &decoded); err != nil {
		return nil, fmt.Errorf("decode policy: %w", err)
	}
	return Compile(decoded.ID, decoded.Spec)
}
