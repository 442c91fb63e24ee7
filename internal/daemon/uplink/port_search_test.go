package uplink

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

func TestPortSearchAlternatesWhileDownAndKeepsAWorkingPort(t *testing.T) {
	var search PortSearch
	for _, step := range []struct {
		situation        string
		second           int
		isDown, isRandom bool
	}{
		{"an outage begins", 1, true, false},
		{"the outage is short", 9, false, false},
		{"another begins", 10, true, false},
		{"before the timeout", 19, true, false},
		{"at the timeout", 20, true, true},
		{"the random port fails too", 30, true, false},
		{"the second round", 40, true, true},
		{"the random port works", 42, false, true},
		{"much later", 1000, false, true},
	} {
		previous := search.Port()
		hasChanged := search.Advance(mesh.Time(step.second)*mesh.Time(time.Second), step.isDown)
		if port := search.Port(); port >= firstDynamicPort != step.isRandom || hasChanged != (port != previous) {
			t.Fatalf("%s: port %d after %d, reported as a change: %t", step.situation, port, previous, hasChanged)
		}
	}
}

func TestPortSearchReturnsToTheFormerPortOnceInAnOutage(t *testing.T) {
	var search PortSearch
	now := mesh.Time(time.Second)
	for outage := range 2 {
		search.Advance(now, false)
		expectedPort := search.Port()
		search.Advance(now, true)
		now = now.Add(portTrialInterval)
		search.Advance(now, true)
		if port, ok := search.FormerPort(); !ok || port != expectedPort {
			t.Fatalf("outage %d: former port %d, %t, expected %d", outage, port, ok, expectedPort)
		}
		if search.Return(now); search.Port() != expectedPort {
			t.Fatalf("outage %d: port %d after the return, expected %d", outage, search.Port(), expectedPort)
		}
		now = now.Add(portTrialInterval)
		search.Advance(now, true)
		if _, ok := search.FormerPort(); ok || search.Port() == expectedPort {
			t.Fatalf("outage %d: port %d, may return: %t, expected another trial without a return", outage, search.Port(), ok)
		}
	}
}
