package query

import (
	"fmt"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
)

// maxHistorySize bounds the reply to a request for a site's history.
const maxHistorySize = 1 << 20

// HistoryHandler reads the local site's history for any other site, so its reply must hold no address. It must not block. Unless
// it returns false because it is busy, it calls reply at most once, serialized with the calls into the Service.
type HistoryHandler func(start, end time.Time, reply func(now mesh.Time, history []byte)) bool

// historyPeriod is the payload of kindHistory, in seconds since 1970.
type historyPeriod struct {
	Start int64 `cbor:"1,keyasint"`
	End   int64 `cbor:"2,keyasint"`
}

// SetHistoryHandler makes the gateway answer requests for its history.
func (s *Service) SetHistoryHandler(handler HistoryHandler) { s.historyHandler = handler }

// FetchHistory calls onResult with the reply of the HistoryHandler of site, which may be the local one.
func (s *Service) FetchHistory(now mesh.Time, site *config.Site, start, end time.Time, onResult func(history []byte, err error)) {
	s.askNamedSite(now, site, kindHistory, encodePayload(historyPeriod{start.Unix(), end.Unix()}), func(reply []byte, err error) {
		if len(reply) > maxHistorySize {
			err = fmt.Errorf("the history of %s has %d bytes, expected at most %d", site.Name, len(reply), maxHistorySize)
		}
		onResult(reply, err)
	})
}

func (s *Service) answerHistory(_ mesh.Time, incoming request) *RefusalError {
	period, err := decodePayload[historyPeriod](incoming.payload, maxReportSize)
	switch {
	case err != nil:
		return newRefusal(RefusedInvalid, "malformed period: %v", err)
	case s.historyHandler == nil:
		return newRefusal(RefusedInvalid, "this gateway keeps no history")
	case !s.historyHandler(time.Unix(period.Start, 0), time.Unix(period.End, 0), incoming.reply):
		return newRefusal(RefusedOverLimit, "the site is reading its history for another request")
	}
	return nil
}
