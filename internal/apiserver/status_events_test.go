package apiserver

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"testing"
	"time"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/clock"
	"pathmesh.example/pathmesh/internal/eventlog"
	"pathmesh.example/pathmesh/internal/loop"
)

// Audit seed 2 at 3,000 processes: a stall was logged at the end of the next one.
func TestEventHasTheTimeAtWhichItOccurred(t *testing.T) {
	const eventAge = time.Hour
	var output bytes.Buffer
	recorder := newEventRecorder(new(loop.Loop), 1, nil, slog.New(slog.NewJSONHandler(&output, nil)))
	event := &pathmeshv1.Event{Kind: "stall"}
	recorder.recordEvent(clock.Read().Add(-eventAge), eventlog.CategoryGateway, event)
	var line struct{ Time time.Time }
	if err := json.Unmarshal(output.Bytes(), &line); err != nil {
		t.Fatal(err)
	}
	for name, recordedTime := range map[string]time.Time{"event": event.Time.AsTime(), "log line": line.Time} {
		if age := time.Since(recordedTime); (age - eventAge).Abs() > time.Minute {
			t.Errorf("the %s is dated %v ago, expected %v", name, age, eventAge)
		}
	}
}
