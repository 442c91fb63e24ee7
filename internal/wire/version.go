package wire

// A change that an older peer would misread raises MaxVersion, and is sent only in sessions of that version.
// MinVersion rises when the code for an old version is removed.
const (
	// MinVersion is the lowest wire version that this release speaks.
	MinVersion = 3
	// MaxVersion is the highest wire version that this release speaks.
	MaxVersion = 4
	// GroupVersion is the wire version whose data packets carry the label of their path group.
	GroupVersion = 4

	// FirstNegotiatedVersion is the version that fixed the layout of a handshake. Version 1 accepts only itself.
	FirstNegotiatedVersion = 2
)

// VersionRange holds the wire versions that a process speaks.
type VersionRange struct{ Lowest, Highest uint8 }
