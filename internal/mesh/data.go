package mesh

// DataCounters counts the data packets of one path. The counts are cumulative. They restart
// from 0 when either site restarts, and Sent and Expected also after about 2^31 packets.
type DataCounters struct {
	Sent     uint32
	Received uint32
	Expected uint32 // sent by the remote site, up to the newest packet that arrived
}

// DataPlane is what the routing core needs of a forwarder. Its methods must not block.
type DataPlane interface {
	ReadCounters(path Path) DataCounters
	// SendPadding sends packetCount full-size data packets that the remote site counts and discards.
	SendPadding(path Path, packetCount int)
}
