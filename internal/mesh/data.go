package mesh

// DataCounters counts the data packets of one path. The counts are cumulative and wrap around.
// They restart from 0 only after the last session with the remote site has ended.
type DataCounters struct {
	Sent     uint32
	Received uint32
	Expected uint32 // sent by the remote site, up to the newest packet that arrived
}
