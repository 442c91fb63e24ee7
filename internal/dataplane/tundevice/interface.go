package tundevice

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"sync"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
	"golang.zx2c4.com/wireguard/tun"
)

const cloneDevicePath = "/dev/net/tun"

// MaxQueueCount bounds the goroutines that encrypt, and those that decrypt for one uplink and urgency.
// More would mostly wait for the lock of an uplink's scheduler.
const MaxQueueCount = 8

// deviceQueueLength holds one host's burst, or its flood while the process waits for a CPU, because an overflow drops the
// packets of all hosts alike. The queue adds little delay, since the reader runs ahead of the forwarding (see forwarder/egress.go).
const deviceQueueLength = 8192

// MaxSegmentCount is the device's gso_max_segs. The kernel itself splits a packet that has more segments.
const MaxSegmentCount = 128

// tunInterface is the open files of one network interface.
type tunInterface struct {
	index  int
	queues []*frameReader
	// outputs are detached from the interface's queues. The kernel would otherwise move each flow to the queue that wrote its replies.
	outputs []*tunOutput
	// sharedOutput is a duplicate of the first queue, for as long as there are no outputs. It may be nil.
	sharedOutput *tunOutput
}

// tunOutput coalesces and writes packets for one goroutine at a time.
type tunOutput struct {
	mutex sync.Mutex
	// descriptor is open until device, which takes 2 MB and enables the interface's offloads, owns it. It is -1 after that or Close.
	descriptor int
	device     tun.Device
}

// openDevice is tun.CreateTUN without its monitoring goroutines, which wake the process every second.
func (o *tunOutput) openDevice() error {
	if o.device != nil {
		return nil
	}
	descriptor := o.descriptor
	if o.descriptor = -1; descriptor < 0 {
		return os.ErrClosed
	}
	device, _, err := tun.CreateUnmonitoredTUNFromFD(descriptor)
	if err == nil {
		o.device = device
	}
	return err
}

func (o *tunOutput) Close() error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	descriptor := o.descriptor
	if o.descriptor = -1; descriptor >= 0 {
		return unix.Close(descriptor)
	} else if o.device == nil {
		return nil
	}
	return o.device.Close()
}

func (i *tunInterface) Write(buffers [][]byte, offset int) (int, error) {
	output := i.lockOutput()
	defer output.mutex.Unlock()
	if err := output.openDevice(); err != nil {
		return 0, err
	}
	return output.device.Write(buffers, offset)
}

func (i *tunInterface) WriteFrame(frame []byte) error {
	output := i.lockOutput()
	defer output.mutex.Unlock()
	if err := output.openDevice(); err != nil {
		return err
	}
	_, err := output.device.File().Write(frame)
	return err
}

// lockOutput waits only if all outputs are in use.
func (i *tunInterface) lockOutput() *tunOutput {
	if len(i.outputs) == 0 {
		i.sharedOutput.mutex.Lock()
		return i.sharedOutput
	}
	for _, output := range i.outputs {
		if output.mutex.TryLock() {
			return output
		}
	}
	output := i.outputs[rand.N(len(i.outputs))]
	output.mutex.Lock()
	return output
}

func (i *tunInterface) Close() (err error) {
	if i.sharedOutput != nil {
		err = i.sharedOutput.Close()
	}
	for _, output := range i.outputs {
		err = errors.Join(err, output.Close())
	}
	for _, queue := range i.queues {
		err = errors.Join(err, queue.file.Close())
	}
	return err
}

// createInterface continues with the inherited queues of the interface, if there are any. isLazy suits the many devices
// of the segments: it leaves the offloads off until the first write, and continues with the interface of a process that has crashed.
func createInterface(name string, mtu, queueCount int, isLazy bool, inherited []int) (*tunInterface, error) {
	created := new(tunInterface)
	err := created.adoptQueues(inherited)
	if len(inherited) == 0 && isLazy {
		err = created.addQueue(name, 0)
	} else if len(inherited) == 0 {
		err = created.addQueue(name, unix.IFF_TUN_EXCL)
	}
	switch {
	case errors.Is(err, os.ErrPermission):
		return nil, fmt.Errorf("create TUN device %q, which requires CAP_NET_ADMIN: %w", name, err)
	case errors.Is(err, unix.EBUSY):
		return nil, fmt.Errorf("create TUN device %q: a network interface with that name exists", name)
	case err != nil:
		return nil, fmt.Errorf("create TUN device %q: %w", name, err)
	}
	if isLazy && queueCount == 1 && len(created.queues) == 1 {
		err = created.shareQueue()
	} else if err = created.openFiles(name, queueCount); err == nil && !isLazy {
		err = created.outputs[0].openDevice()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open %d queues of TUN device %q: %w", queueCount, name, err), created.Close())
	}
	link, err := netlink.LinkByName(name)
	if err == nil {
		created.index = link.Attrs().Index
		err = netlink.LinkSetTxQLen(link, deviceQueueLength)
	}
	if err == nil && isLazy {
		// The default discipline would allocate rings of deviceQueueLength for all 256 possible queues: 50 MB. The device has its own.
		err = netlink.QdiscReplace(&netlink.GenericQdisc{
			QdiscAttrs: netlink.QdiscAttrs{LinkIndex: created.index, Parent: netlink.HANDLE_ROOT}, QdiscType: "noqueue",
		})
	}
	if err == nil {
		_, err = configureInterface(name, created.index, mtu)
	}
	if err == nil && isLazy {
		err = created.setPersistence(true)
	}
	if err != nil {
		return nil, errors.Join(err, created.Close())
	}
	return created, nil
}

// openFiles brings both queues and outputs to count.
func (i *tunInterface) openFiles(name string, count int) (err error) {
	for err == nil && len(i.queues) < count {
		err = i.addQueue(name, 0)
	}
	for err == nil && len(i.outputs) < count {
		err = i.addOutput(name)
	}
	return err
}

func (i *tunInterface) addQueue(name string, flags uint16) error {
	descriptor, _, err := openQueue(name, flags)
	if err != nil {
		return err
	}
	queue, err := newFrameReader(descriptor)
	if err == nil {
		i.queues = append(i.queues, queue)
	}
	return err
}

func (i *tunInterface) addOutput(name string) error {
	descriptor, request, err := openQueue(name, 0)
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_DETACH_QUEUE)
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETQUEUE, request); err != nil {
		return errors.Join(err, unix.Close(descriptor))
	}
	i.outputs = append(i.outputs, &tunOutput{descriptor: descriptor})
	return nil
}

// configureInterface changes only what differs, because each change is a notification that leads to another call.
// isPresent is false if the interface with index has gone or has another name.
func configureInterface(name string, index, mtu int) (isPresent bool, err error) {
	link, err := netlink.LinkByIndex(index)
	if _, isMissing := errors.AsType[netlink.LinkNotFoundError](err); isMissing || err == nil && link.Attrs().Name != name {
		return false, nil
	}
	if err == nil && (link.Attrs().MTU != mtu || link.Attrs().Flags&net.FlagUp == 0) {
		err = errors.Join(netlink.LinkSetMTU(link, mtu), netlink.LinkSetGSOMaxSegs(link, MaxSegmentCount), netlink.LinkSetUp(link))
	}
	if err != nil {
		return true, fmt.Errorf("bring up TUN device %q with MTU %d: %w", name, mtu, err)
	}
	return true, nil
}

// openQueue returns a non-blocking descriptor of a new queue, and a request that names the interface.
func openQueue(name string, flags uint16) (descriptor int, request *unix.Ifreq, err error) {
	if request, err = unix.NewIfreq(name); err != nil {
		return 0, nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR | unix.IFF_MULTI_QUEUE | flags)
	if descriptor, err = unix.Open(cloneDevicePath, unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0); err != nil {
		return 0, nil, &os.PathError{Op: "open", Path: cloneDevicePath, Err: err}
	}
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return 0, nil, errors.Join(err, unix.Close(descriptor))
	}
	return descriptor, request, nil
}
