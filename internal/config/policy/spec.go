package policy

import (
	"maps"
	"net/netip"

	"pathmesh.example/pathmesh/internal/units"
)

// Spec is a policy as written in a file. A nil or empty field is absent and takes its default.
type Spec struct {
	Name                string            `json:"name"`
	Priority            *int              `json:"priority,omitempty"`
	Action              Action            `json:"action,omitempty"`
	Sites               []string          `json:"sites,omitempty"` // with Regions, where flows must start; both nil: anywhere
	Regions             []string          `json:"regions,omitempty"`
	Match               *MatchSpec        `json:"match,omitempty"` // nil: selected by name only
	SLA                 *SLASpec          `json:"sla,omitempty"`
	Cost                string            `json:"cost,omitempty"`
	Transports          []Transport       `json:"transports,omitempty"`
	DefaultPath         []Transport       `json:"default_path,omitempty"`
	Prefer              []Transport       `json:"prefer,omitempty" level:"4"`
	AllowRelay          *bool             `json:"allow_relay,omitempty"`
	AllowShed           *bool             `json:"allow_shed,omitempty"`
	Redundancy          *Redundancy       `json:"redundancy,omitempty" level:"3"`
	Repair              Repair            `json:"repair,omitempty" level:"5"`
	BreakoutTargets     []netip.Addr      `json:"breakout_targets,omitempty" level:"5"`
	AllowSharedServices bool              `json:"allow_shared_services,omitempty" level:"5"`
	Labels              map[string]string `json:"labels,omitempty"`
}

// MatchSpec selects the flows that match one element of every non-nil field.
type MatchSpec struct {
	Protocols           []Protocol     `json:"protocols,omitempty"`
	SourcePorts         []PortRange    `json:"src_ports,omitempty"`
	DestinationPorts    []PortRange    `json:"dst_ports,omitempty"`
	SourcePrefixes      []netip.Prefix `json:"src_prefixes,omitempty"`
	DestinationPrefixes []netip.Prefix `json:"dst_prefixes,omitempty"`
	DSCP                []DSCP         `json:"dscp,omitempty"`
	Segments            []string       `json:"segments,omitempty" level:"5"`
	Applications        []string       `json:"applications,omitempty" level:"5"`
}

// SLASpec holds the optional limits of a policy.
type SLASpec struct {
	Latency *units.Duration `json:"latency,omitempty"`
	Loss    *units.Percent  `json:"loss,omitempty"`
	Jitter  *units.Duration `json:"jitter,omitempty"`
}

// Clone returns a copy of s that fields.Apply may modify without affecting s.
func (s Spec) Clone() Spec {
	if s.Match != nil {
		s.Match = new(*s.Match)
	}
	if s.SLA != nil {
		s.SLA = new(*s.SLA)
	}
	s.Labels = maps.Clone(s.Labels)
	return s
}
