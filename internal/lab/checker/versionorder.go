package checker

import (
	"fmt"
	"sort"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/mesh"
)

// checkVersionOrder checks P2 on every applied version, every decision and every acknowledged edit.
func (c *checker) checkVersionOrder() {
	c.checkAppliedVersions()
	c.checkCommitOrder()
	for _, site := range c.model.History.ListSiteIDs() {
		c.checkDecisionVersions(site)
	}
	c.checkLostDisks()
}

// checkAppliedVersions checks that no gateway's applied version decreases and that a version has one content everywhere.
func (c *checker) checkAppliedVersions() {
	type content struct {
		digest string
		site   mesh.SiteID
	}
	contents := map[uint64]content{}
	for _, site := range c.model.History.ListSiteIDs() {
		var newest history.AppliedVersion
		for _, applied := range c.model.History.Site(site).Versions {
			c.VersionOrder.Checked++
			if _, isKnown := contents[applied.Version]; !isKnown {
				contents[applied.Version] = content{digest: applied.Digest, site: site}
			}
			if applied.Version < newest.Version {
				c.addViolation(&c.VersionOrder, applied.Time, site,
					fmt.Sprintf("applied version %d after it applied version %d at %v", applied.Version, newest.Version, newest.Time))
				continue
			}
			newest = applied
			if first := contents[applied.Version]; first.digest != applied.Digest {
				c.addViolation(&c.VersionOrder, applied.Time, site, fmt.Sprintf("version %d has digest %s, but digest %s at %s",
					applied.Version, applied.Digest, first.digest, c.model.Topology.Site(first.site).Name))
			}
		}
	}
}

// checkCommitOrder checks that acknowledged edits have distinct versions, in an order that agrees with real time.
func (c *checker) checkCommitOrder() {
	var observed versionObservations
	editIDs := map[uint64]string{}
	for _, edit := range c.model.History.ListEdits() {
		if edit.Outcome != history.EditAcknowledged {
			continue
		}
		c.VersionOrder.Checked++
		newest := observed.findNewestBefore(edit.RequestTime - c.model.History.Run.ClockUncertainty)
		if otherID, isTaken := editIDs[edit.Version]; isTaken && otherID != edit.ID {
			c.addViolation(&c.VersionOrder, edit.ReplyTime, edit.Site,
				fmt.Sprintf("edits %q and %q were both acknowledged as version %d", otherID, edit.ID, edit.Version))
		} else if !isTaken && edit.Version < newest.version {
			c.addViolation(&c.VersionOrder, edit.ReplyTime, edit.Site,
				fmt.Sprintf("edit %q, requested at %v, became version %d, but version %d was acknowledged at %v",
					edit.ID, edit.RequestTime, edit.Version, newest.version, newest.time))
		}
		editIDs[edit.Version] = edit.ID
		observed.add(versionObservation{time: edit.ReplyTime, version: edit.Version})
	}
}

// checkDecisionVersions checks that no decision of site uses a version below one that site had already
// reported, by applying it or by deciding under it. That holds for provisional decisions too.
func (c *checker) checkDecisionVersions(site mesh.SiteID) {
	records := c.model.History.Site(site)
	var observed versionObservations
	versions := records.Versions
	for _, event := range records.FlowEvents {
		if !isDecision(&event) {
			continue
		}
		for ; len(versions) > 0 && versions[0].Time <= event.Time; versions = versions[1:] {
			observed.add(versionObservation{time: versions[0].Time, version: versions[0].Version})
		}
		c.VersionOrder.Checked++
		flow := flowLog{FlowLog: &history.FlowLog{Flow: &records.Flows[event.Number], Source: site}}
		window := c.getEffectWindow(&flow, history.SiteFlowEvent{Site: site, FlowEvent: &event})
		if newest := observed.findNewestBefore(window.Start); event.Version < newest.version {
			c.addFlowViolation(&c.VersionOrder, event.Time, site, &flow,
				fmt.Sprintf("%s under version %d, but the gateway reported version %d at %v", event.Kind, event.Version, newest.version, newest.time))
		}
		observed.add(versionObservation{time: event.Time, version: event.Version})
	}
}

func isDecision(event *history.FlowEvent) bool {
	return event.Kind == history.FlowPlaced || event.Kind == history.FlowMoved
}

type versionObservation struct {
	time    time.Duration
	version uint64
}

// versionObservations holds the observations that raised the highest version, in time order.
type versionObservations []versionObservation

func listAcknowledgedVersions(h *history.History) (acknowledged versionObservations) {
	for _, edit := range h.ListEdits() {
		if edit.Outcome == history.EditAcknowledged {
			acknowledged.add(versionObservation{time: edit.ReplyTime, version: edit.Version})
		}
	}
	return acknowledged
}

// add includes next, which must not precede an earlier observation.
func (o *versionObservations) add(next versionObservation) {
	if len(*o) == 0 || next.version > (*o)[len(*o)-1].version {
		*o = append(*o, next)
	}
}

// findNewestBefore returns the highest version that was observed strictly before instant, or the zero value.
func (o *versionObservations) findNewestBefore(instant time.Duration) versionObservation {
	count := sort.Search(len(*o), func(index int) bool { return (*o)[index].time >= instant })
	if count == 0 {
		return versionObservation{}
	}
	return (*o)[count-1]
}
