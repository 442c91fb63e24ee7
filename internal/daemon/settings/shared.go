package settings

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/fields"
	"pathmesh.example/pathmesh/internal/daemon/healthcheck"
	"pathmesh.example/pathmesh/internal/dataplane/forwarder"
	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/units"
)

// The sources of a Value, other than a config.SettingsScope.
const (
	SourceDefault = "default"
	SourceFile    = "file"
)

const defaultHTTPListen = "127.0.0.1:7471"

// defaultFields describes the value of each setting that no source states.
var defaultFields = []fields.Field{
	{Path: "log_level", Value: "info"}, {Path: "log_format", Value: "text"}, {Path: "http_listen", Value: defaultHTTPListen},
	{Path: "tick_interval", Value: gateway.DefaultTickInterval.String()}, {Path: "idle_probe_interval", Value: "automatic"},
	{Path: "grants", Value: "true"}, {Path: "rate_control", Value: "true"}, {Path: "redundancy", Value: "true"}, {Path: "standby", Value: "true"},
	{Path: "repair", Value: "true"},
	{Path: "metered_copies_per_day", Value: units.Size(gateway.DefaultMeteredCopyBytesPerDay).String()}, {Path: "routes.import_table", Value: "none"},
	{Path: "routes.export_table", Value: "none"}, {Path: "ipfix_collector", Value: "off"},
	{Path: "forwarder.mtu", Value: strconv.Itoa(forwarder.DefaultMTU)}, {Path: "forwarder.dscp", Value: "none"},
}

// Value is one of the settings that the inventory and the file share, as it applies to a gateway.
type Value struct {
	Name, Text string
	Source     string // SourceDefault, SourceFile or a config.SettingsScope
	// MaskedSource is the scope that gives the setting another value than the file, or empty.
	MaskedSource string
}

// IsCentral reports whether v comes from the inventory.
func (v Value) IsCentral() bool { return v.Source != SourceDefault && v.Source != SourceFile }

// FormatValue returns the text of v for logs and pages. It omits the credentials and the query that a file's health check may have.
func (v Value) FormatValue() string {
	if target, err := healthcheck.ParseURL(v.Text); err == nil && !v.IsCentral() {
		return (&url.URL{Scheme: target.Scheme, Host: target.Host, Path: target.Path}).String()
	}
	return v.Text
}

// Service states the conditions under which the site serves one of its services.
type Service struct {
	Name        string            // see config.FormatServiceKey
	HealthCheck healthcheck.Check // its URL is nil if not given
	// VirtualAddress, if valid, drains the service while no interface of the host has that address.
	VirtualAddress netip.Addr
}

// AppliesTo reports whether s is the settings of the inventory's service called serviceName.
func (s Service) AppliesTo(serviceName string) bool {
	return strings.EqualFold(config.FormatServiceKey(s.Name), config.FormatServiceKey(serviceName))
}

// Merge returns s with the settings of scopes, of which a later one takes precedence, wherever the file states none.
// It also lists each value with its source. After an error, which names a setting that it has ignored, the results are still valid.
func (s *Settings) Merge(scopes []config.ScopedSettings) (*Settings, []Value, error) {
	var values []Value
	indexes := map[string]int{}
	addValues := func(source string, list []fields.Field) {
		for _, field := range list {
			value, key := Value{Name: field.Path, Text: field.Value, Source: source}, strings.ToLower(field.Path)
			index, isKnown := indexes[key]
			if !isKnown {
				indexes[key], values = len(values), append(values, value)
				continue
			}
			if source == SourceFile && values[index].IsCentral() && values[index].Text != value.Text {
				value.MaskedSource = values[index].Source
			}
			values[index] = value
		}
	}
	addValues(SourceDefault, defaultFields)
	for _, scope := range scopes {
		addValues(string(scope.Scope), scope.Fields)
	}
	addValues(SourceFile, s.statedFields)
	if !slices.ContainsFunc(values, Value.IsCentral) {
		return s, values, nil
	}
	var stated config.ScopedSettings
	for _, value := range values {
		if value.Source != SourceDefault {
			stated.Fields = append(stated.Fields, fields.Field{Path: value.Name, Value: value.Text})
		}
	}
	merged := *s
	err := merged.assignShared(stated.Decode())
	return &merged, values, err
}

// setShared validates the file's settings, and assigns them.
func (s *Settings) setShared(stated config.Settings) error {
	normalized, err := stated.Normalize()
	if err != nil {
		return err
	}
	for index, service := range stated.Services {
		if service.HealthCheck == "" && service.VirtualAddress == "" {
			return yamlfile.Errorf(yamlfile.IndexPath("services", index), "service %q needs health_check, virtual_address or both", service.Name)
		}
	}
	s.statedFields, s.HTTPListen = fields.Flatten(normalized), netip.MustParseAddrPort(defaultHTTPListen)
	normalized.Services = stated.Services // in the file's order, for the line of an error
	return s.assignShared(normalized)
}

// assignShared assigns the fields that stated has. stated must be normalized, and the LANs and the forwarder must be set.
func (s *Settings) assignShared(stated config.Settings) error {
	if stated.LogLevel != "" {
		_ = s.LogLevel.UnmarshalText([]byte(stated.LogLevel))
	}
	if stated.LogFormat != "" {
		s.LogJSON = stated.LogFormat == "json"
	}
	if stated.HTTPListen != "" {
		s.HTTPListen, _ = config.ParseListenAddress(stated.HTTPListen) // It is invalid for "off".
	}
	if stated.IPFIXCollector != "" {
		s.IPFIXCollector, _ = netip.ParseAddrPort(stated.IPFIXCollector) // likewise
	}
	if stated.TickInterval != nil {
		s.TickInterval = stated.TickInterval.Duration()
	}
	if stated.IdleProbeInterval != nil {
		s.IdleProbeInterval = stated.IdleProbeInterval.Duration()
	}
	assignNegation(&s.DisableGrants, stated.Grants)
	assignNegation(&s.DisableRateControl, stated.RateControl)
	assignNegation(&s.DisableStandby, stated.Standby)
	assignNegation(&s.DisableRepair, stated.Repair)
	assignNegation(&s.DisableRedundancy, stated.Redundancy)
	if stated.MeteredCopiesPerDay != nil {
		s.MeteredCopyBytesPerDay = cmp.Or(int64(*stated.MeteredCopiesPerDay), -1)
	}
	if stated.Forwarder.MTU != nil {
		s.Forwarder.MTU = *stated.Forwarder.MTU
	}
	if stated.Forwarder.DSCP != nil {
		s.Forwarder.DSCP = stated.Forwarder.DSCP
	}
	return cmp.Or(s.assignRoutes(stated.Routes), s.assignServices(stated.Services))
}

func assignNegation(target, stated *bool) {
	if stated != nil {
		*target = !*stated
	}
}

func (s *Settings) assignServices(stated []config.ServiceSettings) (firstErr error) {
	if len(stated) > 0 {
		s.Services = nil
	}
	for index, spec := range stated {
		service, err := newService(spec)
		s.Services, firstErr = append(s.Services, service), cmp.Or(firstErr, yamlfile.PrefixPath(yamlfile.IndexPath("services", index), err))
	}
	return firstErr
}

func newService(spec config.ServiceSettings) (_ Service, err error) {
	address, _ := netip.ParseAddr(spec.VirtualAddress)
	service := Service{Name: spec.Name, VirtualAddress: address.Unmap()}
	if spec.HealthCheck == "" {
		return service, nil
	}
	service.HealthCheck.Interval = healthcheck.DefaultInterval
	if spec.Interval != nil {
		service.HealthCheck.Interval = spec.Interval.Duration()
	}
	service.HealthCheck.URL, err = healthcheck.ParseURL(spec.HealthCheck)
	return service, yamlfile.PrefixPath("health_check", err)
}

// Reload returns the settings in the file at path, except that those which only a start can change keep their values in s.
// It also names the fields of that kind that differ.
func (s *Settings) Reload(path string) (next *Settings, restartFields []string, err error) {
	if path == "" {
		return nil, nil, errors.New("the gateway has no settings file")
	}
	if next, err = Load(path); err != nil {
		return nil, nil, err
	}
	restartFields = slices.Concat(
		keepValue("key_file", &next.KeyFile, s.KeyFile), keepValue("genesis_file", &next.GenesisFile, s.GenesisFile),
		keepValue("data_directory", &next.DataDirectory, s.DataDirectory), keepValue("version_file", &next.VersionFile, s.VersionFile),
		keepValue("runtime_directory", &next.RuntimeDirectory, s.RuntimeDirectory), keepValue("api_socket", &next.APISocket, s.APISocket),
		keepValue("strategy", &next.Strategy, s.Strategy), keepValue("forwarder.enabled", &next.Forwarder.Enabled, s.Forwarder.Enabled),
		keepValue("forwarder.device", &next.Forwarder.Device, s.Forwarder.Device),
		keepValue("forwarder.guard_file", &next.Forwarder.GuardFile, s.Forwarder.GuardFile))
	if slices.Contains(restartFields, "forwarder.enabled") || slices.Contains(restartFields, "forwarder.device") {
		// The file's interfaces were validated for another forwarder, and a truncated file looks just like this.
		return nil, nil, fmt.Errorf("%s: a change of forwarder.enabled or forwarder.device needs a restart", path)
	}
	if s.Forwarder.Enabled && s.LANs != nil && next.LANs == nil {
		return nil, nil, fmt.Errorf("%s: lan is missing, so nothing would be forwarded; write 'lan: []' if that is intended", path)
	}
	return next, restartFields, nil
}

// keepValue sets target to value, and returns name if they differed.
func keepValue[T comparable](name string, target *T, value T) []string {
	if *target == value {
		return nil
	}
	*target = value
	return []string{name}
}
