package forwarder

import "time"

// startReader runs read, which reads a device or a socket, in a worker.
func (f *Forwarder) startReader(read func()) {
	f.readerCount.Add(1)
	f.workers.Go(func() {
		defer f.readerCount.Add(-1)
		if f.options.StartReading != nil {
			<-f.options.StartReading
		}
		read()
	})
}

// Drain waits, for at most timeout, until the readers have stopped and the packets that they have read are sent.
func (f *Forwarder) Drain(timeout time.Duration) {
	for deadline := time.Now().Add(timeout); (f.hasQueuedPackets() || f.readerCount.Load() > 0) && time.Now().Before(deadline); {
		time.Sleep(100 * time.Microsecond)
	}
}
