package forwarder

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/dataplane/repair"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
	"pathmesh.example/pathmesh/internal/sys/wakeup"
	"pathmesh.example/pathmesh/internal/wire"
)

// A packet that a standby may carry again is numbered when it is first sent, so that its receiver delivers it once.

// standbyState is safe for concurrent use.
type standbyState struct {
	repair.Standbys
	isEnabled atomic.Bool
	signal    chan struct{} // wakes runResends

	mutex     sync.Mutex
	histories []*repair.History[sentPacket] // of the packetRuns that send flows' packets
}

// sentPacket is what a resend needs besides the IP packet.
type sentPacket struct {
	flowState
	peerBootNonce uint64
}

// standbyRun is the part of a packetRun that serves standbys.
type standbyRun struct {
	history repair.History[sentPacket]
	copies  packetRun // apart from the originals, so that each of the two routes keeps its large messages
}

var _ mesh.StandbyCopier = (*Forwarder)(nil)

// SetStandbys implements mesh.StandbyCopier.
func (f *Forwarder) SetStandbys(path mesh.Path, standbys []mesh.Standby) {
	if f.standbys.SetStandbys(path, standbys) {
		wakeup.Send(f.standbys.signal)
	}
}

// SetRetention implements mesh.PacketRetainer. Without retention, the Forwarder also ignores standbys.
func (f *Forwarder) SetRetention(isEnabled bool) { f.standbys.isEnabled.Store(isEnabled) }

// protectPacket retains a packet without a second path, and sends a copy if it has a standby. In both cases it numbers state.header.
// It returns the datapath.Route.PeerBootNonce of the original.
func (r *packetRun) protectPacket(state *flowState, packet []byte) (peerBootNonce uint64) {
	f, primary := r.output.forwarder, state.route.Paths.Primary
	if r.standby == nil {
		r.standby = &standbyRun{copies: packetRun{output: f.newTransmitter(&f.sentTraffic)}}
		f.standbys.updateHistories(func(all []*repair.History[sentPacket]) []*repair.History[sentPacket] {
			return append(all, &r.standby.history)
		})
	}
	tunnel, isRetained := f.standbys.FindStandby(primary, uint32(state.policy)), r.standby.history.HasRoom(state.time, len(packet))
	if tunnel.Site == 0 && !isRetained {
		return 0
	}
	sequence, peerBootNonce := f.options.Codec.TakeSequence(primary.Site)
	state.header.HasSequence, state.header.Sequence = true, uint32(sequence)
	sent := sentPacket{*state, peerBootNonce}
	if isRetained {
		r.standby.history.AddPacket(state.time, &sent, packet)
	}
	if tunnel.Site == 0 {
		return 0 // A resend goes only to the process that has the nonce, so the original may go to any.
	}
	r.standby.copies.addStandbyCopy(tunnel, wire.RoleStandbyCopy, &sent, packet)
	return peerBootNonce
}

func (s *standbyState) updateHistories(update func([]*repair.History[sentPacket]) []*repair.History[sentPacket]) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.histories = update(s.histories)
}

// releaseHistory must be called when the goroutine of r ends before the Forwarder does.
func (r *packetRun) releaseHistory() {
	if r.standby != nil {
		r.output.forwarder.standbys.updateHistories(func(all []*repair.History[sentPacket]) []*repair.History[sentPacket] {
			return slices.DeleteFunc(all, func(history *repair.History[sentPacket]) bool { return history == &r.standby.history })
		})
	}
}

// grouplessRoute gives a packet the label 0.
var grouplessRoute = pathgroup.Route{IsOwned: true}

func (r *packetRun) addStandbyCopy(tunnel mesh.Path, role wire.PacketRole, sent *sentPacket, packet []byte) {
	if sent.header.Role = role; tunnel.Site != sent.route.Site() { // Another member of a cluster knows neither the group nor the numbers.
		sent = &sentPacket{flowState: sent.flowState}
		sent.route, sent.header.HasSequence = &grouplessRoute, false
	}
	r.output.forwarder.copyTotals.sent.addPacket(len(packet))
	r.addPacket(datapath.Route{
		Path: tunnel, Priority: max(sent.priority, datapath.CriticalCopyPriority), IsCopy: true, PeerBootNonce: sent.peerBootNonce,
	}, &sent.flowState, packet, 0)
}

// resend is a retained packet that a standby must carry.
type resend struct {
	sentPacket
	tunnel mesh.Path
	packet []byte
}

func (f *Forwarder) runResends(ctx context.Context) {
	for run := (packetRun{output: f.newTransmitter(&f.sentTraffic)}); ; run.flush() {
		select {
		case <-ctx.Done():
			return
		case <-f.standbys.signal:
		}
		for _, next := range f.standbys.listResends() {
			run.addStandbyCopy(next.tunnel, wire.RoleRetransmission, &next.sentPacket, next.packet)
		}
	}
}

// listResends returns the packets that the latest standbys ask for, by site and then in the order in which they were sent.
func (s *standbyState) listResends() (resends []resend) {
	requests := s.TakeResends()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, history := range s.histories {
		history.VisitPackets(func(sendTime mesh.Time, sent *sentPacket, packet []byte) {
			if tunnel := requests.SelectTunnel(sent.route.Paths.Primary, uint32(sent.policy), sendTime); tunnel.Site != 0 {
				resends = append(resends, resend{*sent, tunnel, bytes.Clone(packet)})
			}
		})
	}
	slices.SortFunc(resends, func(a, b resend) int {
		return cmp.Or(cmp.Compare(a.tunnel.Site, b.tunnel.Site), int(int32(a.header.Sequence-b.header.Sequence)))
	})
	return resends
}
