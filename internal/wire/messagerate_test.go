package wire

import (
	"math"
	"testing"
)

func TestMessageRateRoundsDownByLessThanOneStep(t *testing.T) {
	for perSecond := 0.001; perSecond <= MaxMessageRate; perSecond *= 1.3 {
		if decoded := NewMessageRate(perSecond).PerSecond(); decoded > perSecond || decoded < 0.9*perSecond {
			t.Errorf("rate %v was decoded as %v, expected at most 10%% less", perSecond, decoded)
		}
	}
	if NewMessageRate(0) != math.MaxUint8 || NewMessageRate(MaxMessageRate) != 0 {
		t.Errorf("the limits are encoded as %d and %d, expected 255 and 0", NewMessageRate(0), NewMessageRate(MaxMessageRate))
	}
}
