package wire

import (
	"encoding/binary"
	"math"
	"net/netip"

	"pathmesh.example/pathmesh/internal/mesh"
)

// The records of flows and of path groups share these fields.

const ipv4MappedPrefixLength = 12

// FlowTuple is a 5-tuple without pointers. IPv4 addresses are IPv4-mapped.
type FlowTuple struct {
	Source, Destination         [16]byte
	SourcePort, DestinationPort uint16
	Protocol                    uint8
}

func appendFlowPath(message []byte, path mesh.Path) []byte {
	message = binary.AppendUvarint(message, uint64(path.Relay))
	return append(message, byte(path.Local<<6|path.Remote<<4|path.RelayIn<<2|path.RelayOut))
}

func readFlowPath(reader *Reader) mesh.Path {
	relay := mesh.SiteID(readBoundedUvarint(reader, math.MaxUint32))
	uplinks := mesh.UplinkIndex(reader.ReadUint8())
	reader.failed = reader.failed || relay == 0 && uplinks&15 != 0 // A direct path has no uplinks of a relay.
	return mesh.Path{Relay: relay, Local: uplinks >> 6, Remote: uplinks >> 4 & 3, RelayIn: uplinks >> 2 & 3, RelayOut: uplinks & 3}
}

func readFlowTuple(reader *Reader, isIPv4 bool) FlowTuple {
	tuple := FlowTuple{Protocol: reader.ReadUint8(), SourcePort: reader.ReadUint16(), DestinationPort: reader.ReadUint16()}
	start := 0
	if isIPv4 {
		mappedPrefix := netip.IPv4Unspecified().As16()
		start, tuple.Source, tuple.Destination = ipv4MappedPrefixLength, mappedPrefix, mappedPrefix
	}
	copy(tuple.Source[start:], reader.ReadBytes(len(tuple.Source)-start))
	copy(tuple.Destination[start:], reader.ReadBytes(len(tuple.Destination)-start))
	return tuple
}

// readBoundedUvarint fails the reader if the value exceeds maximum.
func readBoundedUvarint(reader *Reader, maximum uint64) uint64 {
	value := reader.ReadUvarint()
	if value > maximum {
		reader.failed = true
		return 0
	}
	return value
}
