package apiserver

import (
	"context"
	"time"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
)

// The data plane discovers an MTU only where it sends large packets, so listing a path measures an idle one.
const (
	// maxMeteredMTUAge keeps a client that polls from costing a metered link more than a few hundred kB a day.
	maxMeteredMTUAge = 10 * time.Minute
	// maxRefreshedPathCount keeps the list of all of a hub's paths from sending megabytes of probes.
	maxRefreshedPathCount = 256
	// mtuTimeout covers a complete search on a path with a short round trip.
	mtuTimeout      = 2 * time.Second
	mtuPollInterval = 10 * time.Millisecond
)

// PathMTUs is the data plane's path MTU discovery. Its methods are safe for concurrent use.
type PathMTUs interface {
	// RefreshPathMTU starts a search unless the result is younger than maxAge.
	RefreshPathMTU(path mesh.Path, maxAge time.Duration)
	// ReadPathMTU returns 0 if the MTU is unknown. isPending is true while a newer result is expected.
	ReadPathMTU(path mesh.Path) (mtu int, isPending bool)
}

// SetPathMTUs makes ListPaths report MTUs. It must be called before the service is used.
func (s *StatusService) SetPathMTUs(mtus PathMTUs) { s.mtus = mtus }

// listedPath is a live path whose message lacks its MTU.
type listedPath struct {
	path      mesh.Path
	message   *pathmeshv1.PathStatus
	isMetered bool
}

func (s *StatusService) isMetered(active *config.Config, path mesh.Path) bool {
	isUplinkMetered := func(site mesh.SiteID, index mesh.UplinkIndex) bool {
		uplink := active.Site(site).Uplink(index)
		return uplink != nil && uplink.Metered
	}
	return isUplinkMetered(s.localSite, path.Local) || isUplinkMetered(path.Site, path.Remote) ||
		isUplinkMetered(path.Relay, path.RelayIn) || isUplinkMetered(path.Relay, path.RelayOut)
}

// fillMTUs sets the MTU of each message, and waits up to mtuTimeout for those that are being measured.
func (s *StatusService) fillMTUs(ctx context.Context, paths []listedPath) {
	if s.mtus == nil {
		return
	}
	if len(paths) > maxRefreshedPathCount {
		s.copyMTUs(paths)
		return
	}
	for _, listed := range paths {
		maxAge := mesh.MaxMeasurementAge
		if listed.isMetered {
			maxAge = maxMeteredMTUAge
		}
		s.mtus.RefreshPathMTU(listed.path, maxAge)
	}
	deadline := time.Now().Add(mtuTimeout)
	for s.copyMTUs(paths) && ctx.Err() == nil && time.Now().Before(deadline) {
		time.Sleep(mtuPollInterval)
	}
}

func (s *StatusService) copyMTUs(paths []listedPath) (isAnyPending bool) {
	for _, listed := range paths {
		mtu, isPending := s.mtus.ReadPathMTU(listed.path)
		listed.message.Mtu, isAnyPending = uint32(mtu), isAnyPending || isPending
	}
	return isAnyPending
}
