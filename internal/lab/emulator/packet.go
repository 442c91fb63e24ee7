package emulator

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"time"

	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

// packet is a datagram inside the emulator.
type packet struct {
	tunnel   underlay.Tunnel
	sendTime time.Duration
	// dueTime is when the packet arrives. It is 0 until the packet has been transmitted.
	dueTime time.Duration
	// source is the sender's socket address before transmission, and its public endpoint afterwards.
	source      netip.AddrPort
	destination netip.AddrPort
	payload     []byte
}

// frameHeaderSize is the size of a packet's fields in a frame between hosts. They are big-endian:
// send time (8 bytes), due time (8), source (4 + 2) and destination (4 + 2). The payload follows.
const frameHeaderSize = 28

// getNextSite returns the site whose host runs the packet's next stage.
func (p *packet) getNextSite() mesh.SiteID {
	if p.dueTime == 0 {
		return p.tunnel.From.Site
	}
	return p.tunnel.To.Site
}

// resolveTunnel sets p.tunnel and reports whether both endpoints belong to uplinks.
func (p *packet) resolveTunnel(plan underlay.AddressPlan) bool {
	from, isSourceKnown := plan.LookupUplink(p.source.Addr())
	to, isDestinationKnown := plan.LookupUplink(p.destination.Addr())
	p.tunnel = underlay.Tunnel{From: from, To: to}
	return isSourceKnown && isDestinationKnown
}

func (p *packet) appendFrame(frame []byte) []byte {
	frame = binary.BigEndian.AppendUint64(frame, uint64(p.sendTime))
	frame = binary.BigEndian.AppendUint64(frame, uint64(p.dueTime))
	for _, endpoint := range [...]netip.AddrPort{p.source, p.destination} {
		octets := endpoint.Addr().As4()
		frame = binary.BigEndian.AppendUint16(append(frame, octets[:]...), endpoint.Port())
	}
	return append(frame, p.payload...)
}

func parseEndpoint(field []byte) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte(field)), binary.BigEndian.Uint16(field[4:]))
}

func parseFrame(frame []byte, plan underlay.AddressPlan) (packet, error) {
	if len(frame) < frameHeaderSize {
		return packet{}, fmt.Errorf("packet frame length %d, expected at least %d", len(frame), frameHeaderSize)
	}
	p := packet{
		sendTime:    time.Duration(binary.BigEndian.Uint64(frame)),
		dueTime:     time.Duration(binary.BigEndian.Uint64(frame[8:])),
		source:      parseEndpoint(frame[16:]),
		destination: parseEndpoint(frame[22:]),
		payload:     frame[frameHeaderSize:],
	}
	if !p.resolveTunnel(plan) {
		return packet{}, fmt.Errorf("packet from %s to %s belongs to no site", p.source, p.destination)
	}
	return p, nil
}

// RecordDroppedFrame takes a frame of Options.ForwardPacket that may have been lost between two hosts. It does not retain frame.
func (e *Emulator) RecordDroppedFrame(frame []byte) error {
	p, err := parseFrame(frame, e.plan)
	if err == nil {
		e.recordDrop(&p, min(e.options.Now(), max(p.sendTime, p.dueTime)+maxBacklog))
	}
	return err
}

// InjectPacket takes a frame from another host's Options.ForwardPacket. It does not retain frame.
func (e *Emulator) InjectPacket(frame []byte) error {
	p, err := parseFrame(frame, e.plan)
	if err != nil {
		return err
	}
	if !e.isLocal[p.getNextSite()] {
		return fmt.Errorf("packet from %s to %s belongs to no site of this host", p.source, p.destination)
	}
	if e.isCutOff(&p) {
		return nil
	}
	shard := e.shards[e.options.Sockets.sharding.selectShard(p.tunnel)]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	shard.injected.addPacket(p)
	return nil
}
