package forwarder

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// InheritedQueues holds the queues of the TUN devices that the previous program of this process has left open.
// A device that is opened by the same name continues with them, and so keeps its routes. It is safe for concurrent use, and may be nil.
type InheritedQueues struct {
	mutex       sync.Mutex
	descriptors map[string][]int // by the interface's name
}

// NewInheritedQueues takes ownership of those of descriptors that are queues of a TUN device, and returns the others.
func NewInheritedQueues(descriptors []int) (queues *InheritedQueues, others []int) {
	queues = &InheritedQueues{descriptors: map[string][]int{}}
	for _, descriptor := range descriptors {
		if request := new(unix.Ifreq); unix.IoctlIfreq(descriptor, unix.TUNGETIFF, request) == nil {
			queues.descriptors[request.Name()] = append(queues.descriptors[request.Name()], descriptor)
		} else {
			others = append(others, descriptor)
		}
	}
	return queues, others
}

func (q *InheritedQueues) take(name string) []int {
	if q == nil {
		return nil
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	defer delete(q.descriptors, name)
	return q.descriptors[name]
}

// Close closes the queues that no device has taken, which deletes their interfaces.
func (q *InheritedQueues) Close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, descriptor := range slices.Concat(slices.Collect(maps.Values(q.descriptors))...) {
		_ = unix.Close(descriptor)
	}
	clear(q.descriptors)
}

// adoptQueues takes ownership of descriptors.
func (i *tunInterface) adoptQueues(descriptors []int) (err error) {
	for _, descriptor := range descriptors {
		queue, queueErr := newFrameReader(descriptor)
		if err = errors.Join(err, queueErr); queueErr == nil {
			i.queues = append(i.queues, queue)
		}
	}
	return err
}

// ListQueueFiles returns the queues of all devices, for the next program's InheritedQueues. Those of a closed device are invalid.
func (s *DeviceSet) ListQueueFiles() (files []syscall.RawConn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, device := range append(slices.Collect(maps.Values(s.segments)), s.defaultDevice) {
		for _, queue := range device.current.Load().queues {
			files = append(files, queue.rawConn)
		}
	}
	return files
}
