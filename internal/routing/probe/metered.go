package probe

import (
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
)

// CountMeteredOnlyEnds returns at how many ends of the path every unmetered uplink is down.
func (m *Monitor) CountMeteredOnlyEnds(now mesh.Time) (count uint8) {
	if !hasUnmeteredUplink(m.shard.site, m.shard.announcedStatus.Down) {
		count++
	}
	if !hasUnmeteredUplink(m.Peer.Site, m.Peer.getUplinkStatus(now).Down) {
		count++
	}
	return count
}

// HasOnlyMeteredUplinks reports whether every unmetered uplink of the local site is down.
func (p *Prober) HasOnlyMeteredUplinks() bool {
	return !hasUnmeteredUplink(p.Site(), p.UplinkStatus().Down)
}

func hasUnmeteredUplink(site *config.Site, excluded mesh.UplinkSet) bool {
	for index := range site.Uplinks {
		if !site.Uplinks[index].Metered && !excluded.Contains(mesh.UplinkIndex(index)) {
			return true
		}
	}
	return false
}

// DependsOnCongestedCellular reports whether a metered path to the peer is congested, and one end has no unmetered uplink left.
func (p *Peer) DependsOnCongestedCellular(now mesh.Time) bool {
	return slices.ContainsFunc(p.Monitors(), func(monitor *Monitor) bool {
		return monitor.shard.isCongestedAndMetered(now, monitor) && monitor.CountMeteredOnlyEnds(now) > 0
	})
}
