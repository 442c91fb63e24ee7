package shard

import (
	"bytes"
	"iter"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/transport"
	"pathmesh.example/pathmesh/internal/units"
	"pathmesh.example/pathmesh/internal/wire"
)

// Core is the part of a gateway that spans its peers. Only the core's thread calls it.
type Core interface {
	// HandleMessage is that of transport.Handler, for the protocols that no shard handles.
	HandleMessage(now, arrivalTime mesh.Time, path mesh.Path, message []byte)
	HandlePeerReady(now mesh.Time, site mesh.SiteID)
	HandlePeerRestart(now mesh.Time, site mesh.SiteID)
	HandlePeerVersion(now mesh.Time, site mesh.SiteID, version uint64)
	// EncodeEarlyMessages yields what a new process of path.Site needs first on path. Each message is valid until the next.
	EncodeEarlyMessages(now mesh.Time, path mesh.Path) iter.Seq[[]byte]

	// AdmitEnrollmentPacket alone is called by a shard's thread. It reports whether HandleEnrollmentPacket should follow.
	AdmitEnrollmentPacket(now mesh.Time, datagram mesh.Datagram) bool
	HandleEnrollmentPacket(now mesh.Time, datagram mesh.Datagram)

	HandlePathChange(change PathChange)
	HandleTestPassed()
	HandleUplinkChange(changeTime mesh.Time, uplink mesh.UplinkIndex, isUp bool)
	HandleStall(endTime mesh.Time, duration time.Duration, cause StallCause)

	MeasureLoad(path mesh.Path) flow.Load
	// MeasureUplinkRate returns the rate of the flows on a local uplink in its fuller direction, scaled to its upload capacity.
	MeasureUplinkRate(uplink mesh.UplinkIndex) units.Rate
}

// PathChange reports a new state of a path.
type PathChange struct {
	Time            mesh.Time
	Path            mesh.Path
	State           probe.State
	HasDelivered    bool // a round trip has ever completed
	IsNeededLocally bool // see probe.Monitor.IsNeededLocally
}

// dispatcher connects the components of a Shard to each other and to the core, without adding methods to the Shard's API.
// The frequent calls test for an inline shard themselves, which spares them the allocation of a task.
type dispatcher Shard

// HandleMessage passes message to the component that owns its protocol.
func (d *dispatcher) HandleMessage(now, arrivalTime mesh.Time, path mesh.Path, message []byte) {
	switch messageType := wire.MessageType(message[0]); {
	case messageType.Protocol() != wire.ProtocolGossip && d.transport.IsTrialUplink(path.Local):
	case messageType.Protocol() == wire.ProtocolProbe:
		d.probes.HandleMessage(now, arrivalTime, path, message)
		d.rates.HandleProbe(arrivalTime, path, message)
		d.standbys.HandleProbe(path)
	case messageType == wire.MessageStandbyNotice:
		d.standbys.HandleNotice(now, arrivalTime, path, message)
	case messageType == wire.MessageRepairGrant:
		d.repairs.HandleGrant(now, arrivalTime, path, message)
	case messageType == wire.MessageGrantRequest:
		if d.issuesGrants {
			d.grants.HandleRequest(now, arrivalTime, path, message)
		}
	case messageType == wire.MessageCongestionReport, messageType == wire.MessageHeadroomReport:
		d.rates.HandleMessage(now, path, message)
	case messageType == wire.MessageLegQuery:
		if now.Sub(arrivalTime) < d.set.options.TickInterval+backlogThreshold { // Its sender repeats an older one.
			d.answerLegQuery(now, path, message)
		}
	case d.set.isInline:
		d.set.options.Core.HandleMessage(now, arrivalTime, path, message)
	default:
		(*Shard)(d).postMessage(now, arrivalTime, path, message)
	}
}

// answerLegQuery lets the shard of the queried site build the report.
func (d *dispatcher) answerLegQuery(now mesh.Time, path mesh.Path, message []byte) {
	query, err := wire.ParseLegMessage(message)
	if err != nil || !d.probes.Site().Relay {
		return
	}
	owner := d.set.findShard(query.Site)
	(*Shard)(d).handOff(now, owner, func(now mesh.Time) {
		site := d.set.options.Config.Site(query.Site)
		if site == nil {
			return
		}
		if report, ok := owner.probes.ReportLegs(now, site, query); ok {
			owner.handOff(now, (*Shard)(d), func(now mesh.Time) { d.transport.Send(now, path, mesh.Urgent, report.Append(nil)) })
		}
	})
}

func (d *dispatcher) HandlePeerReady(now mesh.Time, site mesh.SiteID) {
	if version := d.transport.GetWireVersion(site); !d.set.isInline {
		d.set.postToCore(now, deliverLater, func(mesh.Time) { d.set.wireVersions[site] = version })
	}
	d.probes.HandlePeerReady(now, site, d.transport.GetSessionCreationTime(site))
	d.set.postToCore(now, deliverLater, func(now mesh.Time) { d.set.options.Core.HandlePeerReady(now, site) })
}

func (d *dispatcher) HandlePeerRestart(now mesh.Time, site mesh.SiteID) {
	d.probes.HandlePeerRestart(now, site)
	d.restartingSites = append(d.restartingSites, site)
	restartTime := now
	d.set.postToCore(now, deliverNow, func(now mesh.Time) {
		(*Shard)(d).post(now, deliverLater, func(mesh.Time) { d.restartingSites = d.restartingSites[1:] })
		delete(d.set.wireVersions, site)
		d.set.restartTimes[site] = restartTime
		d.set.options.Core.HandlePeerRestart(now, site)
	})
	d.rates.HandlePeerRestart(site)
	d.repairs.HandlePeerRestart(site)
}

// RequestEarlyMessages also covers the relayed paths, on which the new process initiates only after a handshake with their relay.
func (d *dispatcher) RequestEarlyMessages(now mesh.Time, path mesh.Path) {
	d.sendEarlyMessages(now, path)
	for _, monitor := range d.probes.FindPeer(path.Site).Monitors() {
		if monitor.Path.IsRelayed() && monitor.Path != path && monitor.CarriesFlows() {
			d.sendEarlyMessages(now, monitor.Path)
		}
	}
}

func (d *dispatcher) sendEarlyMessages(now mesh.Time, path mesh.Path) {
	d.set.postToCore(now, deliverPacket, func(now mesh.Time) {
		messageCount := 0
		for message := range d.set.options.Core.EncodeEarlyMessages(now, path) {
			message := bytes.Clone(message)
			(*Shard)(d).post(now, deliverPacket, func(now mesh.Time) { d.transport.SendEarlyMessage(now, path, message) })
			if messageCount++; messageCount == transport.MaxEarlyMessageCount {
				break
			}
		}
	})
}

func (d *dispatcher) SendProbe(now mesh.Time, path mesh.Path, urgency mesh.Urgency, class mesh.MessageClass, message []byte) bool {
	return d.transport.SendProbe(now, path, urgency, class, message)
}

func (d *dispatcher) HasBudget(now mesh.Time, path mesh.Path, class mesh.MessageClass) bool {
	return d.transport.HasBudget(now, path, class)
}

func (d *dispatcher) IsBusy(path mesh.Path) bool { return d.transport.IsBusy(path) }

func (d *dispatcher) HasBacklog(site mesh.SiteID) bool { return d.transport.HasBacklog(site) }

// SendDatagram leaves a datagram that the core causes to the shard's thread, which alone may use its sockets.
func (d *dispatcher) SendDatagram(datagram mesh.Datagram) {
	(*Shard)(d).countBytes(&datagram)
	if !d.isLockedByCore {
		d.thread.Sender.SendDatagram(datagram)
		return
	}
	queued := datagram
	queued.Payload = bytes.Clone(datagram.Payload)
	d.mailbox.post(d.clock.lastRunTime, deliverPacket, func(mesh.Time) { d.thread.Sender.SendDatagram(queued) })
}

func (d *dispatcher) handlePathState(now mesh.Time, monitor *probe.Monitor) {
	change := PathChange{
		Time: now, Path: monitor.Path, State: monitor.State(),
		HasDelivered: monitor.LastRoundTripTime() != 0, IsNeededLocally: monitor.IsNeededLocally(now),
	}
	mode := deliverLater
	if change.IsNeededLocally {
		mode = deliverNow
	}
	d.set.postToCore(now, mode, func(mesh.Time) { d.set.options.Core.HandlePathChange(change) })
}

func (d *dispatcher) handleTestPassed() {
	d.set.postToCore(d.clock.lastRunTime, deliverNow, func(mesh.Time) { d.set.options.Core.HandleTestPassed() })
}

// handleUplinkState reports a change of the verdict of all shards together.
func (d *dispatcher) handleUplinkState(changeTime mesh.Time, uplink mesh.UplinkIndex, _ bool) {
	set := d.set
	set.postToCore(changeTime, deliverLater, func(mesh.Time) {
		set.Lock()
		isDown := set.prober.UplinkStatus().Down.Contains(uplink)
		set.Unlock()
		if isDown != set.downUplinks.Contains(uplink) {
			set.downUplinks = set.downUplinks.With(uplink, isDown)
			set.options.Core.HandleUplinkChange(changeTime, uplink, !isDown)
		}
	})
}

func (d *dispatcher) handlePeerVersion(now mesh.Time, site mesh.SiteID, version uint64) {
	if core := d.set.options.Core; d.set.isInline {
		core.HandlePeerVersion(now, site, version)
	} else {
		d.set.postToCore(now, deliverLater, func(now mesh.Time) { core.HandlePeerVersion(now, site, version) })
	}
}
