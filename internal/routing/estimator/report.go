package estimator

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// siteReport holds the estimates that a remote site reports of its uplinks and their trunks.
type siteReport struct {
	site            mesh.SiteID
	uplinks, trunks [mesh.MaxUplinks]groupEstimate
	time            mesh.Time
}

var emptyReport siteReport

// reportedCounts holds the lossGroup.recentCount of two groups of one path at the remote site.
type reportedCounts struct {
	time          mesh.Time // when they arrived
	uplink, route lossCount
}

// packetCountUnit scales a count of packets to the range of a wire.Report.
const packetCountUnit = 16

// reportSummary holds the lower bounds in the latest reports that a path carried.
type reportSummary struct {
	siteLoss, trunkLoss, routeLoss, queueDelayMs float32
}

// AppendReports appends the local estimates that concern the remote site of the path, for a probe that is sent at now.
// isSampled is true if that site is testing the path.
func (p *Path) AppendReports(now mesh.Time, reports []wire.Report, isSampled bool) []wire.Report {
	p.sent = p.visitReports(now, func(kind wire.ReportKind, uplink int, estimate *groupEstimate) {
		reports = append(reports, wire.Report{
			Kind: kind, Uplink: mesh.UplinkIndex(uplink), Span: uint8(estimate.span),
			Age: max(now.Sub(estimate.oldestTime), time.Millisecond), Lower: float32(estimate.Lower), Mean: float32(estimate.Mean),
		})
	})
	if !isSampled || !p.estimator.hasLoss {
		return reports
	}
	// The remote site may be about to move flows to this path. The groups' counts spare it the sampling (CompareLoss).
	return append(reports, encodeCount(wire.ReportUplinkCount, p.groups.uplink.recentCount),
		encodeCount(wire.ReportRouteCount, p.route.recentCount))
}

func encodeCount(kind wire.ReportKind, packets lossCount) wire.Report {
	scale := wire.MaxMagnitude * packetCountUnit / max(packets.count, wire.MaxMagnitude*packetCountUnit)
	return wire.Report{Kind: kind, Lower: max(packets.lostCount, 0) * scale, Mean: packets.count * scale / packetCountUnit}
}

func decodeCount(report wire.Report) lossCount {
	return lossCount{report.Mean * packetCountUnit, report.Lower}
}

func (p *Path) visitReports(now mesh.Time, visit func(kind wire.ReportKind, uplink int, estimate *groupEstimate)) (summary reportSummary) {
	if !p.estimator.hasFaults {
		return summary
	}
	addReport := func(kind wire.ReportKind, uplink int, estimate *groupEstimate, highest *float32) {
		if estimate.isValid(now) {
			*highest = max(*highest, float32(estimate.Lower))
			visit(kind, uplink, estimate)
		}
	}
	for index := range p.estimator.uplinks {
		groups := &p.estimator.uplinks[index]
		addReport(wire.ReportUplinkLoss, index, &groups.pooled.uplink, &summary.siteLoss)
		if !groups.pooled.uplink.isValid(now) {
			addReport(wire.ReportTrunkLoss, index, &groups.pooled.trunk, &summary.siteLoss)
		}
	}
	summary.trunkLoss = p.estimator.trunkLoss
	addReport(wire.ReportRouteLoss, int(p.path.Local), &p.route.estimate, &summary.routeLoss)
	addReport(wire.ReportQueueDelay, int(p.path.Local), new(p.estimateLocalQueue(now)), &summary.queueDelayMs)
	return summary
}

// HasUnsentReport reports whether the estimates of the local site, or those of the path's own
// groups, have risen so much that the remote site should not wait for the next probe.
func (p *Path) HasUnsentReport(now mesh.Time) (ofSite, ofPath bool) {
	const growthFactor = 1.4
	current := reportSummary{siteLoss: p.estimator.siteLoss, queueDelayMs: float32(p.estimateLocalQueue(now).Lower)}
	if p.route.estimate.isValid(now) {
		current.routeLoss = float32(p.route.estimate.Lower)
	}
	// The estimates of a noisy uplink, and the queues of a path with jitter, come and go by chance.
	var usualLoss float32
	if p.NoisePercent() > 0 {
		usualLoss = maxNoiseBound
	}
	minQueueGrowthMs := float32(max(2*minQueueDelayMs, p.own.Mean.JitterMs/2))
	ofSite = current.siteLoss > growthFactor*max(p.sent.siteLoss, usualLoss)+backgroundLossPercent
	// The first losses of a trunk often pass for the uplink's. A site behind the same trunk must hear the correction.
	ofSite = ofSite || !p.topology.crossesLocalTrunk() && p.sent.trunkLoss == 0 && p.estimator.trunkLoss > maxNoiseBound+backgroundLossPercent
	ofPath = current.routeLoss > growthFactor*max(p.sent.routeLoss, usualLoss)+backgroundLossPercent ||
		current.queueDelayMs > growthFactor*p.sent.queueDelayMs+minQueueGrowthMs
	return ofSite, ofPath
}

func decodeReport(minSendTime mesh.Time, report wire.Report) groupEstimate {
	return groupEstimate{
		Interval: Interval{Lower: float64(report.Lower), Mean: float64(report.Mean)},
		span:     min(int(report.Span), spanCount-1), oldestTime: minSendTime.Add(-report.Age),
	}
}

// SetPathReports replaces what the remote site reports about this path with reports, which it sent after minSendTime.
func (p *Path) SetPathReports(now, minSendTime mesh.Time, reports []wire.Report) {
	p.reportedRoute, p.reportedQueue = groupEstimate{}, groupEstimate{}
	if !p.estimator.isPooled {
		return
	}
	for _, report := range reports {
		switch report.Kind {
		case wire.ReportRouteLoss:
			p.reportedRoute = decodeReport(minSendTime, report)
		case wire.ReportQueueDelay:
			p.reportedQueue = decodeReport(minSendTime, report)
		case wire.ReportUplinkCount:
			p.reportedCounts.time, p.reportedCounts.uplink = now, decodeCount(report)
		case wire.ReportRouteCount:
			p.reportedCounts.route = decodeCount(report)
		}
	}
}

// SetSiteReports replaces what the remote site reports about its uplinks and trunks. Only a relay
// is believed about a trunk that it shares with the local site, because that ranks paths that avoid it.
func (p *Path) SetSiteReports(minSendTime mesh.Time, reports []wire.Report, isRelay bool) {
	if !p.estimator.isPooled || len(reports) == 0 && p.estimator.reports.Len() == 0 {
		return
	}
	received, isEmpty := siteReport{site: p.path.Site, time: minSendTime}, true
	for _, report := range reports {
		switch report.Kind {
		case wire.ReportUplinkLoss:
			received.uplinks[report.Uplink], isEmpty = decodeReport(minSendTime, report), false
		case wire.ReportTrunkLoss:
			received.trunks[report.Uplink], isEmpty = decodeReport(minSendTime, report), false
		}
	}
	if isRelay && p.isPooled() && !p.topology.crossesLocalTrunk() {
		p.groups.reportedTrunk = received.trunks[p.path.Remote]
	}
	if isEmpty {
		p.estimator.reports.Delete(p.path.Site)
	} else {
		p.estimator.reports.Set(p.path.Site, new(received))
	}
}

func (e *Estimator) expireReports(now mesh.Time) {
	if e.reports.Len() == 0 {
		return
	}
	for _, report := range e.reports.ListValues() {
		if now.Sub(report.time) >= WindowDuration {
			e.reports.Delete(report.site)
		}
	}
}
