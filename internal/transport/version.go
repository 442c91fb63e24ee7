package transport

import (
	"bytes"
	"fmt"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// Each release speaks a range of wire versions. A setup packet states it, so that a peer can be refused without a key
// exchange. A session uses the highest common version, by the encrypted session parameters.

const (
	// mismatchLifetime outlasts several version probes, so a mismatch is reported for as long as it lasts.
	mismatchLifetime = 30 * time.Second
	// versionProbeInterval is the number of unanswered initiations per version probe.
	versionProbeInterval = 4
)

// versionMismatch is the last refusal of a peer for its wire version.
type versionMismatch struct {
	description string
	time        mesh.Time
}

// acceptVersions reports whether remote, the range of the authenticated peer p, overlaps the local one.
func (t *Transport) acceptVersions(now mesh.Time, p *peer, remote wire.VersionRange) bool {
	var description string
	switch {
	case remote.Highest < t.versions.Lowest:
		description = fmt.Sprintf("site %s runs an older release, with wire version %d; this release needs at least %d: upgrade that site",
			p.site.Name, remote.Highest, t.versions.Lowest)
	case remote.Lowest > t.versions.Highest:
		description = fmt.Sprintf("site %s runs a newer release, which needs wire version %d; this release has at most %d: upgrade this site",
			p.site.Name, remote.Lowest, t.versions.Highest)
	default:
		return true
	}
	if !p.hasVersionMismatch {
		t.logger.Error("peer refused", "reason", description)
	}
	t.counters.Rejected[RejectUnknownVersion]++
	p.hasVersionMismatch, t.mismatch = true, versionMismatch{description: description, time: now}
	return false
}

// sendVersionProbe sends a packet of no session on the direct path. A peer that drops the initiations
// for their version answers it with an initiation of its own, whose version can then be reported.
func (t *Transport) sendVersionProbe(p *peer, path mesh.Path) {
	header := wire.SessionHeader{
		PacketHeader: wire.NewPacketHeader(wire.PacketControl, t.site, path, mesh.Routine), KeyID: p.getInitiation().keyID,
	}
	t.sendDatagram(p, path, p.getEndpoint(path), append(wire.AppendSessionHeader(nil, header), make([]byte, 1+wire.TagSize)...))
}

// isVersionProbe reports whether the control packet is one of sendVersionProbe.
func isVersionProbe(packet []byte) bool { return bytes.HasSuffix(packet, make([]byte, wire.TagSize)) }

// DescribeVersionMismatch returns why a peer was recently refused for its release, or "".
func (t *Transport) DescribeVersionMismatch(now mesh.Time) string {
	if !isRecent(now, t.mismatch.time, mismatchLifetime) {
		return ""
	}
	return t.mismatch.description
}

// GetWireVersion returns the version of the current session with site, or 0 if there is none.
// A message that a later version adds may be sent only if the result is at least that version.
func (t *Transport) GetWireVersion(site mesh.SiteID) uint8 {
	if p := t.peers.Get(site); p != nil && p.current != nil {
		return p.current.keys.WireVersion
	}
	return 0
}

// GetMaxFeatureLevel returns the highest feature level that site stated in its current session, or 0 if there is none.
func (t *Transport) GetMaxFeatureLevel(site mesh.SiteID) config.FeatureLevel {
	if p := t.peers.Get(site); p != nil && p.current != nil {
		return p.current.keys.PeerFeatureLevel
	}
	return 0
}
