package settings

import (
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
)

// maxLANCount bounds the rules of the packet filter, which has two for each LAN.
const maxLANCount = 256

// LAN is an interface that leads to the site. Decrypted packets may leave by it, and its packets may enter the mesh.
type LAN struct {
	Interface string
	// Segment is the name of a segment of the inventory in lower case, or empty for the default segment.
	Segment string
}

type lanSpec struct {
	Interface string `yaml:"interface"`
	Segment   string `yaml:"segment"`
}

// setLANs must follow setUplinks and setForwarder.
func (s *Settings) setLANs(specs []lanSpec) error {
	if len(specs) > maxLANCount {
		return yamlfile.Errorf("lan", "%d interfaces, expected at most %d", len(specs), maxLANCount)
	}
	if specs != nil {
		s.LANs = []LAN{}
	}
	for index, spec := range specs {
		if err := s.addLAN(spec); err != nil {
			return yamlfile.PrefixPath(yamlfile.IndexPath("lan", index), err)
		}
	}
	return nil
}

func (s *Settings) addLAN(spec lanSpec) error {
	lan := LAN{Interface: spec.Interface}
	if !config.IsDefaultSegmentName(spec.Segment) {
		if err := policy.ValidateSegmentName(spec.Segment); err != nil {
			return yamlfile.PrefixPath("segment", err)
		}
		lan.Segment = policy.FoldName(spec.Segment)
	}
	switch {
	case spec.Interface == "":
		return yamlfile.Errorf("interface", "required: the name of an interface that leads to the site")
	case slices.ContainsFunc(s.LANs, func(other LAN) bool { return other.Interface == spec.Interface }):
		return yamlfile.Errorf("interface", "duplicate interface %q", spec.Interface)
	case spec.Interface == s.Forwarder.Device:
		return yamlfile.Errorf("interface", "%q is forwarder.device, expected an interface that leads to the site", spec.Interface)
	case slices.ContainsFunc(s.Uplinks, func(uplink Uplink) bool { return uplink.Interface == spec.Interface }):
		return yamlfile.Errorf("interface", "%q is an uplink's interface; if it also leads to the site, list it in forwarder.cleartext_routes instead",
			spec.Interface)
	}
	s.LANs = append(s.LANs, lan)
	return yamlfile.PrefixPath("interface", validateInterfaceName(spec.Interface))
}
