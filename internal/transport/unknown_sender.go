package transport

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// unknownSenderLifetime tolerates the loss of two consecutive retries of a handshake.
	unknownSenderLifetime = 3*maxRetryInterval + minRetryInterval
	// minUnknownInitiationInterval bounds the key exchanges for initiations without a valid tag.
	minUnknownInitiationInterval = 100 * time.Millisecond
)

// unknownSenderRecord holds the last mesh.UnknownSender.
type unknownSenderRecord struct {
	sender         mesh.UnknownSender
	version        uint64 // that lacks sender
	receiveTime    mesh.Time
	decryptionTime mesh.Time
}

// FindUnknownSender returns a sender that a replica has recently rejected under the active version, or the zero value.
func (t *Transport) FindUnknownSender(now mesh.Time) mesh.UnknownSender {
	if record := &t.unknownSender; record.version == t.config.Version && isRecent(now, record.receiveTime, unknownSenderLifetime) {
		return record.sender
	}
	return mesh.UnknownSender{}
}

// recordUnknownSender takes a packet that was rejected for its site, its uplinks or its tag. Only a replica uses the record.
//
// An initiation shows whether its sender is of this mesh and past version 1, so no other setup packet counts.
// A site that still has a session with an earlier process sends none for minutes, and its packets cannot be checked.
func (t *Transport) recordUnknownSender(now mesh.Time, from *arrival, header wire.PacketHeader, packet []byte) {
	site, record := from.path.Site, &t.unknownSender
	isRemoved := site <= t.config.MaxSiteID() && t.config.Site(site) == nil
	if isRemoved || !t.config.IsReplica(t.site) {
		return
	}
	sender := mesh.UnknownSender{Site: site, Source: from.source}
	if header.Type == wire.PacketInitiation && !isRecent(now, record.decryptionTime, minUnknownInitiationInterval) {
		record.decryptionTime, sender.IsOfMesh = now, t.isInitiationOfLaterVersion(packet)
	}
	if sender.IsOfMesh || header.Type == wire.PacketControl && t.isOfUnknownSession(site, packet) && !t.FindUnknownSender(now).IsOfMesh {
		record.sender, record.version, record.receiveTime = sender, t.config.Version, now
	}
}

func (t *Transport) isOfUnknownSession(site mesh.SiteID, packet []byte) bool {
	header, ok := wire.ParseSessionHeader(packet)
	p := t.peers.Get(site)
	return ok && !isVersionProbe(packet) && (p == nil || p.findSession(header.KeyID) == nil)
}

// isInitiationOfLaterVersion reports whether packet was encrypted for the local key and this mesh, by whatever key,
// and does not state that its sender runs version 1.
func (t *Transport) isInitiationOfLaterVersion(packet []byte) bool {
	setup, ok := wire.ParseSetupPacket(packet)
	received, err := wire.ParseHandshake(setup.Body)
	if !ok || err != nil {
		return false
	}
	noiseState, err := t.identity.newNoiseState(&staticSecret{}, received.ID, false)
	if err != nil {
		return false
	}
	payload, _, _, err := noiseState.ReadMessage(nil, received.NoiseMessage)
	if err != nil {
		return false
	}
	parameters, err := wire.ParseSessionParameters(payload)
	return err == nil && !parameters.RunsFirstVersion
}
