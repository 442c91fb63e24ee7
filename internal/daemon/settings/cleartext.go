package settings

import (
	"cmp"
	"net/netip"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
)

const maxCleartextRouteCount = 1024

// CleartextRoute permits decrypted packets for the site's own addresses within Prefix to leave by an uplink's interface.
type CleartextRoute struct {
	Prefix    netip.Prefix `yaml:"prefix"`
	Interface string       `yaml:"interface"`
}

func validateCleartextRoutes(routes []CleartextRoute) error {
	const key = "forwarder.cleartext_routes"
	if len(routes) > maxCleartextRouteCount {
		return yamlfile.Errorf(key, "%d routes, expected at most %d", len(routes), maxCleartextRouteCount)
	}
	for index, route := range routes {
		if err := route.validate(); err != nil {
			return yamlfile.PrefixPath(yamlfile.IndexPath(key, index), err)
		}
	}
	return nil
}

func (r CleartextRoute) validate() error {
	switch {
	case !r.Prefix.IsValid():
		return yamlfile.Errorf("prefix", "required, such as 10.9.0.0/24")
	case r.Interface == "":
		return yamlfile.Errorf("interface", "required: the name of an uplink's interface")
	}
	return cmp.Or(
		yamlfile.PrefixPath("prefix", policy.ValidatePrefix(r.Prefix)),
		yamlfile.PrefixPath("interface", validateInterfaceName(r.Interface)))
}
