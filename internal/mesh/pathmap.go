package mesh

// PathMap is SiteMap for paths.
type PathMap[T any] struct{ hashTable[Path, T] }

func hashPath(path Path) uint32 {
	const uplinkBits = 2
	uplinks := uint32(path.Local) | uint32(path.Remote)<<uplinkBits | uint32(path.RelayIn)<<(2*uplinkBits) | uint32(path.RelayOut)<<(3*uplinkBits)
	hash := hashSite(path.Site + SiteID(hashSite(path.Relay)))
	return (hash ^ hash>>16 + uplinks) * goldenRatio
}

// Get returns the value of path, or nil.
func (m *PathMap[T]) Get(path Path) *T { return m.getValue(hashPath(path), path) }

// Set adds or replaces the value of path. value must not be nil.
func (m *PathMap[T]) Set(path Path, value *T) { m.setValue(hashPath(path), path, value) }

// Delete removes path if it is present.
func (m *PathMap[T]) Delete(path Path) { m.deleteEntry(hashPath(path), path) }
