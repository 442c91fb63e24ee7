package config

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
	"pathmesh.example/pathmesh/internal/mesh"
)

// The limits of an inventory. Revoked sites and deleted services count, because their IDs are not reused.
const (
	maxSiteCount = 100_000
	// maxTableSize applies separately to regions, networks, carriers, services and operators.
	maxTableSize = 4096
	// maxInventorySize leaves room in a snapshot for the policies and their framing.
	maxInventorySize = MaxSnapshotSize - 2*policy.MaxEncodedSetSize
)

// finalize checks the invariants that span entries and builds the derived fields, the routes from those of base.
// The path of an error is that of the entry in the InventorySpec of version 1.
func (v *inventory) finalize(base *inventory) error {
	if err := v.updateInventoryDigest(); err != nil {
		return err
	}
	v.indexSites()
	v.indexSharedServices()
	return cmp.Or(v.checkSiteUniqueness(), v.checkServices(), v.checkReplicas(), v.checkOperators(), v.checkRevokedKeys(),
		v.checkSegments(), v.checkPreferenceRegions(), v.checkPermittedPrefixesAreGuarded(), v.updateRoutes(base))
}

func (v *inventory) updateInventoryDigest() error {
	encoded := v.appendEncoding(nil)
	if len(encoded) > maxInventorySize {
		return fmt.Errorf("inventory size %d exceeds the maximum of %d bytes", len(encoded), maxInventorySize)
	}
	v.inventoryDigest = sha256.Sum256(encoded)
	return nil
}

func formatEntryPath[ID ~uint32](list string, id ID) string {
	return yamlfile.IndexPath(list, int(id)-1)
}

func (v *inventory) checkSiteUniqueness() error {
	for _, id := range slices.Concat(v.sitesByName.listCollisions(), v.sitesByKey.listCollisions()) {
		site, path := v.Site(id), formatEntryPath("sites", id)
		if v.SiteByName(site.Name) != site {
			return yamlfile.Errorf(path+".name", "site %q is defined twice", site.Name)
		}
		if other := v.SiteByExchangeKey(site.PublicKey.Exchange); other != site {
			return yamlfile.Errorf(path+".public_key", "sites %q and %q have the same public key", other.Name, site.Name)
		}
	}
	return nil
}

func (v *inventory) checkServices() error {
	for service := range v.Services() {
		err := cmp.Or(yamlfile.PrefixPath("name", policy.ValidateName(service.Name)), policy.ValidatePrefixes("prefixes", service.Prefixes))
		if len(service.Sites) == 0 || slices.ContainsFunc(service.Sites, v.isUnknownSite) {
			err = yamlfile.Errorf("sites", "service %q requires at least one site, and all of its sites must exist", service.Name)
		}
		if service.FailoverDelay < 0 || service.FailoverDelay > maxFailoverDelay {
			err = yamlfile.Errorf("failover_delay", "failover_delay of service %q is %v, expected 0s to %v",
				service.Name, service.FailoverDelay, maxFailoverDelay)
		}
		if err != nil {
			return yamlfile.PrefixPath(formatEntryPath("services", service.ID), err)
		}
	}
	return nil
}

func (v *inventory) isUnknownSite(id mesh.SiteID) bool { return v.Site(id) == nil }

func (v *inventory) checkReplicas() error {
	if len(v.replicas) != ReplicaCount || slices.ContainsFunc(v.replicas, v.isUnknownSite) {
		return yamlfile.Errorf("replicas", "replica count is %d, expected %d existing sites in different regions", len(v.replicas), ReplicaCount)
	}
	for index, id := range v.replicas {
		if site := v.Site(id); site.IsPlanned() {
			return yamlfile.Errorf(formatEntryPath("sites", id)+".public_key", "replica %q requires a public key; pathmesh keygen creates one", site.Name)
		}
		for _, otherID := range v.replicas[:index] {
			site, other, path := v.Site(id), v.Site(otherID), yamlfile.IndexPath("replicas", index)
			if site.RegionID == other.RegionID {
				return yamlfile.Errorf(path, "replicas %q and %q are both in region %q, expected %d different regions",
					other.Name, site.Name, site.Region, ReplicaCount)
			}
			if site.PublicKey.Signing == other.PublicKey.Signing {
				return yamlfile.Errorf(path, "replicas %q and %q have the same signing key", other.Name, site.Name)
			}
		}
	}
	return nil
}

func (v *inventory) checkOperators() error {
	if !slices.ContainsFunc(v.operators, func(operator OperatorSpec) bool { return !operator.ReadOnly }) {
		return yamlfile.Errorf("operators", "at least one operator is required that is not read_only, or no further edit could be signed")
	}
	namesByKey := map[PublicKey]string{}
	for index, operator := range v.operators {
		err := validateIdentity(operator.Name, operator.PublicKey)
		if other, ok := namesByKey[operator.PublicKey]; ok {
			err = yamlfile.Errorf("public_key", "operators %q and %q have the same public key", other, operator.Name)
		}
		if site := v.SiteByPublicKey(operator.PublicKey); site != nil {
			err = yamlfile.Errorf("public_key", "operator %q and site %q have the same public key", operator.Name, site.Name)
		}
		if err != nil {
			return yamlfile.PrefixPath(yamlfile.IndexPath("operators", index), err)
		}
		namesByKey[operator.PublicKey] = operator.Name
	}
	return nil
}

func (v *inventory) checkRevokedKeys() error {
	const format = "the public key of %s %q was revoked and cannot be used again; pathmesh keygen creates a new one"
	for _, key := range v.revokedKeys {
		if site := v.SiteByExchangeKey(key.Exchange); site != nil {
			return fmt.Errorf(format, KindSite, site.Name)
		}
		for _, operator := range v.operators {
			if operator.PublicKey.Signing == key.Signing {
				return fmt.Errorf(format, KindOperator, operator.Name)
			}
		}
	}
	return nil
}
