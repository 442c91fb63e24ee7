package mesh

// DataCounters counts the data packets of one path. The counts are cumulative. They restart
// from 0 when either site restarts, and Sent and Expected also after about 2^31 packets.
type DataCounters struct {
	Sent     uint32
	Received uint32
	Expected uint32 // sent by the remote site, up to the newest packet that arrived

	// A received packet's transit time is the local Time of its arrival minus the remote site's Time of its
	// sending, in microseconds modulo 2^32. It is the one-way delay plus the unknown offset of the two clocks.
	// A data plane samples at most one packet of a path per millisecond, or none if it has no timestamps.
	DelayCount uint32 // sampled packets
	DelaySum   uint32 // of their transit times, modulo 2^32
	JitterSum  uint32 // of the absolute differences between consecutive transit times, modulo 2^32
	// LatestTransit is the transit time of the latest sampled packet. It tells how often DelaySum has wrapped.
	LatestTransit uint32

	// ReadTime is when the data plane read the counts. It is 0 if they are current.
	ReadTime Time
}

// DataPlane is what the routing core needs of a forwarder. Its methods must not block.
type DataPlane interface {
	ReadCounters(path Path) DataCounters
	// SendPadding sends packetCount full-size data packets that the remote site counts and discards.
	SendPadding(path Path, packetCount int)
}
