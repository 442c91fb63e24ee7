package mesh

// DataCounters counts the data packets of one path. The counts are cumulative. They restart
// from 0 when either site restarts.
type DataCounters struct {
	Sent     uint32
	Received uint32
	Expected uint32 // sent by the remote site, up to the newest packet that arrived

	// A received packet's transit time is the local Time of its arrival minus the remote site's Time of its
	// sending, in microseconds modulo 2^32. It is the one-way delay plus the unknown offset of the two clocks.
	// A data plane samples at most one packet of a traffic class per millisecond, or none if it has no timestamps.
	DelayCount uint32 // sampled packets
	DelaySum   uint32 // of their transit times, modulo 2^32
	JitterSum  uint32 // of the absolute differences between consecutive transit times, modulo 2^32
	// LatestTransit is the transit time of the latest sampled packet. It tells how often DelaySum has wrapped.
	LatestTransit uint32
	// StandingTransit is the least transit time of the latest packets, in the traffic class where that is highest. A queue
	// raises it, and a stall that releases its packets in a burst does not. It is 0 if the data plane does not measure it.
	StandingTransit uint32

	// OtherClasses is the part of the counts that arrived, while the path carried critical packets, in traffic classes without any.
	OtherClasses ClassCounters

	// ArrivalTime is when the latest packet arrived. It is 0 if the data plane does not record that.
	ArrivalTime Time
	// ReadTime is when the data plane read the counts. It is 0 if they are current.
	ReadTime Time
}

// ClassCounters is the share of some traffic classes in the fields of a DataCounters with the same names.
type ClassCounters struct{ Received, Expected, DelayCount, DelaySum, JitterSum uint32 }

// AddClass adds change to the totals, and also to OtherClasses if isOtherClass is true.
func (c *DataCounters) AddClass(change ClassCounters, isOtherClass bool) {
	c.Received, c.Expected = c.Received+change.Received, c.Expected+change.Expected
	c.DelayCount, c.DelaySum, c.JitterSum = c.DelayCount+change.DelayCount, c.DelaySum+change.DelaySum, c.JitterSum+change.JitterSum
	if other := &c.OtherClasses; isOtherClass {
		other.Received, other.Expected = other.Received+change.Received, other.Expected+change.Expected
		other.DelaySum += change.DelaySum
		other.DelayCount, other.JitterSum = other.DelayCount+change.DelayCount, other.JitterSum+change.JitterSum
	}
}

// GetStrictestClasses returns the counts without OtherClasses. Carriers queue and drop by class, so a path is judged by these.
func (c *DataCounters) GetStrictestClasses() ClassCounters {
	return ClassCounters{c.Received, c.Expected, c.DelayCount, c.DelaySum, c.JitterSum}.Sub(c.OtherClasses)
}

// Sub returns c - other, modulo 2^32.
func (c ClassCounters) Sub(other ClassCounters) ClassCounters {
	return ClassCounters{
		c.Received - other.Received, c.Expected - other.Expected,
		c.DelayCount - other.DelayCount, c.DelaySum - other.DelaySum, c.JitterSum - other.JitterSum,
	}
}

// DataPlane is what the routing core needs of a forwarder. Its methods must not block.
type DataPlane interface {
	ReadCounters(path Path) DataCounters
	// SendPadding sends packetCount full-size data packets that the remote site counts and discards.
	SendPadding(path Path, packetCount int)
}
