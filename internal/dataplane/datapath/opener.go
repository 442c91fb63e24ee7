package datapath

import (
	"encoding/binary"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/duplicate"
	"pathmesh.example/pathmesh/internal/dataplane/marking"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/transport"
	"pathmesh.example/pathmesh/internal/wire"
)

// Opener authenticates and decapsulates datagrams. It is not safe for concurrent use.
type Opener struct {
	codec      *Codec
	scratch    transport.CipherScratch
	receipt    Receipt // of the last plaintext
	leg        *stream // of the last datagram that crossed a relay
	generation uint64  // of the codec, when lastFound was found
	lastFound  *stream
}

// NewOpener returns an Opener.
func (c *Codec) NewOpener() *Opener { return &Opener{codec: c} }

// Open processes a datagram that arrived on uplink at arrivalTime, which is 0 if unknown.
// ok is false if it is malformed, forged or replayed.
//
// If route.IsTransit, payload is the part of datagram to pass to a Sealer with that route.
// Otherwise payload is buffer with the plaintext appended, and route.Path leads back to its sender.
// buffer must not overlap datagram.
func (o *Opener) Open(
	buffer []byte, uplink mesh.UplinkIndex, arrivalTime mesh.Time, datagram []byte,
) (payload []byte, route Route, ok bool) {
	header, ok := wire.ParseSessionHeader(datagram)
	if !ok || header.ReceiverUplink != uplink {
		return nil, Route{}, false
	}
	path, size := header.Tunnel(), len(datagram)
	if !isEndToEnd(header.Type) {
		legType, envelope := header.Type, datagram
		var otherLeg mesh.Path
		datagram, otherLeg = o.openLeg(header, datagram)
		header, ok = wire.ParseSessionHeader(datagram)
		if !ok || !isEndToEnd(header.Type) {
			return nil, Route{}, false
		}
		if legType == wire.PacketDataToRelay {
			route = Route{Path: otherLeg, InboundLeg: path, IsTransitProbe: header.Type == wire.PacketPathProbe}
			route.Priority, route.IsCopy = readLegClass(envelope)
			return datagram, route, header.Sender == path.Site && otherLeg.Site != path.Site
		}
		path = mesh.JoinLegs(path, otherLeg)
	}
	if len(datagram) < directOverhead {
		return nil, Route{}, false
	}
	payload, stream := o.openPacket(buffer, path, header, datagram, directHeaderSize)
	if stream == nil {
		return nil, Route{}, false
	}
	stream.state.mtu.RecordReceived(size)
	_, counter := splitCounter(header.Counter)
	sendTime := timestamp(binary.BigEndian.Uint32(datagram[wire.SessionHeaderSize:]))
	o.receipt = Receipt{stream: stream, counter: counter, sendTime: sendTime, arrivalTime: arrivalTime}
	return payload, Route{Path: path, IsProbe: header.Type == wire.PacketPathProbe}, true
}

// DuplicateFilter returns the filter for the process that sent the last plaintext that Open returned.
func (o *Opener) DuplicateFilter() *duplicate.Filter { return &o.receipt.stream.session.duplicates }

// ECNMonitor returns the monitor for the path of the last plaintext that Open returned.
func (o *Opener) ECNMonitor() *marking.ECNMonitor { return &o.receipt.stream.state.ecn }

// MarkValidator returns the validator for the path of the last plaintext that Open returned.
func (o *Opener) MarkValidator() *marking.Validator { return &o.receipt.stream.state.marks }

// Receipt returns that of the last plaintext that Open returned, for CountDeliveries.
func (o *Opener) Receipt() Receipt { return o.receipt }

// ListArrivingDSCPs returns the DSCP with which the last plaintext was sent, and those that its path has delivered lately.
func (o *Opener) ListArrivingDSCPs(now mesh.Time) marking.DSCPSet {
	state := o.receipt.stream.state
	return marking.NewDSCPSet(o.receipt.stream.dscp) | state.counters.listArrivingDSCPs(now) | state.relayed.listArrivingDSCPs(now)
}

// RecordLegDSCP notes the arrival of the DSCP that the relay gave the last plaintext, whose path must be relayed.
func (o *Opener) RecordLegDSCP(now mesh.Time) {
	if o.leg.dscp != 0 {
		o.leg.counters.mutex.Lock()
		o.leg.class.deliveryTime = now
		o.leg.counters.mutex.Unlock()
	}
}

// readLegClass takes a datagram that openLeg has accepted.
func readLegClass(datagram []byte) (priority uint8, isCopy bool) {
	switch code := datagram[wire.SessionHeaderSize+wire.RelayLegSize-1] >> legPriorityShift; {
	case code == 0 || code >= legCopyOffset+mesh.PriorityCount:
		return policy.DefaultPriority, false
	case code > mesh.PriorityCount:
		return code - legCopyOffset, true
	default:
		return code - 1, false
	}
}

// openLeg returns the packet inside a datagram to or from a relay, or nil.
func (o *Opener) openLeg(header wire.SessionHeader, datagram []byte) (packet []byte, otherLeg mesh.Path) {
	if len(datagram) < legOverhead || (header.Type != wire.PacketDataToRelay && header.Type != wire.PacketDataFromRelay) {
		return nil, mesh.Path{}
	}
	tagOffset := len(datagram) - wire.TagSize
	_, stream := o.openPacket(nil, header.Tunnel(), header, datagram, tagOffset)
	if stream == nil {
		return nil, mesh.Path{}
	}
	o.leg = stream
	body := datagram[wire.SessionHeaderSize:tagOffset]
	return body[wire.RelayLegSize:], wire.DecodeRelayLeg([wire.RelayLegSize]byte(body))
}

// openPacket authenticates packet and appends the decryption of packet[ciphertextOffset:] to buffer.
// It returns the packet's stream, or nil if the packet is forged or replayed. Only an authenticated packet creates state.
func (o *Opener) openPacket(
	buffer []byte, path mesh.Path, header wire.SessionHeader, packet []byte, ciphertextOffset int,
) ([]byte, *stream) {
	session, key, stream := o.findStream(path, header)
	if session == nil {
		return nil, nil
	}
	nonce := newNonce(header, path.Reverse(o.codec.site))
	plaintext, err := session.keys.ReceiveCipher.Open(&o.scratch, buffer, nonce, packet[ciphertextOffset:], packet[:ciphertextOffset])
	if err != nil {
		return nil, nil
	}
	if stream == nil {
		stream = o.codec.ensureStream(session, key)
	}
	if _, counter := splitCounter(header.Counter); !stream.acceptCounter(counter) {
		return nil, nil
	}
	return plaintext, stream
}

// findStream is Codec.findReceiveStream without its lock, which all cores share, for consecutive packets of one stream.
func (o *Opener) findStream(path mesh.Path, header wire.SessionHeader) (*session, streamKey, *stream) {
	generation := o.codec.generation.Load()
	if last := o.lastFound; last != nil && generation == o.generation && last.session.keys.ReceiveKeyID == header.KeyID &&
		last.streamKey == newReceiveKey(path, header) {
		return last.session, last.streamKey, last
	}
	found, key, stream := o.codec.findReceiveStream(path, header)
	o.generation, o.lastFound = generation, stream
	return found, key, stream
}
