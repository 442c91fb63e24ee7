package grant_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/grant"
	"pathmesh.example/pathmesh/internal/units"
)

func TestRefusedCopiesKeepLowerPrioritiesOffTheirUplink(t *testing.T) {
	ramp, now, uplinks := grant.NewRamp(1), mesh.Time(time.Hour), mesh.UplinkSet(0).With(0, true)
	var loads [mesh.MaxUplinks]grant.Load
	advanceTime := func(duration time.Duration) {
		for end := now.Add(duration); now < end; {
			now = now.Add(50 * time.Millisecond)
			ramp.SetLoads(now, &loads)
		}
	}
	isAdmitted := func(priority int) bool {
		_, isAdmitted := ramp.ReserveCopies(now, priority, uplinks, 100*units.Kbit)
		return isAdmitted
	}
	advanceTime(time.Second)
	for count := 0; isAdmitted(2); count++ {
		if count > 100 {
			t.Fatal("the ramp admitted 10 Mbit/s at once, expected a refusal")
		}
	}

	// The unused grants expire while priority 2 asks again in every tick. Priority 6 always asks first.
	for range 20 {
		advanceTime(50 * time.Millisecond)
		if isAdmitted(6) {
			t.Fatal("priority 6 was admitted while priority 2 waited")
		}
		if isAdmitted(2) {
			break
		}
	}
	advanceTime(100 * time.Millisecond)
	if !isAdmitted(6) {
		t.Error("priority 6 was refused although no higher priority waits")
	}
}
