package policy

import (
	"strings"

	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
)

// Repair states whether the gateways repair the loss of a policy's flows on their own path.
type Repair string

const (
	// RepairAuto uses parity or retransmission while a path loses packets without congestion. It is the default.
	RepairAuto Repair = "auto"
	// RepairNone never does.
	RepairNone Repair = "none"
)

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Repair) UnmarshalText(text []byte) error {
	*r = Repair(strings.ToLower(string(text)))
	return nil
}

// resolveRepair returns the value that s sets, or else the default.
func (s *Spec) resolveRepair() (Repair, error) {
	switch s.Repair {
	case "", RepairAuto:
		return RepairAuto, nil
	case RepairNone:
		return RepairNone, nil
	}
	return "", yamlfile.Errorf("repair", "unknown value %.64q, expected auto or none", string(s.Repair))
}
