package query

import (
	"errors"
	"fmt"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/query/fleet"
	"pathmesh.example/pathmesh/internal/wire"
)

// siteReportTimeout covers hole punching, a handshake and a request over a satellite link.
const siteReportTimeout = 3 * time.Second

// FetchReport calls onResult with the report of one site, which may be the local one.
func (s *Service) FetchReport(now mesh.Time, site *config.Site, onResult func(report *fleet.Report, err error)) {
	s.askNamedSite(now, site, kindReport, nil, func(reply []byte, err error) {
		var report fleet.Report
		if err == nil {
			report, err = decodePayload[fleet.Report](reply, maxReportSize)
		}
		onResult(&report, err)
	})
}

// askNamedSite is askSite with an error that says what a timeout means.
func (s *Service) askNamedSite(now mesh.Time, site *config.Site, kind wire.QueryKind, payload []byte, onResult func(reply []byte, err error)) {
	s.askSite(now, site.ID, kind, payload, siteReportTimeout, func(reply []byte, err error) {
		if errors.Is(err, ErrNoAnswer) {
			err = fmt.Errorf("%s did not answer within %v: it is down, or cut off from this gateway", site.Name, siteReportTimeout)
		}
		onResult(reply, err)
	})
}
