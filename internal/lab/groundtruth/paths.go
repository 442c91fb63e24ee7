package groundtruth

import (
	"iter"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

// MinDelivery is the lowest round-trip delivery probability of a path that has not failed.
const MinDelivery = 0.5

// Delivers reports whether a path with the given quality completes at least MinDelivery of its round trips on average.
func Delivers(quality underlay.Quality) bool {
	return quality.Forward.MeanDelivery*quality.Reverse.MeanDelivery >= MinDelivery
}

// Snapshot is the set of paths that exist at one instant. It disregards NAT, which gateways can traverse.
type Snapshot struct {
	model   *Model
	network *underlay.Network
	instant time.Duration
}

// GetUnloadedSnapshot returns the paths at instant as they would be with empty queues and without disturbances.
func (m *Model) GetUnloadedSnapshot(instant time.Duration) Snapshot {
	network, _ := m.networks.get(instant)
	return Snapshot{model: m.WithoutDisturbances(), network: network, instant: instant}
}

// Network returns the links of s, which the caller must not modify.
func (s Snapshot) Network() *underlay.Network { return s.network }

// leg is both directions of one tunnel.
type leg struct {
	local, remote mesh.UplinkIndex
	quality       underlay.Quality
}

// Paths yields every path from source to a running destination that permitted allows and that
// does not lose every packet, direct paths first. A nil policy permits every path.
func (s Snapshot) Paths(source, destination mesh.SiteID, permitted *policy.Policy) iter.Seq2[mesh.Path, underlay.Quality] {
	return func(yield func(mesh.Path, underlay.Quality) bool) {
		if !s.model.IsRunning(destination, s.instant) {
			return
		}
		var firstBuffer, secondBuffer [mesh.MaxUplinks * mesh.MaxUplinks]leg
		for _, direct := range s.appendLegs(firstBuffer[:0], source, destination, permitted) {
			if !yield(mesh.Path{Site: destination, Local: direct.local, Remote: direct.remote}, direct.quality) {
				return
			}
		}
		if permitted != nil && !permitted.AllowRelay {
			return
		}
		for _, relay := range s.model.Relays {
			if relay == source || relay == destination || !s.model.IsRunning(relay, s.instant) {
				continue
			}
			firstLegs := s.appendLegs(firstBuffer[:0], source, relay, permitted)
			secondLegs := s.appendLegs(secondBuffer[:0], relay, destination, permitted)
			if !yieldRelayedPaths(mesh.Path{Site: destination, Relay: relay}, firstLegs, secondLegs, yield) {
				return
			}
		}
	}
}

func yieldRelayedPaths(path mesh.Path, firstLegs, secondLegs []leg, yield func(mesh.Path, underlay.Quality) bool) bool {
	for _, first := range firstLegs {
		for _, second := range secondLegs {
			path.Local, path.RelayIn, path.RelayOut, path.Remote = first.local, first.remote, second.local, second.remote
			if !yield(path, underlay.Quality{
				Forward: first.quality.Forward.Append(second.quality.Forward),
				Reverse: second.quality.Reverse.Append(first.quality.Reverse),
			}) {
				return false
			}
		}
	}
	return true
}

func (s Snapshot) appendLegs(legs []leg, localSite, remoteSite mesh.SiteID, permitted *policy.Policy) []leg {
	topology := s.model.Topology
	for localIndex := range topology.Site(localSite).Uplinks {
		local := scenario.UplinkID{Site: localSite, Index: mesh.UplinkIndex(localIndex)}
		for remoteIndex := range topology.Site(remoteSite).Uplinks {
			remote := scenario.UplinkID{Site: remoteSite, Index: mesh.UplinkIndex(remoteIndex)}
			localCarrier, remoteCarrier := topology.GetCarrier(local), topology.GetCarrier(remote)
			if localCarrier.Network != remoteCarrier.Network || permitted != nil &&
				(!permitted.Transports.Contains(localCarrier.Transport) || !permitted.Transports.Contains(remoteCarrier.Transport)) {
				continue
			}
			quality := underlay.Quality{
				Forward: s.network.MeasureTunnel(underlay.Tunnel{From: local, To: remote}, underlay.CurrentQueues),
				Reverse: s.network.MeasureTunnel(underlay.Tunnel{From: remote, To: local}, underlay.CurrentQueues),
			}
			if quality.Loss() < 1 {
				legs = append(legs, leg{local: local.Index, remote: remote.Index, quality: quality})
			}
		}
	}
	return legs
}

// CanReach reports whether destination is running and some path from source to it delivers.
func (s Snapshot) CanReach(source, destination mesh.SiteID) bool {
	for _, quality := range s.Paths(source, destination, nil) {
		if Delivers(quality) {
			return true
		}
	}
	return false
}

// CanSend reports whether receiver is running and some direct tunnel from sender can deliver a packet to it.
func (s Snapshot) CanSend(sender, receiver mesh.SiteID) bool {
	for local := range s.model.Topology.Site(sender).Uplinks {
		for remote := range s.model.Topology.Site(receiver).Uplinks {
			path := mesh.Path{Site: receiver, Local: mesh.UplinkIndex(local), Remote: mesh.UplinkIndex(remote)}
			if s.network.MeasureOneWay(sender, path, underlay.CurrentQueues).MeanDelivery > 0 {
				return s.model.IsRunning(receiver, s.instant)
			}
		}
	}
	return false
}
