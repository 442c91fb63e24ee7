package affinity

import (
	"runtime"
	"slices"
	"testing"
)

func TestRestrictProcessReachesOtherThreadsAndIsReversible(t *testing.T) {
	allCPUs, err := ListAllowedCPUs()
	if err != nil {
		t.Fatal(err)
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for _, expected := range []CPUs{allCPUs[len(allCPUs)-1:], allCPUs} {
		result := make(chan error)
		go func() { result <- expected.RestrictProcess() }()
		if err := <-result; err != nil {
			t.Fatal(err)
		}
		if cpus, err := ListAllowedCPUs(); err != nil || !slices.Equal(cpus, expected) {
			t.Errorf("CPUs %v (error %v), expected %v", cpus, err, expected)
		}
	}
}
