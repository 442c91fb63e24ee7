package apiserver

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	maxPathsPerReport = 8192
	// maxCountedPaths is every tunnel of a hub with 16,000 peers.
	maxCountedPaths = 1 << 18
	// maxReadingAge is how long the core uses a reading. Counts that stand still would look like lost packets.
	maxReadingAge = 500 * time.Millisecond
)

// paddingRequest is a call of mesh.DataPlane.SendPadding.
type paddingRequest struct {
	path        mesh.Path
	packetCount int
}

// pathReading is the latest report of one path.
type pathReading struct {
	counters  mesh.DataCounters
	sentBytes mesh.SentBytes
}

// externalDataPlane implements mesh.DataPlane with the counts that one stream reports.
// A report does not wake the loop: the core reads the counts when it needs them.
type externalDataPlane struct {
	hasForwarder bool // the core reads the built-in forwarder instead
	wakeLoop     func()

	// Only the loop's goroutine accesses these. They are what the core has.
	attached mesh.DataPlane
	isStale  bool

	// mutex guards the reading. Each shard of a hub takes it thousands of times in a tick.
	mutex    sync.RWMutex
	reporter *flowSubscriber // nil while no stream reports
	readTime mesh.Time       // of the latest complete reading
	readings mesh.PathMap[pathReading]

	// The shards add these, and updateAttachment passes them to the reporter. requestMutex is locked after mutex.
	requestMutex sync.Mutex
	padding      []paddingRequest
	rateLimits   []pathRateLimits
	standbys     []pathStandbys
	repairs      []pathRepair
}

// validateReport checks a report that arrived at now, and returns its paths.
func validateReport(now mesh.Time, request *pathmeshv1.ReportCountersRequest) ([]mesh.Path, error) {
	readTime, pathCount := mesh.Time(request.GetBoottimeNs()), len(request.GetPaths())
	switch {
	case readTime <= 0 || readTime > now:
		return nil, newInvalidArgumentf("boottime_ns is %d, expected a reading of CLOCK_BOOTTIME, which is now %d", readTime, now)
	case pathCount > maxPathsPerReport:
		return nil, newInvalidArgumentf("the report has %d paths, expected at most %d; set partial to split it", pathCount, maxPathsPerReport)
	}
	paths := make([]mesh.Path, pathCount)
	for index, entry := range request.GetPaths() {
		var err error
		if paths[index], err = decodePath(entry.GetPath()); err != nil {
			return nil, newInvalidArgumentf("paths[%d].path: %v", index, err)
		}
		if count := len(entry.GetSentBytes()); count > mesh.PriorityCount {
			return nil, newInvalidArgumentf("paths[%d].sent_bytes: %d elements, expected at most one for each of %d priorities",
				index, count, mesh.PriorityCount)
		}
		if arrivalTime := mesh.Time(entry.GetArrivalBoottimeNs()); arrivalTime < 0 || arrivalTime > now {
			return nil, newInvalidArgumentf("paths[%d].arrival_boottime_ns is %d, expected 0 or a reading of CLOCK_BOOTTIME, which is now %d",
				index, arrivalTime, now)
		}
	}
	return paths, nil
}

func decodeCounters(entry *pathmeshv1.PathCounters) mesh.DataCounters {
	return mesh.DataCounters{
		Sent: entry.GetSent(), Received: entry.GetReceived(), Expected: entry.GetExpected(),
		DelayCount: entry.GetDelayCount(), DelaySum: entry.GetDelaySumUs(), JitterSum: entry.GetJitterSumUs(),
		LatestTransit: entry.GetLatestTransitUs(), ArrivalTime: mesh.Time(entry.GetArrivalBoottimeNs()),
	}
}

// decodePath reads the IDs and indexes of message. They need not exist in the active version, which may lag behind a binding.
func decodePath(message *pathmeshv1.Path) (mesh.Path, error) {
	relayIndex := max(message.GetRelayInUplinkIndex(), message.GetRelayOutUplinkIndex())
	highestIndex := max(message.GetLocalUplinkIndex(), message.GetRemoteUplinkIndex(), relayIndex)
	switch {
	case message.GetSiteId() == 0:
		return mesh.Path{}, errors.New("site_id is missing; copy the IDs and indexes of a decision's path")
	case highestIndex >= mesh.MaxUplinks:
		return mesh.Path{}, fmt.Errorf("an uplink index is %d, expected less than %d", highestIndex, mesh.MaxUplinks)
	case message.GetRelayId() == 0 && relayIndex != 0:
		return mesh.Path{}, fmt.Errorf("a relay's uplink index is %d, but relay_id is missing", relayIndex)
	}
	return mesh.Path{
		Site: mesh.SiteID(message.GetSiteId()), Relay: mesh.SiteID(message.GetRelayId()),
		Local: mesh.UplinkIndex(message.GetLocalUplinkIndex()), Remote: mesh.UplinkIndex(message.GetRemoteUplinkIndex()),
		RelayIn: mesh.UplinkIndex(message.GetRelayInUplinkIndex()), RelayOut: mesh.UplinkIndex(message.GetRelayOutUplinkIndex()),
	}, nil
}

// handleReport stores a report of subscriber's stream that arrived at now. It changes nothing if it returns an error.
func (d *externalDataPlane) handleReport(now mesh.Time, subscriber *flowSubscriber, request *pathmeshv1.ReportCountersRequest) error {
	paths, err := validateReport(now, request)
	if err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err := d.checkReportLocked(subscriber, request, paths); err != nil {
		return err
	}
	d.reporter = subscriber
	for index, path := range paths {
		d.storeReadingLocked(path, request.GetPaths()[index])
	}
	if !request.GetPartial() {
		d.readTime = mesh.Time(request.GetBoottimeNs())
	}
	return nil
}

// storeReadingLocked removes a path whose counters are all zero.
func (d *externalDataPlane) storeReadingLocked(path mesh.Path, entry *pathmeshv1.PathCounters) {
	counters := decodeCounters(entry)
	if counters == (mesh.DataCounters{}) {
		d.readings.Delete(path)
		return
	}
	reading := d.readings.Get(path)
	if reading == nil {
		reading = new(pathReading)
		d.readings.Set(path, reading)
	}
	*reading = pathReading{counters: counters}
	copy(reading.sentBytes[:], entry.GetSentBytes())
}

// checkReportLocked takes the result of validateReport as paths.
func (d *externalDataPlane) checkReportLocked(subscriber *flowSubscriber, request *pathmeshv1.ReportCountersRequest, paths []mesh.Path) error {
	switch {
	case d.hasForwarder:
		return connect.NewError(connect.CodeFailedPrecondition, errors.New("the built-in forwarder counts the packets"))
	case subscriber.hasEnded:
		return connect.NewError(connect.CodeCanceled, errors.New("the stream has ended"))
	case d.reporter != nil && d.reporter != subscriber:
		return connect.NewError(connect.CodeFailedPrecondition, errors.New("another stream reports the counters until it ends"))
	case mesh.Time(request.GetBoottimeNs()) < d.readTime:
		return newInvalidArgumentf("boottime_ns is %d, expected at least the previous report's %d", request.GetBoottimeNs(), d.readTime)
	}
	pathCount := d.readings.Len()
	if pathCount+len(paths) <= maxCountedPaths {
		return nil
	}
	for index, path := range paths {
		if d.readings.Get(path) == nil && decodeCounters(request.GetPaths()[index]) != (mesh.DataCounters{}) {
			pathCount++
		}
	}
	if pathCount > maxCountedPaths {
		return connect.NewError(connect.CodeResourceExhausted,
			fmt.Errorf("%d paths would have counters, expected at most %d; report zeros to remove a path", pathCount, maxCountedPaths))
	}
	return nil
}

// removeSubscriber discards the counts of a stream that has ended, so that another may report.
func (d *externalDataPlane) removeSubscriber(subscriber *flowSubscriber) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	subscriber.hasEnded = true
	if d.reporter == subscriber {
		d.reporter, d.readTime, d.readings = nil, 0, mesh.PathMap[pathReading]{}
	}
}

// updateAttachment lets the core use the counts only while they are fresh. It runs on the loop's goroutine.
func (d *externalDataPlane) updateAttachment(now mesh.Time, g *gateway.Gateway) {
	defer d.flushRequests(g.Config())
	next, isStale := d.selectAttachment(now)
	if next != d.attached {
		d.attached, d.isStale = next, false
		g.SetDataPlane(next)
	}
	if isStale != d.isStale {
		d.isStale = isStale
		g.SetCountersStale(isStale)
	}
}

func (d *externalDataPlane) flushRequests(active *config.Config) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	d.requestMutex.Lock()
	defer d.requestMutex.Unlock()
	if d.reporter != nil && len(d.padding)+len(d.rateLimits)+len(d.standbys)+len(d.repairs) > 0 {
		d.reporter.publishPathRequests(&flowBatch{config: active, padding: d.padding, rateLimits: d.rateLimits, standbys: d.standbys, repairs: d.repairs})
	}
	d.padding, d.rateLimits, d.standbys, d.repairs = nil, nil, nil, nil
}

// selectAttachment returns nil unless a stream has completed a reading, and whether the latest one is too old.
func (d *externalDataPlane) selectAttachment(now mesh.Time) (dataPlane mesh.DataPlane, isStale bool) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	isStale = now.Sub(d.readTime) > maxReadingAge
	switch {
	case d.readTime == 0:
		return nil, false
	case d.reporter.supportsStandby && d.reporter.supportsRepair:
		return externalLossRepairer{externalStandbyCopier{d}}, isStale
	case d.reporter.supportsStandby:
		return externalStandbyCopier{d}, isStale
	}
	return d, isStale
}

// ReadCounters implements mesh.DataPlane.
func (d *externalDataPlane) ReadCounters(path mesh.Path) (counters mesh.DataCounters) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if reading := d.readings.Get(path); reading != nil {
		counters = reading.counters
	}
	counters.ReadTime = d.readTime
	return counters
}

// SendPadding implements mesh.DataPlane.
func (d *externalDataPlane) SendPadding(path mesh.Path, packetCount int) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	d.requestMutex.Lock()
	defer d.requestMutex.Unlock()
	if d.reporter != nil {
		d.padding = append(d.padding, paddingRequest{path: path, packetCount: packetCount})
	}
}

func (e encoder) encodePadding(requests []paddingRequest) []*pathmeshv1.PaddingRequest {
	var messages []*pathmeshv1.PaddingRequest
	for _, request := range requests {
		message := &pathmeshv1.PaddingRequest{Path: e.encodePath(request.path), PacketCount: uint32(request.packetCount)}
		messages = append(messages, message)
	}
	return messages
}
