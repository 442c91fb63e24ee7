package forwarder

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
)

const (
	// deviceOffset is the space that the device needs before each packet, for its offload header.
	deviceOffset = 16
	// deviceBufferSize lets the device coalesce packets in place. The kernel backs only the pages that are used.
	deviceBufferSize = deviceOffset + 1<<16 - 1
	// deviceBufferStride is not a multiple of the page size, so that the packets of a batch use different cache sets.
	deviceBufferStride     = 1<<16 + 23*64
	deviceErrorLogInterval = time.Minute
)

// allocateSparse allocates outside the heap if it can, because the garbage collector would let garbage grow by the unused pages too.
func allocateSparse(size int) (memory []byte, freeMemory func()) {
	memory, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return make([]byte, size), func() {}
	}
	_ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE) // A huge page would back 2 MiB at the first packet.
	return memory, func() { _ = unix.Munmap(memory) }
}

func newDeviceBuffers(count int) (buffers [][]byte, freeBuffers func()) {
	memory, freeBuffers := allocateSparse(count * deviceBufferStride)
	buffers = make([][]byte, count)
	for index := range buffers {
		buffers[index] = memory[index*deviceBufferStride:][:deviceBufferSize:deviceBufferSize]
	}
	return buffers, freeBuffers
}

// deviceWriter writes to the devices, and works around kernels that mishandle coalesced writes. It is safe for concurrent use.
type deviceWriter struct {
	counters            *counters
	logger              *slog.Logger
	isCoalescingRefused atomic.Bool
	errorLog            rate.Sometimes
}

// writeDevice delivers packets to the hosts of output. The device coalesces those of one call, and may reorder buffers.
// It returns false if the device refused them all.
func (d *deviceWriter) writeDevice(output *lan, buffers [][]byte) (isDelivered bool) {
	if len(buffers) > 1 && d.isCoalescingRefused.Load() {
		for index := range buffers {
			isDelivered = d.writeDevice(output, buffers[index:index+1]) || isDelivered
		}
		return isDelivered
	}
	writtenSize, err := output.device.Write(buffers, deviceOffset)
	if err == nil {
		return true
	}
	// The device does not say how many packets a failed write held, so a partial failure counts as one.
	if writtenSize == 0 {
		d.counters.countDrops(DropOutputError, uint64(len(buffers)))
	} else {
		d.counters.countDrop(DropOutputError)
	}
	d.reportDeviceError(err, len(buffers))
	return writtenSize > 0
}

// writeFrames is writeDevice for the frames of coalescer.
func (d *deviceWriter) writeFrames(output *lan, coalescer *ippacket.Coalescer) (isDelivered bool) {
	for frame, segmentCount := range coalescer.TakeFrames() {
		if err := output.device.WriteFrame(frame); err == nil {
			isDelivered = true
		} else {
			d.counters.countDrops(DropOutputError, uint64(segmentCount))
			d.reportDeviceError(err, segmentCount)
		}
	}
	return isDelivered
}

// reportDeviceError takes the error of a write of packetCount packets.
func (d *deviceWriter) reportDeviceError(err error, packetCount int) {
	// Some stable kernels of August 2024 reject every coalesced write.
	if packetCount > 1 && errors.Is(err, unix.EINVAL) && !d.isCoalescingRefused.Swap(true) {
		d.logger.Warn("the kernel refuses coalesced packets, so the forwarder writes them singly, which is slower", "error", err)
	}
	d.errorLog.Do(func() { d.logger.Warn("writing to the TUN device failed", "error", err) })
}

// mayCoalesce is false for VXLAN and Geneve, which kernels up to 6.8.4 drop when they are coalesced.
func mayCoalesce(tuple policy.FiveTuple) bool {
	const vxlanPort, linuxVXLANPort, genevePort = 4789, 8472, 6081
	port := tuple.Destination.Port()
	return tuple.Protocol != policy.ProtocolUDP || (port != vxlanPort && port != linuxVXLANPort && port != genevePort)
}

// deviceBatch collects the packets for one LAN. It is not safe for concurrent use.
type deviceBatch struct {
	output    *lan
	buffers   [][]byte
	usedCount int // of buffers
	// segments holds the TCP segments without checksums. They are written before packets, which the device itself coalesces.
	segments ippacket.Coalescer
	packets  [][]byte
	// tcpPortMask has a bit for the ports of each TCP packet in packets, which a later segment of its flow must not overtake.
	tcpPortMask uint64
}

func getPortBit(tuple *policy.FiveTuple) uint64 {
	return 1 << ((tuple.Source.Port() + tuple.Destination.Port()) % 64)
}

// addPacket takes the packet at the end of buffer, which is the first unused one and has deviceOffset bytes before it.
func (w *ingress) addPacket(output *lan, buffer []byte) {
	b, portBit := &w.batch, getPortBit(&w.header.Tuple)
	isSegment := w.header.HasOmittedChecksum(buffer[deviceOffset:])
	if output != b.output || isSegment && b.tcpPortMask&portBit != 0 {
		index := b.usedCount
		w.flushPackets()
		b.output, b.buffers[0], b.buffers[index] = output, b.buffers[index], b.buffers[0] // so that no later datagram overwrites it
	}
	w.received.addPacket(buffer[deviceOffset:])
	if !isSegment {
		if b.packets = append(b.packets, buffer); w.header.Tuple.Protocol == policy.ProtocolTCP {
			b.tcpPortMask |= portBit
		}
	} else if !b.segments.AddSegment(buffer[deviceOffset-ippacket.OffloadHeaderSize:], &w.header, !w.deviceWriter.isCoalescingRefused.Load()) {
		return
	}
	b.usedCount++
}

// writeBatch returns false if the device has refused all packets of a batch that had any.
func (d *deviceWriter) writeBatch(b *deviceBatch) (isDelivered bool) {
	isDelivered = b.usedCount == 0 || d.writeFrames(b.output, &b.segments)
	if len(b.packets) > 0 {
		isDelivered = d.writeDevice(b.output, b.packets) || isDelivered
	}
	b.packets, b.usedCount, b.tcpPortMask = b.packets[:0], 0, 0
	return isDelivered
}
