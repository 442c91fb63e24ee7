package wire

import (
	"bytes"
	"errors"
	"testing"
	"time"
)

var sampleCongestionReport = CongestionReport{
	ExperimentID: MaxExperimentID, IsUnresponsive: true, Period: 100 * time.Millisecond, QueueDelay: 1500 * time.Millisecond,
	PreviousQueueDelay: 300 * time.Microsecond, Loss: 0.2,
}

func TestCongestionReportRoundTrip(t *testing.T) {
	message := sampleCongestionReport.Append(nil)
	if report, err := ParseCongestionReport(message); err != nil || report != sampleCongestionReport {
		t.Errorf("report %+v (error %v), expected %+v", report, err, sampleCongestionReport)
	}
	if _, err := ParseCongestionReport(message[:len(message)-1]); !errors.Is(err, ErrMalformed) {
		t.Errorf("error %v for a truncated report, expected %v", err, ErrMalformed)
	}
}

func TestYieldRanksExtendACongestionReport(t *testing.T) {
	expected := sampleCongestionReport
	expected.YieldRanks = YieldRanks{2: NewYieldRank(1), 3: NewYieldRank(0.5), 7: NewYieldRank(0)}
	message := expected.Append(nil)
	if report, err := ParseCongestionReport(message); err != nil || report != expected || report.YieldRanks[3].PrecedingShare() != 0.5 {
		t.Errorf("report %+v (error %v), expected %+v", report, err, expected)
	}
	if prefix := sampleCongestionReport.Append(nil); !bytes.HasPrefix(message, prefix) {
		t.Errorf("message %x, expected the prefix %x, which is all that feature level 4 reads", message, prefix)
	}
}

func TestCongestionReportSaturates(t *testing.T) {
	report, err := ParseCongestionReport(CongestionReport{Period: -time.Second, QueueDelay: time.Hour, Loss: 2}.Append(nil))
	if expected := (CongestionReport{QueueDelay: 65535 * queueDelayUnit, Loss: 1}); err != nil || report != expected {
		t.Errorf("report %+v (error %v), expected %+v", report, err, expected)
	}
}

func TestReadProbeSendTime(t *testing.T) {
	for _, isRequest := range []bool{false, true} {
		probe := Probe{IsRequest: isRequest, SequenceNumber: 7, SendTime: 0xabcdef}
		if sendTime, ok := ReadProbeSendTime(probe.Append(nil)); !ok || sendTime != probe.SendTime {
			t.Errorf("send time %#x (ok %t), expected %#x", sendTime, ok, probe.SendTime)
		}
	}
	for _, message := range [][]byte{nil, {byte(MessageProbe), 0, 0, 0, 0}, sampleCongestionReport.Append(nil)} {
		if _, ok := ReadProbeSendTime(message); ok {
			t.Errorf("message %x has a send time, expected none", message)
		}
	}
}

func FuzzParseCongestionReport(f *testing.F) {
	f.Add(sampleCongestionReport.Append(nil))
	f.Fuzz(func(t *testing.T, message []byte) {
		report, err := ParseCongestionReport(message)
		if err != nil {
			return
		}
		if encoded := report.Append(nil); !bytes.Equal(encoded[1:], message[1:len(encoded)]) {
			t.Errorf("message %x was encoded again as %x", message, encoded)
		}
	})
}
