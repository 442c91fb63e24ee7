package rib

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"net/netip"
	"slices"
	"strings"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// Route is a prefix in a segment.
type Route struct {
	Prefix  netip.Prefix
	Segment mesh.SegmentID
}

// Set is an immutable set of routes. The zero value is empty.
//
// It is its own canonical encoding, which gateways store, hash and send: the records of its routes in ascending byte order.
//
//	record: length code (1), the bytes of the address that the prefix length covers, segment (varint)
//
// The length code is the prefix length for IPv4, and ipv6LengthCode plus the prefix length for IPv6. So an IPv4 /24 takes 5 bytes.
type Set string

const ipv6LengthCode = 33

// NewSet returns the set of routes, whose prefixes must satisfy policy.ValidatePrefix.
func NewSet(routes []Route) Set {
	records := make([]string, len(routes))
	for index, route := range routes {
		var buffer [maxRecordSize]byte
		records[index] = string(appendRecord(buffer[:0], route))
	}
	slices.Sort(records)
	return Set(strings.Join(slices.Compact(records), ""))
}

const maxRecordSize = 1 + 16 + binary.MaxVarintLen16

func appendRecord(data []byte, route Route) []byte {
	address, length := route.Prefix.Addr().As16(), route.Prefix.Bits()
	code, octets := ipv6LengthCode+length, address[:]
	if route.Prefix.Addr().Is4() {
		code, octets = length, address[12:]
	}
	return binary.AppendUvarint(append(append(data, byte(code)), octets[:(length+7)/8]...), uint64(route.Segment))
}

// ParseSet returns the set whose canonical encoding is data. It does not retain data.
func ParseSet(data []byte) (Set, error) {
	var previous Set
	for remaining := Set(data); remaining != ""; {
		size := remaining.measureFirstRecord()
		if size > min(len(remaining), maxRecordSize) || remaining[0] > ipv6LengthCode+128 {
			return "", fmt.Errorf("%w: invalid route at offset %d of %d bytes", wire.ErrMalformed, len(data)-len(remaining), len(data))
		}
		var buffer [maxRecordSize]byte
		record := remaining[:size]
		route := record.decodeRecord()
		if policy.ValidatePrefix(route.Prefix) != nil || Set(appendRecord(buffer[:0], route)) != record || record <= previous {
			return "", fmt.Errorf("%w: route %v is not canonical or not in ascending order", wire.ErrMalformed, route.Prefix)
		}
		previous, remaining = record, remaining[size:]
	}
	return Set(data), nil
}

// getPrefixLength returns the length of the first route of s, which must not be empty.
func (s Set) getPrefixLength() int {
	if s[0] >= ipv6LengthCode {
		return int(s[0] - ipv6LengthCode)
	}
	return int(s[0])
}

// measureFirstRecord returns 0 for an empty set, and more than len(s) for a truncated record.
func (s Set) measureFirstRecord() int {
	if s == "" {
		return 0
	}
	lastIndex := 1 + (s.getPrefixLength()+7)/8
	for lastIndex < len(s) && s[lastIndex] >= 0x80 {
		lastIndex++
	}
	return lastIndex + 1
}

// decodeRecord returns the route of s, which must be one record.
func (s Set) decodeRecord() Route {
	var octets [16]byte
	length := s.getPrefixLength()
	addressSize := copy(octets[:(length+7)/8], s[1:])
	segment, _ := binary.Uvarint([]byte(s[1+addressSize:]))
	address := netip.AddrFrom16(octets)
	if s[0] < ipv6LengthCode {
		address = netip.AddrFrom4([4]byte(octets[:4]))
	}
	return Route{netip.PrefixFrom(address, length), mesh.SegmentID(min(segment, math.MaxUint16))}
}

// All iterates over the routes, by family, then length, then address.
func (s Set) All() iter.Seq[Route] {
	return func(yield func(Route) bool) {
		for record := range Set("").iterateDifferences(s) {
			if !yield(record.decodeRecord()) {
				return
			}
		}
	}
}

// Len returns the number of routes, in linear time.
func (s Set) Len() (routeCount int) {
	for ; s != ""; s = s[s.measureFirstRecord():] {
		routeCount++
	}
	return routeCount
}

// Filter returns the routes for which isKept is true.
func (s Set) Filter(isKept func(Route) bool) Set {
	var result []byte
	for record := range Set("").iterateDifferences(s) {
		if isKept(record.decodeRecord()) {
			result = append(result, record...)
		}
	}
	return Set(result)
}

// Toggle returns the routes that are in exactly one of s and other. That one operation
// computes the delta between two sets, applies a delta to a set, and merges two deltas.
func (s Set) Toggle(other Set) Set {
	if s == "" || other == "" {
		return s + other
	}
	var result []byte
	for record := range s.iterateDifferences(other) {
		result = append(result, record...)
	}
	return Set(result)
}

// Compare iterates over the routes that differ in next, each with true if it was added and false if it was removed.
func (s Set) Compare(next Set) iter.Seq2[Route, bool] {
	return func(yield func(Route, bool) bool) {
		for record, isAdded := range s.iterateDifferences(next) {
			if !yield(record.decodeRecord(), isAdded) {
				return
			}
		}
	}
}

// iterateDifferences is Compare for undecoded records.
func (s Set) iterateDifferences(next Set) iter.Seq2[Set, bool] {
	return func(yield func(Set, bool) bool) {
		for left, right := s, next; left != "" || right != ""; {
			removed, added := left[:left.measureFirstRecord()], right[:right.measureFirstRecord()]
			switch {
			case removed == added:
				left, right = left[len(removed):], right[len(added):]
			case added == "" || removed != "" && removed < added:
				if left = left[len(removed):]; !yield(removed, false) {
					return
				}
			default:
				if right = right[len(added):]; !yield(added, true) {
					return
				}
			}
		}
	}
}
