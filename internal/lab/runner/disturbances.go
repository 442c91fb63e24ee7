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
)

// disturbanceRecorder collects, in lab time, what this host's lateness did to the run. It is safe for concurrent use.
type disturbanceRecorder struct {
	stalls, lags history.DisturbanceLog // without a Site, because they apply to all of this host's
	starvations  history.DisturbanceLog
	bySite       history.DisturbanceLog

	mutex             sync.Mutex
	lateNotifications []notification
}

// notification is the transfer of a flow event from a gateway to its record.
type notification struct {
	site                  mesh.SiteID
	eventTime, recordTime time.Duration
}

// observeLag records that an activity of the lab has just ended lag late. It returns the previous maximum.
func (c *Cluster) observeLag(kind lagKind, lag time.Duration) time.Duration {
	d, now := &c.disturbances, c.group.Now()
	disturbance := history.Disturbance{Start: now - lag, End: now, Kind: history.DisturbanceClient, Delay: lag}
	switch {
	case lag > minClientLag && kind == faultLag && c.group.IsRoot(): // The history has the root's time for the fault of all hosts.
		for index := range c.scenario.Topology.Sites {
			disturbance.Site = c.scenario.Topology.Sites[index].ID
			d.bySite.Add(disturbance)
		}
	case lag > minClientLag:
		d.lags.Add(disturbance)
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

// drainObservationDelay returns the longest delay of a flow event's record, without the stalls of its site, or of
// site 0 for the whole host. Those are disturbances, and must not widen the tolerance of every check.
func (d *disturbanceRecorder) drainObservationDelay(stalls []history.Disturbance) time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	longest := minObservationDelay
	for _, late := range d.lateNotifications {
		delay := late.recordTime - late.eventTime
		for index := 0; index < len(stalls) && delay > longest; index++ {
			if stall := &stalls[index]; stall.Site == 0 || stall.Site == late.site {
				delay -= min(max(min(stall.End, late.recordTime)-max(stall.Start, late.eventTime), 0), stall.Delay)
			}
		}
		longest = max(longest, delay)
	}
	d.lateNotifications = nil
	return min(longest, maxLag)
}

// drainDisturbances returns this host's records in run time, and its observation delay.
func (c *Cluster) drainDisturbances() ([]history.Disturbance, time.Duration) {
	d := &c.disturbances
	c.recordLatePackets(c.network.DrainDisturbances(), emulator.Statistics{})
	stalls, records := d.stalls.Drain(), d.bySite.Drain()
	for _, record := range append(d.lags.Drain(), stalls...) {
		for record.Site = range c.sites {
			records = append(records, record)
		}
	}
	starvations := d.starvations.Drain()
	records, stalls = append(records, starvations...), append(stalls, starvations...)
	for index := range records {
		record := &records[index]
		record.Start, record.End = max(record.Start-c.origin, 0), record.End-c.origin
	}
	return slices.DeleteFunc(records, func(record history.Disturbance) bool { return record.End < 0 }), d.drainObservationDelay(stalls)
}
