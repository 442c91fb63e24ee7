package pathgroup

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// minRestartInterval limits how often a site's updates alone can make the table visit and resend all that concerns it.
const minRestartInterval = time.Second

// siteState is what the table holds for one remote site.
type siteState struct {
	groups       []*Group // the owned groups that lead there, and its mirrors
	inboundCount int
	adoptedCount int // of the groups that it has ever returned to this process

	processNonce     uint64    // of the sequence numbers of its updates; 0 until the first
	nextRestartTime  mesh.Time // before which an update with another nonce is dropped
	removals         removalLog
	orphanExpiryTime mesh.Time // of the members that it has not sent again since its restart
	orphanCount      int       // of those members
	answerTime       mesh.Time // of its last answer to a query
	hasNoOrphans     bool      // it has answered that it holds no flow that the local site has forgotten
	doubtEnd         mesh.Time // OrphanTimeout after it last returned a group that the local site had forgotten
}

func (t *Table) getSiteState(site mesh.SiteID) *siteState {
	if t.sites[site] == nil {
		t.sites[site] = new(siteState)
	}
	return t.sites[site]
}

func (s *siteState) addGroup(group *Group) {
	group.siteIndex, s.groups = len(s.groups), append(s.groups, group)
}

func (s *siteState) removeGroup(group *Group) {
	lastIndex := len(s.groups) - 1
	last := s.groups[lastIndex]
	last.siteIndex, s.groups[group.siteIndex], s.groups[lastIndex] = group.siteIndex, last, nil
	s.groups = s.groups[:lastIndex]
}

// HandlePeerReady reports that a session with site has been established, or that a path to it has become live.
func (t *Table) HandlePeerReady(now mesh.Time, site mesh.SiteID) { t.outbox.retryNow(now, site) }

// HandlePeerRestart reports that site runs a new process, which may have lost its state. It gets all of its mirrors, and all owned records.
func (t *Table) HandlePeerRestart(now mesh.Time, site mesh.SiteID) {
	t.updateMirrors(now)
	state := t.getSiteState(site)
	state.processNonce, state.removals, state.orphanExpiryTime = 0, removalLog{}, now.Add(OrphanTimeout)
	state.orphanCount, state.nextRestartTime = state.inboundCount, now.Add(minRestartInterval)
	for _, group := range state.groups {
		if !group.IsOwned {
			group.recordSequence = 0
			for _, member := range group.members {
				member.recordSequence = 0
			}
			t.outbox.enqueueChange(now, site, group, mesh.Urgent)
		}
	}
	t.sendOwnedState(now, state)
	t.outbox.retryNow(now, site)
}

func (t *Table) sendOwnedState(now mesh.Time, state *siteState) {
	for _, group := range state.groups {
		if group.IsOwned {
			t.resendEpoch(now, group)
			t.sendMembers(now, group)
		}
	}
}
