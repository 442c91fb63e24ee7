package query

import (
	"fmt"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/query/fleet"
)

// siteReportTimeout covers hole punching, a handshake and a request over a satellite link.
const siteReportTimeout = 3 * time.Second

// FetchReport calls onResult with the report of one site, which may be the local one.
func (s *Service) FetchReport(now mesh.Time, site *config.Site, onResult func(report *fleet.Report, err error)) {
	var report fleet.Report
	err := fmt.Errorf("%s did not answer within %v: it is down, or cut off from this gateway", site.Name, siteReportTimeout)
	s.startFanOut(now, &fanOut{
		kind: kindReport, sites: []mesh.SiteID{site.ID}, deadline: now.Add(siteReportTimeout),
		onReply: func(_ mesh.Time, _ mesh.SiteID, payload []byte) {
			report, err = decodePayload[fleet.Report](payload, maxReportSize)
		},
		onRefusal: func(refusal *RefusalError) { err = refusal },
		onDone:    func(mesh.Time) { onResult(&report, err) },
	})
}
