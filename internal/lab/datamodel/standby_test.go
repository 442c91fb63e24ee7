package datamodel

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/mesh"
)

func TestStandbyCarriesCopiesOfTheListedPolicies(t *testing.T) {
	f := newFixture(t)
	f.bindFlow(east, privatePath, voiceRate, false)
	f.advance(time.Second)
	f.planes[east].SetStandbys(f.now, mesh.Time(f.now), privatePath, []mesh.Standby{{Path: relayedPath, Policies: []uint32{7}}})
	if count := f.countReceivedPackets(relayedPath, time.Second); count != 0 || f.standbyLoad != 0 {
		t.Errorf("%d copies and a load of %v, expected none for a flow of another policy", count, f.standbyLoad)
	}
	standby := mesh.Standby{Path: relayedPath, Policies: []uint32{0, 7}, ResendTime: mesh.Time(f.now - 100*time.Millisecond)}
	load := f.planes[east].SetStandbys(f.now, mesh.Time(f.now), privatePath, []mesh.Standby{standby})
	if len(load) == 0 || load[0].ByteCount != 1200 || f.standbyLoad != voiceRate {
		t.Errorf("resent bytes %v and load %v, expected 1200 bytes on each link and %v", load, f.standbyLoad, voiceRate)
	}
	if load := f.planes[east].SetStandbys(f.now, mesh.Time(f.now), privatePath, []mesh.Standby{standby}); len(load) != 0 {
		t.Errorf("a repeated call resent %v, expected nothing", load)
	}
	f.advance(time.Second)
	for _, path := range []mesh.Path{privatePath, relayedPath} {
		if count := f.countReceivedPackets(path, time.Second); !isWithinOnePacket(count, 50) {
			t.Errorf("%d packets on %+v, expected 50", count, path)
		}
	}
}

func TestSiteBeyondTheRetainedRateResendsNothing(t *testing.T) {
	f := newFixture(t)
	f.bindFlow(east, privatePath, maxRetainedRate+voiceRate, false)
	f.advance(time.Second)
	standby := mesh.Standby{Path: relayedPath, Policies: []uint32{0}, ResendTime: mesh.Time(f.now - 100*time.Millisecond)}
	load := f.planes[east].SetStandbys(f.now, mesh.Time(f.now), privatePath, []mesh.Standby{standby})
	if len(load) != 0 || len(f.standbyChanges) != 1 || f.standbyChanges[0].ResendDuration != 0 {
		t.Errorf("resent bytes %v and changes %+v, expected copies without a resend", load, f.standbyChanges)
	}
}

func TestStandbyEndsWithItsCause(t *testing.T) {
	for name, end := range map[string]func(*fixture){
		"withdrawal": func(f *fixture) { f.planes[east].SetStandbys(f.now, mesh.Time(f.now), privatePath, nil) },
		"move":       func(f *fixture) { f.bindFlow(east, lossyPath, voiceRate, false) },
		"close":      func(f *fixture) { f.bindFlow(east, mesh.Path{}, voiceRate, false) },
		"crash":      func(f *fixture) { f.setProcessState(east, history.ProcessStopped) },
	} {
		f := newFixture(t)
		f.planes[east].SetStandbys(0, 0, privatePath, []mesh.Standby{{Path: relayedPath, Policies: []uint32{0}}})
		f.bindFlow(east, privatePath, voiceRate, false)
		f.advance(time.Second)
		end(f)
		changes := f.standbyChanges
		if f.standbyLoad != 0 || len(changes) != 2 || changes[0].Path != relayedPath || changes[1].Path != (mesh.Path{}) {
			t.Errorf("%s: load %v and changes %+v, expected no load, a start and an end", name, f.standbyLoad, changes)
		}
	}
}

func TestCountersHaveTheTimeOfTheLastArrival(t *testing.T) {
	f := newFixture(t)
	f.bindFlow(east, privatePath, voiceRate, false)
	f.advance(time.Second)
	f.setFault("{action: fail, uplinks: {carrier: mpls}}", true)
	faultTime := mesh.Time(f.now + westClockOffset)
	f.advance(time.Second)
	// The delay is 22 ms, a gap between two packets at most 40 ms, and the last step has drawn 10 ms ahead.
	_, counters := f.readCounters(privatePath)
	if offset := counters.ArrivalTime.Sub(faultTime); offset < -8*time.Millisecond || offset > 32*time.Millisecond {
		t.Errorf("the last arrival was %v after the fault, expected -8 to 32 ms", offset)
	}
}
