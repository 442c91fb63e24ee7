package loop

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/clock"
)

const (
	// maxClockLag is how far the time passed to Gateway.Advance may lag before the loop reads
	// the network and the clock again. Probes carry that time, so lag is measured as latency.
	maxClockLag = 500 * time.Microsecond
	// maxCatchUpCount bounds those additional reads, so that a packet flood cannot postpone Advance.
	maxCatchUpCount = 2
)

// Network is the datagram I/O of a Loop. Only the loop's goroutine calls it.
type Network interface {
	// ReceiveDatagrams passes every datagram that arrived before the call to handleDatagram,
	// and returns a clock reading that is not before any time that it passed. If quietTime
	// is not 0, it skips the watched sockets, which had received nothing new by that time.
	ReceiveDatagrams(quietTime mesh.Time, handleDatagram func(now mesh.Time, datagram mesh.Datagram)) mesh.Time
	// Flush transmits the datagrams that the core sent.
	Flush()
}

// NoNetwork is the Network of a core whose shards have threads, and therefore all sockets.
type NoNetwork struct{}

// ReceiveDatagrams implements Network.
func (NoNetwork) ReceiveDatagrams(mesh.Time, func(mesh.Time, mesh.Datagram)) mesh.Time {
	return clock.Read()
}

// Flush implements Network.
func (NoNetwork) Flush() {}

// receiveDatagrams reads network, calls runTasks, and reads again if those took long. It returns the latest clock reading.
func receiveDatagrams(network Network, quietTime mesh.Time, receive func(mesh.Time, mesh.Datagram), runTasks func(mesh.Time)) mesh.Time {
	// readTime precedes the read, because datagrams that arrive during a preemption in it stay unread.
	readTime := quietTime
	if readTime == 0 {
		readTime = clock.Read()
	}
	now := network.ReceiveDatagrams(quietTime, receive)
	runTasks(now)
	for count := 0; count < maxCatchUpCount && clock.Read().Sub(readTime) > maxClockLag; count++ {
		network.Flush()
		readTime = clock.Read()
		now = network.ReceiveDatagrams(0, receive)
	}
	return now
}
