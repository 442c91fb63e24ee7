package history

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"sync"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// storedUserCount hosts, and as many policies, have a record for each uplink and interval. That takes up to 2 KB with four uplinks.
	storedUserCount = 10
	// maxMeteredCount bounds a TrafficMeter's entries of each kind. Beyond it, the smaller half joins the rest.
	maxMeteredCount = 2048
)

// TrafficUser is a local host or a policy on one uplink. One with neither Host nor HasPolicy stands for the rest of its list.
type TrafficUser struct {
	_         struct{} `cbor:",toarray"`
	Uplink    mesh.UplinkIndex
	Host      netip.Addr
	Segment   mesh.SegmentID // of Host
	HasPolicy bool
	Policy    policy.ID
}

// IsRest reports whether u stands for the hosts or policies that have no record of their own.
func (u TrafficUser) IsRest() bool { return u == TrafficUser{Uplink: u.Uplink} }

// TrafficRecord is the bytes of the IP packets that the forwarder passed for one user.
type TrafficRecord struct {
	_                        struct{} `cbor:",toarray"`
	User                     TrafficUser
	SentBytes, ReceivedBytes uint64
}

// trafficSums sums records by their users. The zero value is empty.
type trafficSums struct{ records map[TrafficUser]TrafficRecord }

func (s *trafficSums) addRecords(records ...TrafficRecord) {
	for _, added := range records {
		if s.records == nil {
			s.records = make(map[TrafficUser]TrafficRecord)
		}
		sum := s.records[added.User]
		added.SentBytes, added.ReceivedBytes = sum.SentBytes+added.SentBytes, sum.ReceivedBytes+added.ReceivedBytes
		s.records[added.User] = added
		if len(s.records) > maxMeteredCount {
			largest := s.listLargest(maxMeteredCount / 2 / mesh.MaxUplinks)
			clear(s.records)
			s.addRecords(largest...)
		}
	}
}

func (s *trafficSums) listLargest(count int) []TrafficRecord {
	return KeepLargestTraffic(slices.Collect(maps.Values(s.records)), count)
}

// KeepLargestTraffic returns, for each uplink in order, the count largest of records and then the sum of the rest. It modifies records.
func KeepLargestTraffic(records []TrafficRecord, count int) (kept []TrafficRecord) {
	slices.SortFunc(records, func(a, b TrafficRecord) int {
		return cmp.Or(cmp.Compare(a.User.Uplink, b.User.Uplink), countIf(a.User.IsRest())-countIf(b.User.IsRest()),
			cmp.Compare(b.SentBytes+b.ReceivedBytes, a.SentBytes+a.ReceivedBytes),
			a.User.Host.Compare(b.User.Host), cmp.Compare(a.User.Policy, b.User.Policy))
	})
	rank := 0
	for index, record := range records {
		if rank++; index == 0 || record.User.Uplink != records[index-1].User.Uplink {
			rank = 0
		}
		switch {
		case rank < count:
			kept = append(kept, record)
		case rank == count:
			record.User = TrafficUser{Uplink: record.User.Uplink}
			kept = append(kept, record)
		default:
			kept[len(kept)-1].SentBytes += record.SentBytes
			kept[len(kept)-1].ReceivedBytes += record.ReceivedBytes
		}
	}
	return kept
}

// TrafficMeter sums the traffic of the current interval. The zero value is empty. It is safe for concurrent use.
type TrafficMeter struct {
	mutex           sync.Mutex
	hosts, policies trafficSums
}

// AddTraffic counts what host sent and received on uplink under a policy.
func (m *TrafficMeter) AddTraffic(uplink mesh.UplinkIndex, segment mesh.SegmentID, host netip.Addr, id policy.ID, sentBytes, receivedBytes uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	record := TrafficRecord{User: TrafficUser{Uplink: uplink, Host: host, Segment: segment}, SentBytes: sentBytes, ReceivedBytes: receivedBytes}
	m.hosts.addRecords(record)
	record.User = TrafficUser{Uplink: uplink, HasPolicy: true, Policy: id}
	m.policies.addRecords(record)
}

// fillInterval sets the traffic of interval, and empties m if isClosing. m may be nil.
func (m *TrafficMeter) fillInterval(interval *Interval, isClosing bool) {
	if m == nil {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	interval.HostTraffic, interval.PolicyTraffic = m.hosts.listLargest(storedUserCount), m.policies.listLargest(storedUserCount)
	if isClosing {
		m.hosts, m.policies = trafficSums{}, trafficSums{}
	}
}

// addTraffic adds the traffic that the query selects. The records have no remote site, and none has both a host and a policy.
func (s *Search) addTraffic(interval *Interval) {
	if s.query.Site != 0 {
		return
	}
	for _, record := range interval.HostTraffic {
		if s.query.Policy == nil && (!s.query.Prefix.IsValid() || s.query.Prefix.Contains(record.User.Host)) {
			s.hostTraffic.addRecords(record)
		}
	}
	for _, record := range interval.PolicyTraffic {
		if !s.query.Prefix.IsValid() && (s.query.Policy == nil || record.User.HasPolicy && record.User.Policy == s.query.Policy.ID) {
			s.policyTraffic.addRecords(record)
		}
	}
}
