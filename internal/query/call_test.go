package query

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/query/remote"
)

const (
	targetSite     mesh.SiteID = 7
	readProcedure              = "/pathmesh.v1.StatusService/GetStatus"
	drainProcedure             = "/pathmesh.v1.StatusService/SetUplinkDrained"
)

var viewerKey = config.PrivateKey{1}

// callFixture holds a drain of targetSite that originSite is about to send.
type callFixture struct {
	*testNetwork
	t             *testing.T
	call          remote.Call
	sender        mesh.SiteID
	executedCount int
}

func newCallFixture(t *testing.T) *callFixture {
	addition := fmt.Sprint("create operator viewer read_only=true public_key=", viewerKey.Public())
	active := configtest.ApplyText(t, configtest.New(t, 8), addition)
	f := &callFixture{testNetwork: newTestNetwork(active), t: t, sender: originSite}
	f.startTarget(1)
	challenge, err := f.requestChallenge(targetSite)
	if err != nil {
		t.Fatal(err)
	}
	f.call = remote.Call{Site: "site-7", Procedure: drainProcedure, Request: []byte("isp"), Challenge: challenge}
	f.call.Sign(configtest.OperatorKey())
	return f
}

func (f *callFixture) startTarget(seed byte) {
	target := f.nodes[targetSite]
	target.Service = New(targetSite, target, [32]byte{seed})
	target.SetCallHandler(func(_ string, _ mesh.SiteID, call *remote.Call, reply func(mesh.Time, remote.Response)) bool {
		f.executedCount++
		reply(f.now, remote.Response{Message: call.Request})
		return true
	})
}

func (f *callFixture) requestChallenge(site mesh.SiteID) (challenge []byte, err error) {
	f.nodes[f.sender].RequestChallenge(f.now, site, func(result []byte, resultErr error) { challenge, err = result, resultErr })
	f.runUntil(f.t, challengeTimeout, func() bool { return challenge != nil || err != nil })
	return challenge, err
}

func (f *callFixture) sendCall() (response remote.Response, err error) {
	f.nodes[f.sender].SendCall(f.now, targetSite, &f.call, func(result remote.Response, resultErr error) {
		response, err = result, resultErr
	})
	f.runUntil(f.t, callTimeout, func() bool { return response.Message != nil || err != nil })
	return response, err
}

func (f *callFixture) signProcedure(key config.PrivateKey, procedure string) {
	f.call.Procedure = procedure
	f.call.Sign(key)
}

func TestCallAuthorization(t *testing.T) {
	admin := configtest.OperatorKey()
	for name, testCase := range map[string]struct {
		modify        func(f *callFixture)
		expectedError string
	}{
		"drain":                {func(*callFixture) {}, ""},
		"read by a viewer":     {func(f *callFixture) { f.signProcedure(viewerKey, readProcedure) }, ""},
		"drain by a viewer":    {func(f *callFixture) { f.signProcedure(viewerKey, drainProcedure) }, "read-only"},
		"key of a site":        {func(f *callFixture) { f.signProcedure(configtest.SiteKey(originSite), readProcedure) }, "no operator"},
		"vouch":                {func(f *callFixture) { f.signProcedure(admin, "/pathmesh.v1.ConfigService/VouchForReplica") }, "own socket"},
		"changed request":      {func(f *callFixture) { f.call.Request = []byte("lte") }, "signature"},
		"changed procedure":    {func(f *callFixture) { f.call.Procedure = readProcedure }, "signature"},
		"changed challenge":    {func(f *callFixture) { f.call.Challenge, _ = f.requestChallenge(targetSite) }, "signature"},
		"signed for elsewhere": {func(f *callFixture) { f.call.Site = "site-8"; f.call.Sign(admin) }, "another site"},
		"no challenge":         {func(f *callFixture) { f.call.Challenge = nil; f.call.Sign(admin) }, "challenge"},
		"challenge of another": {func(f *callFixture) { f.call.Challenge, _ = f.requestChallenge(8); f.call.Sign(admin) }, "challenge"},
		"another sender":       {func(f *callFixture) { f.sender = 8 }, "another gateway"},
		"replay":               {func(f *callFixture) { _, _ = f.sendCall() }, "has been used"},
		"replay after restart": {func(f *callFixture) { _, _ = f.sendCall(); f.startTarget(2) }, "not by this process"},
		"almost expired":       {func(f *callFixture) { f.runFor(challengeLifetime - 5*stepDuration) }, ""},
		"expired":              {func(f *callFixture) { f.runFor(challengeLifetime) }, "older than"},
		"drain on lost data":   {func(f *callFixture) { f.nodes[targetSite].isCatchingUp = true }, "catching up"},
		"oversized":            {func(f *callFixture) { f.call.Request = make([]byte, 2*remote.MaxRequestSize); f.call.Sign(admin) }, "size"},
		"stopped target":       {func(f *callFixture) { f.nodes[targetSite].isStopped = true }, ErrNoAnswer.Error()},
		"revoked operator": {func(f *callFixture) {
			f.signProcedure(viewerKey, readProcedure)
			f.nodes[targetSite].config = configtest.ApplyText(f.t, f.nodes[targetSite].config, "delete operator viewer")
		}, "no operator in version 3"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newCallFixture(t)
			testCase.modify(f)
			f.executedCount = 0
			response, err := f.sendCall()
			if testCase.expectedError == "" && (err != nil || string(response.Message) != "isp" || f.executedCount != 1) {
				t.Errorf("response %q and error %v after %d executions, expected the reply of one", response.Message, err, f.executedCount)
			}
			if testCase.expectedError != "" && (err == nil || !strings.Contains(err.Error(), testCase.expectedError) || f.executedCount != 0) {
				t.Errorf("error %v after %d executions, expected %q and none", err, f.executedCount, testCase.expectedError)
			}
		})
	}
}

func TestCallsAreRateLimitedForEachSender(t *testing.T) {
	f := newCallFixture(t)
	refusedCount := 0
	for range 200 {
		f.nodes[8].SendCall(f.now, targetSite, &remote.Call{}, func(_ remote.Response, err error) {
			if refusal, ok := errors.AsType[*RefusalError](err); ok && refusal.Code == RefusedOverLimit {
				refusedCount++
			}
		})
	}
	f.runFor(50 * time.Millisecond)
	if refusedCount != 140 {
		t.Errorf("%d of 200 simultaneous calls exceeded the limit, expected all but a burst of 60", refusedCount)
	}
	if _, err := f.sendCall(); err != nil {
		t.Errorf("call of another sender: %v", err)
	}
}
