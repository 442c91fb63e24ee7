package pathgroup

import "pathmesh.example/pathmesh/internal/mesh"

// After a reboot, a remote site holds the forgotten members for OrphanTimeout. Until then, a tuple that looks new may have a path
// and a dwell time there. A flag in the store extends that doubt to a process that starts before it has ended.
// A site that holds no such members says so in its first answer, which ends the doubt about it.

func (t *Table) startDoubt() {
	if flag := t.directory.store.doubtFlag; t.options.HasLostState || *flag != 0 {
		*flag, t.doubtEnd = 1, mesh.Never
	}
}

func (t *Table) advanceDoubt(now mesh.Time) {
	switch {
	case t.doubtEnd == mesh.Never && !t.isCatchingUp:
		t.doubtEnd = now.Add(OrphanTimeout)
	case t.doubtEnd != 0 && now >= t.doubtEnd:
		*t.directory.store.doubtFlag, t.doubtEnd = 0, 0
	}
}

// HasLostState reports whether the local site has rebooted within about OrphanTimeout.
func (t *Table) HasLostState() bool { return t.doubtEnd != 0 }

// MayHaveForgottenFlows reports whether MayBeForgotten is true for any site.
func (t *Table) MayHaveForgottenFlows(now mesh.Time) bool {
	return t.HasLostState() || now < t.adoptionDoubtEnd
}

// MayBeForgotten reports whether site may hold flows that the local site has forgotten. A new flow then needs QueryTuple first.
func (t *Table) MayBeForgotten(now mesh.Time, site mesh.SiteID) bool {
	state := t.sites[site]
	if state == nil {
		return t.HasLostState()
	}
	return !state.hasNoOrphans && (t.HasLostState() || now < state.doubtEnd)
}
