package datamodel

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

func TestLateScheduleDoesNotHideLaterPackets(t *testing.T) {
	const partition = "{at: 0s, action: partition, side: {name: east-1}}"
	for name, testCase := range map[string]struct{ isCutOff, isLost bool }{
		"late host": {}, "cut-off host": {isCutOff: true}, "lost schedule": {isLost: true},
	} {
		f := newFixture(t)
		f.bindFlow(east, privatePath, 10*voiceRate, false)
		f.advance(time.Second)
		options := &f.planes[east].options
		sendSchedule := options.SendSchedule
		options.SendSchedule = func(Schedule) {}
		f.setFault(partition, testCase.isCutOff)
		f.bindFlow(east, mesh.Path{}, 0, false)
		f.advance(2 * time.Second)
		f.setFault(partition, false)
		options.SendSchedule = sendSchedule
		f.planes[east].ResendSchedules(func(mesh.SiteID) bool { return !testCase.isLost })
		f.bindFlow(east, privatePath, voiceRate, false)
		f.advance(time.Second)

		_, before := f.readCounters(privatePath)
		receivedCount := f.countReceivedPackets(privatePath, time.Second)
		_, after := f.readCounters(privatePath)
		if receivedCount < 45 || after.Expected-before.Expected != receivedCount {
			t.Errorf("%s: %d of %d packets arrived in a second, expected all of about 50", name, receivedCount, after.Expected-before.Expected)
		}
	}
}

func TestPeerRestartEndsItsPackets(t *testing.T) {
	f := newFixture(t)
	f.bindFlow(east, privatePath, voiceRate, false)
	f.advance(time.Second)
	f.planes[west].NotePeerRestart(f.now, east, 1)
	if receivedCount := f.countReceivedPackets(privatePath, time.Second); receivedCount != 0 {
		t.Errorf("%d packets arrived from the previous process, expected none", receivedCount)
	}
}
