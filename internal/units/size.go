package units

import (
	"strconv"
	"strings"
)

// Size is an amount of data in bytes. Its text form is "100MB" or "1.5GB".
type Size int64

// MaxSize is the largest size that ParseSize accepts. A float64 represents every size up to it exactly.
const MaxSize Size = 1e15

// sizeUnits are decimal, as carriers bill them.
var sizeUnits = []struct {
	name  string
	scale Size
}{{"TB", 1e12}, {"GB", 1e9}, {"MB", 1e6}, {"kB", 1e3}, {"B", 1}}

// ParseSize parses a size such as "100MB" or "1.5 GB". The unit is required, except for 0.
func ParseSize(text string) (Size, error) {
	return parseScaled(text, "size", "B, kB, MB, GB or TB, such as 100MB", parseSizeUnit, MaxSize)
}

// parseSizeUnit returns the size that unit denotes, or 0 if unit is invalid.
func parseSizeUnit(unit string) Size {
	for _, entry := range sizeUnits {
		if strings.EqualFold(unit, entry.name) {
			return entry.scale
		}
	}
	return 0
}

// String returns s exactly, in the largest unit that s reaches.
func (s Size) String() string { return s.format(-1) }

// FormatRounded is like String, with at most one decimal place.
func (s Size) FormatRounded() string { return s.format(1) }

func (s Size) format(precision int) string {
	for _, entry := range sizeUnits {
		if s >= entry.scale {
			number := strconv.FormatFloat(float64(s)/float64(entry.scale), 'f', precision, 64)
			return strings.TrimSuffix(number, ".0") + entry.name
		}
	}
	return strconv.FormatInt(int64(s), 10) + "B"
}

// MarshalText implements encoding.TextMarshaler.
func (s Size) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Size) UnmarshalText(text []byte) (err error) {
	*s, err = ParseSize(string(text))
	return err
}
