package config

import (
	"iter"
	"maps"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"pathmesh.example/pathmesh/internal/config/fields"
	"pathmesh.example/pathmesh/internal/config/policy"
)

// Names are compared byte by byte, apart from their case, because the result of a committed edit must not depend on a
// release's Unicode tables. Input is therefore respelled to match the existing names before it becomes an edit.

// Name is a name within its namespace, which is a Kind, "region", "network" or "uplink".
type Name struct {
	Namespace Kind
	Text      string
}

const (
	namespaceRegion  Kind = "region"
	namespaceNetwork Kind = "network"
	namespaceUplink  Kind = "uplink"
)

// Canonical returns a value that is equal for names that differ only in case or in their Unicode normal form.
func (n Name) Canonical() Name { return Name{n.Namespace, policy.FoldName(norm.NFC.String(n.Text))} }

// NonASCIINames iterates over the names in c that may have more than one normal form.
func (c *Config) NonASCIINames() iter.Seq[Name] {
	var names []Name
	addNames := func(namespace Kind, texts ...string) {
		for _, text := range texts {
			if !policy.IsASCII(text) {
				names = append(names, Name{namespace, text})
			}
		}
	}
	addNames(namespaceRegion, c.regions...)
	addNames(namespaceNetwork, c.networks...)
	for _, entry := range c.carriers {
		addNames(KindCarrier, entry.Name)
	}
	for site := range c.Sites() {
		addNames(KindSite, site.Name)
		for index := range site.Uplinks {
			addNames(namespaceUplink, site.Uplinks[index].Name)
		}
	}
	for service := range c.Services() {
		addNames(KindService, service.Name)
	}
	for _, operator := range c.operators {
		addNames(KindOperator, operator.Name)
	}
	for _, entry := range c.Policies.All() {
		addNames(KindPolicy, entry.Name)
	}
	return slices.Values(names)
}

// Speller gives each name the Unicode normal form that it has in a configuration, or NFC if it is new.
type Speller struct {
	spellings map[Name][]string // by canonical name
}

// NewSpeller returns a Speller that knows the names in c, which may be nil.
func NewSpeller(c *Config) *Speller {
	speller := &Speller{spellings: map[Name][]string{}}
	if c != nil {
		for name := range c.NonASCIINames() {
			if key := name.Canonical(); !slices.Contains(speller.spellings[key], name.Text) {
				speller.spellings[key] = append(speller.spellings[key], name.Text)
			}
		}
	}
	return speller
}

// RespellName returns the spelling of text. One that exists as it is stays, so that both of two older duplicates can be edited.
func (s *Speller) RespellName(namespace Kind, text string) string {
	if policy.IsASCII(text) {
		return text
	}
	if namespace == KindSettings {
		return s.respellScope(text)
	}
	key := Name{namespace, text}.Canonical()
	if len(s.spellings[key]) == 0 {
		return norm.NFC.String(text)
	}
	if slices.ContainsFunc(s.spellings[key], func(known string) bool { return policy.IsSameName(known, text) }) {
		return text
	}
	return s.spellings[key][0]
}

func (s *Speller) respellNames(namespace Kind, texts []string) []string {
	texts = slices.Clone(texts)
	for index, text := range texts {
		texts[index] = s.RespellName(namespace, strings.TrimSpace(text))
	}
	return texts
}

// RespellOperation returns operation with every name respelled.
func (s *Speller) RespellOperation(operation Operation) Operation {
	operation.Name, operation.Order = s.RespellName(operation.Kind, operation.Name), s.respellNames(KindPolicy, operation.Order)
	operation.Changes = slices.Clone(operation.Changes)
	for index := range operation.Changes {
		change := &operation.Changes[index]
		switch strings.ToLower(change.Path) {
		case serviceSitesPath, "gateway_of":
			change.Value = s.respellList(KindSite, change.Value)
		case "domains":
			change.Value = respellDomains(change.Value)
		case "regions":
			change.Value = s.respellList(namespaceRegion, change.Value)
		}
		if operation.Kind == KindPolicy {
			continue
		}
		if name, region, _ := strings.Cut(change.Path, "."); strings.EqualFold(name, "route_preference_by_region") && region != "" {
			change.Path = name + "." + s.RespellName(namespaceRegion, region)
			continue
		}
		segments := strings.Split(change.Path, ".")
		if len(segments) > 1 {
			segments[1] = s.RespellName(namespaceUplink, segments[1])
			change.Path = strings.Join(segments, ".")
		}
		field := Kind(strings.ToLower(segments[len(segments)-1]))
		if field == namespaceRegion || field == namespaceNetwork || field == KindCarrier {
			change.Value = s.RespellName(field, change.Value)
		}
	}
	return operation
}

// respellList respells the names in the value of a list field.
func (s *Speller) respellList(namespace Kind, list string) string {
	if policy.IsASCII(list) {
		return list
	}
	return strings.Join(s.respellNames(namespace, fields.SplitList(list)), ",")
}

// RespellInventory respells every name of spec in place.
func (s *Speller) RespellInventory(spec *InventorySpec) {
	respell := func(namespace Kind, text *string) { *text = s.RespellName(namespace, *text) }
	respellUplinks := func(uplinks []UplinkSpec) {
		for index := range uplinks {
			respell(namespaceUplink, &uplinks[index].Name)
			respell(KindCarrier, &uplinks[index].Carrier)
		}
	}
	for index := range spec.Carriers {
		respell(KindCarrier, &spec.Carriers[index].Name)
		respell(namespaceNetwork, &spec.Carriers[index].Network)
	}
	for index := range spec.Sites {
		site := &spec.Sites[index]
		respell(KindSite, &site.Name)
		respell(namespaceRegion, &site.Region)
		for region, preference := range maps.Clone(site.RoutePreferenceByRegion) {
			delete(site.RoutePreferenceByRegion, region)
			site.RoutePreferenceByRegion[s.RespellName(namespaceRegion, region)] = preference
		}
		respell(KindSite, &site.GatewayOf)
		respellUplinks(site.Uplinks)
		for index := range site.Gateways {
			respell(KindSite, &site.Gateways[index].Name)
			respellUplinks(site.Gateways[index].Uplinks)
		}
	}
	for index := range spec.Services {
		respell(KindService, &spec.Services[index].Name)
		spec.Services[index].Sites = s.respellNames(KindSite, spec.Services[index].Sites)
	}
	for index := range spec.Operators {
		respell(KindOperator, &spec.Operators[index].Name)
	}
	s.respellSettings(spec.Settings)
	spec.Replicas = s.respellNames(KindSite, spec.Replicas)
}

// RespellPolicies respells the name and the scope of each of specs in place.
func (s *Speller) RespellPolicies(specs []policy.Spec) {
	for index := range specs {
		specs[index].Name = s.RespellName(KindPolicy, specs[index].Name)
		specs[index].Sites = s.respellNames(KindSite, specs[index].Sites)
		specs[index].Regions = s.respellNames(namespaceRegion, specs[index].Regions)
	}
}
