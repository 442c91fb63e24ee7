package config

import (
	"cmp"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"strings"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
	"pathmesh.example/pathmesh/internal/units"
)

// The ranges of the settings. They decide whether an edit is valid, so a wider one needs a feature level.
const (
	minTickInterval, maxTickInterval           = 5 * time.Millisecond, 250 * time.Millisecond
	minIdleProbeInterval, maxIdleProbeInterval = time.Second, 2500 * time.Millisecond
	minCheckInterval, maxCheckInterval         = 100 * time.Millisecond, time.Minute
	minMTU, maxMTU                             = 1280, 9000
)

// Settings are those of a gateway's settings that do not depend on its hardware. A field with its zero value is not stated.
// The inventory and a gateway's settings file share this form.
type Settings struct {
	LogLevel            string            `json:"log_level,omitempty" level:"5"`
	LogFormat           string            `json:"log_format,omitempty" level:"5"`
	HTTPListen          string            `json:"http_listen,omitempty" level:"5"`
	IPFIXCollector      string            `json:"ipfix_collector,omitempty" level:"5"`
	TickInterval        *units.Duration   `json:"tick_interval,omitempty" level:"5"`
	IdleProbeInterval   *units.Duration   `json:"idle_probe_interval,omitempty" level:"5"`
	Grants              *bool             `json:"grants,omitempty" level:"5"`
	Standby             *bool             `json:"standby,omitempty" level:"5"`
	Repair              *bool             `json:"repair,omitempty" level:"5"`
	RateControl         *bool             `json:"rate_control,omitempty" level:"5"`
	Redundancy          *bool             `json:"redundancy,omitempty" level:"5"`
	MeteredCopiesPerDay *units.Size       `json:"metered_copies_per_day,omitempty" level:"5"`
	Routes              RouteSettings     `json:"routes,omitzero" level:"5"`
	Forwarder           ForwarderSettings `json:"forwarder,omitzero" level:"5"`
	Services            []ServiceSettings `json:"services,omitempty" level:"5"`
}

// ForwarderSettings configure the built-in data plane.
type ForwarderSettings struct {
	MTU  *int       `json:"mtu,omitempty" level:"5"`
	DSCP []DSCPRule `json:"dscp,omitempty" level:"5"`
}

// ServiceSettings state the conditions under which a site serves one of its services.
type ServiceSettings struct {
	Name           string          `json:"name" level:"5"`
	HealthCheck    string          `json:"health_check,omitempty" level:"5"`
	Interval       *units.Duration `json:"interval,omitempty" level:"5"`
	VirtualAddress string          `json:"virtual_address,omitempty" level:"5"`
}

// FormatServiceKey returns the name of a service in the path of a setting, where a dot would end it.
func FormatServiceKey(serviceName string) string { return strings.ReplaceAll(serviceName, ".", "-") }

// Normalize validates s, and returns it with one spelling for each value and without empty lists. An error is a *yamlfile.FieldError.
func (s Settings) Normalize() (Settings, error) {
	s.LogLevel, s.LogFormat, s.HTTPListen = normalizeKeyword(s.LogLevel), normalizeKeyword(s.LogFormat), normalizeKeyword(s.HTTPListen)
	s.Forwarder.DSCP = append([]DSCPRule(nil), s.Forwarder.DSCP...)
	err := cmp.Or(
		s.validateKeywords(), s.normalizeCollector(),
		validateInterval("tick_interval", s.TickInterval, CheckTickInterval),
		validateInterval("idle_probe_interval", s.IdleProbeInterval, CheckIdleProbeInterval),
		s.Routes.normalize(), s.Forwarder.validate(), s.normalizeServices())
	return s, err
}

func normalizeKeyword(text string) string { return strings.ToLower(strings.TrimSpace(text)) }

func (s *Settings) validateKeywords() error {
	if s.LogLevel != "" && new(slog.Level).UnmarshalText([]byte(s.LogLevel)) != nil {
		return yamlfile.Errorf("log_level", "unknown level %.60q, expected debug, info, warn or error", s.LogLevel)
	}
	if s.LogFormat != "" && s.LogFormat != "text" && s.LogFormat != "json" {
		return yamlfile.Errorf("log_format", "unknown format %.60q, expected text or json", s.LogFormat)
	}
	if s.HTTPListen == "" || s.HTTPListen == "off" {
		return nil
	}
	_, err := ParseListenAddress(s.HTTPListen)
	return yamlfile.PrefixPath("http_listen", err)
}

func (s ForwarderSettings) validate() error {
	if s.MTU != nil && (*s.MTU < minMTU || *s.MTU > maxMTU) {
		return yamlfile.Errorf("forwarder.mtu", "%d is out of range, expected %d to %d", *s.MTU, minMTU, maxMTU)
	}
	for index, rule := range s.DSCP {
		if err := rule.validate(); err != nil {
			return yamlfile.PrefixPath(yamlfile.IndexPath("forwarder.dscp", index), err)
		}
	}
	return nil
}

// normalizeServices drops each service that states nothing, as it does once an edit has unset its last field.
func (s *Settings) normalizeServices() error {
	if len(s.Services) > maxTableSize {
		return yamlfile.Errorf("services", "%d services, expected at most %d", len(s.Services), maxTableSize)
	}
	var services []ServiceSettings
	isListed := map[string]bool{}
	for index, service := range s.Services {
		service.Name = FormatServiceKey(service.Name)
		err := service.validate()
		if isListed[policy.FoldName(service.Name)] {
			err = yamlfile.Errorf("name", "duplicate service %q", service.Name)
		}
		if err != nil {
			return yamlfile.PrefixPath(yamlfile.IndexPath("services", index), err)
		}
		if isListed[policy.FoldName(service.Name)] = true; service != (ServiceSettings{Name: service.Name}) {
			services = append(services, service)
		}
	}
	slices.SortFunc(services, func(a, b ServiceSettings) int {
		return strings.Compare(policy.FoldName(a.Name), policy.FoldName(b.Name))
	})
	s.Services = services
	return nil
}

func (s ServiceSettings) validate() error {
	if s.Name == "" {
		return yamlfile.Errorf("name", "required: the service's name in the inventory")
	}
	address, _ := netip.ParseAddr(s.VirtualAddress)
	if s.VirtualAddress != "" && (!address.IsGlobalUnicast() && !address.IsLinkLocalUnicast() || address.Zone() != "") {
		return yamlfile.Errorf("virtual_address", "invalid address %.60q, expected a unicast address such as 10.50.0.1", s.VirtualAddress)
	}
	return validateInterval("interval", s.Interval, func(interval time.Duration) error {
		return checkIntervalRange(interval, minCheckInterval, maxCheckInterval)
	})
}

func validateInterval(path string, interval *units.Duration, checkValue func(time.Duration) error) error {
	if interval == nil {
		return nil
	}
	return yamlfile.PrefixPath(path, checkValue(interval.Duration()))
}

// CheckTickInterval returns an error unless a gateway supports interval as its tick.
func CheckTickInterval(interval time.Duration) error {
	return checkIntervalRange(interval, minTickInterval, maxTickInterval)
}

// CheckIdleProbeInterval returns an error unless a gateway can probe its idle tunnels at interval.
func CheckIdleProbeInterval(interval time.Duration) error {
	return checkIntervalRange(interval, minIdleProbeInterval, maxIdleProbeInterval)
}

func checkIntervalRange(interval, minInterval, maxInterval time.Duration) error {
	if interval < minInterval || interval > maxInterval {
		return fmt.Errorf("%v is out of range, expected %v to %v", interval, minInterval, maxInterval)
	}
	return nil
}

// ParseListenAddress parses the address and port of a socket.
func ParseListenAddress(text string) (netip.AddrPort, error) {
	address, err := netip.ParseAddrPort(text)
	if err != nil || address.Addr().Zone() != "" {
		return netip.AddrPort{},
			fmt.Errorf("invalid address %.80q, expected an IP address and a port, such as 192.0.2.1:7470 or \"[2001:db8::1]:7470\"", text)
	}
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port()), nil
}
