package forwarder

import (
	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/mesh"
)

// maxQueuedPadding bounds the padding packets that wait to be sent.
const maxQueuedPadding = 1024

// ReadCounters implements mesh.DataPlane.
func (f *Forwarder) ReadCounters(path mesh.Path) mesh.DataCounters {
	return f.options.Codec.ReadCounters(path)
}

// SendPadding implements mesh.DataPlane.
func (f *Forwarder) SendPadding(path mesh.Path, packetCount int) {
	for range packetCount {
		select {
		case f.paddingPaths <- path:
		default:
		}
	}
}

func (f *Forwarder) runPadding() {
	output, padding := f.newTransmitter(new(trafficCounter)), make([]byte, f.options.MTU)
	for path := range f.paddingPaths {
		output.sendPayload(datapath.Route{Path: path}, padding)
		output.flush()
	}
}

// isPadding distinguishes padding from an IP packet, whose first byte is never 0.
func isPadding(payload []byte) bool { return len(payload) > 0 && payload[0] == 0 }
