package mesh

import "time"

const (
	// MaxRepairDelay bounds RepairMethod.MaxDelay.
	MaxRepairDelay = time.Second
	// MaxParityGroupSize bounds RepairMethod.ParityGroupSize.
	MaxParityGroupSize = 16
	// MaxRepairCopyCount bounds RepairMethod.CopyCount.
	MaxRepairCopyCount = 3
	// MaxRepairRequestCount is how often a receiver requests one packet.
	MaxRepairRequestCount = 4
	// RepairHoldRoundCount is for how many of those requests it holds the later packets of the flow.
	RepairHoldRoundCount = 2
	// RepairMarkerCount markers follow the last packet of a stream, RepairMethod.MaxWait apart, so that its loss shows too.
	RepairMarkerCount = 3
	// MaxRepairMemory is the number of bytes that a data plane uses for the packets that it may retransmit.
	MaxRepairMemory = 128 << 20
)

// RepairMethod states how a data plane repairs the loss of a flow's packets on the flow's own path. The zero value repairs nothing.
type RepairMethod struct {
	// MaxDelay is the age up to which a packet is retransmitted on request. 0 means no retransmission.
	MaxDelay time.Duration `json:"max_delay_ns,omitempty"`
	// MaxWait is the longest time from a packet to its parity, or to the next packet or marker that reveals its loss.
	MaxWait time.Duration `json:"max_wait_ns,omitempty"`
	// ParityGroupSize is the highest number of packets, of any flows, that share one parity packet. 0 means no parity, and 1 a copy.
	ParityGroupSize uint8 `json:"parity_group_size,omitempty"`
	// CopyCount is how often each parity packet, request and retransmission is sent.
	CopyCount uint8 `json:"copy_count,omitempty"`
	// KeepsOrder lets the receiver hold a packet until the previous one of its flow has been repaired.
	KeepsOrder bool `json:"keeps_order,omitempty"`
}

// IsZero reports whether m repairs nothing.
func (m RepairMethod) IsZero() bool { return m.MaxDelay == 0 && m.ParityGroupSize == 0 }

// String names the mechanisms of m.
func (m RepairMethod) String() string {
	names := [...]string{"none", "parity", "copies", "retransmission", "parity and retransmission", "copies and retransmission"}
	index := 0
	if m.ParityGroupSize > 0 {
		index = 3 - int(min(m.ParityGroupSize, 2))
	}
	if m.MaxDelay > 0 {
		index += 3
	}
	return names[index]
}

// RepairPlan holds the methods for the packets that the local site sends on one path. It is immutable.
type RepairPlan struct {
	RoundTrip time.Duration
	// Methods is indexed by policy ID. It applies to the flows whose first path it is.
	Methods map[uint32]RepairMethod
}

// GetMethod returns the zero value if p is nil. A flow with copies on a second path gets no parity, which would repeat their
// work. It keeps its retransmissions, because an outage of a link that both paths cross takes both copies.
func (p *RepairPlan) GetMethod(policyID uint32, hasCopies bool) RepairMethod {
	if p == nil {
		return RepairMethod{}
	}
	method := p.Methods[policyID]
	if hasCopies {
		method.ParityGroupSize, method.KeepsOrder = 0, false
	}
	return method
}

// GetRepairRetryInterval returns the time after which a receiver repeats a request on a path with roundTrip.
func GetRepairRetryInterval(roundTrip time.Duration) time.Duration {
	return roundTrip + roundTrip/4 + 4*time.Millisecond
}

// LossRepairer is a data plane that sends and receives parity and retransmissions.
type LossRepairer interface {
	// SetRepairPlan replaces the plan of path. It must not block. The routing core ends it with nil.
	SetRepairPlan(path Path, plan *RepairPlan)
}

// RepairCounters holds the totals of a LossRepairer.
type RepairCounters struct {
	// SentPackets and SentBytes count parity packets, markers and retransmissions.
	SentPackets, SentBytes uint64
	// The remaining fields count inbound packets: those that each mechanism restored, and those that stayed lost.
	ParityPackets, RetransmittedPackets, LostPackets uint64
}
