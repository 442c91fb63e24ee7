package forwarder

import (
	"context"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/dataplane/pmtu"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/clock"
	"pathmesh.example/pathmesh/internal/sys/wakeup"
)

const (
	// discoveryInterval separates the rounds of a path, so that one burst of loss does not take several probes.
	discoveryInterval = 50 * time.Millisecond
	// maxProbesPerInterval holds all probes together to about 15 Mbit/s, as when a hub starts.
	maxProbesPerInterval = 64
	// ethernetMTU is the largest MTU that a search tries, unless the device's MTU needs more.
	ethernetMTU = 1500
)

// activePath is a path whose discovery needs periodic calls to Advance.
type activePath struct {
	path mesh.Path
	mtu  *pmtu.Path
}

func (f *Forwarder) activateDiscovery(path mesh.Path, mtu *pmtu.Path) {
	if f.activatedPaths.pushItem(activePath{path: path, mtu: mtu}, false) {
		wakeup.Send(f.discoverySignal)
	}
}

// runDiscovery sends the rounds of all paths. It sleeps while no path carries large packets.
func (f *Forwarder) runDiscovery(ctx context.Context) {
	output := f.newTransmitter(nil)
	var paths []activePath
	for waitForRound(ctx, len(paths) > 0, discoveryInterval, f.discoverySignal) {
		paths = output.advancePaths(append(paths, f.activatedPaths.takeAll()...))
	}
}

// advancePaths returns the paths that remain active, first those for which no probe was left.
func (t *transmitter) advancePaths(paths []activePath) []activePath {
	probeCount, visitedCount := 0, 0
	for ; visitedCount < len(paths) && probeCount < maxProbesPerInterval; visitedCount++ {
		round, isActive := t.advancePath(paths[visitedCount])
		if round.ProbeSize != 0 {
			probeCount++
		}
		if !isActive {
			paths[visitedCount] = activePath{}
		}
	}
	if visitedCount < len(paths) {
		paths = slices.Concat(paths[visitedCount:], paths[:visitedCount])
	}
	return slices.DeleteFunc(paths, func(active activePath) bool { return active.mtu == nil })
}

// advancePath sends the round that is due, if any. On an unusable route the round times out, as on a dead path.
func (t *transmitter) advancePath(active activePath) (round pmtu.Round, isActive bool) {
	defer t.flush()
	route := datapath.Route{Path: active.path, IsProbe: true}
	isUsable := t.selectRoute(route)
	maxSize := ethernetMTU - mesh.IPv6HeadersSize
	if isUsable {
		maxSize = max(ethernetMTU-mesh.GetHeadersSize(t.hop.Endpoint), t.forwarder.getMTU()+numberedHeaderSize+t.hop.Overhead)
	}
	round, isActive = active.mtu.Advance(t.routeTime, maxSize)
	if isUsable && round.ProbeSize != 0 {
		t.appendPadding(round.ProbeSize)
		t.sendMessage() // In one message, the query would be refused with a probe that exceeds an interface's MTU.
	}
	if round != (pmtu.Round{}) {
		t.sendPayload(route, 0, appendQuery(nil, round.ID))
	}
	return round, isActive
}

// handleProbe processes a payload of path MTU discovery. The codec has already noted its size.
func (w *ingress) handleProbe(now mesh.Time, route datapath.Route, payload []byte) {
	mtu := w.options.Codec.GetPathMTU(route.Path)
	if mtu == nil {
		return
	}
	if roundID, ok := parseQuery(payload); ok {
		var answer [answerSize]byte
		w.answers.sendPayload(route, 0, appendAnswer(answer[:0], roundID, mtu.TakeReceivedSize()))
	}
	if roundID, arrivedSize, ok := parseAnswer(payload); ok {
		mtu.HandleAnswer(now, roundID, arrivedSize)
	}
}

// selectConnectionMTU returns the size of the largest packet that a new TCP connection should send on path.
func (f *Forwarder) selectConnectionMTU(path mesh.Path) int {
	if mtu := f.options.Codec.GetPathMTU(path); mtu != nil {
		if size, _ := mtu.GetResult(); size != 0 {
			return min(f.getMTU(), size-datapath.GetOverhead(path)-numberedHeaderSize)
		}
	}
	return f.getMTU()
}

// RefreshPathMTU starts a search on path unless the result is younger than maxAge. It is safe for concurrent use.
func (f *Forwarder) RefreshPathMTU(path mesh.Path, maxAge time.Duration) {
	if mtu := f.options.Codec.GetPathMTU(path); mtu != nil && mtu.RequestSearch(clock.Read(), maxAge) {
		f.activateDiscovery(path, mtu)
	}
}

// ReadPathMTU returns the size of the largest IP packet that path delivers to its remote site, or 0 if that
// is unknown. isPending is true while a search runs on a path that answers. It is safe for concurrent use.
func (f *Forwarder) ReadPathMTU(path mesh.Path) (mtu int, isPending bool) {
	hop, ok := f.options.Codec.NewSealer().SetRoute(0, datapath.Route{Path: path})
	if !ok {
		return 0, false
	}
	size, isPending := hop.MTU.GetResult()
	if size == 0 {
		return 0, isPending
	}
	return size + mesh.GetHeadersSize(hop.Endpoint), isPending
}
