package forwarder

import (
	"context"

	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/dataplane/pmtu"
	"pathmesh.example/pathmesh/internal/mesh"
)

// maxQueuedPadding bounds the padding packets that wait to be sent.
const maxQueuedPadding = 1024

// ReadCounters implements mesh.DataPlane.
func (f *Forwarder) ReadCounters(path mesh.Path) mesh.DataCounters {
	return f.options.Codec.ReadCounters(path)
}

// SendPadding implements mesh.DataPlane. The packets are no larger than pmtu.BaseSize, so
// that a path which only has a smaller MTU than it had does not fail before discovery adapts.
func (f *Forwarder) SendPadding(path mesh.Path, packetCount int) {
	for range packetCount {
		select {
		case f.paddingPaths <- path:
		default:
		}
	}
}

func (f *Forwarder) runPadding(ctx context.Context) {
	for output := f.newTransmitter(nil); ; output.flush() {
		select {
		case <-ctx.Done():
			return
		case path := <-f.paddingPaths:
			if output.selectRoute(datapath.Route{Path: path}) {
				output.appendPadding(min(output.maxDatagramSize, pmtu.BaseSize))
			}
		}
	}
}

// appendPadding adds a datagram of datagramSize, which the receiver discards, on the current route.
func (t *transmitter) appendPadding(datagramSize int) {
	t.scratch = append(t.scratch[:0], make([]byte, datagramSize-t.hop.Overhead)...)
	t.appendDatagram(t.scratch)
}
