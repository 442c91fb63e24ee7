package kernelfilter

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"unsafe"

	"github.com/google/nftables"
	"golang.org/x/sys/unix"
)

// This file reads a table of iptables-legacy, in the layout of linux/netfilter_ipv4/ip_tables.h and its IPv6 counterpart.

const (
	optionGetInfo, optionGetEntries = 64, 65
	entriesHeaderSize               = 40 // of ipt_get_entries
	targetHeaderSize                = 32 // of xt_entry_target
	// maxLegacyTableSize holds about 100,000 rules.
	maxLegacyTableSize = 32 << 20

	legacyDrop, legacyReturn = -1, -5 // verdicts of the standard target; one of 0 or more is the offset of a jump
)

// legacyLayout holds the offsets within an ipt_entry or an ip6t_entry.
type legacyLayout struct {
	socketDomain, optionLevel               int
	flagsOffset, targetOffset, minEntrySize int
	gotoFlag                                byte
}

var legacyLayouts = map[nftables.TableFamily]legacyLayout{
	nftables.TableFamilyIPv4: {unix.AF_INET, unix.SOL_IP, 82, 88, 112, 0x02},
	nftables.TableFamilyIPv6: {unix.AF_INET6, unix.SOL_IPV6, 131, 140, 168, 0x04},
}

// legacyInfo is ipt_getinfo.
type legacyInfo struct {
	Name                        [32]byte
	ValidHooks                  uint32
	ChainOffsets, PolicyOffsets [5]uint32 // by hook
	EntryCount, Size            uint32
}

// legacyRule is what a table's entry shows without a packet.
type legacyRule struct {
	interfaces        [2]interfaceMatch // input and output
	hasOtherCondition bool
	isGoto            bool
	targetName        string // empty for the standard target
	verdict           int32  // of the standard target
	size              int
}

type interfaceMatch struct {
	name, mask [unix.IFNAMSIZ]byte
	isInverted bool
}

func (m interfaceMatch) matchesName(name string) bool {
	var padded [unix.IFNAMSIZ]byte
	copy(padded[:], name)
	for index, mask := range m.mask {
		if (padded[index]^m.name[index])&mask != 0 {
			return m.isInverted
		}
	}
	return !m.isInverted
}

// readLegacyTable returns the rules of the table called name, by offset. The kernel creates that table if it has none.
func readLegacyTable(f *family, name string) (info legacyInfo, rules map[int]legacyRule, err error) {
	layout := legacyLayouts[f.tableFamily]
	socket, err := unix.Socket(layout.socketDomain, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return info, nil, err
	}
	defer unix.Close(socket)
	buffer := make([]byte, binary.Size(info))
	copy(buffer, name)
	if err := exchangeOption(socket, layout.optionLevel, optionGetInfo, buffer); err != nil {
		return info, nil, err
	}
	if _, _ = binary.Decode(buffer, binary.NativeEndian, &info); info.Size > maxLegacyTableSize {
		return info, nil, fmt.Errorf("the table has %d bytes, expected at most %d", info.Size, maxLegacyTableSize)
	}
	buffer = make([]byte, entriesHeaderSize+info.Size)
	binary.NativeEndian.PutUint32(buffer[copy(buffer, info.Name[:]):], info.Size)
	if err := exchangeOption(socket, layout.optionLevel, optionGetEntries, buffer); err != nil {
		return info, nil, err
	}
	rules, err = parseLegacyRules(f, buffer[entriesHeaderSize:])
	return info, rules, err
}

// exchangeOption is getsockopt for an option whose buffer is its input too.
func exchangeOption(socket, level, option int, buffer []byte) error {
	size := uint32(len(buffer))
	_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(socket), uintptr(level), uintptr(option),
		uintptr(unsafe.Pointer(&buffer[0])), uintptr(unsafe.Pointer(&size)), 0)
	if errno != 0 {
		return errno
	}
	return nil
}

var errMalformedEntry = errors.New("malformed entry of iptables-legacy")

func parseLegacyRules(f *family, entries []byte) (map[int]legacyRule, error) {
	layout, rules := legacyLayouts[f.tableFamily], make(map[int]legacyRule)
	isNonzero := func(value byte) bool { return value != 0 }
	for offset := 0; offset < len(entries); offset += rules[offset].size {
		entry := entries[offset:]
		if len(entry) < layout.minEntrySize {
			return nil, errMalformedEntry
		}
		targetOffset := int(binary.NativeEndian.Uint16(entry[layout.targetOffset:]))
		rule := legacyRule{size: int(binary.NativeEndian.Uint16(entry[layout.targetOffset+2:]))}
		if rule.size > len(entry) || targetOffset+targetHeaderSize > rule.size {
			return nil, errMalformedEntry
		}
		// Two addresses and their masks precede two interfaces and their masks, the protocol and the flags.
		addressMasks, interfaces := entry[2*f.addressSize:4*f.addressSize], entry[4*f.addressSize:]
		flags, invertedFlags := entry[layout.flagsOffset], entry[layout.flagsOffset+1]
		for side := range rule.interfaces {
			match := &rule.interfaces[side]
			copy(match.name[:], interfaces[side*unix.IFNAMSIZ:])
			copy(match.mask[:], interfaces[(2+side)*unix.IFNAMSIZ:])
			match.isInverted = invertedFlags&(1<<side) != 0
		}
		rule.isGoto = flags&layout.gotoFlag != 0
		rule.hasOtherCondition = targetOffset != layout.minEntrySize || flags&^layout.gotoFlag != 0 || invertedFlags>>len(rule.interfaces) != 0 ||
			slices.ContainsFunc(addressMasks, isNonzero) || binary.NativeEndian.Uint16(interfaces[4*unix.IFNAMSIZ:]) != 0
		target := entry[targetOffset:rule.size]
		name, _, _ := bytes.Cut(target[2:targetHeaderSize-1], []byte{0})
		if rule.targetName = string(name); rule.targetName == "" {
			if _, err := binary.Decode(target[targetHeaderSize:], binary.NativeEndian, &rule.verdict); err != nil {
				return nil, errMalformedEntry
			}
		}
		rules[offset] = rule
	}
	return rules, nil
}
