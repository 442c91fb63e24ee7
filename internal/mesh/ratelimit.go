package mesh

import "pathmesh.example/pathmesh/internal/units"

// PriorityCount is the number of traffic priorities. 0 is the highest.
const PriorityCount = 8

// RateLimits holds, by priority, the highest rate at which the local site may send data on one path, headers included.
// A rate of 0 means no limit, so the zero value limits nothing. Critical priorities are never limited.
type RateLimits [PriorityCount]units.Rate

// RateLimiter is a data plane that enforces rate limits. Its methods must not block.
type RateLimiter interface {
	// SetRateLimits replaces the limits of path. They apply to the packets that originate at the local site,
	// whichever site owns their flow, until the next call. The routing core ends every limit with the zero value.
	SetRateLimits(path Path, limits RateLimits)
}

// SentBytes counts by priority the data bytes, headers included, that the local site has sent on one path.
// The counts are cumulative, and may restart from 0 while the path has no flow.
type SentBytes [PriorityCount]uint64

// RateMeter is a RateLimiter that measures what it sends. Without one, or while a path's
// counts are all 0, the routing core relies on the flows' declared rates.
type RateMeter interface {
	RateLimiter
	// ReadSentBytes returns the counts as of the ReadTime of the path's DataCounters.
	ReadSentBytes(path Path) SentBytes
}
