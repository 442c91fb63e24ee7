package rib

import (
	"fmt"
	"iter"
	"net/netip"
	"slices"
	"strings"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/wire"
)

// Set is an immutable set of prefixes. The zero value is empty.
//
// It is its own canonical encoding, which gateways store, hash and send: the records of its prefixes in ascending byte order.
//
//	record: length code (1), the bytes of the address that the prefix length covers
//
// The length code is the prefix length for IPv4, and ipv6LengthCode plus the prefix length for IPv6. So an IPv4 /24 takes 4 bytes.
type Set string

const (
	ipv6LengthCode = 33
	maxRecordSize  = 1 + 16
	// comparisonBlockSize is the number of bytes that a merge passes with one comparison.
	comparisonBlockSize = 128
)

// NewSet returns the set of prefixes, which must satisfy policy.ValidatePrefix.
func NewSet(prefixes ...netip.Prefix) Set {
	records := make([]string, len(prefixes))
	for index, prefix := range prefixes {
		var buffer [maxRecordSize]byte
		records[index] = string(appendRecord(buffer[:0], prefix))
	}
	slices.Sort(records)
	return Set(strings.Join(slices.Compact(records), ""))
}

func appendRecord(data []byte, prefix netip.Prefix) []byte {
	address, length := prefix.Addr().As16(), prefix.Bits()
	code, octets := ipv6LengthCode+length, address[:]
	if prefix.Addr().Is4() {
		code, octets = length, address[12:]
	}
	return append(append(data, byte(code)), octets[:(length+7)/8]...)
}

// ParseSet returns the set whose canonical encoding is data. It does not retain data.
func ParseSet(data []byte) (Set, error) {
	var previous Set
	parsed := Set(data)
	for remaining := parsed; remaining != ""; {
		if remaining[0] > ipv6LengthCode+128 || remaining.measureFirstRecord() > len(remaining) {
			return "", fmt.Errorf("%w: invalid route at offset %d of %d bytes", wire.ErrMalformed, len(data)-len(remaining), len(data))
		}
		record := remaining[:remaining.measureFirstRecord()]
		if prefix := record.decodeRecord(); policy.ValidatePrefix(prefix) != nil || record <= previous {
			return "", fmt.Errorf("%w: route %v is not canonical or not in ascending order", wire.ErrMalformed, prefix)
		}
		previous, remaining = record, remaining[len(record):]
	}
	return parsed, nil
}

// getPrefixLength returns the length of the first prefix of s, which must not be empty.
func (s Set) getPrefixLength() int {
	if s[0] >= ipv6LengthCode {
		return int(s[0] - ipv6LengthCode)
	}
	return int(s[0])
}

// measureFirstRecord returns 0 for an empty set.
func (s Set) measureFirstRecord() int {
	if s == "" {
		return 0
	}
	return 1 + (s.getPrefixLength()+7)/8
}

// decodeRecord returns the prefix of s, which must be one record.
func (s Set) decodeRecord() netip.Prefix {
	var octets [16]byte
	copy(octets[:], s[1:])
	address := netip.AddrFrom16(octets)
	if s[0] < ipv6LengthCode {
		address = netip.AddrFrom4([4]byte(octets[:4]))
	}
	return netip.PrefixFrom(address, s.getPrefixLength())
}

// skipRecords returns the size and the number of the whole records within the first maxSize bytes of s.
func (s Set) skipRecords(maxSize int) (size, recordCount int) {
	for size < maxSize {
		code, recordSize := s[size], s[size:].measureFirstRecord()
		if size+recordSize > maxSize {
			break
		}
		// Records with one length code are adjacent and have one size, so no iteration waits for the previous one's load.
		for ; size+recordSize <= maxSize && s[size] == code; size += recordSize {
			recordCount++
		}
	}
	return size, recordCount
}

// All iterates over the prefixes, by family, then length, then address.
func (s Set) All() iter.Seq[netip.Prefix] {
	return func(yield func(netip.Prefix) bool) {
		for rest := s; rest != "" && yield(rest[:rest.measureFirstRecord()].decodeRecord()); {
			rest = rest[rest.measureFirstRecord():]
		}
	}
}

// Len returns the number of prefixes, in linear time.
func (s Set) Len() int {
	_, recordCount := s.skipRecords(len(s))
	return recordCount
}

// Filter returns the prefixes for which isKept is true.
func (s Set) Filter(isKept func(netip.Prefix) bool) Set {
	var result []byte
	for prefix := range s.All() {
		if isKept(prefix) {
			result = appendRecord(result, prefix)
		}
	}
	return Set(result)
}

// Toggle returns the prefixes that are in exactly one of s and other. That one operation
// computes the delta between two sets, applies a delta to a set, and merges two deltas.
func (s Set) Toggle(other Set) Set { return s.combine(other, onlyLeft|onlyRight) }

// Subtract returns the prefixes of s that other lacks.
func (s Set) Subtract(other Set) Set { return s.combine(other, onlyLeft) }

// Union returns the prefixes of both sets.
func (s Set) Union(other Set) Set { return s.combine(other, onlyLeft|onlyRight|inBoth) }

// Compare iterates over the prefixes that differ in next, each with true if it was added and false if it was removed.
func (s Set) Compare(next Set) iter.Seq2[netip.Prefix, bool] {
	return func(yield func(netip.Prefix, bool) bool) {
		for run, side := range s.iterateRuns(next) {
			if side == inBoth {
				continue
			}
			for prefix := range run.All() {
				if !yield(prefix, side == onlyRight) {
					return
				}
			}
		}
	}
}

// membership says which of two sets have a record.
type membership uint8

const (
	onlyLeft membership = 1 << iota
	onlyRight
	inBoth
)

func (s Set) combine(other Set, kept membership) Set {
	var runs []string
	for run, side := range s.iterateRuns(other) {
		if side&kept != 0 {
			runs = append(runs, string(run))
		}
	}
	result := strings.Join(runs, "")
	if len(runs) == 1 && len(result) != len(s) && len(result) != len(other) {
		result = strings.Clone(result) // A short delta must not retain a long set.
	}
	return Set(result)
}

// iterateRuns merges s and right into ascending runs of records with one membership. Sets of 100,000
// routes mostly differ in a few records, or one of them is a short delta, so there are few runs.
func (s Set) iterateRuns(right Set) iter.Seq2[Set, membership] {
	return func(yield func(Set, membership) bool) {
		for left, right := s, right; left != "" || right != ""; {
			var run Set
			var side membership
			if size, _ := left.skipRecords(measureCommonPrefix(left, right)); size > 0 {
				run, side, left, right = left[:size], inBoth, left[size:], right[size:]
			} else if size = left.measureRecordsBefore(right); size > 0 {
				run, side, left = left[:size], onlyLeft, left[size:]
			} else {
				size = right.measureRecordsBefore(left)
				run, side, right = right[:size], onlyRight, right[size:]
			}
			if !yield(run, side) {
				return
			}
		}
	}
}

// measureRecordsBefore returns the size of the records of s that precede all of other.
func (s Set) measureRecordsBefore(other Set) (size int) {
	if other == "" {
		return len(s)
	}
	first := other[:other.measureFirstRecord()]
	// No record starts with another, so comparing the rest of s with first compares its first record.
	for size < len(s) && s[size:] < first {
		blockSize, _ := s[size:].skipRecords(min(size, comparisonBlockSize, len(s)-size)) // A short run compares each record.
		if blockSize == 0 || size+blockSize == len(s) || s[size+blockSize:] >= first {
			blockSize = s[size:].measureFirstRecord()
		}
		size += blockSize
	}
	return size
}

func measureCommonPrefix(left, right Set) (size int) {
	const blockSize = comparisonBlockSize
	maxSize := min(len(left), len(right))
	for size+blockSize <= maxSize && left[size:size+blockSize] == right[size:size+blockSize] {
		size += blockSize
	}
	for size < maxSize && left[size] == right[size] {
		size++
	}
	return size
}
