package mesh

// CopyCounters counts the copies on second paths at one gateway. No field decreases.
type CopyCounters struct {
	SentPackets     uint64
	SentBytes       uint64
	ReceivedPackets uint64
	ReceivedBytes   uint64
	// SkippedPackets were sent without a copy although their flow's second path was active.
	SkippedPackets uint64
	// SavedPackets were delivered from the second path and never arrived on the first.
	SavedPackets uint64
}

// CopyMeter is a DataPlane that counts the copies on each uplink. Without one, the routing core relies on the flows' rates.
type CopyMeter interface {
	// TakeCopyBytes returns the bytes that were sent and received since the previous call, with the outer IP headers.
	TakeCopyBytes(uplink UplinkIndex) int64
}
