package transport

import (
	"bytes"
	"fmt"
	"slices"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// A relayed packet is an ordinary end-to-end packet inside a message of each leg's
// own session. The relay authenticates both of its neighbors and cannot decrypt the packet.
//
// Handshake packets and signals may instead travel in an envelope, a setup packet.
// The sessions of both legs and the end-to-end session are thus set up in parallel.

// Envelopes can be replayed, so those of each peer have a budget.
const (
	envelopesPerSecond = 1000
	envelopeBurst      = 1000
)

// sendRelayed is Send for a valid relayed path to p.
func (t *Transport) sendRelayed(now mesh.Time, p *peer, path mesh.Path, urgency mesh.Urgency, class mesh.MessageClass, message []byte) bool {
	if !t.prepareSession(now, p, path) { // The initiation also sets up the first leg.
		return false
	}
	return t.chargeMessage(now, p, class) &&
		t.sendOnFirstLeg(now, path, class, t.sealMessage(t.packetBuffer[:0], p.current, path, urgency, message), isPartOfTransfer(message))
}

// sendThroughRelay sends the end-to-end packet on the first leg of path. It returns false if it knows that it could not.
func (t *Transport) sendThroughRelay(now mesh.Time, path mesh.Path, class mesh.MessageClass, packet []byte) bool {
	return t.sendOnFirstLeg(now, path, class, packet, false)
}

func (t *Transport) sendOnFirstLeg(now mesh.Time, path mesh.Path, class mesh.MessageClass, packet []byte, isTransfer bool) bool {
	if t.isForeign(path.Relay) {
		packet := bytes.Clone(packet)
		t.handOff(now, path.Relay, func(now mesh.Time, owner *Transport) { owner.sendOnFirstLeg(now, path, class, packet, isTransfer) })
		return true
	}
	relay, leg := t.ensurePeer(now, path.Relay), path.FirstLeg()
	isReady := t.prepareTunnel(now, relay, leg)
	if !isReady {
		if setup := t.ensureSetup(now, relay); !slices.Contains(setup.relayedSites, path.Site) {
			setup.relayedSites = append(setup.relayedSites, path.Site)
		}
	}
	if !t.chargeRelay(now, relay, class) {
		return false
	}
	message := t.encodeRelayMessage(wire.MessageRelayRequest, path.SecondLeg(), packet)
	if header, ok := wire.ParsePacketHeader(packet); ok && header.Type.IsHandshake() {
		t.sendSetupMessage(now, relay, leg, header.Urgency, message)
	} else if ok && isReady {
		t.sendOnTunnel(relay, leg, t.sealMessage(t.datagramBuffer[:0], relay.current, leg, header.Urgency, message), isTransfer)
	}
	return isReady
}

// encodeRelayMessage returns a message that is valid until the next call.
func (t *Transport) encodeRelayMessage(messageType wire.MessageType, otherLeg mesh.Path, packet []byte) []byte {
	return wire.AppendRelayedPacket(t.carrierBuffer[:0], messageType, wire.RelayedPacket{OtherLeg: otherLeg, Packet: packet})
}

// sendSetupMessage sends a relay message that holds a handshake packet or a signal on the direct path.
// It uses an envelope unless p has recently shown that it holds a session.
func (t *Transport) sendSetupMessage(now mesh.Time, p *peer, path mesh.Path, urgency mesh.Urgency, message []byte) {
	p.useTime = now
	if p.isSessionLive(now) {
		t.sendDirect(p, path, urgency, message)
	} else if t.ensureSecret(p) {
		t.sendDatagram(p, path, p.getEndpoint(path), t.sealSetupPacket(t.datagramBuffer[:0], p, path, wire.PacketEnvelope, urgency, message))
	}
}

// handleEnvelope processes the message of an envelope whose tag is valid.
func (t *Transport) handleEnvelope(now mesh.Time, p *peer, from *arrival, message []byte) error {
	if !p.envelopeBudget.takeToken(now, envelopesPerSecond, envelopeBurst) {
		t.counters.Rejected[RejectRateLimited]++
		return nil
	}
	// The source is unproven. It serves for an answer in another envelope, and does not open the tunnel.
	if !p.getTunnel(from.path).isOpen(now) {
		t.setEndpoint(p, from.path, from.source)
	}
	return t.handleRelayMessage(now, from, message, true)
}

// handleRelayMessage processes a message with the layout of wire.RelayedPacket.
func (t *Transport) handleRelayMessage(now mesh.Time, from *arrival, message []byte, isFromEnvelope bool) error {
	relayed, err := wire.ParseRelayedPacket(message)
	if err != nil {
		return err
	}
	messageType, leg := wire.MessageType(message[0]), relayed.OtherLeg
	header, ok := wire.ParsePacketHeader(relayed.Packet)
	needsSession := !header.Type.IsHandshake() && messageType != wire.MessageSignalRequest
	if !ok || !from.isDirect() || (needsSession && isFromEnvelope) {
		return fmt.Errorf("%w: relay message type %d cannot hold packet type %d on path %+v",
			wire.ErrMalformed, messageType, header.Type, from.path)
	}
	switch {
	case messageType == wire.MessageRelayDelivery:
		t.receivePacket(now, &arrival{path: mesh.JoinLegs(from.path, leg), time: from.time}, header, relayed.Packet)
	case !t.local.Relay || header.Sender != from.path.Site || leg.Site == from.path.Site:
		t.counters.Rejected[RejectUnknownPath]++
	case messageType == wire.MessageSignalRequest && header.Urgency == mesh.Urgent && now.Sub(from.time) > maxSignalQueueTime:
		t.counters.Rejected[RejectRateLimited]++ // Its sender repeats it, so it need not lengthen the backlog.
	case messageType == wire.MessageSignalRequest && t.isRemoteSite(leg.Site) && len(relayed.Packet) <= wire.MaxSetupPacketSize:
		t.counters.RelayedPackets++
		t.forwardSignal(now, leg.Site, leg.Remote, wire.SignalDelivery{Source: from.source, Packet: relayed.Packet})
	case messageType == wire.MessageRelayRequest && now.Sub(from.time) > mesh.MaxMeasurementAge:
		t.counters.Rejected[RejectExpired]++ // A probe's timestamps wrap, so its receiver could take it as fresh.
	case messageType == wire.MessageRelayRequest && needsSession && from.time < t.capacity.resumeTime:
		// Probes that a pause has held would complete their round trips, and hide from the path's ends that it delivered nothing.
		t.counters.Rejected[RejectExpired]++
	case messageType == wire.MessageRelayRequest && t.isValidPath(leg):
		t.counters.RelayedPackets++
		t.forwardPacket(now, from.path, leg, header, relayed.Packet)
	default:
		t.counters.Rejected[RejectUnknownPath]++
	}
	return nil
}

// forwardPacket relays packet from inboundLeg to outboundLeg. If that leg must first be set up, the packet waits for it.
func (t *Transport) forwardPacket(now mesh.Time, inboundLeg, outboundLeg mesh.Path, header wire.PacketHeader, packet []byte) {
	if t.isForeign(outboundLeg.Site) {
		packet := bytes.Clone(packet)
		t.handOff(now, outboundLeg.Site, func(now mesh.Time, owner *Transport) {
			owner.forwardPacket(now, inboundLeg, outboundLeg, header, packet)
		})
		return
	}
	target := t.ensurePeer(now, outboundLeg.Site)
	// Only the ends of a relayed path know its flows, and they do not probe an idle one.
	if m := target.getTunnel(outboundLeg).mapping; m != nil {
		m.signalBackoff.flowRequestTime = now
	}
	isReady := t.prepareTunnel(now, target, outboundLeg)
	message := t.encodeRelayMessage(wire.MessageRelayDelivery, inboundLeg, packet)
	if header.Type.IsHandshake() {
		t.sendSetupMessage(now, target, outboundLeg, header.Urgency, message)
		isReady = target.getTunnel(outboundLeg).isOpen(now)
	} else if isReady {
		t.sendDirect(target, outboundLeg, header.Urgency, message)
		target.forwarded.recordMessage(now, inboundLeg, outboundLeg, message)
		t.counters.RelayTimes[inboundLeg.Local], t.counters.RelayTimes[outboundLeg.Local] = now, now
	}
	if !isReady {
		t.holdMessage(now, target, outboundLeg, header.Urgency, message)
	}
}
