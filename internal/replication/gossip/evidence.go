package gossip

import (
	"fmt"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// announcementLifetime spans several probes or update notices of a site that is still reachable.
const announcementLifetime = 5 * time.Second

// announcement is the highest version that a site has recently stated.
type announcement struct {
	site    mesh.SiteID
	version uint64
	expiry  mesh.Time
}

func (a *announcement) record(now mesh.Time, site mesh.SiteID, version uint64) {
	if version >= a.version || now >= a.expiry {
		*a = announcement{site: site, version: version, expiry: now.Add(announcementLifetime)}
	}
}

// IsBehind reports whether a site has recently stated a version above the active one.
func (g *Gossip) IsBehind(now mesh.Time) bool {
	return g.announcement.version > g.current.config.Version && now < g.announcement.expiry
}

// FindLaterVersion returns the evidence of the highest version above the active one, or the zero value.
func (g *Gossip) FindLaterVersion(now mesh.Time) (evidence wire.VersionEvidence) {
	active, announced := g.current.config, &g.announcement
	if site := active.Site(announced.site); site != nil && g.IsBehind(now) {
		evidence.Version = announced.version
		evidence.Description = fmt.Sprintf("%.64s reports version %d, which has not yet arrived", site.Name, announced.version)
	}
	if g.lostVersion > max(active.Version, evidence.Version) {
		evidence.Version = g.lostVersion
		evidence.Description = fmt.Sprintf("%.64s applied version %d before it lost its data", active.Site(g.options.Site).Name, g.lostVersion)
	}
	return evidence
}

// GetLostVersion returns the version that this gateway is known to have applied, if its log lacked that at the start, or 0.
func (g *Gossip) GetLostVersion() uint64 { return g.lostVersion }

// HasLostData reports whether the data is lost or new, and neither a quorum nor an operator has confirmed it since.
func (g *Gossip) HasLostData() bool { return g.confirmation.lossReason != "" }

// IsSigned reports whether the active version has its signatures. That of a genesis file has none, and cannot be passed on.
func (g *Gossip) IsSigned() bool { return hasSignatures(&g.current.certificate) }

// ListRecentEdits returns the last edits that this gateway applied to reach the active version, oldest first. The caller must not modify them.
func (g *Gossip) ListRecentEdits() [][]byte { return g.current.recentEdits }
