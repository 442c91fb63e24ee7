package config

// repairVersionGap puts a repaired version above any that was committed but is not in the data that the repair read.
const repairVersionGap = 1000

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
