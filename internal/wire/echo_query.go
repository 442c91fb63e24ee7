package wire

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// MessageEchoQuery asks for the newest probe that has arrived on another path.
	MessageEchoQuery = MessageProbeRequest + 1 + iota
	// MessageEchoReport answers a MessageEchoQuery.
	MessageEchoReport
)

// EchoMessage is a MessageEchoQuery or a MessageEchoReport. Its layout, with sizes in bytes:
//
//	type 1, query time 3, path as in a flow record
//	a report: send time 3, hold time 3
type EchoMessage struct {
	Type      MessageType
	QueryTime Timestamp
	Path      mesh.Path     // as the sender of the query sees it, without Site
	SendTime  Timestamp     // of the newest probe that has arrived on Path
	HoldTime  time.Duration // since that arrival
}

// Append appends the encoding of m to buffer.
func (m EchoMessage) Append(buffer []byte) []byte {
	buffer = appendFlowPath(appendTimestamp(append(buffer, byte(m.Type)), m.QueryTime), m.Path)
	if m.Type == MessageEchoReport {
		buffer = appendTimestamp(appendTimestamp(buffer, m.SendTime), Timestamp(m.HoldTime/TimestampResolution))
	}
	return buffer
}

// ParseEchoMessage decodes a MessageEchoQuery or a MessageEchoReport.
func ParseEchoMessage(message []byte) (EchoMessage, error) {
	reader := NewReader(message)
	result := EchoMessage{Type: MessageType(reader.ReadUint8()), QueryTime: reader.readTimestamp(), Path: readFlowPath(&reader)}
	if result.Type == MessageEchoReport {
		result.SendTime, result.HoldTime = reader.readTimestamp(), time.Duration(reader.readTimestamp())*TimestampResolution
	}
	return result, reader.Err()
}
