package policy

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
)

// The limits of all applications together.
const (
	MaxApplicationCount = 512
	maxDomainCount      = 65536
	// maxResolverCount bounds the different prefixes, which every gateway puts into its packet filter.
	maxResolverCount = 256
)

// ApplicationSpec names the flows to an address of Prefixes or of Domains, with one of Protocols and of Ports. A nil field is no restriction.
type ApplicationSpec struct {
	Name    string   `json:"name"`
	Domains []Domain `json:"domains,omitempty"`
	// Resolvers are the DNS servers whose answers give the addresses of Domains.
	Resolvers []Resolver     `json:"resolvers,omitempty"`
	Prefixes  []netip.Prefix `json:"prefixes,omitempty"`
	Protocols []Protocol     `json:"protocols,omitempty"`
	Ports     []PortRange    `json:"ports,omitempty"`
}

// Resolver is the address of a DNS server, or a prefix of such addresses.
type Resolver netip.Prefix

// MarshalText implements encoding.TextMarshaler.
func (r Resolver) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

func (r Resolver) String() string {
	if prefix := netip.Prefix(r); !prefix.IsSingleIP() {
		return prefix.String()
	}
	return netip.Prefix(r).Addr().String()
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Resolver) UnmarshalText(text []byte) error {
	prefix, err := netip.ParsePrefix(string(text))
	if address, addressErr := netip.ParseAddr(string(text)); addressErr == nil && address.Zone() == "" {
		prefix, err = address.Prefix(address.BitLen())
	}
	if err != nil {
		return fmt.Errorf("invalid resolver %.80q, expected an IP address or a prefix, without a port", text)
	}
	*r = Resolver(prefix)
	return ValidatePrefix(prefix)
}

// Validate returns a *yamlfile.FieldError.
func (s *ApplicationSpec) Validate() error {
	for index, domain := range s.Domains {
		if err := domain.validate(); err != nil {
			return yamlfile.Errorf(yamlfile.IndexPath("domains", index), "invalid domain %.80q: %v", domain, err)
		}
	}
	switch {
	case s.Domains == nil && s.Prefixes == nil && s.Protocols == nil && s.Ports == nil:
		return yamlfile.Errorf("domains", "an application requires domains, prefixes, protocols or ports")
	case s.Domains != nil && s.Resolvers == nil:
		return yamlfile.Errorf("resolvers", "domains require resolvers: the addresses of the DNS servers that the clients ask")
	}
	return cmp.Or(
		yamlfile.PrefixPath("name", validateSimpleName("application", s.Name)),
		rejectEmptyList("domains", s.Domains), rejectEmptyList("resolvers", s.Resolvers),
		rejectEmptyList("prefixes", s.Prefixes), rejectEmptyList("ports", s.Ports), ValidatePrefixes("prefixes", s.Prefixes),
		(&MatchSpec{Protocols: s.Protocols, DestinationPorts: s.Ports}).validate(),
	)
}

// getStaticMatch returns what s matches without learned addresses. Its prefixes are empty but not nil if that is nothing.
func (s *ApplicationSpec) getStaticMatch() *MatchSpec {
	match := &MatchSpec{Protocols: s.Protocols, DestinationPorts: s.Ports, DestinationPrefixes: s.Prefixes}
	if s.Domains != nil && s.Prefixes == nil {
		match.DestinationPrefixes = []netip.Prefix{}
	}
	return match
}

// ApplicationSet is a bit set of indexes within one Applications.
type ApplicationSet [MaxApplicationCount / 64]uint64

// Add makes s the union with other.
func (s *ApplicationSet) Add(other *ApplicationSet) {
	for index := range s {
		s[index] |= other[index]
	}
}

func (s *ApplicationSet) intersects(other *ApplicationSet) bool {
	var common uint64
	for index := range s {
		common |= s[index] & other[index]
	}
	return common != 0
}

// Applications is a compiled list of applications. It is immutable and safe for concurrent use. nil is the empty list.
type Applications struct {
	specs       []ApplicationSpec
	indexByName map[string]int // by FoldName
	resolvers   []netip.Prefix
	encoded     []byte

	byProtocol            ruleTable
	byPort                portIndex
	byAddress, byResolver prefixIndex
	byName, byParent      map[string][]uint16 // the second by the name that follows WildcardPrefix
}

// NewApplications retains specs, each of which must be valid and have its own name. It returns nil if there is none.
func NewApplications(specs []ApplicationSpec) (a *Applications, err error) {
	if len(specs) > MaxApplicationCount {
		return nil, fmt.Errorf("application count %d exceeds the maximum of %d", len(specs), MaxApplicationCount)
	} else if len(specs) == 0 {
		return nil, nil
	}
	a = &Applications{specs: specs, indexByName: map[string]int{}, byName: map[string][]uint16{}, byParent: map[string][]uint16{}}
	var rules, resolverRules []*MatchSpec
	var domainCount, entryCount int
	for index := range specs {
		spec, resolvers := &specs[index], []netip.Prefix{}
		for _, domain := range spec.Domains {
			if parent, isWildcard := strings.CutPrefix(string(domain), WildcardPrefix); isWildcard {
				a.byParent[parent] = append(a.byParent[parent], uint16(index))
			} else {
				a.byName[parent] = append(a.byName[parent], uint16(index))
			}
		}
		for _, resolver := range spec.Resolvers {
			resolvers = append(resolvers, netip.Prefix(resolver))
		}
		rules, resolverRules = append(rules, spec.getStaticMatch()), append(resolverRules, &MatchSpec{SourcePrefixes: resolvers})
		a.indexByName[FoldName(spec.Name)], domainCount = index, domainCount+len(spec.Domains)
		if entryCount += rules[index].countEntries() + len(resolvers); spec.Domains != nil {
			a.resolvers = append(a.resolvers, resolvers...)
		}
	}
	slices.SortFunc(a.resolvers, netip.Prefix.Compare)
	a.resolvers = slices.Compact(a.resolvers)
	if domainCount > maxDomainCount || entryCount > maxMatchEntryCount || len(a.resolvers) > maxResolverCount {
		return nil, fmt.Errorf("the applications have %d domains, %d other values and %d different resolvers, expected at most %d, %d and %d",
			domainCount, entryCount, len(a.resolvers), maxDomainCount, maxMatchEntryCount, maxResolverCount)
	}
	a.byProtocol = newCodeTable(rules, maxProtocol, (*MatchSpec).AcceptsProtocol)
	a.byPort = newPortIndex(rules, func(rule *MatchSpec) []PortRange { return rule.DestinationPorts })
	a.byAddress = newPrefixIndex(rules, func(rule *MatchSpec) []netip.Prefix { return rule.DestinationPrefixes })
	a.byResolver = newPrefixIndex(resolverRules, func(rule *MatchSpec) []netip.Prefix { return rule.SourcePrefixes })
	a.encoded, err = json.Marshal(specs)
	return a, err
}

// Encode returns the canonical encoding of Specs. The caller must not modify it.
func (a *Applications) Encode() []byte { return a.encoded }

// Specs returns the applications by index. The caller must not modify them.
func (a *Applications) Specs() []ApplicationSpec {
	if a == nil {
		return nil
	}
	return a.specs
}

// ListResolvers returns, in ascending order, the resolvers of the applications that have domains.
func (a *Applications) ListResolvers() []netip.Prefix {
	if a == nil {
		return nil
	}
	return a.resolvers
}

func (a *Applications) findIndex(name string) (index int, exists bool) {
	if a != nil {
		index, exists = a.indexByName[FoldName(name)]
	}
	return index, exists
}

// FindByDomain returns the applications that have name, which is in lower case and has no trailing dot, and that trust resolver.
// It does not allocate.
func (a *Applications) FindByDomain(name string, resolver netip.Addr) (found ApplicationSet) {
	if a == nil {
		return found
	}
	trusting := a.byResolver.findRules(resolver)
	for indexes, hasParent := a.byName[name], true; hasParent; indexes = a.byParent[name] {
		for _, index := range indexes {
			found[index/64] |= trusting[index/64] & (1 << (index % 64))
		}
		_, name, hasParent = strings.Cut(name, ".")
	}
	return found
}

// matchFlow returns the applications of a flow, given those whose domains have its destination.
func (a *Applications) matchFlow(tuple *FiveTuple, learned *ApplicationSet) (found ApplicationSet) {
	if a == nil {
		return found
	}
	byPort, byAddress := a.byPort.findRules(tuple.Destination.Port()), a.byAddress.findRules(tuple.Destination.Addr())
	for index, word := range a.byProtocol.getRow(int(tuple.Protocol)) {
		found[index] = word & byPort[index] & (byAddress[index] | learned[index])
	}
	return found
}
