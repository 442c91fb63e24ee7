package mesh

// SiteMap maps site IDs to non-nil pointers, faster than a built-in map. The zero value is empty. It is not safe for concurrent use.
type SiteMap[T any] struct{ hashTable[SiteID, T] }

func hashSite(site SiteID) uint32 { return uint32(site) * goldenRatio }

// Get returns the value of site, or nil.
func (m *SiteMap[T]) Get(site SiteID) *T { return m.getValue(hashSite(site), site) }

// Set adds or replaces the value of site. value must not be nil.
func (m *SiteMap[T]) Set(site SiteID, value *T) { m.setValue(hashSite(site), site, value) }

// Delete removes site if it is present.
func (m *SiteMap[T]) Delete(site SiteID) { m.deleteEntry(hashSite(site), site) }
