package forwarder

import (
	"errors"
	"fmt"
	"net"
	"os"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
	"golang.zx2c4.com/wireguard/tun"
)

const cloneDevicePath = "/dev/net/tun"

// maxQueueCount bounds the goroutines that encrypt. More would mostly wait for the lock of an uplink's scheduler.
const maxQueueCount = 8

// Device is the part of a TUN device that carries packets. See tun.Device.
type Device interface {
	// Queues returns the same queues at each call. All packets of a flow are in one.
	Queues() []DeviceQueue
	Write(buffers [][]byte, offset int) (int, error)
	Close() error
}

// DeviceQueue is one source of a Device's packets. It is not safe for concurrent use.
type DeviceQueue interface {
	Read(buffers [][]byte, sizes []int, offset int) (packetCount int, err error)
	// HasQueuedPacket reports whether Read would return at once.
	HasQueuedPacket() bool
}

// tunInterface is the open files of one network interface.
type tunInterface struct {
	index  int
	queues []*batchingDevice
	// output is detached from the interface's queues. The kernel would otherwise move each flow to the queue that wrote its replies.
	output *batchingDevice
}

func (i *tunInterface) Close() error {
	err := i.output.Close()
	for _, queue := range i.queues {
		err = errors.Join(err, queue.Close())
	}
	return err
}

func createInterface(name string, mtu, queueCount int) (*tunInterface, error) {
	output, err := openQueue(name, unix.IFF_TUN_EXCL)
	switch {
	case errors.Is(err, os.ErrPermission):
		return nil, fmt.Errorf("create TUN device %q, which requires CAP_NET_ADMIN: %w", name, err)
	case errors.Is(err, unix.EBUSY):
		return nil, fmt.Errorf("create TUN device %q: a network interface with that name exists", name)
	case err != nil:
		return nil, fmt.Errorf("create TUN device %q: %w", name, err)
	}
	created := &tunInterface{output: output}
	if err := created.attachQueues(name, queueCount); err != nil {
		return nil, errors.Join(fmt.Errorf("open %d queues of TUN device %q: %w", queueCount, name, err), created.Close())
	}
	link, err := netlink.LinkByName(name)
	if err == nil {
		created.index = link.Attrs().Index
		_, err = configureInterface(name, created.index, mtu)
	}
	if err != nil {
		return nil, errors.Join(err, created.Close())
	}
	return created, nil
}

func (i *tunInterface) attachQueues(name string, queueCount int) error {
	for range queueCount {
		queue, err := openQueue(name, 0)
		if err != nil {
			return err
		}
		i.queues = append(i.queues, queue)
	}
	request, err := unix.NewIfreq(name)
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_DETACH_QUEUE)
	controlErr := i.output.rawConn.Control(func(descriptor uintptr) { err = unix.IoctlIfreq(int(descriptor), unix.TUNSETQUEUE, request) })
	return errors.Join(controlErr, err)
}

// configureInterface changes only what differs, because each change is a notification that leads to another call.
// isPresent is false if the interface with index has gone or has another name.
func configureInterface(name string, index, mtu int) (isPresent bool, err error) {
	link, err := netlink.LinkByIndex(index)
	if _, isMissing := errors.AsType[netlink.LinkNotFoundError](err); isMissing || err == nil && link.Attrs().Name != name {
		return false, nil
	}
	if err == nil && (link.Attrs().MTU != mtu || link.Attrs().Flags&net.FlagUp == 0) {
		err = errors.Join(netlink.LinkSetMTU(link, mtu), netlink.LinkSetGSOMaxSegs(link, deviceBatchSize), netlink.LinkSetUp(link))
	}
	if err != nil {
		return true, fmt.Errorf("bring up TUN device %q with MTU %d: %w", name, mtu, err)
	}
	return true, nil
}

// openQueue is tun.CreateTUN without its monitoring goroutines, which wake the process every second.
func openQueue(name string, flags uint16) (*batchingDevice, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR | unix.IFF_MULTI_QUEUE | flags)
	descriptor, err := unix.Open(cloneDevicePath, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: cloneDevicePath, Err: err}
	}
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	device, _, err := tun.CreateUnmonitoredTUNFromFD(descriptor)
	if err != nil {
		return nil, err
	}
	return newBatchingDevice(device)
}

// isDeviceFailure distinguishes a failed read, which is permanent, from a malformed offload header.
func isDeviceFailure(err error) bool {
	_, isPathError := errors.AsType[*os.PathError](err)
	return isPathError || errors.Is(err, os.ErrClosed)
}
