package forwarder

import (
	"net/netip"
	"testing"
)

func TestOnlyASustainedBacklogShedsAndOnlyTheHeavySender(t *testing.T) {
	var guard overloadGuard
	heavy, light := sender{address: netip.MustParseAddr("10.0.3.2")}, sender{address: netip.MustParseAddr("10.0.3.3")}
	expectAdmitted := func(description string, batchSize, expectedCount int) {
		t.Helper()
		guard.startBatch(batchSize)
		admittedCount := 0
		for range batchSize - 2 {
			if guard.admitPacket(heavy) {
				admittedCount++
			}
		}
		areOthersAdmitted := guard.admitPacket(light) && guard.admitPacket(sender{address: heavy.address, isCritical: true})
		if admittedCount != expectedCount || !areOthersAdmitted {
			t.Fatalf("%s: %d packets of the heavy sender admitted, expected %d and those of the others",
				description, admittedCount, expectedCount)
		}
	}
	for range overloadBatchCount - 1 {
		expectAdmitted("burst", fullBatchSize, fullBatchSize-2)
	}
	expectAdmitted("overload", fullBatchSize, senderBatchShare)
	expectAdmitted("emptied queue", 30, 28)
	expectAdmitted("later burst", fullBatchSize, fullBatchSize-2)
}
