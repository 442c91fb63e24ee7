package forwarder

const (
	// deviceOffset is the space that the device needs before each packet, for its offload header.
	deviceOffset = 16
	// deviceBufferSize lets the device coalesce packets in place. The kernel backs only the pages that are used.
	deviceBufferSize = deviceOffset + 1<<16 - 1
	// deviceBufferStride is not a multiple of the page size, so that the packets of a batch use different cache sets.
	deviceBufferStride = 1<<16 + 23*64
)

func newDeviceBuffers(count int) [][]byte {
	buffers, memory := make([][]byte, count), make([]byte, count*deviceBufferStride)
	for index := range buffers {
		buffers[index] = memory[index*deviceBufferStride:][:deviceBufferSize:deviceBufferSize]
	}
	return buffers
}

func (f *Forwarder) writeDevice(buffers [][]byte) {
	if _, err := f.options.Device.Write(buffers, deviceOffset); err != nil {
		f.countDrop(DropOutputError)
	}
}
