package clock

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

func TestConvertTimestampNeverUnderstatesAge(t *testing.T) {
	const wallOffset, emptyTime, now = -1000, 100, 200
	for name, testCase := range map[string]struct {
		timestamp          int64
		stepTime, expected mesh.Time
	}{
		"no step":                          {timestamp: 1150, expected: 150},
		"step before socket was empty":     {timestamp: 1150, stepTime: 99, expected: 150},
		"step while packet was queued":     {timestamp: 1150, stepTime: 199, expected: emptyTime},
		"stamped before it was queued":     {timestamp: 1098, expected: 98},
		"timestamp later than the present": {timestamp: 1201, expected: now},
	} {
		converter := Converter{wallOffset: wallOffset, stepTime: testCase.stepTime}
		if arrivalTime := converter.ConvertTimestamp(testCase.timestamp, emptyTime, now); arrivalTime != testCase.expected {
			t.Errorf("%s: arrival time %d, expected %d", name, arrivalTime, testCase.expected)
		}
	}
}

func TestConverterIsCalibratedAgainstSystemClocks(t *testing.T) {
	converter, err := NewConverter()
	if err != nil {
		t.Fatal(err)
	}
	defer converter.Close()
	startTime := Read()
	timestamp := time.Now().UnixNano()
	endTime := converter.Synchronize()
	if converted := converter.ConvertTimestamp(timestamp, startTime, mesh.Never); converted < startTime.Add(-time.Millisecond) ||
		converted > endTime {
		t.Errorf("converted time %d, expected %d to %d", converted, startTime, endTime)
	}
}
