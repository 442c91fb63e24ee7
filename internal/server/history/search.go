package history

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// maxUplinkRowCount is the number of periods into which a long query divides each uplink's quality.
	maxUplinkRowCount = 24
	// maxEntryCount bounds each list of a search in memory, and so the memory of a query without filters.
	maxEntryCount = 4096
	// maxMergeGap joins the records of one stay or breach, which successive intervals hold.
	maxMergeGap = IntervalDuration
	// minGapDuration exceeds the error between one interval's end and the next one's start.
	minGapDuration = time.Second
)

// Period is a span of wall-clock time.
type Period struct{ Start, End time.Time }

func (p Period) overlaps(other Period) bool {
	return !p.Start.After(other.End) && !other.Start.After(p.End)
}

func (i *Interval) getPeriod(first, last Offset) Period {
	return Period{i.GetTime(first), i.GetTime(last)}
}

// listRecordedPeriods returns the parts of i between its pauses.
func (i *Interval) listRecordedPeriods() (periods []Period) {
	var start Offset
	for _, pause := range i.Pauses {
		periods, start = append(periods, i.getPeriod(start, pause[0])), pause[1]
	}
	return append(periods, i.getPeriod(start, i.Length))
}

// Query selects records. A zero field selects everything.
type Query struct {
	Period
	// Prefix and Port select the flows with such a source or destination. Without them, only stays with an incident are selected.
	Prefix netip.Prefix
	Port   uint16
	Site   mesh.SiteID // the remote site
	Policy *policy.Policy
}

// matchesFlow lets the omitted port of a FlowSummary match any.
func (q *Query) matchesFlow(key *FlowKey, isSummary bool) bool {
	matchesEnd := func(end netip.AddrPort) bool {
		return q.Prefix.Contains(end.Addr()) && (q.Port == 0 || q.Port == end.Port() || isSummary && end.Port() == 0)
	}
	return !q.Prefix.IsValid() || matchesEnd(key.Source) || matchesEnd(key.Destination)
}

func (q *Query) matchesSite(path PathKey) bool {
	return q.Site == 0 || q.Site == path.Site
}

func (q *Query) matchesPolicy(usage Usage) bool {
	return q.Policy == nil || q.Policy.ID == usage.Policy
}

// MergedIncident is the time out of SLA of a Stay, merged over intervals. It is empty if Seconds is 0.
type MergedIncident struct {
	Period
	Seconds   uint32
	Breaches  gateway.Breaches
	Summary   Summary
	Limits    Quality
	Diagnosis Diagnosis // of the interval with the most time out of SLA

	diagnosisSeconds uint32
}

func (s *MergedIncident) add(interval *Interval, incident *Incident) {
	if incident == nil {
		return
	}
	if s.Seconds == 0 {
		s.Start = interval.GetTime(incident.First)
	}
	s.End, s.Limits = interval.GetTime(incident.Last), incident.Limits
	s.Seconds += incident.Seconds
	s.Breaches |= incident.Breaches
	s.Summary.add(&incident.Summary)
	if incident.Seconds > s.diagnosisSeconds {
		s.Diagnosis, s.diagnosisSeconds = incident.Diagnosis, incident.Seconds
	}
}

// Stay is the time on one path of one flow or, with a zero Flow, of all flows with one Usage while they were out of SLA.
type Stay struct {
	Period
	Flow          FlowKey
	Usage         Usage
	PeakFlowCount uint32
	OutOfSLA      MergedIncident
	Hidden        MergedIncident // as in FlowRecord
}

// Timed is a record with its wall-clock time.
type Timed[Record any] struct {
	Time   time.Time
	Record Record
}

// UplinkRow is the quality of one uplink in one period.
type UplinkRow struct {
	Period
	UplinkRecord
}

// Result holds the records that a Query selects. Stays and paths are ordered worst first, and the others by time.
type Result struct {
	Flows, Breaches []*Stay
	Moves           []Timed[MoveRecord]
	Events          []Timed[EventRecord]
	Uplinks         []*UplinkRow
	Paths           []*PathRecord
	// The traffic is unordered, and covers whole intervals. See KeepLargestTraffic.
	HostTraffic, PolicyTraffic []TrafficRecord
	// Gaps are the parts of the period without any record.
	Gaps []Period
	// Incomplete holds the kinds of which the gateway did not store every record, and Truncated those that exceeded maxEntryCount.
	Incomplete, Truncated RecordKinds
}

// KeepRelatedPaths removes the breaches and the paths of all sites but the remote sites of the flows and moves found.
// If there are none, it keeps those of defaultSites. If those are empty too, it keeps all.
func (r *Result) KeepRelatedPaths(defaultSites []mesh.SiteID) {
	sites := make(map[mesh.SiteID]bool)
	for _, stay := range r.Flows {
		sites[stay.Usage.Path.Site] = true
	}
	for _, move := range r.Moves {
		sites[move.Record.From.Site], sites[move.Record.Usage.Path.Site] = true, true
	}
	delete(sites, 0)
	if len(sites) == 0 {
		for _, site := range defaultSites {
			sites[site] = true
		}
	}
	if len(sites) > 0 {
		r.Breaches = slices.DeleteFunc(r.Breaches, func(stay *Stay) bool { return !sites[stay.Usage.Path.Site] })
		r.Paths = slices.DeleteFunc(r.Paths, func(record *PathRecord) bool { return !sites[record.Path.Site] })
	}
}

// Search merges intervals into a Result.
type Search struct {
	query           Query
	result          Result
	flows, breaches stayList
	paths           map[PathKey]*PathRecord
	rowDuration     time.Duration
	recorded        []Period

	hostTraffic, policyTraffic trafficSums
}

// NewSearch returns a Search without intervals.
func NewSearch(query Query) *Search {
	rowMinutes := (query.End.Sub(query.Start) + maxUplinkRowCount*time.Minute - 1) / (maxUplinkRowCount * time.Minute)
	return &Search{query: query, paths: make(map[PathKey]*PathRecord), rowDuration: max(rowMinutes, 1) * time.Minute}
}

// AddInterval adds the records of interval. Intervals should be added in the order of their recording.
func (s *Search) AddInterval(interval *Interval) {
	recorded := slices.DeleteFunc(interval.listRecordedPeriods(), func(period Period) bool { return !s.query.overlaps(period) })
	s.recorded = append(s.recorded, recorded...)
	s.result.Incomplete |= interval.Incomplete
	s.addStays(interval)
	if len(recorded) > 0 {
		s.addQuality(interval)
		s.addTraffic(interval)
	}
	for _, move := range interval.Moves {
		isSiteSelected := s.query.matchesSite(move.Usage.Path) || s.query.matchesSite(move.From)
		if isSiteSelected && s.query.matchesPolicy(move.Usage) && s.query.matchesFlow(&move.Flow, false) {
			appendTimed(s, KindMoves, &s.result.Moves, interval.GetTime(move.Time), move)
		}
	}
	for _, event := range interval.Events {
		appendTimed(s, KindEvents, &s.result.Events, interval.GetTime(event.Time), event)
	}
}

func appendTimed[Record any](s *Search, kind RecordKinds, list *[]Timed[Record], recordTime time.Time, record Record) {
	if !s.query.overlaps(Period{recordTime, recordTime}) {
		return
	}
	if len(*list) == maxEntryCount {
		s.result.Truncated |= kind
		return
	}
	*list = append(*list, Timed[Record]{recordTime, record})
}

func (s *Search) addStays(interval *Interval) {
	isSelected := func(usage Usage, period Period) bool {
		return s.query.matchesSite(usage.Path) && s.query.matchesPolicy(usage) && s.query.overlaps(period)
	}
	summaries := slices.Clone(interval.Summaries)
	for _, record := range interval.Flows {
		summaries = append(summaries, FlowSummary{Record: record, FlowCount: 1})
	}
	slices.SortStableFunc(summaries, func(a, b FlowSummary) int { return cmp.Compare(a.Record.First, b.Record.First) })
	for _, summary := range summaries {
		record := &summary.Record
		added := Stay{Period: interval.getPeriod(record.First, record.Last), Flow: record.Flow, Usage: record.Usage, PeakFlowCount: summary.FlowCount}
		isRelevant := record.Incident != nil || record.Hidden != nil || s.query.Prefix.IsValid()
		if !isRelevant || !isSelected(added.Usage, added.Period) || !s.query.matchesFlow(&added.Flow, summary.FlowCount > 1) {
			continue
		}
		if !s.flows.addStay(&added, interval, record.Incident, record.Hidden) {
			s.result.Truncated |= KindFlows
		}
	}
	for index := range interval.Breaches {
		record := &interval.Breaches[index]
		period := interval.getPeriod(record.Incident.First, record.Incident.Last)
		added := Stay{Period: period, Usage: record.Usage, PeakFlowCount: record.PeakFlowCount}
		if isSelected(added.Usage, added.Period) && !s.breaches.addStay(&added, interval, &record.Incident, nil) {
			s.result.Truncated |= KindBreaches
		}
	}
}

func (s *Search) addQuality(interval *Interval) {
	for index := range interval.Paths {
		record := &interval.Paths[index]
		if !s.query.matchesSite(record.Path) {
			continue
		}
		if s.paths[record.Path] == nil {
			s.paths[record.Path] = &PathRecord{Path: record.Path}
		}
		s.paths[record.Path].Summary.add(&record.Summary)
	}
	period := interval.getPeriod(0, interval.Length)
	for _, record := range interval.Uplinks {
		index := slices.IndexFunc(s.result.Uplinks, func(row *UplinkRow) bool {
			return row.Uplink == record.Uplink && row.Start.Truncate(s.rowDuration).Equal(period.Start.Truncate(s.rowDuration))
		})
		if index < 0 {
			index = len(s.result.Uplinks)
			s.result.Uplinks = append(s.result.Uplinks, &UplinkRow{period, UplinkRecord{Uplink: record.Uplink}})
		}
		row := s.result.Uplinks[index]
		row.End, row.PeakRate = period.End, max(row.PeakRate, record.PeakRate)
		row.Summary.add(&record.Summary)
	}
}

// Finish returns the result. The Search must not be used afterwards.
func (s *Search) Finish() *Result {
	result := &s.result
	result.Flows, result.Breaches = s.flows.sortStays(), s.breaches.sortStays()
	result.HostTraffic, result.PolicyTraffic = slices.Collect(maps.Values(s.hostTraffic.records)), slices.Collect(maps.Values(s.policyTraffic.records))
	result.Paths = slices.SortedFunc(maps.Values(s.paths), func(a, b *PathRecord) int {
		return cmp.Or(a.Summary.compareSeverity(&b.Summary),
			cmp.Compare(a.Path.Site, b.Path.Site), cmp.Compare(a.Path.Relay, b.Path.Relay), cmp.Compare(a.Path.Uplinks, b.Path.Uplinks))
	})
	slices.SortStableFunc(result.Moves, func(a, b Timed[MoveRecord]) int { return a.Time.Compare(b.Time) })
	slices.SortStableFunc(result.Uplinks,
		func(a, b *UplinkRow) int { return cmp.Or(cmp.Compare(a.Uplink, b.Uplink), a.Start.Compare(b.Start)) })

	slices.SortFunc(s.recorded, func(a, b Period) int { return a.Start.Compare(b.Start) })
	coveredUntil := s.query.Start
	for _, period := range append(s.recorded, Period{s.query.End, s.query.End}) {
		if period.Start.Sub(coveredUntil) >= minGapDuration {
			result.Gaps = append(result.Gaps, Period{coveredUntil, period.Start})
		}
		if period.End.After(coveredUntil) {
			coveredUntil = period.End
		}
	}
	return result
}

// stayList merges the consecutive records of each stay.
type stayList struct {
	stays        []*Stay
	newest       map[stayIdentity]*Stay
	healthyCount int
}

// stayIdentity has either a flow or a usage. A flow that returns to an earlier path therefore starts a new stay.
type stayIdentity struct {
	flow  FlowKey
	usage Usage
}

// addStay reports whether the list had room. Stays that begin within their SLA get half of it. incident and hidden may be nil.
func (l *stayList) addStay(added *Stay, interval *Interval, incident, hidden *Incident) bool {
	identity := stayIdentity{flow: added.Flow}
	if added.Flow == (FlowKey{}) {
		identity.usage = added.Usage
	}
	stay := l.newest[identity]
	if stay == nil || stay.Usage != added.Usage || added.Start.Sub(stay.End).Abs() > maxMergeGap {
		if len(l.stays) == maxEntryCount || incident == nil && l.healthyCount == maxEntryCount/2 {
			return false
		}
		if l.newest == nil {
			l.newest = make(map[stayIdentity]*Stay)
		}
		stay = new(*added)
		l.stays, l.newest[identity] = append(l.stays, stay), stay
		l.healthyCount += countIf(incident == nil)
	}
	stay.End, stay.PeakFlowCount = added.End, max(stay.PeakFlowCount, added.PeakFlowCount)
	stay.OutOfSLA.add(interval, incident)
	stay.Hidden.add(interval, hidden)
	return true
}

func (l *stayList) sortStays() []*Stay {
	getFlowSeconds := func(stay *Stay) uint64 { return uint64(stay.OutOfSLA.Seconds) * uint64(stay.PeakFlowCount) }
	slices.SortStableFunc(l.stays, func(a, b *Stay) int {
		return cmp.Or(cmp.Compare(getFlowSeconds(b), getFlowSeconds(a)), cmp.Compare(b.Hidden.Seconds, a.Hidden.Seconds),
			a.Start.Compare(b.Start))
	})
	return l.stays
}
