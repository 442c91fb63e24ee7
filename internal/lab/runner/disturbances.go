package runner

import (
	"slices"
	"sync"
	"time"

	"pathmesh.example/pathmesh/internal/lab/emulator"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// minClientLag is the lag above which an activity of the lab is a disturbance. Link loads are no more recent anyway.
	minClientLag = underlay.SampleInterval
	// minObservationDelay is the least tolerance that the checker gets for the time at which a client saw an event.
	minObservationDelay = 50 * time.Millisecond
	// A stall is recorded within stallRecordTime of its end, and kept for stallLifetime.
	stallRecordTime = time.Second
	stallLifetime   = time.Minute
)

// disturbanceRecorder collects, in lab time, what this host's lateness did to the run. It is safe for concurrent use.
type disturbanceRecorder struct {
	stalls, lags history.DisturbanceLog // without a Site, because they apply to all of this host's
	starvations  history.DisturbanceLog
	bySite       history.DisturbanceLog

	mutex             sync.Mutex
	lateNotifications []notification

	recentStalls []history.Disturbance // those that can still explain a late notification; owned by drainDisturbances
}

// notification is the transfer of a flow event from a gateway to its record.
type notification struct {
	site                  mesh.SiteID
	eventTime, recordTime time.Duration
}

// observeLag records that an activity of the lab has just ended lag late. It returns the previous maximum.
func (c *Cluster) observeLag(kind lagKind, lag time.Duration) time.Duration {
	d, now := &c.disturbances, c.group.Now()
	if lag > minClientLag {
		d.lags.Add(history.Disturbance{Start: now - lag, End: now, Kind: history.DisturbanceClient, Delay: lag})
	}
	return c.monitor.observeLag(kind, lag)
}

// recordLatePackets takes the late and lost packets of the period that statistics describe.
func (c *Cluster) recordLatePackets(disturbances []history.Disturbance, statistics emulator.Statistics) {
	// An overloaded host would write a record for almost every packet, so it names all packets of its own site instead.
	isOverloaded := statistics.LateCount > statistics.PacketCount/2
	for _, disturbance := range disturbances {
		switch {
		case isOverloaded && c.sites[disturbance.Site] != nil:
			disturbance.Peer = 0
		case isOverloaded && c.sites[disturbance.Peer] != nil:
			disturbance.Site, disturbance.Peer = disturbance.Peer, 0
		}
		c.disturbances.bySite.Add(disturbance)
	}
}

// observeNotificationLag records no disturbance, because the gateway may be the cause. It returns the previous maximum.
func (c *Cluster) observeNotificationLag(site mesh.SiteID, lag time.Duration) time.Duration {
	if lag > minObservationDelay {
		d, now := &c.disturbances, c.group.Now()
		d.mutex.Lock()
		d.lateNotifications = append(d.lateNotifications, notification{site: site, eventTime: now - lag, recordTime: now})
		d.mutex.Unlock()
	}
	return c.monitor.observeLag(notificationLag, lag)
}

// drainObservationDelay returns the longest delay of the flow events that were recorded before endTime, without the stalls
// of their sites, or of site 0 for the whole host. Those are disturbances, and must not widen the tolerance of every check.
func (d *disturbanceRecorder) drainObservationDelay(stalls []history.Disturbance, endTime time.Duration) time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	longest := minObservationDelay
	d.lateNotifications = slices.DeleteFunc(d.lateNotifications, func(late notification) bool {
		if late.recordTime >= endTime {
			return false
		}
		delay := late.recordTime - late.eventTime
		for index := len(stalls) - 1; index >= 0 && delay > longest; index-- {
			if stall := &stalls[index]; stall.Site == 0 || stall.Site == late.site {
				delay -= min(max(min(stall.End, late.recordTime)-max(stall.Start, late.eventTime), 0), stall.Delay)
			}
		}
		longest = max(longest, delay)
		return true
	})
	return min(longest, maxLag)
}

// drainDisturbances returns this host's records since the previous call, as a checkpoint has them, and its
// observation delay. drainTime is the lab time, or scenario.Forever if no stall can be recorded any more.
func (c *Cluster) drainDisturbances(drainTime time.Duration) ([]history.Disturbance, time.Duration) {
	d := &c.disturbances
	c.recordLatePackets(c.network.DrainDisturbances(), emulator.Statistics{})
	stalls := append(d.stalls.Drain(), d.starvations.Drain()...)
	d.recentStalls = append(d.recentStalls, stalls...)
	observationDelay := d.drainObservationDelay(d.recentStalls, drainTime-stallRecordTime)
	d.recentStalls = slices.DeleteFunc(d.recentStalls, func(stall history.Disturbance) bool { return stall.End < drainTime-stallLifetime })
	return slices.Concat(d.bySite.Drain(), d.lags.Drain(), stalls), observationDelay
}
