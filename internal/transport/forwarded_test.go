package transport

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/testing/heaptest"
)

// Soak seed 101: relays kept the maps that they had grown during the faults.
func TestForwardedSetReleasesTheMemoryOfExpiredPaths(t *testing.T) {
	const pathCount, maxBytesPerPath = 100_000, 1
	var set forwardedSet
	now, initialSize := mesh.Time(time.Hour), heaptest.MeasureLiveSize()
	for site := range mesh.SiteID(pathCount) {
		set.recordMessage(now, mesh.Path{Site: site}, pathToBranchB, []byte("expired"))
	}
	now = now.Add(livenessWindow)
	set.recordMessage(now, mesh.Path{Site: branchA}, pathToBranchB, []byte("recent"))
	set.expireMessages(now)
	if growth := heaptest.MeasureLiveSize() - initialSize; growth > pathCount*maxBytesPerPath {
		t.Errorf("%d bytes remain of %d paths, expected at most %d for each", growth, pathCount, maxBytesPerPath)
	}
	if messages := set.takeMessages(); len(messages) != 1 || string(messages[0].message) != "recent" {
		t.Errorf("%d messages remain, expected only the recent one", len(messages))
	}
}

func TestForwardedSetKeepsItsMapWhileFewPathsExpire(t *testing.T) {
	const pathCount = 100
	var set forwardedSet
	now := mesh.Time(time.Hour)
	for site := range mesh.SiteID(pathCount) {
		set.recordMessage(now.Add(time.Duration(site)), mesh.Path{Site: site}, pathToBranchB, nil)
	}
	now = now.Add(livenessWindow)
	allocationCount := testing.AllocsPerRun(pathCount/4, func() {
		set.expireMessages(now)
		now++
	})
	if allocationCount > 0 || len(set.messages) > pathCount*3/4 {
		t.Errorf("%v allocations per expiry and %d paths, expected 0 and at most %d", allocationCount, len(set.messages), pathCount*3/4)
	}
}
