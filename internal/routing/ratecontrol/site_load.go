package ratecontrol

import (
	"sync"

	"pathmesh.example/pathmesh/internal/mesh"
)

// shardLoadLifetime covers the scans of a shard without congestion.
const shardLoadLifetime = loadRefreshInterval + 2*controlInterval

// The directions of a link.
const (
	inbound = iota
	outbound
	directionCount
)

// linkLoad is what one direction of a link delivers: packets per second inbound, and bit/s outbound.
type linkLoad struct {
	rate float64
	// The part of rate, and the number of paths, that show congestion.
	congestedRate  float64
	congestedCount int
}

func (l *linkLoad) addPath(rate float64, isCongested bool) {
	l.rate += rate
	if isCongested {
		l.congestedRate, l.congestedCount = l.congestedRate+rate, l.congestedCount+1
	}
}

// byLocalLink is indexed by local uplink, by localUplink or localTrunk, and by direction.
type byLocalLink[T any] [mesh.MaxUplinks][localTrunk + 1][directionCount]T

// SiteLoad sums the loads of the shards of a gateway, each of which has an arbitrary part of a link's paths. It is safe for concurrent use.
type SiteLoad struct {
	mutex  sync.Mutex
	shards []shardLoad
}

type shardLoad struct {
	time  mesh.Time
	links byLocalLink[linkLoad]
}

// NewSiteLoad returns the SiteLoad of a gateway with shardCount shards.
func NewSiteLoad(shardCount int) *SiteLoad { return &SiteLoad{shards: make([]shardLoad, shardCount)} }

// exchangeLoads stores the loads of the shard at shardIndex, and returns the sums of all shards.
func (s *SiteLoad) exchangeLoads(now mesh.Time, shardIndex int, links *byLocalLink[linkLoad]) (sums byLocalLink[linkLoad]) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.shards[shardIndex] = shardLoad{time: now, links: *links}
	for index := range s.shards {
		if shard := &s.shards[index]; now.Sub(shard.time) < shardLoadLifetime {
			joinLinks(&sums, &shard.links, func(sum, load *linkLoad) {
				sum.rate, sum.congestedRate = sum.rate+load.rate, sum.congestedRate+load.congestedRate
				sum.congestedCount += load.congestedCount
			})
		}
	}
	return sums
}

// joinLinks calls visit with the two elements of each direction of each link.
func joinLinks[A, B any](a *byLocalLink[A], b *byLocalLink[B], visit func(*A, *B)) {
	for uplink := range a {
		for kind := range a[uplink] {
			for direction := range directionCount {
				visit(&a[uplink][kind][direction], &b[uplink][kind][direction])
			}
		}
	}
}
