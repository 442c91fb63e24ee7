package config

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"pathmesh.example/pathmesh/internal/config/fields"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
)

// KindSettings holds the Settings of each SettingsScope, which is the entry's name. Every scope has an entry, most of
// them empty. So an edit only ever updates fields, and edits of different fields never conflict.
const KindSettings Kind = "settings"

// LevelSettings is the feature level that adds KindSettings.
const LevelSettings FeatureLevel = 5

// maxScopeFieldCount bounds the time to apply an operation, which is quadratic in the number of its services.
const maxScopeFieldCount = 256

// SettingsScope names the gateways to which Settings apply: "mesh", "region:NAME" or "site:NAME".
type SettingsScope string

// MeshScope includes every gateway.
const MeshScope SettingsScope = "mesh"

// NewRegionScope returns the scope of the sites in a region.
func NewRegionScope(region string) SettingsScope {
	return SettingsScope(namespaceRegion) + ":" + SettingsScope(region)
}

// NewSiteScope returns the scope of one site.
func NewSiteScope(site string) SettingsScope {
	return SettingsScope(KindSite) + ":" + SettingsScope(site)
}

// split returns KindMesh, namespaceRegion or KindSite for a well-formed scope, and the name of the region or site.
func (s SettingsScope) split() (namespace Kind, name string) {
	prefix, name, _ := strings.Cut(string(s), ":")
	return Kind(strings.ToLower(prefix)), name
}

func (s SettingsScope) getKey() string { return policy.FoldName(string(s)) }

// SettingsSpec is the settings of the inventory as written in a file.
type SettingsSpec struct {
	Mesh    *Settings           `json:"mesh,omitempty"`
	Regions map[string]Settings `json:"regions,omitempty"`
	Sites   map[string]Settings `json:"sites,omitempty"`
}

// ScopedSettings is the settings of one scope, in the form in which edits change them.
type ScopedSettings struct {
	Scope  SettingsScope
	Fields []fields.Field
}

// ListScopes validates the values of s, and returns its scopes. The path of an error starts with "settings".
func (s *SettingsSpec) ListScopes() (scopes []ScopedSettings, _ error) {
	if s == nil {
		return nil, nil
	}
	var errs []error
	isListed := map[string]bool{}
	addScope := func(scope SettingsScope, settings Settings) {
		settings, err := settings.Normalize()
		if isListed[scope.getKey()] {
			err = errors.New("defined twice")
		}
		if isListed[scope.getKey()] = true; err == nil {
			scopes = append(scopes, ScopedSettings{scope, fields.Flatten(settings)})
		} else {
			errs = append(errs, yamlfile.PrefixPath(scope.formatFilePath(), err))
		}
	}
	if s.Mesh != nil {
		addScope(MeshScope, *s.Mesh)
	}
	for _, name := range slices.Sorted(maps.Keys(s.Regions)) {
		addScope(NewRegionScope(name), s.Regions[name])
	}
	for _, name := range slices.Sorted(maps.Keys(s.Sites)) {
		addScope(NewSiteScope(name), s.Sites[name])
	}
	if len(errs) > 0 {
		return nil, errs[0]
	}
	return scopes, nil
}

func (s SettingsScope) formatFilePath() string {
	if namespace, name := s.split(); name != "" {
		return fmt.Sprintf("settings.%ss.%s", namespace, name)
	}
	return "settings." + string(s)
}

// ListSettings returns the scopes that have settings: the mesh, then the regions and the sites by name.
func (v *inventory) ListSettings() (scopes []ScopedSettings) {
	for _, key := range slices.Sorted(maps.Keys(v.settings)) {
		scopes = append(scopes, v.settings[key])
	}
	return scopes
}

// GetSettings returns the settings that are stated for exactly scope.
func (v *inventory) GetSettings(scope SettingsScope) ScopedSettings {
	return ScopedSettings{scope, v.settings[scope.getKey()].Fields}
}

// ListSiteSettings returns the settings of the three scopes that include site, the most specific last.
func (v *inventory) ListSiteSettings(site *Site) []ScopedSettings {
	return []ScopedSettings{v.GetSettings(MeshScope), v.GetSettings(NewRegionScope(site.Region)), v.GetSettings(NewSiteScope(site.Name))}
}

// ExportSettings returns the file form of all settings. It is not nil.
func (v *inventory) ExportSettings() *SettingsSpec {
	spec := &SettingsSpec{Regions: map[string]Settings{}, Sites: map[string]Settings{}}
	for _, entry := range v.settings {
		switch namespace, name := entry.Scope.split(); namespace {
		case namespaceRegion:
			spec.Regions[name] = entry.Decode()
		case KindSite:
			spec.Sites[name] = entry.Decode()
		default:
			spec.Mesh = new(entry.Decode())
		}
	}
	return spec
}

// Decode returns the settings, whose fields must be those of valid ones. The caller may modify the result.
func (s ScopedSettings) Decode() (settings Settings) {
	_ = fields.Apply(&settings, s.Fields) // Apply accepts every result of Flatten.
	return settings
}

// DiffSettings returns the operations that give each scope of next its fields, where they differ from those in c.
func (c *Config) DiffSettings(next []ScopedSettings) (operations []Operation) {
	for _, entry := range next {
		// Lists that are not nil stand for an entry that exists.
		previousFields, nextFields := append([]fields.Field{}, c.GetSettings(entry.Scope).Fields...), append([]fields.Field{}, entry.Fields...)
		operations = appendDifference(operations, KindSettings, string(entry.Scope), previousFields, nextFields)
	}
	return operations
}

// ListOmittedSettings returns the scopes that have settings in c and that listed lacks, each without fields.
func (c *Config) ListOmittedSettings(listed []ScopedSettings) (omitted []ScopedSettings) {
	isListed := map[string]bool{}
	for _, entry := range listed {
		isListed[entry.Scope.getKey()] = true
	}
	for _, entry := range c.ListSettings() {
		if !isListed[entry.Scope.getKey()] {
			omitted = append(omitted, ScopedSettings{Scope: entry.Scope})
		}
	}
	return omitted
}

// diffAllSettings returns the operations that turn the settings of from into those of to.
func diffAllSettings(from, to *Config) []Operation {
	target := to.ListSettings()
	return from.DiffSettings(append(target, from.ListOmittedSettings(target)...))
}

// settingsTable implements operationTarget.
type settingsTable struct{ *transaction }

func (t settingsTable) listFields(name string) []fields.Field {
	return append([]fields.Field{}, t.getInventory().GetSettings(SettingsScope(name)).Fields...)
}

func (t settingsTable) applyOperation(operation Operation) error {
	if t.base.FeatureLevel < LevelSettings {
		return fmt.Errorf("a setting in the inventory %w", t.base.newLevelError(LevelSettings))
	}
	if operation.Action != ActionUpdate && operation.Action != ActionSet {
		return fmt.Errorf("unsupported action %.16q, expected update or set", operation.Action)
	}
	if len(operation.Changes) > 2*maxScopeFieldCount {
		return fmt.Errorf("the operation has %d changes, expected at most %d", len(operation.Changes), 2*maxScopeFieldCount)
	}
	builder, scope := t.getInventory(), SettingsScope(operation.Name)
	return entryTable[Settings]{
		get: func(string) (Settings, bool) { return builder.GetSettings(scope).Decode(), true },
		put: func(settings Settings) error { return builder.putSettings(scope, settings) },
	}.applyOperation(operation)
}

// resolveScope returns scope with the stored spelling of its name.
func (b *inventoryBuilder) resolveScope(scope SettingsScope) (SettingsScope, error) {
	switch namespace, name := scope.split(); {
	case policy.IsSameName(string(scope), string(MeshScope)):
		return MeshScope, nil
	case namespace == namespaceRegion:
		if index := slices.IndexFunc(b.regions, func(region string) bool { return policy.IsSameName(region, name) }); index >= 0 {
			return NewRegionScope(b.regions[index]), nil
		}
		return "", fmt.Errorf("region %q does not exist", name)
	case namespace == KindSite:
		if site := b.resolveSite(name); site != nil {
			return NewSiteScope(site.Name), nil
		}
		return "", fmt.Errorf("site %q does not exist", name)
	}
	return "", errors.New("unknown scope, expected mesh, region:NAME or site:NAME")
}

// healthCheckPattern matches the health checks of the inventory, which have no credentials because every gateway stores them.
// Unlike the parser of URLs, it does not change with the version of Go.
var healthCheckPattern = regexp.MustCompile(strings.NewReplacer(
	"HOST", `([\w.-]+|\[[0-9a-f:.]+\])`, "PORT", `:([1-9]\d{0,3}|[1-5]\d{4}|6[0-4]\d{3}|65[0-4]\d\d|655[0-2]\d|6553[0-5])`,
).Replace(`(?i)^(tcp://HOSTPORT/?|https?://HOST(PORT)?([/?]([!-$&-~]|%[0-9a-f]{2})*)?)$`))

func (b *inventoryBuilder) putSettings(scope SettingsScope, settings Settings) error {
	scope, err := b.resolveScope(scope)
	if err != nil {
		return err
	}
	return b.putResolvedSettings(scope, settings)
}

func (b *inventoryBuilder) putResolvedSettings(scope SettingsScope, settings Settings) (err error) {
	if settings, err = settings.Normalize(); err != nil {
		return err
	}
	if err := settings.validateForInventory(scope); err != nil {
		return err
	}
	entry := ScopedSettings{scope, fields.Flatten(settings)}
	if len(entry.Fields) > maxScopeFieldCount {
		return fmt.Errorf("the scope has %d settings, expected at most %d", len(entry.Fields), maxScopeFieldCount)
	}
	b.storeSettings(entry)
	return nil
}

// validateForInventory refuses what only a gateway's own file may state. s must be normalized.
func (s *Settings) validateForInventory(scope SettingsScope) error {
	switch {
	case !slices.Contains([]string{"", "debug", "info", "warn", "error"}, s.LogLevel):
		return yamlfile.Errorf("log_level", "unknown level %.60q, expected debug, info, warn or error", s.LogLevel)
	case s.Forwarder.MTU != nil && scope != MeshScope:
		return yamlfile.Errorf("forwarder.mtu", "it must be the same at all sites, so only the scope %s can set it", MeshScope)
	}
	if address, err := ParseListenAddress(s.HTTPListen); err == nil && address.Port() == 0 {
		return yamlfile.Errorf("http_listen", "the port of %v is 0, expected 1 to 65535", address)
	}
	for _, service := range s.Services {
		if service.HealthCheck != "" && !healthCheckPattern.MatchString(service.HealthCheck) {
			return fmt.Errorf("health_check of service %q is invalid, expected a URL without credentials, "+
				"such as tcp://10.200.0.5:443 or http://10.200.0.5/healthz", service.Name)
		}
		if err := policy.ValidateName(service.Name); err != nil {
			return yamlfile.PrefixPath("services", err)
		}
	}
	return nil
}

// storeSettings removes the scope of an entry without fields.
func (b *inventoryBuilder) storeSettings(entry ScopedSettings) {
	if !b.ownsSettings {
		b.settings, b.ownsSettings = maps.Collect(maps.All(b.settings)), true
	}
	if b.settings[entry.Scope.getKey()] = entry; len(entry.Fields) == 0 {
		delete(b.settings, entry.Scope.getKey())
	}
}

func (b *inventoryBuilder) putAllSettings(spec *SettingsSpec) error {
	scopes, err := spec.ListScopes()
	for _, entry := range scopes {
		if err := b.putSettings(entry.Scope, entry.Decode()); err != nil {
			return yamlfile.PrefixPath(entry.Scope.formatFilePath(), err)
		}
	}
	return err
}

// isScopeMissing reports whether operation changes the settings of a site that the revert does not restore.
func (r *reverter) isScopeMissing(operation Operation) bool {
	namespace, name := SettingsScope(operation.Name).split()
	return operation.Kind == KindSettings && namespace == KindSite && r.isMissingSite(name)
}

func (v *inventory) appendSettings(data []byte) []byte {
	if len(v.settings) == 0 {
		return data
	}
	return appendList(append(data, extensionSettings), v.ListSettings(), appendScopedSettings)
}

func appendScopedSettings(data []byte, entry ScopedSettings) []byte {
	return appendList(appendString(data, string(entry.Scope)), entry.Fields, func(data []byte, field fields.Field) []byte {
		return appendString(appendString(data, field.Path), field.Value)
	})
}

func (d *snapshotDecoder) readScopedSettings(int) struct{} {
	var settings Settings
	scope := SettingsScope(d.readString())
	d.recordError(fields.Apply(&settings, readList(d, maxScopeFieldCount, func(int) fields.Field {
		return fields.Field{Path: d.readString(), Value: d.readString()}
	})))
	d.recordError(d.builder.putResolvedSettings(scope, settings))
	return struct{}{}
}

// respellScope is RespellName for a SettingsScope.
func (s *Speller) respellScope(scope string) string {
	namespace, name := SettingsScope(scope).split()
	if name == "" || namespace == KindSettings {
		return scope
	}
	return string(namespace) + ":" + s.RespellName(namespace, name)
}

func (s *Speller) respellSettings(spec *SettingsSpec) {
	if spec == nil {
		return
	}
	for namespace, settingsByName := range map[Kind]map[string]Settings{namespaceRegion: spec.Regions, KindSite: spec.Sites} {
		for name, settings := range maps.Clone(settingsByName) {
			delete(settingsByName, name)
			settingsByName[s.RespellName(namespace, name)] = settings
		}
	}
}
