package replica

import (
	"cmp"
	"fmt"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// Five empty disks look like a first boot, and five old ones like a power cut. Only what other gateways send tells them apart.
// So no group forms below a version of which there is evidence, and one that has formed at version 1 takes no edit.

const (
	// maxEvidenceWait bounds the wait of a founder whose own data is intact, because any site can state a version.
	maxEvidenceWait = 20 * time.Second

	laterVersionAdvice = "if that lasts, install the output of `pathmesh export-genesis --local` from the gateway with the highest version " +
		"as the replicas' genesis file, and run `pathmesh replica restore`; its --allow-loss discards that version"
)

// evidenceCache spares each status the locks of the transport.
type evidenceCache struct {
	evidence wire.VersionEvidence
	expiry   mesh.Time
}

func (r *Replica) advanceEvidence(now mesh.Time) {
	if now >= r.laterVersion.expiry {
		r.laterVersion = evidenceCache{evidence: r.collectEvidence(now), expiry: now.Add(statusInterval)}
	}
}

func (r *Replica) collectEvidence(now mesh.Time) wire.VersionEvidence {
	evidence, version := r.versions.FindLaterVersion(now), r.versions.Config().Version
	if evidence.Version != 0 || version > 1 && !r.versions.HasLostData() {
		return evidence
	}
	// A packet that anybody can send must not stop a group that runs.
	sender := r.options.Peers.FindUnknownSender(now)
	if !sender.IsOfMesh && (sender.Site == 0 || r.recovery == nil || !r.versions.HasLostData()) {
		return evidence
	}
	origin := "through a relay"
	if sender.Source.IsValid() {
		origin = "from " + sender.Source.String()
	}
	return wire.VersionEvidence{
		Version:     version + 1,
		Description: fmt.Sprintf("a gateway that version %d does not know sends as site ID %d %s", version, sender.Site, origin),
	}
}

// describeLaterVersion returns the evidence of a version above version that any replica in contact has, or "".
func (r *Replica) describeLaterVersion(now mesh.Time, version uint64) string {
	highest := r.laterVersion.evidence
	for _, status := range r.listPeerStatuses(now) {
		if status.LaterVersion.Version > highest.Version {
			highest = status.LaterVersion
		}
	}
	if highest.Version <= version {
		return ""
	}
	return highest.Description + ": " + laterVersionAdvice
}

// describeFault returns why the member must neither confirm its version nor propose an edit, or "".
func (m *member) describeFault(now mesh.Time) string {
	if m.state.config.Version > 1 {
		return m.lostVersionDetail
	}
	return cmp.Or(m.replica.describeLaterVersion(now, m.replica.versions.Config().Version), m.lostVersionDetail)
}
