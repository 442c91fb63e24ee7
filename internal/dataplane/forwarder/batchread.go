package forwarder

import (
	"errors"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
	"golang.zx2c4.com/wireguard/tun"
)

// batchingDevice reads the packets that are already queued together, as long as the buffers
// have room for an offloaded one. They then share one send, which costs several reads.
type batchingDevice struct {
	tun.Device
	rawConn syscall.RawConn

	// The callback for rawConn, allocated once, and its result.
	pollInput  func(descriptor uintptr)
	isReadable bool
}

func newBatchingDevice(device tun.Device) (*batchingDevice, error) {
	rawConn, err := device.File().SyscallConn()
	if err != nil {
		return nil, errors.Join(err, device.Close())
	}
	d := &batchingDevice{Device: device, rawConn: rawConn}
	d.pollInput = func(descriptor uintptr) {
		request, timeout := unix.PollFd{Fd: int32(descriptor), Events: unix.POLLIN}, unix.Timespec{}
		_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&request)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
		d.isReadable = request.Revents == unix.POLLIN
	}
	return d, nil
}

// Read implements DeviceQueue. Calls must be serialized.
func (d *batchingDevice) Read(buffers [][]byte, sizes []int, offset int) (packetCount int, err error) {
	for {
		count, err := d.Device.Read(buffers[packetCount:], sizes[packetCount:], offset)
		packetCount += count
		// An offloaded packet is a batch already, and is sent while it is in the CPU's cache.
		if err != nil || count > 1 || len(buffers)-packetCount <= deviceBatchSize || !d.HasQueuedPacket() {
			return packetCount, err
		}
	}
}

// HasQueuedPacket implements DeviceQueue.
func (d *batchingDevice) HasQueuedPacket() bool {
	return d.rawConn.Control(d.pollInput) == nil && d.isReadable
}
