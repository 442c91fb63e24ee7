package query

import (
	"fmt"
	"time"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/time/rate"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// The values are part of the protocol.
const (
	kindSurvey wire.QueryKind = iota + 1
	kindCollect
	kindReport
	kindChallenge
	kindCall
	kindCollectPreview
	kindPreview
	kindHistory
)

// burstSeconds is the time for which a rate limit saves up unused requests.
const burstSeconds = 3

// request is a query that another site, or the local one, asks.
type request struct {
	sender  mesh.SiteID
	payload []byte // valid until the answerFunc returns
	reply   func(now mesh.Time, payload []byte)
}

// answerFunc either refuses a request, or calls its reply function once, possibly later.
type answerFunc func(now mesh.Time, incoming request) *RefusalError

// rateLimits holds requests per second. The limit per sender keeps one site from using up the total.
type rateLimits struct{ perSender, total int }

// responder answers the requests of one kind.
type responder struct {
	answer         answerFunc
	limits         rateLimits
	totalLimiter   *rate.Limiter
	senderLimiters map[mesh.SiteID]*rate.Limiter
}

func newResponder(answer answerFunc, limits rateLimits) *responder {
	return &responder{
		answer: answer, limits: limits, totalLimiter: newLimiter(limits.total), senderLimiters: map[mesh.SiteID]*rate.Limiter{},
	}
}

func newLimiter(requestsPerSecond int) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(requestsPerSecond), burstSeconds*requestsPerSecond)
}

func (r *responder) handleRequest(now mesh.Time, incoming request) *RefusalError {
	if r.senderLimiters[incoming.sender] == nil {
		r.senderLimiters[incoming.sender] = newLimiter(r.limits.perSender)
	}
	requestTime := time.Unix(0, int64(now))
	if !r.senderLimiters[incoming.sender].AllowN(requestTime, 1) {
		return newRefusal(RefusedOverLimit, "more than %d requests per second from one gateway", r.limits.perSender)
	}
	if !r.totalLimiter.AllowN(requestTime, 1) {
		return newRefusal(RefusedOverLimit, "more than %d requests per second from all gateways", r.limits.total)
	}
	return r.answer(now, incoming)
}

func (s *Service) handleRequest(now mesh.Time, sender mesh.SiteID, message wire.QueryMessage) {
	kind, id := message.Kind, message.ID
	sendAnswer := func(now mesh.Time, messageType wire.MessageType, payload []byte) {
		s.sendMessage(now, sender, wire.QueryMessage{Type: messageType, Kind: kind, ID: id, Payload: payload})
	}
	reply := func(now mesh.Time, payload []byte) { sendAnswer(now, wire.MessageQueryReply, payload) }
	var refusal *RefusalError
	if known := s.responders[kind]; known != nil {
		refusal = known.handleRequest(now, request{sender: sender, payload: message.Payload, reply: reply})
	} else {
		refusal = newRefusal(RefusedInvalid, "query kind %d is unknown to this release", kind)
	}
	if refusal != nil {
		sendAnswer(now, wire.MessageQueryRefusal, append([]byte{byte(refusal.Code)}, refusal.Reason...))
	}
}

// encodePayload returns the CBOR encoding of payload.
func encodePayload[Payload any](payload Payload) []byte {
	data, err := cbor.Marshal(payload)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", payload, err)) // every field type is encodable
	}
	return data
}

// decodePayload decodes at most maxSize bytes of CBOR, and ignores unknown map keys. The result does not alias data.
func decodePayload[Payload any](data []byte, maxSize int) (payload Payload, err error) {
	if len(data) > maxSize {
		return payload, fmt.Errorf("payload size is %d bytes, expected at most %d", len(data), maxSize)
	}
	err = cbor.Unmarshal(data, &payload)
	return payload, err
}
