package transport

import (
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
func (t *Transport) sendRelayed(now mesh.Time, p *peer, path mesh.Path, urgency mesh.Urgency, message []byte) bool {
	relay := t.ensurePeer(now, path.Relay)
	hasFirstLeg := t.prepareTunnel(now, relay, path.FirstLeg())
	hasSession := t.prepareSession(now, p, path)
	if !hasFirstLeg {
		if setup := t.ensureSetup(now, relay); !slices.Contains(setup.relayedSites, path.Site) {
			setup.relayedSites = append(setup.relayedSites, path.Site)
		}
	}
	if !hasFirstLeg || !hasSession {
		return false
	}
	t.sendThroughRelay(relay, p.current, path, urgency, message)
	return true
}

// sendThroughRelay sends message in the end-to-end session s. relay must have a session.
func (t *Transport) sendThroughRelay(relay *peer, s *session, path mesh.Path, urgency mesh.Urgency, message []byte) {
	packet := t.sealMessage(t.packetBuffer[:0], s, path, urgency, message)
	t.sendDirect(relay, path.FirstLeg(), urgency, t.encodeRelayMessage(wire.MessageRelayRequest, path.SecondLeg(), packet))
}

// encodeRelayMessage returns a message that is valid until the next call.
func (t *Transport) encodeRelayMessage(messageType wire.MessageType, otherLeg mesh.Path, packet []byte) []byte {
	return wire.AppendRelayedPacket(t.carrierBuffer[:0], messageType, wire.RelayedPacket{OtherLeg: otherLeg, Packet: packet})
}

// relayHandshakePacket sends packet on the relayed path, and sets up the first leg for the packets that will follow.
func (t *Transport) relayHandshakePacket(now mesh.Time, path mesh.Path, packet []byte) {
	relay := t.ensurePeer(now, path.Relay)
	t.prepareTunnel(now, relay, path.FirstLeg())
	t.sendSetupMessage(now, relay, path.FirstLeg(), wire.GetUrgency(packet),
		t.encodeRelayMessage(wire.MessageRelayRequest, path.SecondLeg(), packet))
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
		t.counters.RateLimited++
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
		t.counters.UnknownPath++
	case messageType == wire.MessageSignalRequest && t.isRemoteSite(leg.Site) && len(relayed.Packet) <= wire.MaxSetupPacketSize:
		t.counters.RelayedPackets++
		t.forwardSignal(now, t.ensurePeer(now, leg.Site), leg.Remote, wire.SignalDelivery{Source: from.source, Packet: relayed.Packet})
	case messageType == wire.MessageRelayRequest && t.isValidPath(leg):
		t.counters.RelayedPackets++
		t.forwardPacket(now, from.path, leg, header, relayed.Packet)
	default:
		t.counters.UnknownPath++
	}
	return nil
}

// forwardPacket relays packet from inboundLeg to outboundLeg. If that leg must first be set up, the packet waits for it.
func (t *Transport) forwardPacket(now mesh.Time, inboundLeg, outboundLeg mesh.Path, header wire.PacketHeader, packet []byte) {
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
	}
	if !isReady {
		t.holdMessage(now, target, outboundLeg, header.Urgency, message)
	}
}
