package config

import (
	"fmt"
	"iter"

	"pathmesh.example/pathmesh/internal/mesh"
)

// A planned site has no key yet. Its name, prefixes and endpoints are reserved and checked like those of any other,
// but it has no paths and no role. An edit or an enrollment installs it by setting its key, which nothing removes again.

// levelRollout adds planned sites.
const levelRollout FeatureLevel = 4

// IsPlanned reports whether s has no key yet.
func (s *Site) IsPlanned() bool { return s.PublicKey == PublicKey{} }

// IsInstalled reports whether s, which may be nil, has a gateway.
func (s *Site) IsInstalled() bool { return s != nil && !s.IsPlanned() }

// InstalledSites iterates over the sites that are not planned, in ID order.
func (v *inventory) InstalledSites() iter.Seq[*Site] {
	return func(yield func(*Site) bool) {
		for _, site := range v.sites {
			if site.IsInstalled() && !yield(site) {
				return
			}
		}
	}
}

// InstalledSiteCount returns the number of sites that are not planned.
func (v *inventory) InstalledSiteCount() int { return len(v.sitesByKey) }

// PlannedSiteCount returns the number of planned sites.
func (v *inventory) PlannedSiteCount() int { return v.SiteCount() - v.InstalledSiteCount() }

// GetInstalledSite returns a different site for each index below InstalledSiteCount, in no meaningful order.
func (v *inventory) GetInstalledSite(index int) mesh.SiteID { return mesh.SiteID(v.sitesByKey[index]) }

func (c *Config) checkPlannedSiteLevel() error {
	if c.FeatureLevel >= levelRollout || c.PlannedSiteCount() == 0 {
		return nil
	}
	return fmt.Errorf("a site without a public_key is a planned site, which %w", c.newLevelError(levelRollout))
}
