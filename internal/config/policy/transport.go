package policy

import (
	"fmt"
	"slices"
	"strings"
)

// Transport is the class of an uplink. The zero value is invalid and is in no policy's TransportSet.
type Transport uint8

// The transports, in the default order of default_path.
const (
	TransportPrivate Transport = iota + 1
	TransportBroadband
	TransportCellular
)

var transportNames = []string{"private", "broadband", "cellular"}

// IsValid reports whether t is one of the three transports.
func (t Transport) IsValid() bool { return t >= TransportPrivate && t <= TransportCellular }

func (t Transport) String() string {
	if !t.IsValid() {
		return ""
	}
	return transportNames[t-1]
}

// MarshalText implements encoding.TextMarshaler.
func (t Transport) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *Transport) UnmarshalText(text []byte) error {
	*t = Transport(slices.Index(transportNames, strings.ToLower(string(text))) + 1)
	if !t.IsValid() {
		return fmt.Errorf("unknown transport %q, expected private, broadband or cellular", text)
	}
	return nil
}

// TransportSet is a bit set of transports.
type TransportSet uint8

// AllTransports contains every valid transport.
const AllTransports TransportSet = 1<<TransportPrivate | 1<<TransportBroadband | 1<<TransportCellular

// NewTransportSet returns the set of transports.
func NewTransportSet(transports ...Transport) TransportSet {
	var set TransportSet
	for _, transport := range transports {
		set |= 1 << transport
	}
	return set
}

// Contains reports whether transport is in s.
func (s TransportSet) Contains(transport Transport) bool { return s&(1<<transport) != 0 }

// ContainsAll reports whether other is a subset of s.
func (s TransportSet) ContainsAll(other TransportSet) bool { return other&^s == 0 }
