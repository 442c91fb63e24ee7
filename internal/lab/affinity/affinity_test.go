package affinity

import (
	"runtime"
	"slices"
	"testing"
)

func TestRestrictThreadSetsTheAllowedCPUs(t *testing.T) {
	runtime.LockOSThread() // never unlocked, so the thread ends with the test
	allCPUs, err := ListAllowedCPUs()
	if err != nil {
		t.Fatal(err)
	}
	expected := allCPUs[len(allCPUs)-1:]
	for _, requested := range []CPUs{expected, nil} {
		if err := requested.RestrictThread(); err != nil {
			t.Fatal(err)
		}
		if cpus, err := ListAllowedCPUs(); err != nil || !slices.Equal(cpus, expected) {
			t.Errorf("CPUs %v (error %v) after requesting %v, expected %v", cpus, err, requested, expected)
		}
	}
}
