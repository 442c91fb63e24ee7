package wire

import (
	"testing"

	"pathmesh.example/pathmesh/internal/mesh"
)

var echoReport = EchoMessage{
	Type: MessageEchoReport, QueryTime: 7, Path: mesh.Path{Relay: 300, Local: 1, Remote: 2, RelayIn: 3}, SendTime: 5, HoldTime: 9 * TimestampResolution,
}

func TestEchoReportRoundTripAndTruncation(t *testing.T) {
	message := echoReport.Append(nil)
	if parsed, err := ParseEchoMessage(message); err != nil || parsed != echoReport {
		t.Errorf("parsed %+v with error %v, expected %+v", parsed, err, echoReport)
	}
	for length := range message {
		if _, err := ParseEchoMessage(message[:length]); err == nil {
			t.Errorf("no error for the first %d of %d bytes", length, len(message))
		}
	}
}

func FuzzParseEchoMessage(f *testing.F) {
	fuzzMeasurementCodec(f, echoReport, EchoMessage.Append, ParseEchoMessage)
}
