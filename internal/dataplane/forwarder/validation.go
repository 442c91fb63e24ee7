package forwarder

import (
	"context"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/dataplane/marking"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/clock"
	"pathmesh.example/pathmesh/internal/sys/wakeup"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	validationLogInterval = time.Minute
	// maxMarkedControlSize admits probes and bindings to a carrier's priority queue, and keeps the fragments of transfers out.
	maxMarkedControlSize = 512
)

// validationState holds the paths whose marks are being validated. It is safe for concurrent use.
type validationState struct {
	activatedPaths workQueue[markedPath]
	signal         chan struct{}
	controlDSCPs   atomic.Pointer[map[tunnelEndpoint]policy.DSCP]
	log            rate.Sometimes
}

// markedPath is a path whose validator needs periodic calls to Advance.
type markedPath struct {
	path      mesh.Path
	validator *marking.Validator
}

type tunnelEndpoint struct {
	uplink mesh.UplinkIndex
	remote netip.AddrPort
}

// restrictClass removes the marks that the current route does not deliver from an outer traffic class.
func (t *transmitter) restrictClass(outer ippacket.TrafficClass) ippacket.TrafficClass {
	if t.hop.Marks == nil {
		return outer
	}
	permitted, isActivated := t.hop.Marks.SelectClass(outer, t.route.IsCritical())
	if state := &t.forwarder.validation; isActivated && state.activatedPaths.pushItem(markedPath{t.route.Path, t.hop.Marks}, false) {
		wakeup.Send(state.signal)
	}
	return permitted
}

// runValidation sends the rounds of all paths. It sleeps while no path carries marked packets.
func (f *Forwarder) runValidation(ctx context.Context) {
	output := f.newTransmitter(nil)
	var paths []markedPath
	for {
		// A path joins before the interval, so that its first query is about more than its first packet.
		paths = append(paths, f.validation.activatedPaths.takeAll()...)
		if !waitForRound(ctx, len(paths) > 0, marking.RoundInterval, f.validation.signal) {
			return
		}
		controlDSCPs := make(map[tunnelEndpoint]policy.DSCP)
		paths = slices.DeleteFunc(paths, func(marked markedPath) bool { return !output.validatePath(marked, controlDSCPs) })
		f.validation.controlDSCPs.Store(&controlDSCPs)
	}
}

// validatePath sends a round, and adds the DSCP for the path's probes to controlDSCPs.
func (t *transmitter) validatePath(marked markedPath, controlDSCPs map[tunnelEndpoint]policy.DSCP) (isActive bool) {
	defer t.flush()
	round, isActive := marked.validator.Advance(clock.Read())
	route := datapath.Route{Path: marked.path, IsProbe: true}
	if !t.selectRoute(route) {
		return isActive
	}
	var query [markQuerySize]byte
	if round.HasQuery {
		t.sendPayload(route, 0, appendMarkQuery(query[:0], round.Sent))
	}
	for dscp := range round.Retried.All() {
		t.sendPayload(route, ippacket.NewTrafficClass(dscp, ippacket.NotECT), appendMarkQuery(query[:0], marking.NewDSCPSet(dscp)))
	}
	if tunnel := (tunnelEndpoint{t.hop.Uplink, t.hop.Endpoint}); round.CriticalDSCP > controlDSCPs[tunnel] {
		controlDSCPs[tunnel] = round.CriticalDSCP
	}
	return isActive
}

// handleMarkProbe processes a payload of the validation of marks, and ignores any other.
func (w *ingress) handleMarkProbe(route datapath.Route, payload []byte) {
	monitor := w.opener.ECNMonitor()
	monitor.ValidateField(w.now, ippacket.NotECT, w.outerClass.ECN())
	if dscps, ok := parseMarkQuery(payload); ok {
		w.flushPackets() // counts the datagrams that arrived just before the query
		arriving := w.opener.ListArrivingDSCPs(w.now)
		var answer [markAnswerSize]byte
		w.answers.sendPayload(route, 0, appendMarkAnswer(answer[:0], marking.Answer{
			Arriving: dscps & arriving, Missing: dscps &^ arriving, IsECNInvalid: monitor.IsInvalid(w.now),
		}))
	} else if answer, ok := parseMarkAnswer(payload); ok {
		if blocked, hasDisabledECN := w.opener.MarkValidator().HandleAnswer(w.now, answer); blocked != 0 || hasDisabledECN {
			w.reportUnmarkedPath(route.Path, blocked, hasDisabledECN)
		}
	}
}

func (f *Forwarder) reportUnmarkedPath(path mesh.Path, blocked marking.DSCPSet, hasDisabledECN bool) {
	active := f.config.Load()
	if site := active.Site(path.Site); site != nil {
		f.validation.log.Do(func() {
			f.options.Logger.Warn("a path does not deliver some marks, so packets are sent without them",
				"site", site.Name, "uplink", listUplinks(active, f.options.Site)[path.Local].Name,
				"dscps", slices.Collect(blocked.All()), "ecn", hasDisabledECN)
		})
	}
}

// SelectControlClass returns the traffic class of a control packet: the DSCP of its tunnel's critical packets, so that
// probes measure the carrier's queue for those. A handshake is never marked. It is safe for concurrent use.
func (f *Forwarder) SelectControlClass(datagram mesh.Datagram) uint8 {
	dscps := f.validation.controlDSCPs.Load()
	header, _ := wire.ParsePacketHeader(datagram.Payload)
	if dscps == nil || header.Type != wire.PacketControl || len(datagram.Payload) > maxMarkedControlSize {
		return 0
	}
	return uint8(ippacket.NewTrafficClass((*dscps)[tunnelEndpoint{datagram.Uplink, datagram.Remote}], ippacket.NotECT))
}
