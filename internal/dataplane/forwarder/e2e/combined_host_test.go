package e2e

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// TestNoLeakOfAnyFeatureUnderHostFaults gives the combined mesh the faults of TestNoCleartextUnderRandomFaults, which
// accumulate. So it demands no delivery meanwhile, but only that no packet leaves unencrypted, crosses segments or passes a denial.
func TestNoLeakOfAnyFeatureUnderHostFaults(t *testing.T) {
	r := startCombinedRun(t)
	hostRun := newFaultRun(r.testMesh)
	hostRun.random, hostRun.victims = r.random, []*testSite{r.server, r.client, r.sites[clusterSite], r.sites[restrictedSite]}
	hostRun.startSenders()
	rebootHost := func(site *testSite) {
		hostRun.stopGateway(site)
		hostRun.deleteDirectories(site, "run")
		hostRun.sendMutex.Lock()
		defer hostRun.sendMutex.Unlock()
		r.resetKernel(site)
	}
	// This replaces faultRun.rebootHost, which silences only the default segment's LAN.
	faults := slices.Replace(hostRun.listFaults(), 4, 5, rebootHost)
	for deadline := time.Now().Add(*combinedDuration); time.Now().Before(deadline); hostRun.stepIndex++ {
		faults[r.random.IntN(len(faults))](hostRun.victims[r.random.IntN(len(hostRun.victims))])
		if hostRun.stepIndex%50 == 49 {
			hostRun.repairAll()
			hostRun.repairs = nil
		}
		time.Sleep(time.Duration(100+r.random.IntN(400)) * time.Millisecond)
		hostRun.capture.takePackets() // r has the same ones.
		if violations := append(r.record.takeViolations(), r.checkCaptures()...); len(violations) > 0 {
			t.Fatalf("VIOLATION %s\nafter these steps:\n%s", strings.Join(violations, "\nVIOLATION "), strings.Join(hostRun.log, "\n"))
		}
	}
	hostRun.repairAll()
	for _, segment := range segmentNames { // A mesh that had stopped forwarding would have passed trivially.
		r.waitForPing(r.findHost(segment, clientSite).namespace, serverIPv4)
	}
	hostRun.checkCaptureWorks()
	t.Logf("summary: seed %d, %d faults of hosts", *combinedSeed, hostRun.stepIndex)
}
