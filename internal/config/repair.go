package config

// repairVersionGap puts a repaired version above any that was committed but is not in the data that the repair read.
const repairVersionGap = 1000

// CanBeRepairOf reports whether one or more repairs of baseVersion can have produced version.
func CanBeRepairOf(version, baseVersion uint64) bool {
	return version > baseVersion && (version-baseVersion)%repairVersionGap == 0
}

// CanBeStaleRepair reports whether version, which is ahead of storedVersion, can be a repair of an earlier version than that.
func CanBeStaleRepair(version, storedVersion uint64) bool {
	lowestBase := (version-1)%repairVersionGap + 1
	return version > storedVersion && lowestBase < storedVersion && !CanBeRepairOf(version, storedVersion)
}

// Renumber returns the contents of c as version.
func (c *Config) Renumber(version uint64) *Config {
	result := *c
	result.Version = version
	result.updateDigest()
	return &result
}

// RenumberRepair returns the repaired version c with a number above floor, for which CanBeRepairOf still holds.
func (c *Config) RenumberRepair(floor uint64) *Config {
	if c.Version > floor {
		return c
	}
	return c.Renumber(c.Version + ((floor-c.Version)/repairVersionGap+1)*repairVersionGap)
}

// Repair returns the result of unsigned operations on c, as a genesis configuration that replaces an unusable version.
// Each operation is applied as an edit of its own, because an edit may change the key of only one replica.
// The edits that await confirmation stay in effect, so that no automatic revert undoes the repair.
func (c *Config) Repair(operations []Operation) (*Config, error) {
	repaired := c
	for _, operation := range operations {
		next, err := repaired.ApplyUnverified(&Edit{Operations: []Operation{operation}})
		if err != nil {
			return nil, err
		}
		repaired = next
	}
	result := *repaired
	result.Version, result.unconfirmed = c.Version+repairVersionGap, nil
	result.updateDigest()
	return &result, nil
}

// ListRevokedKeyHolders returns the names of the sites and operators of c whose keys other has revoked.
func (c *Config) ListRevokedKeyHolders(other *Config) (names []string) {
	for site := range c.InstalledSites() {
		if other.IsRevoked(site.PublicKey) {
			names = append(names, site.Name)
		}
	}
	for _, operator := range c.Operators() {
		if other.IsRevoked(operator.PublicKey) {
			names = append(names, operator.Name)
		}
	}
	return names
}
