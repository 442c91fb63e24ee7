package apiserver

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"strings"
	"testing"
	"time"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/daemon/loop"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/gateway/shard"
	"pathmesh.example/pathmesh/internal/server/eventlog"
	"pathmesh.example/pathmesh/internal/sys/clock"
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

func TestStallNamesItsCause(t *testing.T) {
	for cause, expectedSummary := range map[shard.StallCause]string{
		shard.StallCauseLateWakeup: "the process did not run for 250ms",
		shard.StallCauseBacklog:    "an urgent packet waited for 250ms",
	} {
		var output bytes.Buffer
		recorder := newEventRecorder(new(loop.Loop), 1, nil, slog.New(slog.NewTextHandler(&output, nil)))
		event := encoder{}.encodeGatewayEvent(&gateway.Event{Kind: gateway.EventStall, Duration: 250 * time.Millisecond, StallCause: cause})
		recorder.recordEvent(clock.Read(), eventlog.CategoryGateway, event)
		expectedSuffix := " level=WARN msg=stall seconds=0.25 cause=" + string(cause) + "\n"
		if event.Summary != expectedSummary || !strings.HasSuffix(output.String(), expectedSuffix) {
			t.Errorf("summary %q and log line %q, expected %q and the suffix %q", event.Summary, output.String(), expectedSummary, expectedSuffix)
		}
	}
}
