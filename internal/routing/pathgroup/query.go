package pathgroup

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// A gateway that has rebooted, or has taken over from another, sees flows whose beginning it missed.
// It asks the sites that could hold such a flow for its group and its initiator.

const (
	// queryExpiryInterval is the resolution of the timeouts of queries.
	queryExpiryInterval = 50 * time.Millisecond
	// maxHolderAge is for how long an answer stands while other sites are awaited. Its site may have restarted since.
	maxHolderAge = time.Second
)

// Answer is the result of a query.
type Answer struct {
	Key mesh.ConnectionKey
	// Site is the one that knows the connection. It is 0 if none does, and Initiator and Cookie are then zero.
	Site      mesh.SiteID
	Initiator mesh.Initiator
	Cookie    uint64
	// HasLostState means that a site may have forgotten the connection. IsIncomplete means that a site did not answer in time.
	HasLostState, IsIncomplete bool
	// IsUnconfirmed means that the present site of the group has not named it for the connection within maxHolderAge.
	IsUnconfirmed bool

	handle Handle
}

type query struct {
	answer          Answer
	timeout         time.Duration
	deadline        mesh.Time
	holderSite      mesh.SiteID // the last that has named a group which leads to it
	holderTime      mesh.Time
	packetTime      mesh.Time     // of the connection's last packet at holderSite, to a second
	unansweredSites []mesh.SiteID // empty once it has ended
}

// siteQuery is the item that asks one site.
type siteQuery struct {
	delivery
	*query
}

// fillRecord implements item.
func (q *siteQuery) fillRecord(_ mesh.SiteID, record *wire.GroupRecord) bool {
	record.Kind, record.Key = wire.RecordQuery, q.answer.Key
	return len(q.unansweredSites) > 0
}

type queryIndex struct {
	byKey      map[mesh.ConnectionKey]*query
	running    []*query // may contain ended ones
	expiryTime mesh.Time
}

// QueryTuple asks sites about the connection with key, unless a query for it is running. An EventAnswered follows once all
// have answered, or timeout after the gateway has caught up.
// The caller bounds the number of queries, because each holds a connection or a flow of its own.
func (t *Table) QueryTuple(now mesh.Time, key mesh.ConnectionKey, sites []mesh.SiteID, timeout time.Duration) {
	if t.queries.byKey[key] != nil {
		return
	}
	started := &query{answer: Answer{Key: key}, timeout: timeout, deadline: now.Add(timeout), unansweredSites: slices.Clone(sites)}
	if len(sites) == 0 {
		t.endQuery(now, started)
		return
	}
	t.queries.byKey[key], t.queries.running = started, append(t.queries.running, started)
	for _, site := range sites {
		t.outbox.enqueueChange(now, site, &siteQuery{query: started}, mesh.Urgent)
	}
}

// GetQueryState returns the sites that have not answered the running query for key, if any, and the group that another has named, or nil.
func (t *Table) GetQueryState(now mesh.Time, key mesh.ConnectionKey) (unansweredSites []mesh.SiteID, group *Group) {
	if running := t.queries.byKey[key]; running != nil {
		return running.unansweredSites, t.FindGroup(now, running.answer.handle)
	}
	return nil, nil
}

// GetAnswerTime returns when site last answered a query, or 0.
func (t *Table) GetAnswerTime(site mesh.SiteID) mesh.Time {
	if state := t.sites[site]; state != nil {
		return state.answerTime
	}
	return 0
}

// EndQuery gives the query for key, if one is running, its timeout now.
func (t *Table) EndQuery(now mesh.Time, key mesh.ConnectionKey) {
	if running := t.queries.byKey[key]; running != nil {
		running.answer.IsIncomplete = true
		t.endQuery(now, running)
	}
}

func (t *Table) expireQueries(now mesh.Time) {
	if now < t.queries.expiryTime {
		return
	}
	t.queries.expiryTime = now.Add(queryExpiryInterval)
	t.queries.running = slices.DeleteFunc(t.queries.running, func(running *query) bool {
		if t.isCatchingUp { // Nothing can use the answer yet, and the site may become reachable only with the replicas.
			running.deadline = now.Add(running.timeout)
		} else if len(running.unansweredSites) > 0 && now >= running.deadline {
			t.EndQuery(now, running.answer.Key)
		}
		return len(running.unansweredSites) == 0
	})
}

func (t *Table) endQuery(now mesh.Time, ended *query) {
	ended.unansweredSites = nil
	delete(t.queries.byKey, ended.answer.Key)
	group := t.FindGroup(now, ended.answer.handle)
	if group != nil {
		ended.answer.Site = group.Site()
		ended.answer.IsUnconfirmed = ended.holderSite != group.Site() || now.Sub(ended.holderTime) > maxHolderAge
	}
	t.emitEvent(now, Event{Kind: EventAnswered, Group: group, Answer: &ended.answer})
}

// appendAnswer adds the answer to a query of site to the acknowledgement. A site learns only of the groups that lead to it.
func (t *Table) appendAnswer(now mesh.Time, site mesh.SiteID, queryIndex uint16, key mesh.ConnectionKey) {
	record := wire.GroupRecord{Kind: wire.RecordAnswer}
	var group *Group
	if t.options.FindConnection != nil {
		var handle Handle
		record.Answer, handle = t.options.FindConnection(now, site, key)
		group = t.FindGroup(now, handle)
	}
	if member := t.FindMemberByTuple(key); member != nil && member.group.Site() == site {
		record.Answer.IsKnown, group = true, member.group
	}
	if groupRecord := (wire.GroupRecord{}); group != nil && group.fillRecord(site, &groupRecord) {
		t.ackWriter.AppendRecord(&groupRecord)
		record.Label, record.Answer.IsOwned = group.Label, group.IsOwned
	}
	record.Answer.QueryIndex, record.Answer.HasNoOrphans = queryIndex, t.getSiteState(site).orphanCount == 0
	t.ackWriter.AppendRecord(&record)
}

// handleAnswers takes the records of an acknowledgement, and the items of its update.
func (t *Table) handleAnswers(now mesh.Time, site mesh.SiteID, items []sentItem, records []wire.GroupRecord) {
	for index := range records {
		record := &records[index]
		if record.Kind != wire.RecordAnswer || int(record.Answer.QueryIndex) >= len(items) {
			continue
		}
		asked, isQuery := items[record.Answer.QueryIndex].item.(*siteQuery)
		if !isQuery || !slices.Contains(asked.unansweredSites, site) {
			continue
		}
		var group *Group
		if index > 0 && record.Label != 0 && records[index-1].Label == record.Label {
			group = t.learnGroup(now, site, &records[index-1])
		}
		packetTime := now.Add(-time.Duration(record.Answer.IdleSeconds) * time.Second)
		if group != nil && t.isFormerHolder(now, asked.query, group, packetTime) {
			group = nil
		} else if group != nil {
			asked.holderSite, asked.holderTime, asked.packetTime = site, now, packetTime
		}
		asked.unansweredSites = slices.DeleteFunc(asked.unansweredSites, func(other mesh.SiteID) bool { return other == site })
		state := t.getSiteState(site)
		state.hasNoOrphans, state.answerTime = record.Answer.HasNoOrphans, now
		asked.answer.mergeAnswer(site, &record.Answer, group)
		if len(asked.unansweredSites) == 0 {
			t.endQuery(now, asked.query)
		} else if group != nil {
			t.emitEvent(now, Event{Kind: EventNamed, Group: group, Answer: &asked.answer})
		}
	}
}

// isFormerHolder reports whether the flow of asked has left group, where it had a packet at packetTime, for one that another site has named.
func (t *Table) isFormerHolder(now mesh.Time, asked *query, group *Group, packetTime mesh.Time) bool {
	switch named := t.FindGroup(now, asked.answer.handle); {
	case named == nil:
		return false
	case group.IsOwned && named.IsOwned && group.Version != named.Version:
		return group.Version < named.Version // The site was silent after an earlier reboot, and the flow has been placed again since.
	default: // The members of a cluster share the host, so the last packet shows which of them has the flow.
		return t.options.Config.IsSameSite(group.Site(), named.Site()) && packetTime < asked.packetTime
	}
}

// learnGroup returns the group of the record that accompanies an answer, or nil if it does not lead to site.
func (t *Table) learnGroup(now mesh.Time, site mesh.SiteID, record *wire.GroupRecord) *Group {
	switch record.Kind {
	case wire.RecordReturn:
		t.adoptGroup(now, record)
		if group := t.groups[record.Label]; group != nil && group.Site() == site {
			return group
		}
	case wire.RecordGroup:
		// An acknowledgement has no position among the site's updates, so it replaces none of them.
		if t.findMirror(now, site, record.Label) == nil {
			t.directory.applyRecord(mirrorKey{site, record.Label}, &record.State)
		}
		return t.findMirror(now, site, record.Label)
	}
	return nil
}

// mergeAnswer prefers a site that holds the connection's group.
func (a *Answer) mergeAnswer(site mesh.SiteID, answer *wire.TupleAnswer, group *Group) {
	a.HasLostState = a.HasLostState || answer.HasLostState
	if answer.IsKnown && (a.Site == 0 || group != nil) {
		a.Site, a.Initiator, a.Cookie = site, answer.Initiator, answer.Cookie
	}
	if group != nil {
		a.handle = group.Handle
	}
}
