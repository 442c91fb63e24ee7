// Package ipfix exports the forwarder's connections to a collector, as IPFIX (RFC 7011) over UDP.
package ipfix

import (
	"encoding/binary"
	"io"
	"net/netip"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
)

const (
	version = 10
	// maxMessageSize crosses the mesh, and any IPv6 path, without fragmentation.
	maxMessageSize    = 1232
	messageHeaderSize = 16
	templateSetID     = 2
	ipv4TemplateID    = 256
	ipv6TemplateID    = 257
	// templateInterval bounds the time for which a collector that has restarted discards records.
	templateInterval = 10 * time.Second
	variableLength   = 0xffff
	maxNameLength    = 254 // with a length of one byte
)

// field is an information element of IANA's registry.
type field struct{ id, length uint16 }

// The templates. appendRecord follows their order.
var (
	ipv4Fields   = []field{{8, 4}, {12, 4}}    // sourceIPv4Address, destinationIPv4Address
	ipv6Fields   = []field{{27, 16}, {28, 16}} // sourceIPv6Address, destinationIPv6Address
	commonFields = []field{
		{7, 2}, {11, 2}, {4, 1}, // sourceTransportPort, destinationTransportPort, protocolIdentifier
		{1, 8}, {2, 8}, {152, 8}, {153, 8}, // octetDeltaCount, packetDeltaCount, flowStartMilliseconds, flowEndMilliseconds
		{10, 4}, {14, 4}, {61, 1}, // ingressInterface, egressInterface, flowDirection
		{234, 4}, {96, variableLength}, // ingressVRFID, applicationName
	}
)

// Record is one direction of a connection.
type Record struct {
	Tuple          policy.FiveTuple
	Bytes, Packets uint64
	Start, End     time.Time
	// InterfaceIndex is the kernel's for the uplink, by which the packets left if IsEgress, and otherwise arrived.
	InterfaceIndex uint32
	IsEgress       bool
	SegmentID      uint32
	PolicyName     string
}

// Writer packs records into messages, each of which is one Write of its output. It is not safe for concurrent use.
type Writer struct {
	output   io.Writer
	domainID uint32

	message      []byte // empty, or with room for its header
	setOffset    int    // of the last set's header
	setID        uint16 // 0 if message has no open set
	recordCount  uint32 // in message
	sequence     uint32
	templateTime time.Time
	scratch      []byte
	err          error
}

// NewWriter returns a Writer for the observation domain domainID.
func NewWriter(output io.Writer, domainID uint32) *Writer {
	return &Writer{output: output, domainID: domainID}
}

// WriteRecord may send a message. Flush reports its error.
func (w *Writer) WriteRecord(now time.Time, record *Record) {
	const setHeaderSize = 4
	if w.scratch = appendRecord(w.scratch[:0], record); len(w.message)+setHeaderSize+len(w.scratch) > maxMessageSize {
		w.sendMessage(now)
	}
	if len(w.message) == 0 {
		w.message = append(w.message, make([]byte, messageHeaderSize)...)
		if now.Sub(w.templateTime).Abs() >= templateInterval {
			w.templateTime = now
			w.appendToSet(templateSetID, appendTemplate(appendTemplate(nil, ipv4TemplateID, ipv4Fields), ipv6TemplateID, ipv6Fields))
		}
	}
	if w.recordCount++; record.Tuple.Source.Addr().Is4() {
		w.appendToSet(ipv4TemplateID, w.scratch)
	} else {
		w.appendToSet(ipv6TemplateID, w.scratch)
	}
}

// Flush sends the unfinished message, and returns the last error of the output since the previous Flush.
func (w *Writer) Flush(now time.Time) (err error) {
	if len(w.message) > 0 {
		w.sendMessage(now)
	}
	err, w.err = w.err, nil
	return err
}

func (w *Writer) appendToSet(id uint16, content []byte) {
	if id != w.setID {
		w.setID, w.setOffset = id, len(w.message)
		w.message = append(binary.BigEndian.AppendUint16(w.message, id), 0, 0)
	}
	w.message = append(w.message, content...)
	binary.BigEndian.PutUint16(w.message[w.setOffset+2:], uint16(len(w.message)-w.setOffset))
}

// sendMessage counts the records of a message that fails too, so that the collector sees the gap.
func (w *Writer) sendMessage(now time.Time) {
	header := binary.BigEndian.AppendUint16(w.message[:0], version)
	header = binary.BigEndian.AppendUint16(header, uint16(len(w.message)))
	for _, value := range [...]uint32{uint32(now.Unix()), w.sequence, w.domainID} {
		header = binary.BigEndian.AppendUint32(header, value)
	}
	if _, err := w.output.Write(w.message); err != nil {
		w.err, w.templateTime = err, time.Time{} // The collector may have restarted, or missed the templates.
	}
	w.message, w.setID, w.sequence, w.recordCount = w.message[:0], 0, w.sequence+w.recordCount, 0
}

func appendTemplate(buffer []byte, id uint16, addressFields []field) []byte {
	buffer = binary.BigEndian.AppendUint16(buffer, id)
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(len(addressFields)+len(commonFields)))
	for _, fields := range [...][]field{addressFields, commonFields} {
		for _, element := range fields {
			buffer = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(buffer, element.id), element.length)
		}
	}
	return buffer
}

// appendRecord takes a record whose addresses are of one family.
func appendRecord(buffer []byte, r *Record) []byte {
	ends := [...]netip.AddrPort{r.Tuple.Source, r.Tuple.Destination}
	for _, end := range ends {
		if address := end.Addr().As16(); r.Tuple.Source.Addr().Is4() {
			buffer = append(buffer, address[12:]...)
		} else {
			buffer = append(buffer, address[:]...)
		}
	}
	for _, end := range ends {
		port := end.Port()
		if !r.Tuple.Protocol.HasPorts() { // A collector would read an echo's identifier as its type and code.
			port = 0
		}
		buffer = binary.BigEndian.AppendUint16(buffer, port)
	}
	buffer = append(buffer, byte(r.Tuple.Protocol))
	for _, value := range [...]uint64{r.Bytes, r.Packets, uint64(r.Start.UnixMilli()), uint64(r.End.UnixMilli())} {
		buffer = binary.BigEndian.AppendUint64(buffer, value)
	}
	ingress, egress, direction := r.InterfaceIndex, uint32(0), byte(0)
	if r.IsEgress {
		ingress, egress, direction = 0, r.InterfaceIndex, 1
	}
	buffer = append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buffer, ingress), egress), direction)
	name := r.PolicyName[:min(len(r.PolicyName), maxNameLength)]
	return append(append(binary.BigEndian.AppendUint32(buffer, r.SegmentID), byte(len(name))), name...)
}
