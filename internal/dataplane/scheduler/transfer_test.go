package scheduler

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

func TestTransferWaitsOnlyBesideCriticalPacketsAndKeepsItsMinimumRate(t *testing.T) {
	const offeredCount, wireSize = 100, 1000
	link := newTestLink(t)
	link.SetCapacity(link.now, units.Kbit)
	countUnqueued := func(sources ...*source) (count int) {
		for range offeredCount {
			link.runSources(time.Second/offeredCount, sources...)
			if !link.EnqueueTransfer(link.now, &mesh.Datagram{TransferTunnel: testPath, Payload: make([]byte, wireSize)}, wireSize) {
				count++
			}
		}
		return count
	}
	if count := countUnqueued(); count != offeredCount {
		t.Errorf("%d datagrams left at once without critical packets, expected %d", count, offeredCount)
	}
	if count, expected := countUnqueued(newVoiceSource()), int(minTransferRate)/8/wireSize; count < expected || count > expected+2 {
		t.Errorf("%d datagrams left at once beside a call, expected about %d", count, expected)
	}
}
