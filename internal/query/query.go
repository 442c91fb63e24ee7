// Package query asks other gateways questions on demand: the survey of versions, the fleet summary, and an operator's
// calls to a remote API. All three use one fan-out of requests with a deadline. The package sends nothing unless it is
// asked, needs no replica, and its results are for display only: no routing decision reads them.
package query

import (
	"math/rand/v2"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/query/fleet"
	"pathmesh.example/pathmesh/internal/query/remote"
	"pathmesh.example/pathmesh/internal/wire"
)

// Gateway is the rest of the local gateway.
type Gateway interface {
	Config() *config.Config
	// IsCatchingUp reports whether Config may be older than a version that the gateway has held before.
	IsCatchingUp() bool
	SendReliable(now mesh.Time, site mesh.SiteID, message []byte)
	// ListHeardSites returns the sites from which a packet arrived in the last few seconds.
	ListHeardSites(now mesh.Time) []HeardSite
	// BuildReport describes the local site.
	BuildReport(now mesh.Time) fleet.Report
}

// Service asks and answers the queries of one gateway. It is not safe for concurrent use.
// Advance must follow every other call in the same wake-up.
type Service struct {
	site    mesh.SiteID
	gateway Gateway
	random  *rand.Rand

	responders    map[wire.QueryKind]*responder
	fanOuts       []*fanOut
	localMessages [][]byte // from the local site to itself

	fleet fleetState
	calls callState

	previewHandler PreviewHandler
	historyHandler HistoryHandler
}

// New returns the Service of site. seed must be secret, and must differ at every start.
func New(site mesh.SiteID, gateway Gateway, seed [32]byte) *Service {
	source := rand.NewChaCha8(seed)
	s := &Service{site: site, gateway: gateway, random: rand.New(source)}
	_, _ = source.Read(s.calls.challengeKey[:]) // never fails
	// A gateway starts at most one fleet query in maxFleetAge, and a relay's poll makes hundreds of requests out of one.
	// A site is polled once for each query in the mesh. A signature takes about 60 µs to verify.
	s.responders = map[wire.QueryKind]*responder{
		kindSurvey:    newResponder(s.answerSurvey, rateLimits{perSender: 5, total: 50}),
		kindCollect:   newResponder(s.answerCollect, rateLimits{perSender: 1, total: 3}),
		kindReport:    newResponder(s.answerReport, rateLimits{perSender: 3, total: 15}),
		kindChallenge: newResponder(s.answerChallenge, rateLimits{perSender: remote.MaxCallRate, total: 5 * remote.MaxCallRate}),
		kindCall:      newResponder(s.answerCall, rateLimits{perSender: remote.MaxCallRate, total: 5 * remote.MaxCallRate}),

		kindCollectPreview: newResponder(s.answerCollectPreview, rateLimits{perSender: 2, total: 4}),
		kindPreview:        newResponder(s.answerPreview, rateLimits{perSender: 4, total: 16}),

		kindHistory: newResponder(s.answerHistory, rateLimits{perSender: 5, total: 5}), // A week takes seven requests.
	}
	return s
}

// HandleMessage processes a message of wire.ProtocolQuery, and drops a malformed one. It does not retain data.
func (s *Service) HandleMessage(now mesh.Time, sender mesh.SiteID, data []byte) {
	message, err := wire.ParseQueryMessage(data)
	if err != nil {
		return
	}
	if message.Type == wire.MessageQueryRequest {
		s.handleRequest(now, sender, message)
	} else {
		s.handleAnswer(now, sender, message)
	}
}

// Advance sends the requests that are due, and ends the queries that are complete or have timed out.
func (s *Service) Advance(now mesh.Time) {
	for len(s.fanOuts) > 0 || len(s.localMessages) > 0 {
		for index := 0; index < len(s.fanOuts); { // onDone may append to s.fanOuts.
			if active := s.fanOuts[index]; active.isDone(now) {
				s.fanOuts = slices.Delete(s.fanOuts, index, index+1)
				active.onDone(now)
			} else {
				s.sendDueRequests(now, active)
				index++
			}
		}
		messages := s.localMessages
		if len(messages) == 0 {
			return
		}
		s.localMessages = nil
		for _, message := range messages {
			s.HandleMessage(now, s.site, message)
		}
	}
}

// NextDeadline returns the latest time at which Advance must be called.
func (s *Service) NextDeadline() mesh.Time {
	deadline := mesh.Never
	for _, active := range s.fanOuts {
		deadline = min(deadline, active.getNextDeadline())
	}
	return deadline
}

func (s *Service) sendMessage(now mesh.Time, site mesh.SiteID, message wire.QueryMessage) {
	if site == s.site {
		s.localMessages = append(s.localMessages, message.Encode())
	} else {
		s.gateway.SendReliable(now, site, message.Encode())
	}
}
