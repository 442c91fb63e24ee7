package policy

import (
	"errors"
	"fmt"
	"net/netip"
	"strings"

	"golang.org/x/net/idna"
)

// Domain is a DNS name, or WildcardPrefix and a name for all names below that one.
// It is in lower-case ASCII, and has no trailing dot.
type Domain string

// WildcardPrefix stands for one or more labels.
const WildcardPrefix = "*."

const maxDomainLength, maxDomainLabelLength = 253, 63

// idnaProfile converts a name as a browser does, and leaves underscores to validate.
var idnaProfile = idna.New(idna.MapForLookup(), idna.BidiRule(), idna.StrictDomainName(false))

// UnmarshalText implements encoding.TextUnmarshaler. Its result for ASCII text does not depend on a release's Unicode tables.
func (d *Domain) UnmarshalText(text []byte) (err error) {
	name, isWildcard := strings.CutPrefix(strings.TrimSpace(string(text)), WildcardPrefix)
	if !IsASCII(name) && len(name) <= 4*maxDomainLength {
		name, err = idnaProfile.ToASCII(name)
	}
	if name = strings.ToLower(strings.TrimSuffix(name, ".")); isWildcard {
		name = WildcardPrefix + name
	}
	if err == nil {
		err = Domain(name).validate()
	}
	if err != nil {
		return fmt.Errorf("invalid domain %.80q: %w", text, err)
	}
	*d = Domain(name)
	return nil
}

func (d Domain) validate() error {
	name := strings.TrimPrefix(string(d), WildcardPrefix)
	address, _, _ := strings.Cut(name, "/")
	_, addressErr := netip.ParseAddr(address)
	switch {
	case addressErr == nil:
		return errors.New("an address belongs in prefixes")
	case strings.ContainsAny(name, "/:"):
		return errors.New("expected only the host name, without a scheme, a port or a path")
	case strings.Contains(name, "*"), strings.HasPrefix(name, "."):
		return errors.New("a wildcard must be the whole first label, as in *.example.com")
	case len(name) > maxDomainLength:
		return fmt.Errorf("its length %d exceeds the maximum of %d bytes", len(name), maxDomainLength)
	}
	isExcluded := func(r rune) bool { return (r < 'a' || r > 'z') && (r < '0' || r > '9') && r != '-' && r != '_' }
	for label := range strings.SplitSeq(name, ".") {
		if label == "" || len(label) > maxDomainLabelLength || strings.ContainsFunc(label, isExcluded) {
			return fmt.Errorf("expected labels of 1 to %d letters, digits, hyphens or underscores, separated by dots", maxDomainLabelLength)
		}
	}
	return nil
}
