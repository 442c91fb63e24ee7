package config

import (
	"errors"
	"slices"
	"strings"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
)

// A file lists the further gateways of a site under it. Edits change one entry at a time, so they use the flat form with gateway_of.

// GatewaySpec is a further gateway of a site, as a file lists it.
type GatewaySpec struct {
	Name      string       `json:"name"`
	Relay     bool         `json:"relay,omitempty"`
	PublicKey PublicKey    `json:"public_key,omitzero"` // zero for a planned gateway
	Uplinks   []UplinkSpec `json:"uplinks"`
}

// FlattenSites returns sites without their Gateways, followed by an entry for each of those.
func FlattenSites(sites []SiteSpec) []SiteSpec {
	flattened := slices.Clone(sites)
	for index, site := range sites {
		flattened[index].Gateways = nil
		for _, gateway := range site.Gateways {
			flattened = append(flattened, SiteSpec{
				Name: gateway.Name, GatewayOf: site.Name, Relay: gateway.Relay, PublicKey: gateway.PublicKey, Uplinks: gateway.Uplinks,
			})
		}
	}
	return flattened
}

// NestSites undoes FlattenSites for the exported entries of a version.
func NestSites(sites []SiteSpec) (nested []SiteSpec) {
	gateways := map[string][]GatewaySpec{} // by the folded name of their site
	for _, site := range sites {
		if key := policy.FoldName(site.GatewayOf); key != "" {
			gateways[key] = append(gateways[key], GatewaySpec{site.Name, site.Relay, site.PublicKey, site.Uplinks})
		}
	}
	for _, site := range sites {
		if site.GatewayOf == "" {
			site.Gateways = gateways[policy.FoldName(site.Name)]
			nested = append(nested, site)
		}
	}
	return nested
}

// locateGatewayError rewrites a path in FlattenSites(sites) to the one in sites.
func locateGatewayError(sites []SiteSpec, err error) error {
	fieldError, ok := errors.AsType[*yamlfile.FieldError](err)
	if !ok {
		return err
	}
	flatIndex := len(sites)
	for index, site := range sites {
		for gatewayIndex := range site.Gateways {
			if subpath, isWithin := strings.CutPrefix(fieldError.Path, yamlfile.IndexPath("sites", flatIndex)); isWithin {
				path := yamlfile.IndexPath(yamlfile.IndexPath("sites", index)+".gateways", gatewayIndex)
				return &yamlfile.FieldError{Path: path + strings.TrimSuffix(subpath, ".gateway_of"), Err: fieldError.Err}
			}
			flatIndex++
		}
	}
	return err
}
