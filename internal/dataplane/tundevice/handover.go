package tundevice

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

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

// adoptQueues takes ownership of descriptors. The outputs are among them, because detaching a new one waits for the kernel's RCU.
func (i *tunInterface) adoptQueues(descriptors []int) (err error) {
	for _, descriptor := range descriptors {
		if request := new(unix.Ifreq); unix.IoctlIfreq(descriptor, unix.TUNGETIFF, request) == nil && request.Uint16()&unix.IFF_DETACH_QUEUE != 0 {
			i.outputs = append(i.outputs, &tunOutput{descriptor: descriptor})
			continue
		}
		queue, queueErr := newFrameReader(descriptor)
		if err = errors.Join(err, queueErr); queueErr == nil {
			i.queues = append(i.queues, queue)
		}
	}
	return err
}

// VisitDescriptors calls visit with each open queue of all devices, for the next program's InheritedQueues. It is valid during that call.
func (s *Set) VisitDescriptors(visit func(descriptor uintptr)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, device := range append(slices.Collect(maps.Values(s.segments)), s.defaultDevice) {
		current := device.current.Load()
		for _, queue := range current.queues {
			_ = queue.rawConn.Control(visit) // It fails only for a closed file.
		}
		for _, output := range current.outputs {
			output.visitDescriptor(visit)
		}
	}
}

func (o *tunOutput) visitDescriptor(visit func(descriptor uintptr)) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.descriptor >= 0 {
		visit(uintptr(o.descriptor))
	} else if o.device != nil {
		if rawConn, err := o.device.File().SyscallConn(); err == nil {
			_ = rawConn.Control(visit)
		}
	}
}

// StopReading ends the readers of all devices. The kernel then queues their packets for the next program.
func (s *Set) StopReading() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, device := range append(slices.Collect(maps.Values(s.segments)), s.defaultDevice) {
		device.isReadingStopped.Store(true)
		device.stopReading()
		for _, queue := range device.current.Load().queues {
			_ = queue.file.SetReadDeadline(time.Unix(1, 0)) // It fails only for a closed file.
		}
	}
}
