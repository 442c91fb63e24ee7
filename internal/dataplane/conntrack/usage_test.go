package conntrack

import (
	"testing"
	"time"
	"unsafe"

	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
)

func TestConnectionFitsItsShareOfMemory(t *testing.T) {
	const indexSize = 8
	if size := slotSize + unsafe.Sizeof(link{}) + indexSize; size > bytesPerConnection {
		t.Errorf("a connection takes %d bytes, expected at most %d", size, bytesPerConnection)
	}
}

func TestUsageCountsEachPacketOnce(t *testing.T) {
	m := newTestMesh(t, 1)
	m.client.connections.options.ReportsUsage = true
	tuple := newNumberedTuple(2, 0)
	var sent, received Counts
	var recordCount int
	collect := func() {
		m.client.connections.CollectUsage(m.Now, false, func(records []Usage) {
			for _, usage := range records {
				if usage.Key != NewKey(0, tuple) || usage.LastSecond-usage.FirstSecond > usageActiveTimeout {
					t.Errorf("record %+v, expected one of %v that covers at most %d s", usage, tuple, usageActiveTimeout)
				}
				sent = Counts{sent.Bytes + usage.Sent.Bytes, sent.Packets + usage.Sent.Packets}
				received = Counts{received.Bytes + usage.Received.Bytes, received.Packets + usage.Received.Packets}
			}
			recordCount += len(records)
		})
	}
	m.client.openFlow(m.server, tuple)
	for range 100 {
		m.client.expectDelivery(m.server, tuple, ippacket.FlagACK)
		m.Run(800 * time.Millisecond)
		collect()
	}
	if recordCount != 100/usageActiveTimeout {
		t.Errorf("%d records in 100 s, expected one for each %d s", recordCount, usageActiveTimeout)
	}
	m.Run(3 * time.Hour) // The connection expires before the next scan.
	collect()
	if sent != (Counts{10_200, 102}) || received != (Counts{100, 1}) {
		t.Errorf("sent %+v and received %+v, expected 102 and 1 packets of 100 bytes", sent, received)
	}
}

func TestUsageOfATransferIsDueWithinSeconds(t *testing.T) {
	m := newTestMesh(t, 1)
	m.client.connections.options.ReportsUsage = true
	m.client.openFlow(m.server, tcpTuple)
	packet := newPacket(tcpTuple, ippacket.FlagACK)
	packet.size = 60_000
	for range 5 * (usageShortTimeout + 2) {
		m.client.transferPacket(m.server, packet)
	}
	var recordCount int
	m.client.connections.CollectUsage(m.Now, false, func(records []Usage) { recordCount += len(records) })
	if recordCount != 1 {
		t.Errorf("%d records, expected 1", recordCount)
	}
}
