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

// Device is the part of a TUN device that carries packets. See tun.Device.
type Device interface {
	Read(buffers [][]byte, sizes []int, offset int) (packetCount int, err error)
	Write(buffers [][]byte, offset int) (int, error)
	// HasQueuedPacket reports whether Read would return at once. It must not be called concurrently with itself or Read.
	HasQueuedPacket() bool
	Close() error
}

func createInterface(name string, mtu int) (*tunInterface, error) {
	device, err := createDevice(name)
	switch {
	case errors.Is(err, os.ErrPermission):
		return nil, fmt.Errorf("create TUN device %q, which requires CAP_NET_ADMIN: %w", name, err)
	case errors.Is(err, unix.EBUSY):
		return nil, fmt.Errorf("create TUN device %q: a network interface with that name exists", name)
	case err != nil:
		return nil, fmt.Errorf("create TUN device %q: %w", name, err)
	}
	link, err := netlink.LinkByName(name)
	if err == nil {
		_, err = configureInterface(name, link.Attrs().Index, mtu)
	}
	if err != nil {
		return nil, errors.Join(err, device.Close())
	}
	return &tunInterface{Device: device, index: link.Attrs().Index}, nil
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

// createDevice is tun.CreateTUN without its monitoring goroutines, which wake the process every second.
func createDevice(name string) (Device, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR | unix.IFF_TUN_EXCL)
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
