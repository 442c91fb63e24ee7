package settings

import (
	"cmp"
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

// Service gives a service that the site serves a health check.
type Service struct {
	Name        string
	HealthCheck healthcheck.Check
}

type serviceSpec struct {
	Name        string          `yaml:"name"`
	HealthCheck string          `yaml:"health_check"`
	Interval    *units.Duration `yaml:"interval"`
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
	target, urlErr := healthcheck.ParseURL(spec.HealthCheck)
	check := healthcheck.Check{URL: target, Interval: healthcheck.DefaultInterval}
	intervalErr := setInterval(&check.Interval, "interval", spec.Interval, func(interval time.Duration) error {
		return checkRange(interval, minCheckInterval, maxCheckInterval)
	})
	s.Services = append(s.Services, Service{Name: spec.Name, HealthCheck: check})
	return cmp.Or(yamlfile.PrefixPath("health_check", urlErr), intervalErr)
}
