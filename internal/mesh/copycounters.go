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
