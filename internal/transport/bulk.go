package transport

import (
	"cmp"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// bulkQueueDelay is the queue that a bulk transfer may build. Probes and Raft's heartbeats wait in the same one.
	bulkQueueDelay = 50 * time.Millisecond
	// minBulkWindow keeps acknowledgements coming after a loss.
	minBulkWindow = 4
)

// SendBulk is SendReliable for a message that may take minutes. It keeps the queue of a slow link short,
// reports the result in bulk, and stops once the caller has finished bulk.
func (t *Transport) SendBulk(now mesh.Time, site mesh.SiteID, bulk *mesh.BulkTransfer) {
	t.startTransfer(now, site, &transfer{message: bulk.Message, bulk: bulk})
}

func (x *transfer) getMinWindow() int {
	if x.bulk != nil {
		return minBulkWindow
	}
	return initialWindow
}

// adjustWindow takes the time since the last transmission of a fragment that has just been acknowledged.
func (x *transfer) adjustWindow(index int, roundTrip time.Duration) {
	step := 1
	if x.bulk != nil {
		if index < x.repeatedCount {
			return // the acknowledgement may be that of an earlier transmission
		}
		x.minRoundTrip = min(cmp.Or(x.minRoundTrip, roundTrip), roundTrip)
		x.timeout = getRetransmissionTimeout(roundTrip)
		if roundTrip > x.minRoundTrip+bulkQueueDelay {
			step = -1
		}
	}
	x.window = min(max(x.window+step, x.getMinWindow()), maxWindow)
}
