package runner

import (
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/emulator"
)

func TestHealthNamesEachCauseOfAnInvalidRun(t *testing.T) {
	atLimits := Health{
		Packets: emulator.Statistics{PacketCount: 1000, LateCount: 5, MaxLag: maxPacketLag},
		MaxLags: [lagKindCount]time.Duration{requestLag: maxLag},
	}
	for expected, excess := range map[string]Health{
		"dropped 1 packets":      {Packets: emulator.Statistics{DropCount: 1}},
		"6 of 1000 packets":      {Packets: emulator.Statistics{LateCount: 1}},
		"a packet 251ms late":    {Packets: emulator.Statistics{MaxLag: 251 * time.Millisecond}},
		"fault was applied 2s":   {MaxLags: [lagKindCount]time.Duration{faultLag: 2 * time.Second}},
		"host 3 (name) was lost": {Failures: []string{"host 3 (name) was lost", "host 3 (name) was lost"}},
	} {
		health := atLimits
		health.add(excess)
		if reasons := health.ListInvalidReasons(); len(reasons) != 1 || !strings.Contains(reasons[0], expected) {
			t.Errorf("reasons %q, expected one that contains %q", reasons, expected)
		}
	}
}
