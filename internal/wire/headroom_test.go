package wire

import (
	"errors"
	"testing"
)

func TestHeadroomReportSaturates(t *testing.T) {
	for share, expected := range map[float64]float64{-1: 0, 0.2: 0.2, 3: 1} {
		report, err := ParseHeadroomReport(HeadroomReport{Share: share}.Append(nil))
		if err != nil || report.Share != expected {
			t.Errorf("share %v arrives as %v (error %v), expected %v", share, report.Share, err, expected)
		}
	}
	if _, err := ParseHeadroomReport([]byte{byte(MessageHeadroomReport)}); !errors.Is(err, ErrMalformed) {
		t.Errorf("error %v for a truncated report, expected %v", err, ErrMalformed)
	}
}

// The types are declared in several files, each relative to another.
func TestMessageTypesOfRateControlAreDistinct(t *testing.T) {
	indexes := map[MessageType]int{}
	for index, messageType := range []MessageType{
		MessageCongestionReport, MessageGrantRequest, MessageGrant, MessageStandbyNotice, MessageCapacityRequest,
		MessageCapacityReply, MessageCapacityRefusal, MessageHeadroomReport, MessageRepairGrant,
	} {
		if other, exists := indexes[messageType]; exists || messageType.Protocol() != ProtocolRate {
			t.Errorf("type %#x at index %d is that of index %d or of another protocol, expected a new one", messageType, index, other)
		}
		indexes[messageType] = index
	}
}

func FuzzParseHeadroomReport(f *testing.F) {
	f.Add(HeadroomReport{Share: 0.5}.Append(nil))
	f.Fuzz(func(t *testing.T, message []byte) {
		if report, err := ParseHeadroomReport(message); err == nil && (report.Share < 0 || report.Share > 1) {
			t.Errorf("share %v, expected 0 to 1", report.Share)
		}
	})
}
