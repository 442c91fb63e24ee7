package mesh

import "sync/atomic"

// TransferStatus is the state of a BulkTransfer. Every value but TransferPending is final.
type TransferStatus uint32

// The states of a BulkTransfer.
const (
	TransferPending TransferStatus = iota
	TransferDelivered
	TransferAbandoned // by the transport for lack of progress, or by the sender
)

// BulkTransfer is a reliable message that may take minutes. Its sender and the transport may use it from different threads.
type BulkTransfer struct {
	Message []byte // must not be modified
	status  atomic.Uint32
}

// Status returns the state of t.
func (t *BulkTransfer) Status() TransferStatus { return TransferStatus(t.status.Load()) }

// Finish sets the final status, unless t is nil or already has one.
func (t *BulkTransfer) Finish(status TransferStatus) {
	if t != nil {
		t.status.CompareAndSwap(uint32(TransferPending), uint32(status))
	}
}
