package pathgroup

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// An update takes the path of the latest decision first, and the other live paths in turn after its timeouts.

// preferPath makes path the first to be tried for its site, which must have queued items.
func (o *outbox) preferPath(path mesh.Path) {
	p := o.peers[path.Site]
	p.preferredPath, p.avoidsPreferred, p.attempt = path, false, 0
}

// suggestPath is preferPath for a routine change, which does not end the long timeouts of a silent site.
func (o *outbox) suggestPath(path mesh.Path) {
	attempt := o.peers[path.Site].attempt
	o.preferPath(path)
	o.peers[path.Site].attempt = attempt
}

// recordArrival notes a message on path. After a restart or an outage, that may be the only path known to deliver.
func (o *outbox) recordArrival(now mesh.Time, path mesh.Path) {
	if p := o.peers[path.Site]; p != nil {
		if p.arrivalPath = path; p.attempt >= lossAttempt && p.preferredPath != path {
			p.preferredPath, p.avoidsPreferred = path, false
			o.retryNow(now, path.Site)
		}
	}
}

// AvoidPath reports that path is suspect. The records that have taken it, such as those of its newest flows, take another at once.
func (t *Table) AvoidPath(now mesh.Time, path mesh.Path) {
	if p := t.outbox.peers[path.Site]; p != nil && p.preferredPath == path && !p.avoidsPreferred {
		p.avoidsPreferred = true
		t.outbox.retryNow(now, path.Site)
	}
}

// selectPath alternates between the path of the last decision, which P6 relies on, and the live paths, because that one may have died since.
func (o *outbox) selectPath(now mesh.Time, p *peer, urgency mesh.Urgency) (path mesh.Path, timeout time.Duration) {
	path, roundTrip, isLive := o.prober.SelectControlPath(now, p.site, p.attempt/2)
	if !isLive {
		path = p.arrivalPath
	}
	if path.Site == 0 || p.attempt%2 == 0 && p.preferredPath.Site != 0 && !p.avoidsPreferred {
		path = p.preferredPath
	}
	switch {
	case !isLive && urgency == mesh.Routine:
		p.attempt = max(p.attempt, lossAttempt)
		return path, silentTimeout
	case p.attempt > 0 || !isLive:
		return path, min(time.Duration(p.attempt/2+1)*retryStep, maxRetryTimeout)
	case urgency == mesh.Urgent:
		return path, min(roundTrip+urgentMargin, maxFirstTimeout)
	}
	return path, min(roundTrip+routineMargin, maxFirstTimeout)
}

func (o *outbox) hasLivePath(now mesh.Time, site mesh.SiteID) bool {
	_, _, isLive := o.prober.SelectControlPath(now, site, 0)
	return isLive
}

// listOtherPaths returns up to maxExtraPathCount paths of the owned groups and members in items, other than sentPath.
// P6 counts from the time at which a flow's own path delivers, and the preferred path is that of only one group.
func listOtherPaths(items []sentItem, sentPath mesh.Path) (paths []mesh.Path) {
	for _, sent := range items {
		group, _ := sent.item.(*Group)
		if member, isMember := sent.item.(*Member); isMember {
			group = member.group
		}
		if group == nil || !group.IsOwned || len(paths) == maxExtraPathCount {
			continue
		}
		if path := group.Paths.Primary; path != sentPath && !slices.Contains(paths, path) {
			paths = append(paths, path)
		}
	}
	return paths
}
