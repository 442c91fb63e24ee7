package history

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// RecentDuration is how long the single samples of a path stay in memory, for the charts of the live page.
	RecentDuration = 5 * time.Minute
	// shortOutageSeconds is the length of an outage between two samples: the resolution of the records.
	shortOutageSeconds = 1
)

// pathState is the newest sample of a monitored path, and its recent ones.
type pathState struct {
	quality     gateway.PathQuality
	round       uint32 // of quality
	recordIndex int32  // in Interval.Paths, or -1
	// outageTime is when the path went down between the last two samples, which both found it up, or 0.
	outageTime, nextOutageTime mesh.Time
	isInUse                    bool // by a flow, in this interval
	recent                     []recentSample
}

// recentSample takes 10 bytes, because a hub holds hundreds of thousands.
type recentSample struct {
	second uint16 // of the core's clock, modulo 2^16
	sample Sample
}

func getClockSecond(now mesh.Time) uint16 { return uint16(now.Sub(0) / time.Second) }

func (s recentSample) getAge(now mesh.Time) time.Duration {
	return time.Duration(getClockSecond(now)-s.second) * time.Second
}

// uplinkState holds the medians of the live direct paths on a local uplink.
type uplinkState struct {
	all   median // whose sources are the peers
	trunk median // of the paths to other regions, which are its sources

	losses, nextLosses lossPool // of the last complete round, and of the current one
}

// handlePathEvent makes the next sample show an outage that is shorter than a round.
func (r *Recorder) handlePathEvent(event *gateway.Event) {
	if state := r.paths[event.Path]; state != nil && event.Kind != gateway.EventPathRecovered && !state.quality.IsDown {
		state.nextOutageTime = event.Time
	}
}

func (r *Recorder) samplePath(now mesh.Time, quality *gateway.PathQuality) {
	state := r.paths[quality.Path]
	if state == nil {
		state = &pathState{recordIndex: -1}
		r.paths[quality.Path] = state
	} else if state.round == r.round {
		return
	}
	sample, seconds := newSample(quality), r.roundSeconds
	state.quality, state.round = *quality, r.round
	state.outageTime, state.nextOutageTime = state.nextOutageTime, 0
	if sample.IsDown {
		state.outageTime = 0
	}
	if sample.IsDown || sample.IsMeasured {
		summary := &r.getPathRecord(state).Summary
		if state.outageTime != 0 {
			summary.DownSeconds += shortOutageSeconds
			seconds -= shortOutageSeconds
		}
		summary.addSample(sample, seconds)
	}
	if state.outageTime != 0 {
		sample = Sample{IsDown: true}
	}
	state.addRecentSample(now, sample)
	if quality.IsMeasured && !quality.Path.IsRelayed() && quality.Path.Site != mesh.InternetSite {
		uplink := &r.uplinks[quality.Path.Local]
		uplink.nextLosses.addPath(quality, 1)
		uplink.all.addPath(quality, uint32(quality.Path.Site))
		if region, isRemote := r.findRemoteRegion(quality.Path.Site); isRemote {
			uplink.trunk.addPath(quality, uint32(region))
		}
	}
}

// findRemoteRegion returns the region of site, unless that is the local site's or the site has been revoked.
func (r *Recorder) findRemoteRegion(id mesh.SiteID) (region config.RegionID, isRemote bool) {
	site, local := r.config.Site(id), r.config.Site(r.options.Site)
	if site == nil || local == nil {
		return 0, false
	}
	return site.RegionID, site.RegionID != local.RegionID
}

func (r *Recorder) getPathRecord(state *pathState) *PathRecord {
	if state.recordIndex < 0 {
		state.recordIndex = int32(len(r.current.Paths))
		r.current.Paths = append(r.current.Paths, PathRecord{Path: newPathKey(state.quality.Path)})
	}
	return &r.current.Paths[state.recordIndex]
}

func (s *pathState) addRecentSample(now mesh.Time, sample Sample) {
	if len(s.recent) == 0 && !sample.IsDown && !sample.IsMeasured {
		return
	}
	expiredCount := 0
	for expiredCount < len(s.recent) && s.recent[expiredCount].getAge(now) >= RecentDuration {
		expiredCount++
	}
	s.recent = slices.Delete(s.recent, 0, expiredCount)
	if len(s.recent) == cap(s.recent) {
		const growthCount = 32 // append would double the capacity
		s.recent = append(make([]recentSample, 0, len(s.recent)+growthCount), s.recent...)
	}
	s.recent = append(s.recent, recentSample{getClockSecond(now), sample})
}

// detachPaths completes the records of the paths, and forgets those that have not been monitored for RecentDuration.
func (r *Recorder) detachPaths(now mesh.Time) {
	for path, state := range r.paths {
		if state.recordIndex >= 0 {
			r.current.Paths[state.recordIndex].isInUse = state.isInUse
		}
		state.recordIndex, state.isInUse = -1, false
		isRecent := len(state.recent) > 0 && state.recent[len(state.recent)-1].getAge(now) < RecentDuration
		if state.round != r.round && !isRecent {
			delete(r.paths, path)
		}
	}
}

func (r *Recorder) sampleUplinks(now mesh.Time, g *gateway.Gateway) {
	status := g.GetStatus(now)
	for index := range mesh.UplinkIndex(len(status.Uplinks)) {
		state, uplink := &r.uplinks[index], &status.Uplinks[index]
		state.all.finishRound(uplink.IsUnusable())
		state.trunk.finishRound(false)
		state.losses, state.nextLosses = state.nextLosses, lossPool{}
		if status.Site.Uplink(index) == nil {
			continue
		}
		recordIndex := slices.IndexFunc(r.current.Uplinks, func(record UplinkRecord) bool { return record.Uplink == index })
		if recordIndex < 0 {
			recordIndex = len(r.current.Uplinks)
			r.current.Uplinks = append(r.current.Uplinks, UplinkRecord{Uplink: index})
		}
		record := &r.current.Uplinks[recordIndex]
		record.Summary.addSample(newSample(&state.all.quality), r.roundSeconds)
		record.PeakRate = max(record.PeakRate, uplink.Rate)
	}
}

// GetUplinkSample returns the newest sample of a local uplink.
func (r *Recorder) GetUplinkSample(uplink mesh.UplinkIndex) Sample {
	return newSample(&r.uplinks[uplink].all.quality)
}

// TimedSample is a Sample with its wall-clock time.
type TimedSample struct {
	Time time.Time
	Sample
}

// ListRecentSamples returns the samples of the paths to site that are at most maxAge old, oldest first.
func (r *Recorder) ListRecentSamples(now mesh.Time, site mesh.SiteID, maxAge time.Duration) map[mesh.Path][]TimedSample {
	samplesByPath := make(map[mesh.Path][]TimedSample)
	secondStartTime := r.options.GetWallTime(now).Add(-(now.Sub(0) % time.Second))
	for path, state := range r.paths {
		if path.Site != site {
			continue
		}
		for _, recent := range state.recent {
			if age := recent.getAge(now); age <= min(maxAge, RecentDuration) {
				samplesByPath[path] = append(samplesByPath[path], TimedSample{secondStartTime.Add(-age), recent.sample})
			}
		}
	}
	return samplesByPath
}
