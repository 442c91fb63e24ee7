package scheduler

import (
	"net/netip"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// minTransferRate of the routing core's long messages never waits, so that no capacity in the inventory can block the edit that corrects it.
const minTransferRate = 64 * units.Kbit

// TransferHop is where a sealed datagram goes.
type TransferHop struct {
	Endpoint netip.AddrPort
	HopLimit uint8
}

// EnqueueTransfer queues a copy of a datagram of a long message below critical packets, unless the caller may send it at once.
func (s *Scheduler) EnqueueTransfer(now mesh.Time, datagram *mesh.Datagram, wireSize int) (isQueued bool) {
	if !s.HasCriticalPackets(now) {
		return false
	}
	label := Label{
		Route:  datapath.Route{Path: datagram.TransferTunnel, Priority: policy.LowestCriticalPriority + 1},
		FlowID: uint64(datagram.TransferTunnel.Site), WireSize: wireSize,
	}
	if s.Admit(now, &label) || now >= s.transferDueTime {
		s.countTransfer(now, wireSize)
		return false
	}
	label.Transfer = &TransferHop{Endpoint: datagram.Remote, HopLimit: datagram.HopLimit}
	s.Enqueue(now, &label, datagram.Payload)
	return true
}

func (s *Scheduler) countTransfer(now mesh.Time, wireSize int) {
	s.transferDueTime = now.Add(8 * time.Duration(wireSize) * time.Second / time.Duration(minTransferRate))
}
