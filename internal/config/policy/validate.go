package policy

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
)

const (
	maxNameLength       = 128
	maxLabelValueLength = 1024
)

// ValidateName checks the name of a policy, a label or an inventory entry.
// The excluded characters separate values on the command line and in edits.
func ValidateName(name string) error {
	isExcluded := func(r rune) bool {
		// unicode.IsPrint is not used: it changes with every Unicode version, and replicas on different releases must agree.
		return r == ',' || r == '=' || unicode.IsControl(r) ||
			(r >= utf8.RuneSelf && (r == utf8.RuneError || unicode.In(r, unicode.Cf, unicode.Z)))
	}
	switch {
	case name == "":
		return errors.New("a name is required")
	case len(name) > maxNameLength:
		return fmt.Errorf("name length %d exceeds the maximum of %d bytes", len(name), maxNameLength)
	case strings.ContainsFunc(name, isExcluded) || strings.TrimSpace(name) != name:
		return fmt.Errorf("invalid name %q, expected printable UTF-8 text without commas, equals signs or surrounding spaces", name)
	}
	return nil
}

// FoldName returns the form of name by which it is compared and indexed: names are case-insensitive.
func FoldName(name string) string { return strings.Map(foldRune, name) }

// IsSameName reports whether a and b have the same FoldName.
func IsSameName(a, b string) bool { return strings.EqualFold(a, b) }

// IsASCII reports whether text has only ASCII characters, and therefore one Unicode normal form.
func IsASCII(text string) bool {
	return !strings.ContainsFunc(text, func(r rune) bool { return r >= utf8.RuneSelf })
}

// foldRune maps all runes that strings.EqualFold equates, and no others, to one of them. unicode.ToLower
// does not (for example "ſ" and "s"), and an index that disagreed with a comparison could admit a duplicate.
func foldRune(r rune) rune {
	smallest := r
	if r >= utf8.RuneSelf {
		for other := unicode.SimpleFold(r); other != r; other = unicode.SimpleFold(other) {
			smallest = min(smallest, other)
		}
	}
	if smallest < utf8.RuneSelf {
		return unicode.ToLower(smallest)
	}
	return smallest
}

// ValidatePrefixes checks that each prefix is in canonical form. An error is a *yamlfile.FieldError under path.
func ValidatePrefixes(path string, prefixes []netip.Prefix) error {
	for index, prefix := range prefixes {
		if err := ValidatePrefix(prefix); err != nil {
			return yamlfile.PrefixPath(yamlfile.IndexPath(path, index), err)
		}
	}
	return nil
}

// ValidatePrefix checks that prefix is valid and has no host bits set.
func ValidatePrefix(prefix netip.Prefix) error {
	switch {
	case !prefix.IsValid() || prefix.Addr().Is4In6():
		return errors.New("invalid prefix, expected a form such as 10.1.0.0/16 or 2001:db8::/48")
	case prefix != prefix.Masked():
		return fmt.Errorf("prefix %v has host bits set, expected %v", prefix, prefix.Masked())
	}
	return nil
}

// validate checks every field but the cost expression.
func (s *Spec) validate() error {
	if s.Priority != nil && (*s.Priority < 0 || *s.Priority > LowestPriority) {
		return yamlfile.Errorf("priority", "value %d is out of range, expected 0 (highest) to %d", *s.Priority, LowestPriority)
	}
	if s.Name == DefaultName && s.Match.countEntries() > 0 {
		return yamlfile.Errorf("match", "policy %q matches every flow that no other policy matches, and cannot have match rules", DefaultName)
	}
	return cmp.Or(
		yamlfile.PrefixPath("name", ValidateName(s.Name)),
		s.validateAction(),
		s.validateScope(),
		s.validateSegments(),
		s.validateBreakout(),
		yamlfile.PrefixPath("match", s.Match.validate()),
		yamlfile.PrefixPath("sla", s.SLA.validate()),
		validateTransports("transports", s.Transports),
		validateTransports("default_path", s.DefaultPath),
		validateTransports("prefer", s.Prefer),
		validateLabels(s.Labels),
	)
}

func (m *MatchSpec) validate() error {
	if m == nil {
		return nil
	}
	if m.hasPorts() && len(m.Protocols) > 0 && !slices.ContainsFunc(m.Protocols, Protocol.HasPorts) {
		return yamlfile.Errorf("protocols", "%v have no ports, so the port rules never match; expected tcp, udp or sctp", m.Protocols)
	}
	if len(m.DSCP) > 0 && slices.Max(m.DSCP) > MaxDSCP {
		return yamlfile.Errorf("dscp", "value %v exceeds the maximum of %v", slices.Max(m.DSCP), MaxDSCP)
	}
	return cmp.Or(
		validateNames("applications", m.Applications),
		rejectEmptyList("protocols", m.Protocols), rejectEmptyList("dscp", m.DSCP),
		rejectEmptyList("src_ports", m.SourcePorts), rejectEmptyList("dst_ports", m.DestinationPorts),
		rejectEmptyList("src_prefixes", m.SourcePrefixes), rejectEmptyList("dst_prefixes", m.DestinationPrefixes),
		ValidatePrefixes("src_prefixes", m.SourcePrefixes), ValidatePrefixes("dst_prefixes", m.DestinationPrefixes),
	)
}

func (m *MatchSpec) hasPorts() bool { return m.SourcePorts != nil || m.DestinationPorts != nil }

func (m *MatchSpec) countEntries() int {
	if m == nil {
		return 0
	}
	return len(m.Segments) + len(m.Applications) + len(m.Protocols) + len(m.DSCP) + len(m.SourcePorts) + len(m.DestinationPorts) +
		len(m.SourcePrefixes) + len(m.DestinationPrefixes)
}

func (s *SLASpec) validate() error {
	if s == nil {
		return nil
	}
	if s.Latency != nil && *s.Latency <= 0 {
		return yamlfile.Errorf("latency", "no path can meet a limit of %v; omit the field for no limit", *s.Latency)
	}
	return nil
}

// rejectEmptyList rejects "[]", which could mean either all values or none.
func rejectEmptyList[T any](path string, list []T) error {
	if list != nil && len(list) == 0 {
		return yamlfile.Errorf(path, "list is empty; give at least one value or omit the field")
	}
	return nil
}

func validateTransports(path string, transports []Transport) error {
	for index, transport := range transports {
		if !transport.IsValid() || slices.Contains(transports[:index], transport) {
			return yamlfile.Errorf(yamlfile.IndexPath(path, index), "transport %q is invalid or listed twice", transport)
		}
	}
	return rejectEmptyList(path, transports)
}

func validateLabels(labels map[string]string) error {
	for _, key := range slices.Sorted(maps.Keys(labels)) {
		if err := ValidateName(key); err != nil {
			return yamlfile.PrefixPath("labels", err)
		}
		if strings.HasSuffix(key, ".") {
			return yamlfile.Errorf("labels", "key %q ends with a dot", key)
		}
		if value := labels[key]; len(value) > maxLabelValueLength || !utf8.ValidString(value) {
			return yamlfile.Errorf("labels."+key, "value has %d bytes, expected UTF-8 text of at most %d", len(value), maxLabelValueLength)
		}
	}
	return nil
}
