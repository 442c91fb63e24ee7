package wire

import "math"

// MessageHeadroomReport carries a HeadroomReport. Feature level 4 ignores it.
const MessageHeadroomReport = MessageCapacityRefusal + 1

// headroomScale is the encoding of a HeadroomReport.Share of 1.
const headroomScale = math.MaxUint8

// HeadroomReport states that a congested link of the path that carries it is no longer full. Its layout, with sizes in bytes:
//
//	type 1, share 1
type HeadroomReport struct {
	// Share is the part of its present load by which the link's load may rise, from 0 to 1.
	Share float64
}

// Append appends the encoding of r to buffer. The share saturates.
func (r HeadroomReport) Append(buffer []byte) []byte {
	return append(buffer, byte(MessageHeadroomReport), byte(math.Round(min(max(r.Share, 0), 1)*headroomScale)))
}

// ParseHeadroomReport decodes a MessageHeadroomReport.
func ParseHeadroomReport(message []byte) (HeadroomReport, error) {
	reader := NewReader(message)
	reader.ReadUint8()
	report := HeadroomReport{Share: float64(reader.ReadUint8()) / headroomScale}
	return report, reader.Err()
}
