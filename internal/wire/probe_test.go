package wire

import (
	"reflect"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

func TestTimestampSurvivesWraparound(t *testing.T) {
	wrapTime := mesh.Time(3 << 24 << timestampShift)
	before, after := wrapTime.Add(-5*TimestampResolution), wrapTime.Add(2*TimestampResolution)
	if difference := NewTimestamp(before).Sub(NewTimestamp(after)); difference != before.Sub(after) {
		t.Errorf("difference %v, expected %v", difference, before.Sub(after))
	}
	if expanded := NewTimestamp(before + 1).Expand(after); expanded != before {
		t.Errorf("expanded time %d, expected %d", expanded, before)
	}
}

var completeProbe = Probe{
	IsRequest: true, IsSuspicious: true, InUse: true, Rate: 3, SequenceNumber: 65535,
	SendTime: 1<<24 - 1, NextInterval: 150 * time.Millisecond, Version: 300,
	Echo:    Echo{IsValid: true, PacketCount: 1<<24 - 1, LostCount: 3, SendTime: 77, HoldTime: 9000 * TimestampResolution},
	Uplinks: UplinkStatus{Down: 0b1001, Drained: 0b0110, Copies: mesh.CopyStates{1, 2, 3, 1}},
	Reports: []Report{{Kind: ReportQueueDelay, Uplink: 3, Span: 5, Age: 3 * time.Second, Lower: 0.25, Mean: 100}, {Age: time.Second, Mean: 4}},
}

func TestProbeKeepsEveryField(t *testing.T) {
	message := completeProbe.Append(nil)
	if parsed, err := ParseProbe(message); err != nil || !reflect.DeepEqual(parsed, completeProbe) {
		t.Errorf("parsed %+v with error %v, expected %+v", parsed, err, completeProbe)
	}
	for length := range message {
		if _, err := ParseProbe(message[:length]); err == nil {
			t.Errorf("no error for %d of %d bytes", length, len(message))
		}
	}
}

func TestProbeKeepsWithdrawals(t *testing.T) {
	probe := completeProbe
	for index := range MaxWithdrawalCount {
		probe.Withdrawals = append(probe.Withdrawals, Withdrawal{mesh.ServiceID(1<<32 - 1 - index), mesh.ServiceDraining + mesh.ServiceState(index%3)})
	}
	message := probe.Append(nil)
	if parsed, err := ParseProbe(message); err != nil || !reflect.DeepEqual(parsed, probe) || len(message) > MaxMessageSize {
		t.Errorf("%d bytes parsed as %+v with error %v, expected %+v", len(message), parsed, err, probe)
	}
}

func TestReportAgeIsNeverUnderstated(t *testing.T) {
	for age := time.Millisecond; age < mesh.MaxMeasurementAge; age += 7 * time.Millisecond {
		probe := Probe{Reports: []Report{{Age: age}}}
		if parsed, err := ParseProbe(probe.Append(nil)); err != nil || parsed.Reports[0].Age < age {
			t.Fatalf("age %v was parsed as %v with error %v", age, parsed.Reports[0].Age, err)
		}
	}
}

// fuzzMeasurementCodec checks that whatever parse accepts is unchanged by encoding and parsing it again.
func fuzzMeasurementCodec[Message any](
	f *testing.F, seed Message, encode func(Message, []byte) []byte, parse func([]byte) (Message, error),
) {
	f.Add(encode(seed, nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		first, err := parse(data)
		if err != nil {
			return
		}
		if second, err := parse(encode(first, nil)); err != nil || !reflect.DeepEqual(first, second) {
			t.Errorf("%+v became %+v with error %v", first, second, err)
		}
	})
}

func FuzzParseProbe(f *testing.F) {
	fuzzMeasurementCodec(f, completeProbe, func(probe Probe, buffer []byte) []byte { return probe.Append(buffer) }, ParseProbe)
}

func FuzzParseLegMessage(f *testing.F) {
	seed := LegMessage{Type: MessageLegReport, Site: 9, Legs: []Leg{{RelayOut: 1, Remote: 2, LatencyMs: 40, JitterMs: 4, LossPercent: 1}}}
	fuzzMeasurementCodec(f, seed, LegMessage.Append, ParseLegMessage)
}

func FuzzParseLegQuery(f *testing.F) {
	fuzzMeasurementCodec(f, LegMessage{Type: MessageLegQuery, Site: 9, ForbiddenTransports: 2}, LegMessage.Append, ParseLegMessage)
}
