// Package legacy holds all that exists only for release 0.3: its wire version 3, and the import of its files.
//
// Release 0.3 has no path groups. It signals each flow as a binding, and its packets have no header. To the local pathgroup.Table,
// an Adapter makes such a site look like one with wire.GroupVersion:
//
//   - An owned group becomes a binding for each of its members and connections (outbound.go).
//   - Each binding of the site becomes a mirror with one member (inbound.go).
//   - A query by tuple is answered from the bindings, and from the site's answer to an origin query (query.go).
//   - A PacketAdapter removes the header from each packet to the site, and infers that of each packet from it (packet.go).
//
// The adapter stores nothing. After a restart of either end, the table and the site both send all of their state again.
package legacy

import (
	"crypto/sha256"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// reviewInterval is the time between two reviews of one site. Advance looks for due ones every reviewStepInterval.
	reviewInterval     = time.Second
	reviewStepInterval = 100 * time.Millisecond
	// restartIntervalPerBinding keeps the work for one site's restarts to a few percent of the time.
	restartIntervalPerBinding = 20 * time.Microsecond
)

// Transport sends messages in the sessions with other sites.
type Transport interface {
	pathgroup.Sender
	// GetWireVersion returns the version of the session with site, or 0 if there is none.
	GetWireVersion(site mesh.SiteID) uint8
}

// Router is the part of a pathgroup.Prober that finds live paths.
type Router interface {
	SelectControlPath(now mesh.Time, site mesh.SiteID, attempt int) (path mesh.Path, roundTrip time.Duration, ok bool)
}

// Options configures an Adapter.
type Options struct {
	Site      mesh.SiteID
	Seed      [32]byte // must differ at every start
	Transport Transport
	Router    Router
}

// Adapter is the pathgroup.Sender of a gateway. Only the core's goroutine may use it.
type Adapter struct {
	options Options
	table   *pathgroup.Table
	packets *PacketAdapter // nil without a built-in forwarder

	bootNonce    uint32
	lastSequence uint64 // of the updates to all sites, and of the records that the table is given
	lastLabel    mesh.GroupLabel

	peers      []*peer
	peerBySite map[mesh.SiteID]*peer
	deadline   mesh.Time // no peer has a transmission or a timeout before this time
	stepTime   mesh.Time // of the next search for due reviews

	groupRecords []wire.GroupRecord
	flowRecords  []wire.FlowRecord
	groupWriter  wire.GroupWriter
	flowWriter   wire.FlowUpdateWriter
}

// peer is the state for one site with wire version 3.
type peer struct {
	*Adapter
	site            mesh.SiteID
	peerNonce       uint32 // 0 if unknown
	reviewTime      mesh.Time
	nextRestartTime mesh.Time // see observeMessage

	sendState
	outboundState
	inboundState
	queryState
}

// NewAdapter returns an adapter that needs SetTable before any other call.
func NewAdapter(options Options) *Adapter {
	random := rand.New(rand.NewChaCha8(sha256.Sum256(append([]byte("legacy"), options.Seed[:]...))))
	return &Adapter{
		options: options, bootNonce: max(random.Uint32(), 1), lastLabel: mesh.GroupLabel(random.Uint32()),
		peerBySite: make(map[mesh.SiteID]*peer), deadline: mesh.Never,
	}
}

// SetTable sets the table whose messages the adapter sends.
func (a *Adapter) SetTable(table *pathgroup.Table) { a.table = table }

// findPeer returns the state for site, which it creates if the site has wire version 3. It returns nil for any other site.
func (a *Adapter) findPeer(now mesh.Time, site mesh.SiteID) *peer {
	p, version := a.peerBySite[site], a.options.Transport.GetWireVersion(site)
	switch {
	case version >= wire.GroupVersion || p == nil && version == 0 || a.table.ActiveConfig().Site(site) == nil:
		if p != nil {
			delete(a.peerBySite, site)
		}
		return nil
	case p == nil:
		p = &peer{
			Adapter: a, site: site, sendState: sendState{ackTime: now},
			outboundState: newOutboundState(), inboundState: newInboundState(now), queryState: newQueryState(),
		}
		a.peers, a.peerBySite[site] = append(a.peers, p), p
	}
	return p
}

// Send implements pathgroup.Sender. It translates the updates to a site with wire version 3, and passes on all other messages.
func (a *Adapter) Send(now mesh.Time, path mesh.Path, urgency mesh.Urgency, message []byte) bool {
	p := a.findPeer(now, path.Site)
	if p == nil {
		return a.options.Transport.Send(now, path, urgency, message)
	}
	header, records, err := wire.ParseGroupMessage(message, a.options.Site, a.groupRecords[:0])
	if a.groupRecords = records; err != nil || header.Type != wire.MessageGroupUpdate {
		return false
	}
	if len(records) == 0 { // A poll tests one path, and is not repeated.
		p.startUpdate(urgency, 1)
		return a.options.Transport.Send(now, path, urgency, a.flowWriter.Bytes())
	}
	p.path, p.urgency = path, max(p.urgency, urgency)
	previousNumber := p.lastNumber
	p.translateUpdate(now, header.Sequence, records)
	// The table repeats an update when it has a reason to try again, or another path.
	isRepetition := p.lastNumber == previousNumber
	p.retryUpdates(now, func(update *sentUpdate) bool { return update.isToSilentSite || isRepetition && update.path != path })
	p.transmitChanges(now)
	return true
}

// HandleMessage processes a message of wire.ProtocolFlow that arrived on path at arrivalTime. It ignores a malformed one.
func (a *Adapter) HandleMessage(now, arrivalTime mesh.Time, path mesh.Path, message []byte) {
	p := a.findPeer(now, path.Site)
	if p == nil || len(message) == 0 {
		return
	}
	switch wire.MessageType(message[0]) {
	case wire.MessageFlowUpdate:
		header, records, err := wire.ParseFlowUpdate(message, a.flowRecords[:0])
		// A gateway that resumes from a pause would otherwise replay, within milliseconds, every move that it missed (P5).
		if a.flowRecords = records; err == nil && now.Sub(arrivalTime) < maxQueueTime &&
			!slices.ContainsFunc(records, lacksDecision) && p.observeMessage(now, path, header.BootNonce) {
			p.handleUpdate(now, path, &header, records)
		}
	case wire.MessageFlowAck:
		if ack, err := wire.ParseFlowAck(message); err == nil && p.observeMessage(now, path, ack.BootNonce) {
			p.handleAck(now, &ack)
		}
	}
	p.serve(now)
}

// observeMessage detects a restart that the transport has not reported, because it had forgotten the site.
// It returns false if the message must be dropped, because the site claims restarts faster than they can be served.
func (p *peer) observeMessage(now mesh.Time, path mesh.Path, bootNonce uint32) bool {
	if p.peerNonce != 0 && p.peerNonce != bootNonce {
		if now < p.nextRestartTime {
			return false
		}
		p.nextRestartTime = now.Add(time.Duration(len(p.outbound)+len(p.inbound)) * restartIntervalPerBinding)
		p.table.HandlePeerRestart(now, p.site)
		p.HandlePeerRestart(now, p.site)
	}
	p.peerNonce, p.path = bootNonce, path
	p.retryUpdates(now, func(update *sentUpdate) bool { return update.isToSilentSite })
	return true
}

// HandlePeerRestart sends all owned bindings to the new process of site, and returns those that the previous one owned.
func (a *Adapter) HandlePeerRestart(now mesh.Time, site mesh.SiteID) {
	if p := a.findPeer(now, site); p != nil {
		p.peerNonce, p.urgency, p.attempt = 0, mesh.Urgent, 0
		p.returnBindings(now)
		p.repeatBindings()
		p.restoreNumber = p.lastNumber
		p.scheduleService(now)
	}
}

// HandlePeerReady repeats the updates in flight to site, which has become reachable.
func (a *Adapter) HandlePeerReady(now mesh.Time, site mesh.SiteID) {
	if p := a.findPeer(now, site); p != nil {
		p.retryUpdates(now, func(update *sentUpdate) bool { return update.isToSilentSite || p.attempt > 0 })
		p.scheduleService(now)
	}
}

// EncodeEarlyMessages yields the owned bindings for a new process of path.Site. ok is false unless the previous one had wire version 3.
// Each message is valid until the next.
func (a *Adapter) EncodeEarlyMessages(now mesh.Time, path mesh.Path) (messages iter.Seq[[]byte], ok bool) {
	p := a.findPeer(now, path.Site)
	if p == nil {
		return nil, false
	}
	return p.encodeBindings(path), true
}

// Advance does the work that is due. It must be called at least every tick, and at the end of each wake-up.
func (a *Adapter) Advance(now mesh.Time) {
	a.takePacketReports(now)
	if now < a.deadline && now < a.stepTime {
		return
	}
	a.deadline, a.stepTime = mesh.Never, now.Add(reviewStepInterval)
	a.peers = slices.DeleteFunc(a.peers, func(p *peer) bool {
		isDue := now >= p.serviceTime || now >= p.reviewTime
		if a.peerBySite[p.site] != p || isDue && a.findPeer(now, p.site) == nil {
			return true
		}
		if now >= p.reviewTime {
			p.reviewTime = now.Add(reviewInterval)
			p.reviewConnections(now)
			p.reviewInboundBindings(now)
			p.expireRequests(now)
		}
		if isDue {
			p.serve(now)
		}
		a.deadline = min(a.deadline, p.serviceTime)
		return false
	})
}

// NextDeadline returns when a transmission or a timeout is due, or mesh.Never.
func (a *Adapter) NextDeadline() mesh.Time { return a.deadline }

func (p *peer) scheduleService(now mesh.Time) { p.serviceTime, p.deadline = now, now }

// serve must not be called from a method of the table.
func (p *peer) serve(now mesh.Time) {
	p.expireUpdates(now, func(update *sentUpdate) bool { return now >= update.deadline })
	p.acknowledgeRequests(now)
	p.transmitChanges(now)
}

// applyRecord passes the table a record of the site, and reports whether it had room.
func (p *peer) applyRecord(now mesh.Time, record wire.GroupRecord) bool {
	p.lastSequence++
	return p.table.ApplyRecord(now, p.site, p.lastSequence, &record)
}

// allocateLabel returns a label that is free among the owned groups and the mirrors of the site.
func (p *peer) allocateLabel() mesh.GroupLabel {
	for {
		p.lastLabel = max((p.lastLabel+1)&^arrivalLabelFlag, 1)
		if p.table.FindOwnedGroup(p.lastLabel) == nil && p.table.FindMirrorRoute(p.site, p.lastLabel) == nil {
			return p.lastLabel
		}
	}
}
