package forwarder

import (
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/clock"
)

// arrivalClock converts the kernel's receive timestamps of one socket. It is not safe for concurrent use.
type arrivalClock struct {
	converter *clock.Converter // nil if it could not be created
	readTime  mesh.Time        // of the current batch
	emptyTime mesh.Time        // no datagram of the current batch arrived before this time
	isDrained bool             // the current batch emptied the socket
}

func newArrivalClock() (arrivalClock, error) {
	converter, err := clock.NewConverter()
	return arrivalClock{converter: converter, emptyTime: clock.Read()}, err
}

func (c *arrivalClock) close() {
	if c.converter != nil {
		_ = c.converter.Close()
	}
}

// startBatch must be called after each read of the socket.
func (c *arrivalClock) startBatch(isDrained bool) {
	if c.isDrained {
		c.emptyTime = c.readTime
	}
	c.isDrained = isDrained
	if c.converter == nil {
		c.readTime = clock.Read()
	} else {
		c.readTime = c.converter.Synchronize()
	}
}

// convertTimestamp returns 0 if the arrival time is unknown, as after a step of the wall clock.
func (c *arrivalClock) convertTimestamp(timestamp int64) mesh.Time {
	if c.converter == nil || timestamp == 0 {
		return 0
	}
	arrivalTime := c.converter.ConvertTimestamp(timestamp, c.emptyTime, c.readTime)
	if arrivalTime == c.emptyTime {
		return 0
	}
	return arrivalTime
}
