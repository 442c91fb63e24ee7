package marking

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	startTime = mesh.Time(time.Hour)
	af21, ef  = 18, 46
)

func expectClass(t *testing.T, v *Validator, class, expected ippacket.TrafficClass) {
	t.Helper()
	if permitted, _ := v.SelectClass(class, true); permitted != expected {
		t.Errorf("traffic class %#x is sent as %#x, expected %#x", class, permitted, expected)
	}
}

func expectRound(t *testing.T, v *Validator, now mesh.Time, expected Round) {
	t.Helper()
	if round, _ := v.Advance(now); round != expected {
		t.Errorf("round %+v, expected %+v", round, expected)
	}
}

func TestOnlyTheMissingDSCPIsClearedUntilItArrives(t *testing.T) {
	v := new(Validator)
	assured, expedited := ippacket.NewTrafficClass(af21, 0), ippacket.NewTrafficClass(ef, 0)
	expectClass(t, v, assured, assured)
	expectClass(t, v, expedited, expedited)
	expectRound(t, v, startTime, Round{HasQuery: true, Sent: NewDSCPSet(af21) | NewDSCPSet(ef)})
	v.HandleAnswer(startTime, Answer{Arriving: NewDSCPSet(af21), Missing: NewDSCPSet(ef)})
	expectClass(t, v, assured, assured)
	expectClass(t, v, expedited, 0)
	expectRound(t, v, startTime, Round{HasQuery: true, Sent: NewDSCPSet(af21), Retried: NewDSCPSet(ef), CriticalDSCP: af21})
	v.HandleAnswer(startTime, Answer{Arriving: NewDSCPSet(ef)})
	expectClass(t, v, expedited, expedited)
	expectRound(t, v, startTime, Round{HasQuery: true, Sent: NewDSCPSet(ef), CriticalDSCP: ef})
}

func TestValidatorIsActiveOnlyWithMarkedPackets(t *testing.T) {
	v := new(Validator)
	for range 2 {
		for index, class := range []ippacket.TrafficClass{0, ef << 2, ef << 2} {
			if _, isActivated := v.SelectClass(class, false); isActivated != (index == 1) {
				t.Errorf("packet %d: isActivated is %t", index, isActivated)
			}
		}
		for _, expected := range []bool{true, false} {
			if _, isActive := v.Advance(startTime); isActive != expected {
				t.Errorf("isActive is %t, expected %t", isActive, expected)
			}
		}
	}
}

func TestInvalidECNIsRetried(t *testing.T) {
	v, capable := new(Validator), ippacket.NewTrafficClass(0, ippacket.ECT0)
	v.HandleAnswer(startTime, Answer{IsECNInvalid: true})
	for _, elapsedTime := range []time.Duration{ecnRetryInterval - 1, ecnRetryInterval} {
		expectClass(t, v, capable, 0)
		expectRound(t, v, startTime.Add(elapsedTime), Round{})
	}
	expectClass(t, v, capable, capable)
	expectRound(t, v, startTime.Add(ecnRetryInterval), Round{HasQuery: true})
}

func TestECNMonitorTrustsOnlyMarksThatAQueueCanSet(t *testing.T) {
	const not, ect, ce = ippacket.NotECT, ippacket.ECT0, ippacket.CE
	for name, testCase := range map[string]struct {
		cycle           [][2]ippacket.ECN // as sent and as arrived
		expectedField   ippacket.ECN      // of the last
		expectedInvalid bool
	}{
		"congested queue":        {[][2]ippacket.ECN{{not, not}, {ect, ect}, {ect, ce}}, ce, false},
		"marked on the LAN":      {[][2]ippacket.ECN{{ce, ce}}, not, false},
		"CE on every packet":     {[][2]ippacket.ECN{{not, ce}, {ect, ce}}, not, true},
		"CE on every ECT packet": {[][2]ippacket.ECN{{not, not}, {ect, ce}}, not, true},
		"ECT on every packet":    {[][2]ippacket.ECN{{not, ect}}, not, true},
		"field cleared":          {[][2]ippacket.ECN{{ect, not}}, not, true},
	} {
		monitor, now, field := new(ECNMonitor), startTime, not
		for range 2 * minMarkRunLength {
			now = now.Add(minMarkRunDuration / minMarkRunLength)
			for _, packet := range testCase.cycle {
				field = monitor.ValidateField(now, packet[0], packet[1])
			}
		}
		if isInvalid := monitor.IsInvalid(now); field != testCase.expectedField || isInvalid != testCase.expectedInvalid {
			t.Errorf("%s: field %d and IsInvalid %t, expected %d and %t", name, field, isInvalid, testCase.expectedField, testCase.expectedInvalid)
		}
		now = now.Add(forgeryMemory)
		if monitor.ValidateField(now, ect, ect) != ect || monitor.IsInvalid(now) {
			t.Errorf("%s: the path is still invalid after its repair", name)
		}
	}
}

func TestAnswerAboutPacketsWithoutECNDoesNotDisableItAgain(t *testing.T) {
	var validator Validator
	retryTime := mesh.Time(time.Hour)
	validator.HandleAnswer(retryTime.Add(-ecnRetryInterval), Answer{IsECNInvalid: true})
	validator.Advance(retryTime)
	for _, delay := range []time.Duration{time.Millisecond, 2 * time.Second} {
		if _, isDisabled := validator.HandleAnswer(retryTime.Add(delay), Answer{IsECNInvalid: true}); isDisabled != (delay > ArrivalWindow) {
			t.Errorf("an answer %v after the retry disables ECN: %v", delay, isDisabled)
		}
	}
}
