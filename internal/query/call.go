package query

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"maps"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/query/remote"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// challengeTimeout is how long a target has to answer. The transport abandons a message after that time.
	challengeTimeout = 4 * time.Second
	// challengeLifetime bounds the time for which a gateway can hold back a signed call.
	challengeLifetime = 10 * time.Second
	// callTimeout leaves a response of remote.MaxResponseSize enough time on a link of 2.5 Mbit/s.
	callTimeout = remote.MaxExecutionTime + 15*time.Second

	// A challenge is the target's time (8), a nonce (8), and a MAC (16) of both and of the site that asked.
	challengeBodySize = 16
	challengeSize     = challengeBodySize + 16
)

// ErrNoAnswer means that a remote gateway did not answer in time. It may have executed the request.
var ErrNoAnswer = errors.New("no answer")

// CallHandler executes a call that operator has signed. It must not block. Unless it returns false
// because too many calls are running, it must call reply once, serialized with the calls into the Service.
type CallHandler func(operator string, sender mesh.SiteID, call *remote.Call, reply func(mesh.Time, remote.Response)) bool

type callState struct {
	handler      CallHandler
	challengeKey [32]byte
	// usedChallenges holds the creation times of the challenges in accepted calls. Issuing a challenge stores nothing.
	usedChallenges map[[challengeSize]byte]mesh.Time
}

// SetCallHandler makes the gateway accept the calls of remote operators.
func (s *Service) SetCallHandler(handler CallHandler) {
	s.calls.handler, s.calls.usedChallenges = handler, map[[challengeSize]byte]mesh.Time{}
}

// RequestChallenge asks site for a value for one remote.Call. An error is ErrNoAnswer or a *RefusalError.
func (s *Service) RequestChallenge(now mesh.Time, site mesh.SiteID, onResult func(challenge []byte, err error)) {
	s.askSite(now, site, kindChallenge, nil, challengeTimeout, onResult)
}

// SendCall passes call to site. Its errors are those of RequestChallenge, and that of a malformed response.
func (s *Service) SendCall(now mesh.Time, site mesh.SiteID, call *remote.Call, onResult func(response remote.Response, err error)) {
	s.askSite(now, site, kindCall, encodePayload(call), callTimeout, func(payload []byte, err error) {
		var response remote.Response
		if err == nil {
			response, err = decodePayload[remote.Response](payload, remote.MaxResponseSize+remote.MaxOverhead)
		}
		onResult(response, err)
	})
}

func (s *Service) askSite(
	now mesh.Time, site mesh.SiteID, kind wire.QueryKind, payload []byte, timeout time.Duration, onResult func(reply []byte, err error),
) {
	var reply []byte
	err := ErrNoAnswer
	s.startFanOut(now, &fanOut{
		kind: kind, sites: []mesh.SiteID{site}, deadline: now.Add(timeout),
		getPayload: func(mesh.SiteID) []byte { return payload },
		onReply:    func(_ mesh.Time, _ mesh.SiteID, payload []byte) { reply, err = bytes.Clone(payload), nil },
		onRefusal:  func(refusal *RefusalError) { err = refusal },
		onDone:     func(mesh.Time) { onResult(reply, err) },
	})
}

func (s *Service) answerChallenge(now mesh.Time, incoming request) *RefusalError {
	body := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(now)), s.random.Uint64())
	incoming.reply(now, s.calls.sealChallenge(body, incoming.sender))
	return nil
}

func (c *callState) sealChallenge(body []byte, sender mesh.SiteID) []byte {
	mac := hmac.New(sha256.New, c.challengeKey[:])
	mac.Write(body)
	mac.Write(binary.BigEndian.AppendUint32(nil, uint32(sender)))
	return mac.Sum(bytes.Clone(body))[:challengeSize]
}

// consumeChallenge accepts once a challenge that this process gave to sender within challengeLifetime.
func (c *callState) consumeChallenge(now mesh.Time, sender mesh.SiteID, challenge []byte) *RefusalError {
	if len(challenge) != challengeSize || !hmac.Equal(challenge, c.sealChallenge(challenge[:challengeBodySize], sender)) {
		return newRefusal(RefusedUnauthorized, "the challenge was issued to another gateway, or not by this process")
	}
	isExpired := func(_ [challengeSize]byte, creationTime mesh.Time) bool {
		return now.Sub(creationTime) >= challengeLifetime
	}
	key, creationTime := [challengeSize]byte(challenge), mesh.Time(binary.BigEndian.Uint64(challenge))
	if isExpired(key, creationTime) {
		return newRefusal(RefusedUnauthorized, "the challenge is older than %v", challengeLifetime)
	}
	if _, isUsed := c.usedChallenges[key]; isUsed {
		return newRefusal(RefusedUnauthorized, "the challenge has been used")
	}
	maps.DeleteFunc(c.usedChallenges, isExpired)
	c.usedChallenges[key] = creationTime
	return nil
}

func (s *Service) answerCall(now mesh.Time, incoming request) *RefusalError {
	if s.calls.handler == nil {
		return newRefusal(RefusedInvalid, "this gateway serves no API")
	}
	call, err := decodePayload[remote.Call](incoming.payload, remote.MaxRequestSize+remote.MaxOverhead)
	if err != nil {
		return newRefusal(RefusedInvalid, "malformed call: %v", err)
	}
	operator, refusal := s.authorizeCall(&call)
	if refusal == nil {
		refusal = s.calls.consumeChallenge(now, incoming.sender, call.Challenge)
	}
	if refusal != nil {
		return refusal
	}
	reply := func(now mesh.Time, response remote.Response) { incoming.reply(now, encodePayload(response)) }
	if !s.calls.handler(operator, incoming.sender, &call, reply) {
		return newRefusal(RefusedOverLimit, "too many remote calls are running")
	}
	return nil
}

// authorizeCall returns the name of the operator who signed call for the local site, if that operator may make it.
func (s *Service) authorizeCall(call *remote.Call) (string, *RefusalError) {
	active := s.gateway.Config()
	operator, err := active.FindOperator(call.Operator)
	local, access := active.Site(s.site), remote.GetAccess(call.Procedure)
	switch {
	case err != nil:
		return "", newRefusal(RefusedUnauthorized, "no operator in version %d has the public key %v", active.Version, call.Operator)
	case !call.HasValidSignature():
		return "", newRefusal(RefusedUnauthorized, "the signature does not match the key of operator %q", operator.Name)
	case local == nil || !policy.IsSameName(call.Site, local.Name):
		return "", newRefusal(RefusedUnauthorized, "the call was signed for another site, %.128q", call.Site)
	case access == remote.AccessLocal:
		return "", newRefusal(RefusedUnauthorized, "%v", remote.NewLocalOnlyError(call.Procedure))
	case access == remote.AccessWrite && operator.ReadOnly:
		return "", newRefusal(RefusedUnauthorized, "operator %q is read-only", operator.Name)
	case access == remote.AccessWrite && s.gateway.IsCatchingUp():
		return "", newRefusal(RefusedUnauthorized, "the gateway is catching up, so its version may still hold revoked operators")
	}
	return operator.Name, nil
}
