package config

import (
	"net/netip"

	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
)

// defaultIPFIXPort is the one that IANA has assigned.
const defaultIPFIXPort = 4739

// normalizeCollector gives ipfix_collector a port, unless it is empty or "off".
func (s *Settings) normalizeCollector() error {
	text := normalizeKeyword(s.IPFIXCollector)
	if s.IPFIXCollector = text; text == "" || text == "off" {
		return nil
	}
	if address, err := netip.ParseAddr(text); err == nil {
		text = netip.AddrPortFrom(address, defaultIPFIXPort).String()
	}
	collector, err := ParseListenAddress(text)
	if address := collector.Addr(); err != nil || collector.Port() == 0 || !address.IsGlobalUnicast() && !address.IsLoopback() {
		return yamlfile.Errorf("ipfix_collector", "invalid address %.80q, expected a unicast IP address such as 10.1.0.9 or 10.1.0.9:4739, or off",
			s.IPFIXCollector)
	}
	s.IPFIXCollector = collector.String()
	return nil
}
