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

// recordUnknownSender takes a packet that was rejected for its site or its tag. Only a replica uses the record.
func (t *Transport) recordUnknownSender(now mesh.Time, from *arrival, packet []byte) {
	site, record := from.path.Site, &t.unknownSender
	isRemoved := site <= t.config.MaxSiteID() && t.config.Site(site) == nil
	if isRemoved || !t.config.IsReplica(t.site) {
		return
	}
	sender := mesh.UnknownSender{Site: site, Source: from.source}
	setup, isSetup := wire.ParseSetupPacket(packet)
	if isSetup && setup.Type == wire.PacketInitiation && !isRecent(now, record.decryptionTime, minUnknownInitiationInterval) {
		record.decryptionTime, sender.IsOfMesh = now, t.canDecryptInitiation(setup.Body)
	}
	if sender.IsOfMesh || !t.FindUnknownSender(now).IsOfMesh {
		record.sender, record.version, record.receiveTime = sender, t.config.Version, now
	}
}

// canDecryptInitiation reports whether body was encrypted for the local key and this mesh, by whatever key.
func (t *Transport) canDecryptInitiation(body []byte) bool {
	received, err := wire.ParseHandshake(body)
	if err != nil {
		return false
	}
	noiseState, err := t.identity.newNoiseState(&staticSecret{}, received.ID, false)
	if err != nil {
		return false
	}
	_, _, _, err = noiseState.ReadMessage(nil, received.NoiseMessage)
	return err == nil
}
