package estimator_test

import (
	"math/rand/v2"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
)

const (
	tickInterval = 50 * time.Millisecond
	localRegion  = config.RegionID(1)
	// The packet rates of a path, in packets per second and direction.
	probeRate = 1
	dataRate  = 200
)

// link generates the samples of one path.
type link struct {
	*estimator.Path
	packetRate  int
	lossPercent float64 // inbound
	roundTrip   time.Duration
	noise       time.Duration // the standard deviation of roundTrip
}

// fixture is the estimator of one site in localRegion, in virtual time.
type fixture struct {
	*estimator.Estimator
	now       mesh.Time
	tickCount int
	random    *rand.Rand
	links     []*link
}

func newFixture(seed uint64) *fixture {
	return &fixture{Estimator: estimator.New(true), now: mesh.Time(time.Hour), random: rand.New(rand.NewPCG(seed, 1))}
}

// addLink adds a clean path to a site in region. Both of its ends have one carrier.
func (f *fixture) addLink(path mesh.Path, region config.RegionID, packetRate int) *link {
	topology := estimator.Topology{
		LocalTrunk: estimator.Trunk{Region: localRegion}, NextTrunk: estimator.Trunk{Region: region}, CrossesRemoteTrunk: region != localRegion,
	}
	added := &link{Path: f.NewPath(path, topology), packetRate: packetRate, roundTrip: 40 * time.Millisecond}
	f.links = append(f.links, added)
	return added
}

// addPeers adds a path on local uplink 0 to a new site in each of regions.
func (f *fixture) addPeers(packetRate int, lossPercent float64, regions ...config.RegionID) (added []*link) {
	for _, region := range regions {
		peer := f.addLink(mesh.Path{Site: mesh.SiteID(100 + len(f.links))}, region, packetRate)
		peer.lossPercent = lossPercent
		added = append(added, peer)
	}
	return added
}

func (f *fixture) runFor(duration time.Duration) {
	for range duration / tickInterval {
		f.now, f.tickCount = f.now.Add(tickInterval), f.tickCount+1
		for _, l := range f.links {
			f.sampleLink(l)
		}
		f.Update(f.now)
	}
}

func (f *fixture) sampleLink(l *link) {
	const ticksPerSecond = int(time.Second / tickInterval)
	packetCount, lostCount := f.tickCount*l.packetRate/ticksPerSecond-(f.tickCount-1)*l.packetRate/ticksPerSecond, 0
	if packetCount == 0 {
		return
	}
	for range packetCount {
		if 100*f.random.Float64() < l.lossPercent {
			lostCount++
		}
	}
	drawNoise := func() time.Duration { return time.Duration(f.random.NormFloat64() * float64(l.noise)) }
	startTime := f.now.Add(-l.roundTrip)
	l.AddRoundTrip(f.now, startTime, l.roundTrip+drawNoise())
	l.AddLoss(f.now, startTime, estimator.Inbound, packetCount, lostCount)
	l.AddLoss(f.now, startTime, estimator.Outbound, packetCount, 0)
	l.AddJitter(f.now, startTime, estimator.Inbound, drawNoise())
	l.AddJitter(f.now, startTime, estimator.Outbound, drawNoise())
}
