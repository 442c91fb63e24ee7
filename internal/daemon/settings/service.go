package settings

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"pathmesh.example/pathmesh/internal/daemon/healthcheck"
	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
	"pathmesh.example/pathmesh/internal/units"
)

const (
	// maxServiceCount equals the inventory's limit.
	maxServiceCount  = 4096
	minCheckInterval = 100 * time.Millisecond
	maxCheckInterval = time.Minute
)

// Service states the conditions under which the site serves one of its services.
type Service struct {
	Name        string
	HealthCheck healthcheck.Check // its URL is nil if not given
	// VirtualAddress, if valid, drains the service while no interface of the host has that address.
	VirtualAddress netip.Addr
}

type serviceSpec struct {
	Name           string          `yaml:"name"`
	HealthCheck    string          `yaml:"health_check"`
	Interval       *units.Duration `yaml:"interval"`
	VirtualAddress string          `yaml:"virtual_address"`
}

func (s *Settings) setServices(specs []serviceSpec) error {
	if len(specs) > maxServiceCount {
		return yamlfile.Errorf("services", "%d services, expected at most %d", len(specs), maxServiceCount)
	}
	for index, spec := range specs {
		if err := s.addService(spec); err != nil {
			return yamlfile.PrefixPath(yamlfile.IndexPath("services", index), err)
		}
	}
	return nil
}

func (s *Settings) addService(spec serviceSpec) error {
	if spec.Name == "" {
		return yamlfile.Errorf("name", "required: the service's name in the inventory")
	}
	if slices.ContainsFunc(s.Services, func(other Service) bool { return strings.EqualFold(other.Name, spec.Name) }) {
		return yamlfile.Errorf("name", "duplicate service %q", spec.Name)
	}
	if spec.HealthCheck == "" && spec.VirtualAddress == "" {
		return fmt.Errorf("service %q needs health_check, virtual_address or both", spec.Name)
	}
	service := Service{Name: spec.Name}
	err := cmp.Or(service.setHealthCheck(spec), service.setVirtualAddress(spec.VirtualAddress))
	s.Services = append(s.Services, service)
	return err
}

func (s *Service) setHealthCheck(spec serviceSpec) error {
	if spec.HealthCheck == "" && spec.Interval == nil {
		return nil
	}
	target, urlErr := healthcheck.ParseURL(spec.HealthCheck)
	s.HealthCheck = healthcheck.Check{URL: target, Interval: healthcheck.DefaultInterval}
	intervalErr := setInterval(&s.HealthCheck.Interval, "interval", spec.Interval, func(interval time.Duration) error {
		return checkRange(interval, minCheckInterval, maxCheckInterval)
	})
	return cmp.Or(yamlfile.PrefixPath("health_check", urlErr), intervalErr)
}

func (s *Service) setVirtualAddress(text string) error {
	address, _ := netip.ParseAddr(text)
	if text != "" && (!address.IsGlobalUnicast() && !address.IsLinkLocalUnicast() || address.Zone() != "") {
		return yamlfile.Errorf("virtual_address", "invalid address %.60q, expected a unicast address such as 10.50.0.1", text)
	}
	s.VirtualAddress = address.Unmap()
	return nil
}
