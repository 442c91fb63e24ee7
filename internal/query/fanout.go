package query

import (
	"fmt"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// A fan-out sends its requests in batches, so that neither they, their handshakes nor their answers delay probes.
// A batch has at least minBatchSize requests, and more if that is needed to finish in maxBatchCount.
const (
	batchInterval = 10 * time.Millisecond
	minBatchSize  = 16
	maxBatchCount = 40
)

// RefusalError is a gateway's answer to a request that it did not execute.
type RefusalError struct {
	Code   RefusalCode
	Reason string
}

// RefusalCode classifies a RefusalError. It is the first byte of a refusal's payload.
type RefusalCode uint8

// The values are part of the protocol.
const (
	RefusedInvalid RefusalCode = iota
	RefusedOverLimit
	RefusedUnauthorized
)

const maxReasonLength = 512

func (e *RefusalError) Error() string { return e.Reason }

func newRefusal(code RefusalCode, format string, arguments ...any) *RefusalError {
	return &RefusalError{Code: code, Reason: fmt.Sprintf(format, arguments...)}
}

// fanOut is one request to each of several sites.
type fanOut struct {
	kind  wire.QueryKind
	sites []mesh.SiteID // distinct, in the order of sending
	// getPayload may be nil if the requests have no payload.
	getPayload func(site mesh.SiteID) []byte
	// deadline ends the fan-out before every site has answered. onReply may change it.
	deadline mesh.Time
	// onReply must not retain payload. onRefusal may be nil.
	onReply   func(now mesh.Time, site mesh.SiteID, payload []byte)
	onRefusal func(refusal *RefusalError)
	onDone    func(now mesh.Time)

	id            uint64
	sentCount     int
	nextBatchTime mesh.Time
	pendingSites  map[mesh.SiteID]bool
}

// startFanOut makes the next Advance send the first requests of f.
func (s *Service) startFanOut(now mesh.Time, f *fanOut) {
	f.id, f.nextBatchTime, f.pendingSites = s.random.Uint64(), now, make(map[mesh.SiteID]bool, len(f.sites))
	s.fanOuts = append(s.fanOuts, f)
}

func (f *fanOut) isDone(now mesh.Time) bool {
	return now >= f.deadline || f.sentCount == len(f.sites) && len(f.pendingSites) == 0
}

func (f *fanOut) getNextDeadline() mesh.Time {
	if f.sentCount < len(f.sites) {
		return min(f.deadline, f.nextBatchTime)
	}
	return f.deadline
}

func (s *Service) sendDueRequests(now mesh.Time, f *fanOut) {
	if now < f.nextBatchTime {
		return
	}
	batchSize := max(minBatchSize, len(f.sites)/maxBatchCount+1)
	batch := f.sites[f.sentCount:min(len(f.sites), f.sentCount+batchSize)]
	f.sentCount, f.nextBatchTime = f.sentCount+len(batch), now.Add(batchInterval)
	for _, site := range batch {
		request := wire.QueryMessage{Type: wire.MessageQueryRequest, Kind: f.kind, ID: f.id}
		if f.getPayload != nil {
			request.Payload = f.getPayload(site)
		}
		f.pendingSites[site] = true
		s.sendMessage(now, site, request)
	}
}

// handleAnswer accepts one answer from each site that was asked.
func (s *Service) handleAnswer(now mesh.Time, sender mesh.SiteID, answer wire.QueryMessage) {
	for _, f := range s.fanOuts {
		if f.id != answer.ID || !f.pendingSites[sender] {
			continue
		}
		delete(f.pendingSites, sender)
		if answer.Type == wire.MessageQueryReply {
			f.onReply(now, sender, answer.Payload)
		} else if f.onRefusal != nil && len(answer.Payload) > 0 {
			f.onRefusal(newRefusal(RefusalCode(answer.Payload[0]), "%.*s", maxReasonLength, answer.Payload[1:]))
		}
		return
	}
}
