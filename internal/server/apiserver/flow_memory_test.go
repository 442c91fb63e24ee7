package apiserver

import (
	"strings"
	"testing"
	"unicode/utf8"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
)

func TestUnsentBatchesHoldLittleSpareCapacity(t *testing.T) {
	const wakeupCount, eventCount = 50, smallBatchLength + 1
	for name, subscriber := range map[string]*flowSubscriber{"watcher": {}, "stream": {client: 1}} {
		for range wakeupCount {
			for range eventCount {
				subscriber.addNotification(flowNotification{})
			}
			subscriber.publishBatches(new(config.Config))
		}
		capacity := 0
		for _, batch := range subscriber.readyBatches {
			capacity += cap(batch.notifications)
		}
		if limit := 3 * wakeupCount * eventCount; capacity > limit {
			t.Errorf("%s: capacity for %d events, expected at most %d", name, capacity, limit)
		}
	}
}

func TestCommandErrorOfALongFieldIsShort(t *testing.T) {
	_, err := parseTuple(&pathmeshv1.FiveTuple{Protocol: strings.Repeat("é", 500_000)})
	message := encodeCommandError(nil, err).Message
	if len(message) > 2048 || !utf8.ValidString(message) || !strings.HasPrefix(message, "tuple.protocol") {
		t.Errorf("message %.100q of %d bytes, expected a short one that names the field", message, len(message))
	}
}
